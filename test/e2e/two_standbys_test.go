package e2e

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func TestOnlyOneStandbyTakesItsSourcesPlace(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	run, source := c.command(t), c.createLog(t, "orders", nil, "first")
	west, north := c.client.Log("west"), c.client.Log("north")
	keepStandby(t, run, west, 1)
	keepStandby(t, run, north, 1)
	run.ok("log", "promote", "west", "--yes")
	requireAppend(t, west, "only here", 1)

	said := run.fails("log", "promote", "north", "--yes")
	require.Contains(t, said, "another standby")
	require.NotContains(t, said, "to call it off")
	_, err := north.Append(bounded(t), []byte("the same position"))
	requireError(t, api.Error_FORBIDDEN, err)
	requireStopped(t, source)
	requireHeir(t, source, west)

	// The advice for a promotion that was called off works as it is printed.
	run.ok("log", "delete", "west", "--yes")
	run.ok(strings.Fields(strings.Split(said, "'")[1])[1:]...)
	run.ok("log", "promote", "north", "--yes")
	requireAppend(t, north, "own", 1)
}

func TestOfStandbysThatArePromotedAtOnceAtMostOneIs(t *testing.T) {
	t.Parallel()
	promoteAtOnce(t, start(t, small))
}

func TestOfStandbysThatSetTheirCursorsAtOnceAtMostOneIsPromoted(t *testing.T) {
	t.Parallel()
	promoteAtOnce(t, start(t, beforeHeirs))
}

func promoteAtOnce(t *testing.T, c *cluster) {
	run, names := c.command(t), []string{"west", "north", "south"}
	c.createLog(t, "orders", nil, "first")
	for _, name := range names {
		keepStandby(t, run, c.client.Log(name), 1)
	}
	var operators sync.WaitGroup
	for _, name := range names {
		operators.Go(func() { run.run([]string{"log", "promote", name, "--yes"}) })
	}
	operators.Wait()
	var promoted []string
	for _, name := range names {
		if must(c.client.Log(name).Bounds(bounded(t)))(t).Copy.PromotedAt != nil {
			promoted = append(promoted, name)
		}
	}
	require.LessOrEqual(t, len(promoted), 1, "%v", promoted)
}

// fillCursors sets as many as a log can have, and returns how many it had.
func fillCursors(t *testing.T, source *client.Log) int {
	const most, atOnce = 1024, 32
	held := len(must(source.Cursors(bounded(t), ""))(t))
	var readers sync.WaitGroup
	for first := range atOnce {
		readers.Go(func() {
			for i := held + first; i < most; i += atOnce {
				assert.NoError(t, source.SetCursor(bounded(t), fmt.Sprintf("team%d.reader%d", first, i), 0))
			}
		})
	}
	readers.Wait()
	return held
}

// A full metadata store refuses the cursor in the same way.
func TestAPromotionLeavesASourceRunningThatHasNoRoomForItsCursor(t *testing.T) {
	t.Parallel()
	c := start(t, beforeHeirs)
	run, source, west := c.command(t), c.createLog(t, "orders", nil, "first"), c.client.Log("west")
	keepStandby(t, run, west, 1)
	held := fillCursors(t, source)

	require.Contains(t, run.fails("log", "promote", "west", "--yes"), "too many cursors")
	requireAppend(t, source, "second", 1)

	require.NoError(t, source.DeleteCursor(bounded(t), fmt.Sprintf("team0.reader%d", held)))
	require.EqualValues(t, 2, run.json("log", "promote", "west", "--yes")["promoted_at"])
}
