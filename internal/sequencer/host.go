package sequencer

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/internal/rpc"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/internal/writers"
	"github.com/switchyard-log/switchyard/loop"
)

// A Host runs the sequencers and standbys that the chains give to one node.
//
// It obeys only the chain. Winning a compare-and-swap starts nothing: a node may
// win one without ever hearing so, or with an earlier proposal than it thinks.
type Host struct {
	*rpc.Endpoint

	run      uint64
	logs     *virtuallog.Logs
	limits   writers.Limits
	roles    map[*virtuallog.Log]*role
	onChange func(*virtuallog.Log)
}

// A role is this node's part in one log.
type role struct {
	segment          uint64 // the ID of the open segment that it was last arranged for
	sequencer        *Sequencer
	ledger           *ledger
	reading          *loop.Task // moves the ledger, whenever a sequencer does not
	guests           int        // handovers that want the ledger kept warm
	wanted, caughtUp loop.Signal
}

// NewHost starts to serve. New logs get the given limits.
func NewHost(e *rpc.Endpoint, run uint64, logs *virtuallog.Logs, limits writers.Limits) *Host {
	h := &Host{Endpoint: e, run: run, logs: logs, limits: limits, roles: map[*virtuallog.Log]*role{}}
	logs.OnChange(h.arrange)
	h.serve()
	return h
}

// OnChange calls f when a log's sequencer starts, stops or fills its segment.
func (h *Host) OnChange(f func(*virtuallog.Log)) { h.onChange = f }

func (h *Host) notify(log *virtuallog.Log) { h.Soon(func() { h.onChange(log) }) }

// Sequencer returns the sequencer of a log's open segment, if that is this process.
func (h *Host) Sequencer(log *virtuallog.Log) *Sequencer {
	if s := h.roles[log]; s != nil {
		return s.sequencer
	}
	return nil
}

// Load is how many logs this node sequences.
func (h *Host) Load() (n int) {
	for _, s := range h.roles {
		if s.sequencer != nil {
			n++
		}
	}
	return n
}

func (h *Host) role(log *virtuallog.Log) *role {
	if h.roles[log] == nil {
		h.roles[log] = &role{ledger: new(ledger)}
	}
	return h.roles[log]
}

// arrange gives the node the part that the chain names. A segment is open only
// once, so it gets at most one Sequencer.
func (h *Host) arrange(log *virtuallog.Log) {
	s, open := h.role(log), log.Chain.Open()
	if s.segment != open.ID || log.Deleted {
		s.segment = open.ID
		s.reading.Cancel()
		if s.sequencer != nil {
			s.sequencer.stop(errSucceeded)
			s.sequencer = nil
		}
		if !log.Deleted && open.Sequencer == h.Name && open.Run == h.run {
			h.sequence(log, s, open)
		}
	}
	switch {
	case s.sequencer != nil:
		if open.Forfeit != nil {
			s.sequencer.stop(ErrClosed) // The next seal that failed, however much later, would give up all that it commits.
		}
	case log.Deleted || open.Standby != h.Name && s.guests == 0:
		s.reading.Cancel()
		delete(h.roles, log)
	case open.Standby != h.Name && s.ledger.table == nil:
		// Reading the whole segment would take longer than fetching the table.
	case !s.reading.Running():
		s.reading = h.Go(func(t *loop.Task) {
			rest := func() {
				s.caughtUp.Broadcast()
				if s.guests == 0 {
					s.wanted.WaitFor(t, standbyPace)
				}
			}
			for {
				// Whatever fails is the controller's to notice.
				if errors.Is(s.ledger.follow(t, log, rest), errFarBehind) {
					_ = h.fetchTable(t, log, s) // A new task then takes this one's place.
				}
				t.Sleep(100 * time.Millisecond)
			}
		})
	}
}

func (h *Host) sequence(log *virtuallog.Log, s *role, open *chain.Segment) {
	sequencer := &Sequencer{
		Segment: open, host: h, log: log, streams: map[uint64]Step{}, mark: open.Beginning(), next: open.Beginning(),
	}
	s.sequencer = sequencer
	s.reading = h.Go(func(t *loop.Task) {
		protocol, err := h.logs.Protocols.Loglet(open.Placement.Protocol)
		if err == nil {
			err = s.ledger.catchUp(t, log, h.limits)
		}
		if err != nil {
			sequencer.stop(err)
		} else if sequencer.Err == nil {
			sequencer.protocol = protocol
			sequencer.start(s.ledger)
		}
	})
}

// Keep holds on to this node's copy of a log's writers' table, and keeps it up
// to date, until release is called.
func (h *Host) Keep(log *virtuallog.Log) (release func()) {
	s := h.role(log)
	s.guests++
	s.wanted.Broadcast()
	h.arrange(log)
	return func() {
		s.guests--
		h.arrange(log)
	}
}

const (
	// warmPatience bounds the wait for a table, without which a handover is only slower.
	warmPatience = time.Second
	// A ledger that reaches a fresh mark within this has that little left to replay.
	warmEnough = 2 * time.Millisecond
	// So has one that was just fetched, if it is this small.
	smallTable = 256 << 10
)

// Warm readies a node that is keeping a log's table to take over from a live
// sequencer with little to replay. It fetches the table if it has none.
func (h *Host) Warm(t *loop.Task, log *virtuallog.Log) {
	s := h.roles[log]
	if s == nil || s.sequencer != nil {
		return
	}
	if s.ledger.table == nil {
		if h.fetchTable(t, log, s) != nil || s.ledger.fetched <= smallTable {
			return
		}
	}
	// A node that reads more slowly than the log grows is by now further behind than a fetch leaves it.
	if err := t.Within(warmPatience, func(t *loop.Task) error { return h.awaitLedger(t, log, s) }); errors.Is(err, loop.ErrTimeout) {
		_ = h.fetchTable(t, log, s) // Without it the handover is only slower.
	}
}

// awaitLedger waits until the ledger is close behind the sequencer.
func (h *Host) awaitLedger(t *loop.Task, log *virtuallog.Log, s *role) error {
	// The log moves on while the ledger catches up, so once is not enough.
	for open := log.Chain.Open(); ; {
		began := t.Now()
		tail, err := CheckTail(t, h.Endpoint, log)
		if err != nil {
			return err
		}
		asked := t.Since(began)
		for s.segment == open.ID && (s.ledger.table == nil || s.ledger.table.Tail < tail.Mark.Position) {
			s.caughtUp.WaitFor(t, warmEnough)
		}
		if t.Since(began) <= 2*asked+warmEnough {
			return nil
		}
	}
}

func (h *Host) fetchTable(t *loop.Task, log *virtuallog.Log, s *role) error {
	open := log.Chain.Open()
	reply, err := snapshotMethod.Call(t, h.Endpoint, open.Sequencer, addressOf(log), warmPatience)
	if err != nil {
		return err
	}
	if len(reply.Blobs) != 1 || s.segment != open.ID {
		return errSucceeded
	}
	table, err := writers.Restore(reply.Blobs[0])
	if err == nil {
		s.reading.Cancel()
		s.ledger = &ledger{table: table, at: virtuallog.Bookmark{Segment: open.Number, Offset: reply.Mark.Offset}, fetched: len(reply.Blobs[0])}
		log.Publish(open.ID, reply.Mark)
		h.arrange(log)
	}
	return err
}

var errNotHere = errors.New("this process does not sequence that segment")

func (h *Host) find(a *address) (*Sequencer, error) {
	if s := h.Sequencer(h.logs.Get(a.Log)); s != nil && s.Segment.ID == a.Segment {
		return s, nil
	}
	return nil, errNotHere
}
