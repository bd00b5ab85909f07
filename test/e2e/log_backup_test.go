package e2e

import (
	"crypto/rand"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob/blobtest"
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

func TestASingleBackupLeavesAFollowersCursor(t *testing.T) {
	blobtest.Each(t, func(t *testing.T, url string) {
		c := start(t, small)
		run, log := c.command(t), c.createLog(t, "orders", nil, "once")
		backup := []string{"log", "backup", "orders", "--to", url}
		cursors := func() []uint64 { return slices.Collect(maps.Values(must(log.Cursors(bounded(t), ""))(t))) }
		run.ok(backup...)
		require.Empty(t, cursors())

		follower := run.start(append(backup, "--follow")...)
		await(t, "the follower holds the log", func() bool { return len(cursors()) == 1 })
		require.NoError(t, follower.cmd.Process.Kill())
		follower.wait()
		// These fill several parts, and do not compress.
		large := make([]byte, api.MaxBatchBytes)
		for range 20 {
			must(rand.Read(large))(t)
			must(log.Append(bounded(t), large))(t)
		}
		require.EqualValues(t, 20, run.json(backup...)["entries"])
		require.Equal(t, []uint64{21}, cursors())

		requireAppend(t, log, "held", 21)
		require.EqualValues(t, 21, must(log.Trim(bounded(t), 22))(t))
		run.ok(backup...)
		require.EqualValues(t, 22, run.json("log", "restore", "restored", "--from", url)["tail"])
		for position, want := range map[uint64]string{0: "once", 20: string(large), 21: "held"} {
			require.True(t, want == string(readOne(t, c.client.Log("restored"), position).Data), "position %d", position)
		}
	})
}
