//go:build !race

package e2e

// The storage that all nodes share slows down, until a commit takes longer than a stall usually may.
// A handover must still get its begin committed. On five nodes that also waits for the witnesses' fsyncs.

import (
	"context"
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

var sharedFsync = flag.Duration("shared-fsync", 800*time.Millisecond, "how long each fsync takes in the tests where every disk is slow")

func TestALogFailsOverWhileEveryDiskIsSlow(t *testing.T) {
	c := start(t, localcluster.Config{Nodes: 5, DiskRig: localtest.DiskRig(t), Binary: localtest.PlainBinary(t)})
	c.command(t).ok("status", "--wait")
	log := c.createLog(t, "orders", nil, "first")
	sequencer := c.Node(openSegment(t, log).Sequencer)
	for _, p := range c.Nodes() {
		require.NoError(t, p.Disk.Slow(*sharedFsync))
		defer p.Disk.Heal()
	}
	appendOne := func(when string) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		_, err := log.Append(ctx, []byte("entry"))
		require.NoError(t, err, "an append %s, on intact disks whose fsyncs take %v", when, *sharedFsync)
		t.Logf("an append %s took %v", when, time.Since(began).Round(time.Millisecond))
	}
	appendOne("with every node up")
	appendOne("with every node up")
	sequencer.Kill()
	for range 3 {
		appendOne("after the loss of one node of five")
	}
}

func TestALogOnEtcdIsReadWithinSecondsWhileEveryDiskIsSlow(t *testing.T) {
	if knownbug.Sometimes(t, "etcd-on-slow-disks", "a read to the tail, on intact disks") {
		return
	}
	c := start(t, localcluster.Config{Nodes: 5, DiskRig: localtest.DiskRig(t), Binary: localtest.PlainBinary(t)})
	log := c.createLog(t, "orders", onEtcd)
	c.command(t).ok("status", "--wait")
	load := startLoad(t, c.Endpoints(), "orders")
	defer load.finish()
	for _, p := range c.Nodes() {
		require.NoError(t, p.Disk.Slow(*sharedFsync))
		defer p.Disk.Heal()
	}
	for began := time.Now(); time.Since(began) < 2*maxOutage; {
		asked := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), maxOutage)
		defer cancel()
		for _, err := range log.Read(ctx) {
			require.NoError(t, err, "a read to the tail, on intact disks whose fsyncs take %v", *sharedFsync)
		}
		t.Log("a read took", time.Since(asked).Round(time.Millisecond))
		time.Sleep(time.Second)
	}
}

// A node measures its disk by a small synchronous write, which need not wait for what an fsync of a growing file does.
func TestTheMetadataStoreAnswersWhileOnlyFsyncIsSlow(t *testing.T) {
	c := start(t, localcluster.Config{Nodes: 5, DiskRig: localtest.DiskRig(t), Binary: localtest.PlainBinary(t)})
	log := c.createLog(t, "orders", nil, "first")
	c.command(t).ok("status", "--wait")
	for _, p := range c.Nodes() {
		require.NoError(t, p.Disk.SlowOnlyFsync(*sharedFsync))
		defer p.Disk.Heal()
	}
	change := func(name string) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		require.NoError(t, log.SetCursor(ctx, name, 0), "on intact disks whose fsyncs take %v", *sharedFsync)
		t.Logf("setting the cursor %s took %v", name, time.Since(began).Round(time.Millisecond))
	}
	for _, name := range []string{"a", "b", "c"} {
		change(name)
	}
}
