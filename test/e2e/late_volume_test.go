//go:build !race

// A node that goes on without its segments' volume gives up its identity and its votes for good. Most nodes must not do so at one boot.

package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestAClusterServesAgainOnceVolumesThatWereMountedLateAreBack(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil, "first", "second")
	c.awaitAllHealthy(t)
	c.Kill()

	// Two machines boot before their volumes have come, so the mount points are empty.
	late := c.Nodes()[:2]
	for _, p := range late {
		segments := filepath.Join(p.Dir, "segments")
		require.NoError(t, os.Rename(segments, segments+".volume"))
		require.NoError(t, os.Mkdir(segments, 0o700))
		require.NoError(t, p.Start())
	}
	time.Sleep(2 * time.Second)
	for _, p := range late {
		p.Stop()
		segments := filepath.Join(p.Dir, "segments")
		require.NoError(t, os.RemoveAll(segments))
		require.NoError(t, os.Rename(segments+".volume", segments))
	}
	for _, p := range c.Nodes() {
		require.NoError(t, p.Start())
	}

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	position, err := log.Append(ctx, []byte("third"))
	if err != nil {
		status, _, _ := command{t: t, endpoints: c.Endpoints()[2:]}.run([]string{"status"})
		t.Fatalf("no disk has lost anything, but: %v\n%s", err, status)
	}
	require.EqualValues(t, 2, position)
}

func TestANodeGoesOnWithANewVolumeIfItIsTheOnlyOneOrAnOperatorSaysSo(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	log := c.createLog(t, "orders", on("n1", "n2", "n3"), "first")
	c.createLog(t, "other", onEtcd, "first")
	replace := func(nodes ...*localcluster.Process) {
		c.command(t).finishes("status", "--wait")
		for _, p := range nodes {
			p.Kill()
			segments := filepath.Join(p.Dir, "segments")
			require.NoError(t, errors.Join(os.RemoveAll(segments), os.Mkdir(segments, 0o700)))
		}
		for _, p := range nodes {
			require.NoError(t, p.Start())
		}
	}
	n1, n4 := c.Node("n1"), c.Node("n4")
	replace(n1)
	require.NoError(t, n1.WaitReady(bounded(t)))
	requireAppend(t, log, "second", 1)

	replace(n1, n4)
	for _, p := range []*localcluster.Process{n1, n4} {
		await(t, p.Name+" says what to do", func() bool { return strings.Contains(string(must(os.ReadFile(p.Log))(t)), "run 'touch ") })
		require.NoFileExists(t, filepath.Join(p.Dir, "segments", "owner"))
	}
	require.NoError(t, os.WriteFile(filepath.Join(n4.Dir, "segments", "new"), nil, 0o600))
	require.NoError(t, c.WaitReady(bounded(t)))
	requireAppend(t, log, "third", 2)
	c.requireAgreement(t, "orders", []string{"first", "second", "third"})
}

// Two machines boot in turn before their volumes have come, and the first one's copy cannot be made again in between.
func TestANodeWaitsForItsVolumeUntilAnotherNodesCopiesHaveBeenMadeAgain(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 5, NodeArgs: []string{"--repair-rate", "64KiB"}})
	log := c.createLog(t, "orders", on("n1", "n2", "n3"))
	for range 32 {
		must(log.Append(bounded(t), make([]byte, 512<<10)))(t)
	}
	c.command(t).finishes("status", "--wait")
	bootWithoutVolume := func(p *localcluster.Process) {
		p.Kill()
		segments := filepath.Join(p.Dir, "segments")
		require.NoError(t, errors.Join(os.Rename(segments, segments+".volume"), os.Mkdir(segments, 0o700), p.Start()))
	}
	n1, n2 := c.Node("n1"), c.Node("n2")
	bootWithoutVolume(n1)
	require.NoError(t, n1.WaitReady(bounded(t)))
	requireAppend(t, log, "last", 32)

	bootWithoutVolume(n2)
	says := func(text string) bool { return strings.Contains(string(must(os.ReadFile(n2.Log))(t)), text) }
	await(t, "n2 has decided", func() bool { return says("run 'touch ") || says("under a new identity") })
	time.Sleep(5 * time.Second)
	require.False(t, says("under a new identity"), "the segment is down to one copy")
}
