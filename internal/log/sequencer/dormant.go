package sequencer

import (
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/internal/flow/fifo"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
)

// An [Open] sequencer whose log is idle goes dormant. It puts its deduplication table away (spill.go), and has
// its standby and its followers' nodes park the log (notices.go). The log then has no table, task, timer or call on any node.
//
//	awake ──sleep──> dormant ──an append, in its turn──> waking ──the table is back──> awake
//
// None of this writes to the log or the chain, or changes who may append. So a tail check, a close, a repair and a
// restore meet an open segment whose writers are quiet. The model is spec/dormant.pml.

// dormancy is a sequencer's part in that. A waking sequencer is one that is not dormant, and has no draft yet.
type dormancy struct {
	dormant bool
	// inLine is set while its appends wait for its turn to wake. See waking.go.
	inLine bool
	// parkedAt names the nodes that have been told to park the log since it went dormant.
	parkedAt []string
}

// Dormant reports whether the sequencer has put its table away until the next append.
func (s *Sequencer) Dormant() bool { return s.dormant }

// sleepIfIdle is called when a log has been idle for a while.
func (h *Host) sleepIfIdle(log *virtuallog.Log) {
	if s := h.Sequencer(log); s != nil && !log.Awake() && s.maySleep() {
		s.sleep()
	}
}

// maySleep reports whether the table has everything that the draft has decided. If a batch
// were in flight, the table would be put away without it, and its retry would land twice.
func (s *Sequencer) maySleep() bool {
	return s.is(Open) && s.draft != nil && s.flights.Len() == 0 && len(s.queue) == 0 && s.commitPoint.Checkpointed() &&
		s.dedupState.backlog.Len() == 0
}

func (s *Sequencer) sleep() {
	s.dormant = true
	s.draft, s.dedupState.draft = nil, nil
	s.records, s.queue, s.latest = nil, nil, nil
	s.flights, s.decided = fifo.Queue[flight]{}, fifo.Queue[*submission]{}
	s.dedupState.sleep(s.host)
	s.transition("Sleep", Open, Open)
	// Whoever still has a use for the log asks again, and is told to park it.
	s.endWatches(func(*watch) bool { return true })
	s.publish()
}

// wake has the table brought back, if it was put away. Appends wait in the queue meanwhile.
func (s *Sequencer) wake() {
	if !s.dormant {
		return
	}
	s.endDormancy()
	s.transition("Wake", Open, Open)
	s.log.NoteUse()
	s.dedupState.wake(s.host, func(err error) {
		switch {
		case !s.is(Open): // The deduplication state may be a successor's by now.
		case err != nil: // The next sequencer has the standby's table, or replays the log.
			s.fail(fmt.Errorf("reading the deduplication table back from the disk: %w", err))
		default:
			s.startDraft()
			s.cutSoon()
		}
	})
}

// startDraft has the sequencer decide from where its table ends.
func (s *Sequencer) startDraft() {
	s.draft = dedup.NewDraft(s.dedupState.table)
	s.draft.Inherited = dedup.Inherited(s.log.Chain.FenceInForce())
	s.draft.OnFull = func() { s.TableFull = s.host.Now() }
	s.dedupState.draft = s.draft
}

// endDormancy is called when the sequencer wakes or closes. It tells those who have stopped asking about the log.
func (s *Sequencer) endDormancy() {
	if !s.dormant {
		return
	}
	for _, node := range s.parkedAt {
		s.host.postNotice(node, s.Segment.ID)
	}
	s.dormancy = dormancy{}
	s.host.OnWake(s.log)
}

// parkingFor returns what a node needs to park the log, or nil if the sequencer is not dormant.
func (s *Sequencer) parkingFor(node string) *parking {
	if !s.dormant {
		return nil
	}
	if !slices.Contains(s.parkedAt, node) {
		s.parkedAt = append(s.parkedAt, node)
	}
	return &parking{s.host.mailbox(node).next()}
}

// park ends a standby's following until the sequencer wakes or closes. A node that is taking over keeps its table at hand.
func (h *Host) park(log *virtuallog.Log, r *role, p *parking) {
	r.stopWaiting = h.listeners.await(log.Chain.Open(), p, &waiter{notified: func() {
		r.unpark()
		h.arrange(log)
	}})
	if r.takeovers == 0 {
		r.dedupState.sleep(h)
	}
}

// unpark lets the next [Host.arrange] start to follow the sequencer again.
func (r *role) unpark() {
	if r.stopWaiting != nil {
		r.stopWaiting()
		r.stopWaiting = nil
	}
}
