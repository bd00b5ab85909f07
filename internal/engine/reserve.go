package engine

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A log's sequencer judges whether only admins may append, by its node's copy of the policy. So
// that policy is confirmed only once the sequencer has it, and so has the successor, which can take
// over without the store. Every later sequencer learns of its segment from a later chain.

// syncMethod needs cluster version 5.
var syncMethod = rpc.Method[rpc.Nothing, rpc.Nothing]{Name: "engine.sync"}

// reservePatience leaves time to replace a sequencer or a successor whose node is down.
const reservePatience = 2500 * time.Millisecond

func (e *Engine) serveSync(t *loop.Task, _ string, _ *rpc.Nothing) (*rpc.Nothing, error) {
	return &rpc.Nothing{}, e.Store.Sync(t)
}

// AwaitReserved returns once no append of a caller without admin can be accepted any more, if the
// log's policy is for admins only.
func (e *Engine) AwaitReserved(t *loop.Task, ref Ref) error {
	backoff := loop.Backoff{Min: 50 * time.Millisecond, Max: 500 * time.Millisecond}
	for began := t.Now(); ; backoff.Wait(t) {
		log, err := e.latest(t, ref)
		if err != nil || !log.Chain.Policy.AdminsOnly {
			return err
		} else if err := e.Store.Sync(t); err != nil || e.Store.ClusterVersion() < version.V5 {
			return err
		}
		nodes := []string{log.Chain.Open().Sequencer}
		if next := log.Chain.Successor; next != nil {
			nodes = append(nodes, next.Sequencer)
		}
		err = loop.Each(t, nodes, func(t *loop.Task, _ int, node string) error {
			_, err := syncMethod.Call(t, e.Endpoint, node, &rpc.Nothing{}, timeouts.Ask+t.Since(began))
			return err
		})
		if err == nil {
			return nil
		} else if t.Since(began) >= reservePatience {
			return api.Errorf(api.Error_UNKNOWN, "the policy is set, but a node that sequences the log, or is next to, may not have it yet: ask again (%v)", err)
		}
	}
}
