package repair

import (
	"errors"
	"fmt"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

type openSegment struct {
	Log string
	ID  uint64
}

var heardMethod = rpc.Method[openSegment, loglet.Offset]{Name: "repair.heard"}

// committed returns how much of an open segment is proven committed, by its copies or by a commit
// point that any node has heard. Beside that it fails if something which may prove more has not said.
func (k *Repairer) committed(t *loop.Task, log string, s *chain.Segment) (loglet.Offset, error) {
	store, err := k.logs.Protocols.Store(s.Placement.Protocol)
	if err != nil {
		return 0, err
	}
	asked := &openSegment{log, s.ID}
	proven, err := loglet.Proven(t, store, s.Placement)
	silent := loop.Each(t, k.others(), func(t *loop.Task, _ int, name string) error {
		heard, err := heardMethod.Call(t, k.Endpoint, name, asked, askTimeout)
		if err == nil {
			proven = max(proven, *heard)
		} else if (errors.Is(err, loop.ErrTimeout) || errors.Is(err, rpc.ErrBroken)) && k.peers.Get(name).Up {
			return fmt.Errorf("%s is up, and does not say what it has heard: wait for it, or stop it (%w)", name, err)
		}
		return nil
	})
	return max(proven, k.heard(asked)), errors.Join(err, silent)
}

// heard is the last commit point of an open segment that this node has heard, in any incarnation.
func (k *Repairer) heard(s *openSegment) (commit loglet.Offset) {
	if log := k.logs.Get(s.Log); log != nil && log.Chain.Open().ID == s.ID {
		commit = log.CommitPoint().Offset
	}
	if k.RecordedCommit != nil {
		commit = max(commit, k.RecordedCommit(s.ID))
	}
	return commit
}
