package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// One node comes back with a wrong date, and sequences a log for a while, as it might after any failover or deploy.
func TestOneWrongClockTrimsNothing(t *testing.T) {
	t.Parallel()
	for direction, clockError := range map[string]string{"behind": "-720h", "ahead of": "720h"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			c := start(t, small)
			// The brief log goes through the same, and shows when the policies have been applied.
			long := c.createLog(t, "long", &api.Layout{Nodes: []string{"n1"}})
			brief := c.createLog(t, "brief", &api.Layout{Nodes: []string{"n1"}})
			require.NoError(t, long.SetPolicy(bounded(t), &api.Policy{RetainAge: durationpb.New(7 * 24 * time.Hour)}))
			require.NoError(t, brief.SetPolicy(bounded(t), &api.Policy{RetainAge: durationpb.New(time.Second)}))
			n2 := c.Node("n2")
			n2.Stop()
			n2.Command = append(n2.Command, "--clock-error="+clockError)
			c.restart(t, n2)
			await(t, "status names the clock", func() bool {
				return slices.ContainsFunc(c.status(t).Problems, func(problem string) bool {
					return strings.Contains(problem, "the clock of node n2 is 720h0m0s "+direction)
				})
			})

			for i, sequencer := range []string{"n1", "n2", "n1"} {
				requireAppend(t, long, fmt.Sprint("order ", i), i)
				requireAppend(t, brief, fmt.Sprint("order ", i), i)
				require.Equal(t, sequencer, must(long.Swap(bounded(t), &api.Layout{Nodes: []string{sequencer}}))(t).Sequencer)
				must(brief.Swap(bounded(t), &api.Layout{Nodes: []string{sequencer}}))(t)
				await(t, "the brief log is trimmed", func() bool { return must(brief.Bounds(bounded(t)))(t).TrimPoint == uint64(i+1) })
				require.Zero(t, must(long.Bounds(bounded(t)))(t).TrimPoint, "the trim point of a log that keeps seven days")
			}
		})
	}
}

// etcd's leader notes its times by the machine's clock, which the flag does not move.
func TestALeaderWhoseClockIsWrongRemovesAMemberThatStaysAway(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 4, NodeArgs: []string{"--repair-after", "2s", "--clock-error=-720h"}}) // One of three voters goes only for a spare.
	c.awaitAllHealthy(t)
	require.Contains(t, metadataMembers(c.status(t)), "n3")
	c.Node("n3").Kill()
	await(t, "n3 is no longer a member", func() bool {
		return slices.ContainsFunc(c.status(t).Nodes, func(n *api.NodeStatus) bool { return n.Name == "n3" && !n.MetadataMember })
	})
}

// Every machine boots with a wrong date, until NTP sets it.
func TestWrongClocksOnEveryNodeTrimNothing(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	long, brief := c.createLog(t, "long", nil), c.createLog(t, "brief", nil)
	require.NoError(t, long.SetPolicy(bounded(t), &api.Policy{RetainAge: durationpb.New(7 * 24 * time.Hour)}))
	require.NoError(t, brief.SetPolicy(bounded(t), &api.Policy{RetainAge: durationpb.New(time.Second)}))
	for i, clockError := range []string{"-720h", "0s", "720h", "0s"} {
		requireAppend(t, long, fmt.Sprint("order ", i), i)
		requireAppend(t, brief, fmt.Sprint("order ", i), i)
		for _, n := range c.Nodes() {
			n.Kill()
			n.Command = append(n.Command, "--clock-error="+clockError)
		}
		c.restart(t, c.Nodes()...)
		await(t, "the brief log is trimmed", func() bool { return must(brief.Bounds(bounded(t)))(t).TrimPoint == uint64(i+1) })
		require.Zero(t, must(long.Bounds(bounded(t)))(t).TrimPoint, "the trim point of a log that keeps seven days")
	}
}
