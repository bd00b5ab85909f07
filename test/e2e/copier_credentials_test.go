package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func TestABackupIsEncryptedToEveryKeyThatWasGivenOrNotMade(t *testing.T) {
	t.Parallel()
	c, dir := start(t, small), t.TempDir()
	c.createLog(t, "orders", nil, "secret")
	run, backup := c.command(t), []string{"log", "backup", "orders", "--to", "file://" + dir}
	first, second := must(age.GenerateHybridIdentity())(t), must(age.GenerateHybridIdentity())(t)
	t.Run("none", func(t *testing.T) {
		unused := t.TempDir()
		require.Contains(t, c.command(t).fails("log", "backup", "orders", "--to", "file://"+unused, "--encrypt-to", ""), "names no key")
		require.Empty(t, must(os.ReadDir(unused))(t))
	})

	run.ok(append(backup, "--encrypt-to", first.Recipient().String()+"\n"+second.Recipient().String())...)
	key := filepath.Join(t.TempDir(), "key.txt")
	require.NoError(t, os.WriteFile(key, []byte(second.String()), 0o600))
	run.ok("log", "restore", "restored", "--from", "file://"+dir, "--identity", key)
	require.Equal(t, "secret\n", run.ok("read", "restored"))
	run.ok(append(backup, "--encrypt-to", first.Recipient().String()+","+second.Recipient().String())...)
}

func TestANodesCertificateIsEnoughToBackUpAndFork(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	c.createLog(t, "orders", nil, "one")
	for _, args := range [][]string{{"log", "backup", "orders", "--to", "file://" + t.TempDir()}, {"log", "copy", "orders", "fork"}} {
		require.EqualValues(t, 1, c.command(t).json(append(args, "--as-node", c.Node("n1").Certs)...)["entries"])
	}
}
