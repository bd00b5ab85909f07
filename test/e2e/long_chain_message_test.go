//go:build !race

// No client takes a message beyond 4.25 MiB, which is 20,000 to 45,000 segments, where the store is meant for 300,000.
// Many commands begin by asking for the chain, so that must come in pages.

package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func TestALogWithALongChainCanStillBeGivenAPolicy(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", &api.Layout{SegmentBytes: 4 << 10})

	// With URLs this long it takes 2,300 segments. With usual ones it takes ten to twenty times as many.
	long := func() string {
		dir := t.TempDir()
		for len(dir) < 910 {
			dir = filepath.Join(dir, strings.Repeat("d", 100))
		}
		return "file://" + dir
	}
	entry := []byte(strings.Repeat("x", 4<<10))
	segments := func() uint64 { return must(c.client.ListLogs(bounded(t)))(t)[0].Segments }
	for segments() < 2300 {
		for range 100 {
			must(log.Append(bounded(t), entry))(t)
		}
	}
	tail := must(log.Tail(bounded(t)))(t)
	must(log.ArchiveMirrored(bounded(t), tail, long(), long(), client.Confirmed))(t)
	for done := false; !done; {
		left := must(log.Moving(bounded(t)))(t).SegmentsLeft
		await(t, "more is archived", func() bool {
			p := must(log.Moving(bounded(t)))(t)
			done = p.Done
			return done || p.SegmentsLeft < left
		})
	}
	require.NoError(t, log.SetCursor(bounded(t), "reader", 0))

	whole := chain(t, log)
	require.GreaterOrEqual(t, len(whole), 2300)
	for i, s := range whole {
		require.EqualValues(t, i, s.Number)
	}
	require.Nil(t, whole[len(whole)-1].End)

	for _, args := range [][]string{
		{"log", "policy", "orders", "--retain-bytes", "13TB"},
		{"cursor", "list", "orders"},
		{"chain", "orders"},
		{"log", "accept-loss", "orders", "--from", "0", "--to", "1"},
	} {
		_, stderr, exitCode := c.command(t).run(append(args, "--timeout", "5s"))
		assert.Zero(t, exitCode, "%v: %s", args, stderr)
	}
}
