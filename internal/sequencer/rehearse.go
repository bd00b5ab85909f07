package sequencer

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/internal/rpc"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
)

var proposeMethod = rpc.Method[proposal, rpc.Nothing]{Name: "sequencer.propose"}

type proposal struct {
	Log     string
	Segment *chain.Segment
}

// Rehearse starts to fill the open segment of a chain that is about to be proposed.
// Nothing commits until the real chain has that segment, and a segment is
// proposed with only one start, so what is decided here is right if it wins.
func (h *Host) Rehearse(log *virtuallog.Log, proposed *chain.Chain) {
	s := h.seat(log)
	s.reading.Cancel()
	if s.rehearsal != nil {
		s.rehearsal.stop(errSucceeded)
	}
	if s.sequencer != nil {
		s.sequencer.stop(ErrClosed)
	}
	// The ledger runs ahead of the chain from here, so it goes with the rehearsal.
	stage := &seat{ledger: s.ledger}
	s.ledger = new(ledger)
	h.sequence(log, log.Suppose(proposed), stage, proposed.Open())
	s.rehearsal, s.stage = stage.sequencer, stage
	s.rehearsal.unconfirmed = true
	for _, n := range h.logs.Store.Nodes() {
		proposeMethod.Go(h.Endpoint, n.Name, &proposal{log.Name(), proposed.Open()}, time.Second, func(*rpc.Nothing, error) {})
	}
}

// confirm ends the rehearsal, and reports whether it has become the sequencer.
func (s *seat) confirm(open *chain.Segment) bool {
	r := s.rehearsal
	if r == nil {
		return false
	}
	s.rehearsal = nil
	if r.Segment.ID != open.ID {
		s.stage.reading.Cancel()
		r.stop(errSucceeded)
		return false
	}
	s.sequencer, s.ledger, s.reading, r.unconfirmed = r, s.stage.ledger, s.stage.reading, false
	r.host.Soon(r.release)
	return true
}

func (s *Sequencer) release() {
	for ; len(s.durable) > 0 && s.Err == nil && !s.unconfirmed; s.durable = s.durable[1:] {
		s.commit(s.durable[0])
	}
}
