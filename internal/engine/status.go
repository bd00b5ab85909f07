package engine

import (
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/peers"
	"github.com/switchyard-log/switchyard/internal/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

const statusPatience = 500 * time.Millisecond

var problemsMethod = rpc.Method[rpc.Nothing, []string]{Name: "engine.problems"}

// Problems says what is wrong with the cluster, as this node and those that it can reach see it.
func (e *Engine) Problems(t *loop.Task) []string {
	var problems []string
	say := func(format string, args ...any) { problems = append(problems, fmt.Sprintf(format, args...)) }
	if err := e.Store.Sync(t); err != nil {
		say("the metadata store does not answer: open segments keep working, but no log can be handed over until a majority of its members is back")
	} else if _, ok := e.Store.Node(e.Name); !ok {
		say("node %s is starting, and has not yet joined the cluster", e.Name)
	}
	nodes := slices.Clone(e.Peers.All())
	theirs := make([][]string, len(nodes))
	_ = loop.Each(t, nodes, func(t *loop.Task, i int, p *peers.Peer) error {
		if reply, err := problemsMethod.Call(t, e.Endpoint, p.Name, &rpc.Nothing{}, statusPatience); err == nil {
			theirs[i] = *reply
		}
		return nil // A node that does not answer is reported below.
	})
	for _, p := range nodes {
		if !p.Up {
			say("node %s has been down for %v: start it again, or retire it", p.Name, e.Since(p.Since).Round(time.Second))
		} else if p.DiskState == peers.DiskSlow || p.DiskState == peers.DiskFailed {
			say("the disk of node %s is bad, as %s: its work moves to other nodes, if there are any to spare; replace the disk, or retire the node", p.Name, p.Sick)
		} else if p.Sick != "" {
			say("node %s gets no new segments: %s", p.Name, p.Sick)
		}
	}
	problems = append(problems, e.Peers.ClockProblems()...)
	for _, c := range e.Store.Chains() {
		if open := c.Open(); open.Restored != nil && open.Forfeit == nil {
			say("log %q was restored from a backup, and may have gone on after position %d: to give up what followed, see 'switchyard log accept-loss %[1]s --from %[3]d'",
				c.Name, open.Restored.Position, open.Start)
		} else if e.Peers.Lost(open.Sequencer, open.Run, e.Logs.Get(c.Name).Opened) {
			say("log %q takes no appends: its sequencer on %s is lost, and no node has taken over yet", c.Name, open.Sequencer)
		} else if c.Wish != nil {
			say("log %q has not finished its swap to %s", c.Name, c.Wish.Layout.Protocol)
		}
	}
	for _, problem := range slices.Concat(theirs...) {
		if !slices.Contains(problems, problem) {
			problems = append(problems, problem)
		}
	}
	return problems
}
