package controller

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A node that is cut off takes every sequencer for lost, and its takeovers wait for the metadata
// store. When the cut ends, the store may answer before the sequencers do. So a node acts on its
// own word only if the store answers while the silence is new. Otherwise the other nodes must agree.
const (
	newSilence = 50 * time.Millisecond
	// Where no majority of the nodes answers, those that do answer decide after this long,
	// which gives broken connections the time to be made again.
	agreementPatience = 3 * time.Second
)

// confirm reports whether a cause still holds once this node has ruled out that the fault is its
// own. It is called when the metadata store has just answered.
func (s *steward) confirm(t *loop.Task, cause *cause) bool {
	if cause.Doubtful {
		return sequencer.Probe(t, s.Endpoint, s.log) != nil
	}
	if cause.Kind != chain.ForTakeover {
		return true
	}
	lost := s.peers.Get(s.log.Chain.Open().Sequencer)
	if !lost.Down || s.Since(lost.Suspected) < newSilence {
		return true // A sequencer that answers is lost only if it has restarted, which is certain.
	}
	for began := t.Now(); lost.Down; t.Sleep(pollEvery / 20) {
		agree, disagree, absent := s.opinionsOf(lost.Name)
		if agree > disagree && (absent == 0 || agree > disagree+absent+1) {
			return true
		}
		if t.Since(began) > agreementPatience {
			_, err := s.logs.Store.Refresh(t, s.log.Name())
			return err == nil && t.Running() && lost.Down && agree > disagree
		}
	}
	return false
}

// opinionsOf counts the other nodes, this one included, that cannot reach a node, that can, and that
// do not answer. It has them asked often, which also makes them check on that node.
func (s *steward) opinionsOf(name string) (agree, disagree, absent int) {
	for _, p := range s.peers.All() {
		s.peers.Watch(p.Name)
		switch {
		case p.Name == name:
		case !p.Up:
			absent++
		case p.Name == s.Name || !s.peers.Hears(p, name):
			agree++
		default:
			disagree++
		}
	}
	return agree, disagree, absent
}
