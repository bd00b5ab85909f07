package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// fullestZone returns how many of some nodes share a zone, at most.
func (c *cluster) fullestZone(nodes []string) (most int) {
	count := map[string]int{}
	for _, name := range nodes {
		count[c.Node(name).Zone]++
		most = max(most, count[c.Node(name).Zone])
	}
	return most
}

// The initial members are in only two zones, and the third is away for long enough to be repaired.
func TestZonesAreSpreadAgainAndAnyOneCanBeLost(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 6, Zones: []string{"a", "a", "b", "b", "c", "c"}, NodeArgs: []string{"--repair-after", "2s"}})
	zone := func(name string) []*localcluster.Process {
		return slices.DeleteFunc(c.Nodes(), func(p *localcluster.Process) bool { return p.Zone != name })
	}
	logs := []*client.Log{c.createLog(t, "orders", &api.Layout{SegmentBytes: 256 << 10})}
	for i := range 3 {
		logs = append(logs, c.createLog(t, fmt.Sprint("idle", i), nil, "first"))
	}
	load := startLoad(t, c.Endpoints(), "orders")
	requireSpread := func() {
		c.awaitHealthy(t)
		members := metadataMembers(c.status(t))
		require.Less(t, 2*c.fullestZone(members), len(members), "the metadata members are %v", members)
		for _, log := range logs {
			for _, s := range chain(t, log) {
				if s.End == nil || s.Bytes > 0 {
					require.Equal(t, 1, c.fullestZone(s.Nodes), "segment %d of %s is on %v", s.Number, log.Name(), s.Nodes)
				}
			}
		}
	}

	for i, name := range []string{"c", "a", "b"} {
		c.command(t).ok("status", "--wait", "--timeout", testTimeout.String())
		requireSpread()
		for _, p := range zone(name) {
			p.Kill()
		}
		load.advance()
		for _, log := range logs[1:] {
			requireAppend(t, log, "more", 1+i)
		}
		c.awaitProblem(t, "in one zone")
		if i == 0 {
			await(t, "the zone's copies have been made again", func() bool { return c.status(t).UnderReplicatedSegments == 0 })
		}
		c.restart(t, zone(name)...)
	}
	want := load.finish()
	requireSpread()
	c.requireAgreement(t, "orders", want)
}

func TestANodeThatHadAZoneRefusesToStartWithoutOne(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4, Zones: []string{"a", "b", "c"}})
	n4 := c.Node("n4")
	at := slices.Index(n4.Command, "--zone")
	zoneless := slices.Concat(n4.Command[1:at], n4.Command[at+2:])

	// The metadata store remembers the zone of a node whose disk is new.
	n4.Kill()
	require.NoError(t, n4.Wipe())
	require.Contains(t, c.command(t).dies(zoneless...), "--zone a")
	c.restart(t, n4)

	// The disk remembers it when the store does not.
	c.Kill()
	c.restoreDisk(t, n4, localcluster.NewRestoreID())
	require.Contains(t, c.command(t).dies(zoneless...), "--zone a")
}
