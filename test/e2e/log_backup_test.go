package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
)

func TestABackupOutlivesItsLogAndRestoresToAnyPoint(t *testing.T) {
	t.Parallel()
	c, dir := start(t, small), t.TempDir()
	run, log, url := c.command(t), c.createLog(t, "orders", nil), "file://"+dir
	newKey := func() (public, file string) {
		key, file := must(age.GenerateHybridIdentity())(t), filepath.Join(t.TempDir(), "key.txt")
		require.NoError(t, os.WriteFile(file, []byte(key.String()), 0o600))
		return key.Recipient().String(), file
	}
	public, key := newKey()
	otherPublic, otherKey := newKey()
	backup := []string{"log", "backup", "orders", "--to", url, "--encrypt-to", public}
	restore := func(name string, flags ...string) []string {
		return append([]string{"log", "restore", name, "--from", url, "--identity", key}, flags...)
	}

	fillVaried(t, log)
	tail, ninth := int(must(log.Tail(bounded(t)))(t)), readOne(t, log, 9).Time.Format(time.RFC3339Nano)
	require.EqualValues(t, tail, run.json(backup...)["entries"])
	must(log.ResetFence(bounded(t), 1, 0))(t)
	requireAppend(t, log, "a secret", tail)
	require.EqualValues(t, 1, run.json(backup...)["entries"])
	follower := run.start(append(backup, "--follow")...)
	requireAppend(t, log, "followed", tail+1)
	parts := func() []string { return must(filepath.Glob(filepath.Join(dir, "*", "*.part")))(t) }
	await(t, "the follower has stored the entry", func() bool { return len(parts()) == 3 })
	require.Zero(t, follower.interrupt(), follower.stderr.String())
	require.Len(t, must(log.Cursors(bounded(t), ""))(t), 1)
	require.EqualValues(t, 0, run.json(backup...)["entries"])
	require.NotContains(t, string(must(os.ReadFile(parts()[1]))(t)), "secret")
	run.ok("log", "copy", "orders", "original")

	require.Contains(t, run.fails("log", "backup", "orders", "--to", url, "--encrypt-to", otherPublic), "give the same keys")
	require.Contains(t, run.fails("log", "backup", "original", "--to", url, "--encrypt-to", public), "another log")
	require.Contains(t, run.fails("log", "backup", "orders", "--to", "file://"+filepath.Dir(key)), "no backup")
	requireAppend(t, log, "never backed up", tail+2)
	must(log.Trim(bounded(t), uint64(tail+3)))(t)
	run.ok("log", "delete", "orders", "--yes")

	run.ok(restore("orders")...)
	requireSameRead(t, run, "original", run, "orders")
	require.Equal(t, run.ok("tail", "original"), run.with("own\n").ok("append", "orders"))
	require.EqualValues(t, 6, run.json(restore("short", "--before", "7")...)["tail"])
	require.EqualValues(t, 9, run.json(restore("timed", "--until", ninth)...)["tail"])

	require.Contains(t, run.fails("log", "restore", "never", "--from", url), "is encrypted")
	require.Contains(t, run.fails(restore("never", "--identity", otherKey)...), "wrong key")
	require.NoError(t, os.Remove(parts()[2]))
	require.Contains(t, run.fails(restore("never")...), "incomplete")
	require.NoError(t, os.Truncate(parts()[0], 300))
	require.Contains(t, run.fails(restore("never", "--before", "6")...), "damaged")
	require.NotContains(t, run.ok("log", "list"), "never")
}
