package engine

import (
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// Release 0.2.0 gave every log the fast commit rule, which can lose entries where the default does
// not, and nothing records whether anybody chose it. So a log keeps that rule through an upgrade
// only if the operator names it, and status names every log that has it.

// ruleSwaps is how many logs change their rule at a time.
const ruleSwaps = 16

func hasFastRule(c *chain.Chain) bool {
	return c.Layout.FastCommit || c.Swap != nil && c.Swap.Layout.FastCommit
}

// FastLogs lists the logs that have the fast rule, but for those that are to keep it. It fails if one of those does not exist.
func (e *Engine) FastLogs(keep []string) (names []string, _ error) {
	for _, name := range keep {
		if e.Logs.Get(name) == nil {
			return nil, metastore.NoSuchLog(name)
		}
	}
	for _, c := range e.Store.Chains() {
		if hasFastRule(c) && !slices.Contains(keep, c.Name) {
			names = append(names, c.Name)
		}
	}
	return names, nil
}

// LeaveFastRule swaps some logs to the default rule, and returns once each has a segment with it.
func (e *Engine) LeaveFastRule(t *loop.Task, names []string, by string) error {
	for group := range slices.Chunk(names, ruleSwaps) {
		err := loop.Each(t, group, func(t *loop.Task, _ int, name string) error {
			log := e.Logs.Get(name)
			if log == nil {
				return nil
			}
			_, err := e.Controller.Swap(t, log, chain.SwapRequest{ID: t.NewID(), Commit: api.CommitWitnessed, By: by})
			if err != nil && !log.Deleted {
				return fmt.Errorf("log %q cannot leave the fast commit rule: %w", name, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) describeFastLogs(s *ClusterStatus) {
	for _, c := range e.Store.Chains() {
		if c.Layout.FastCommit {
			s.add(finding.FastRule.With(c.Name))
		}
	}
}
