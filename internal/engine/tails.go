package engine

import (
	"maps"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A status report leaves out the dormant logs that are well. Whoever shows some of those asks their sequencers for just the tails.
var tailsMethod = rpc.Method[[]string, []*batch.Position]{Name: "engine.tails"}

// LogStatuses returns the part in a status report of each of some logs, whether or not the report names it.
func (e *Engine) LogStatuses(t *loop.Task, s *ClusterStatus, chains []*chain.Chain) []LogStatus {
	all, unnamed := make([]LogStatus, len(chains)), map[string][]int{} // by sequencer
	for i, c := range chains {
		if t.Breathe(i); s.Logs[c.Name] != nil {
			all[i] = *s.Logs[c.Name]
		}
		all[i].Copies = e.Repairer.Copies(e.Logs.Get(c.Name))
		if node := c.Open().Sequencer; all[i].Tail == nil && slices.Contains(s.brief, node) {
			unnamed[node] = append(unnamed[node], i)
		}
	}
	_ = loop.Each(t, slices.Sorted(maps.Keys(unnamed)), func(t *loop.Task, _ int, node string) error {
		var names []string
		for _, i := range unnamed[node] {
			names = append(names, chains[i].Name)
		}
		if tails, err := tailsMethod.Call(t, e.Endpoint, node, &names, stuckAfter); err == nil && len(*tails) == len(names) {
			for n, i := range unnamed[node] {
				all[i].Tail = (*tails)[n]
			}
		}
		return nil
	})
	return all
}

func (e *Engine) serveTails(t *loop.Task, _ string, names *[]string) (*[]*batch.Position, error) {
	tails := make([]*batch.Position, len(*names))
	for i, name := range *names {
		t.Breathe(i)
		if own := e.Sequencers.Sequencer(e.Logs.Get(name)); own != nil {
			tails[i] = new(max(own.CommitPoint().Position, own.Segment.Start))
		}
	}
	return &tails, nil
}
