package e2e

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestEntriesAndTokensOutliveEveryProcess(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{})
	for _, protocols := range [][2]string{{"etcd", "quorum"}, {"quorum", "etcd"}} {
		name := "ending-on-" + protocols[1]
		log := c.createLog(t, name, &api.Layout{Protocol: protocols[0]})
		load := startLoad(t, c.Endpoints(), name)
		swap(t, log, protocols[1])
		load.advance()

		// Once with appends in flight, which their writers send again.
		c.Kill()
		c.restart(t, c.Processes()...)
		load.advance()
		want := load.finish()

		// And once with nobody left who could send anything again.
		early := appendWithToken(t, log, 0, "before the swap")
		swap(t, log, protocols[1])
		late := appendWithToken(t, log, 1, "after the swap")
		want = append(want, "before the swap", "after the swap")
		c.Kill()
		c.restart(t, c.Processes()...)

		require.Equal(t, early, appendWithToken(t, log, 0, "before the swap"))
		require.Equal(t, late, appendWithToken(t, log, 1, "after the swap"))
		c.requireAgreement(t, name, want)
		require.EqualValues(t, len(want), appendWithToken(t, log, 2, "after the restart"))
	}
}

func TestATokenHoldsAtEveryGatewayAfterItsEntryIsTrimmed(t *testing.T) {
	t.Parallel()
	c := start(t, small)
	log := c.createLog(t, "orders", nil, "first")
	require.EqualValues(t, 1, appendWithToken(t, log, 0, "once"))
	swap(t, log, "quorum")
	requireAppend(t, log, "last", 2)
	_, err := log.Trim(bounded(t), 3)
	require.NoError(t, err)
	c.Kill()
	c.restart(t, c.Processes()...)

	for _, endpoint := range c.Endpoints() {
		require.EqualValues(t, 1, appendWithToken(t, dial(t, []string{endpoint}).Log("orders"), 0, "once"))
	}
	requireAppend(t, log, "next", 3)
}

// appendWithToken appends as a program that has just started would.
func appendWithToken(t *testing.T, log *client.Log, sequence uint64, entry string) uint64 {
	t.Helper()
	writer := log.NewWriter(client.Named("importer", sequence))
	defer writer.Close()
	position, err := writer.Append(bounded(t), client.Batch{Entries: [][]byte{[]byte(entry)}})
	require.NoError(t, err)
	return position
}

func TestALogMovesOnFromALostSequencerWhenOnlyReadersWait(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{})
	kill := func(t *testing.T, p *localcluster.Process) { p.Kill() }
	restart := func(t *testing.T, p *localcluster.Process) { c.restart(t, p) }
	signal := func(signal syscall.Signal) func(*testing.T, *localcluster.Process) {
		return func(t *testing.T, p *localcluster.Process) { require.NoError(t, p.Signal(signal)) }
	}
	faults := []struct {
		name         string
		inject, heal func(*testing.T, *localcluster.Process)
	}{
		{"killed", kill, restart},
		{"frozen", signal(syscall.SIGSTOP), signal(syscall.SIGCONT)},
		{"restarted", func(t *testing.T, p *localcluster.Process) { kill(t, p); restart(t, p) }, func(*testing.T, *localcluster.Process) {}},
	}
	for _, protocol := range []string{"quorum", "etcd"} {
		for _, fault := range faults {
			name := fmt.Sprint(protocol, "-", fault.name)
			passed := t.Run(name, func(t *testing.T) {
				log := c.createLog(t, name, &api.Layout{Protocol: protocol}, "before")
				var followers []func() string
				for i := range c.Endpoints() {
					next := follow(t, dial(t, startingAt(c.Endpoints(), i)).Log(name))
					require.Equal(t, "before", next())
					followers = append(followers, next)
				}

				lost := openSegment(t, log)
				fault.inject(t, c.Node(lost.Sequencer))
				await(t, "the next segment opens", func() bool { return openSegment(t, log).Number > lost.Number })
				require.Equal(t, protocol, openSegment(t, log).Protocol)
				require.Equal(t, []string{"before"}, readAll(t, log))
				requireAppend(t, log, "after", 1)
				for _, next := range followers {
					require.Equal(t, "after", next())
				}

				fault.heal(t, c.Node(lost.Sequencer))
				c.requireAgreement(t, name, []string{"before", "after"})
			})
			require.True(t, passed, "the cluster may not have healed for the next case")
		}
	}
}

func TestClientsLeaveAFrozenGateway(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{})
	c.createLog(t, "orders", &api.Layout{Nodes: []string{"n1", "n2", "n3"}})
	gateways := []*localcluster.Process{c.Node("n4"), c.Node("n5")}
	load := startLoad(t, []string{gateways[0].Endpoint, gateways[1].Endpoint}, "orders")

	// A gateway that wakes still holds appends, which have since landed by another way.
	for _, gateway := range gateways {
		require.NoError(t, gateway.Signal(syscall.SIGSTOP))
		load.advance()
		require.NoError(t, gateway.Signal(syscall.SIGCONT))
		load.advance()
	}
	c.requireAgreement(t, "orders", load.finish())
}
