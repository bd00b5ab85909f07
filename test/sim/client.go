package sim

import (
	"cmp"
	"errors"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// forever is a timeout that outlasts any run.
const forever = time.Hour

var errDown = errors.New("the node is down")

// A client makes calls on one log, as package server would for it, and records them.
// Its methods run on the outside process.
type client struct {
	*world
	// perRequest, if set, is the most appends that it puts in one request.
	perRequest int
	name       string
	record     *checker.Log
	// tail and fence are the highest that any call has shown.
	tail    batch.Position
	fence   uint64
	writers uint32
	// epoch is the highest that a tail check has given, and epochTime when that check began.
	epoch     uint64
	epochTime time.Duration
	// times are some that readers have been told.
	times []batch.Time
}

func (w *world) newClient(name string) *client {
	record := w.history.Log(name)
	record.SetClock(epoch, rightClocks)
	return &client{world: w, name: name, record: record}
}

// ask runs f on a machine's node. If the caller gives up first, the node takes a while to notice.
func ask[T any](t *loop.Task, m *machine, timeout time.Duration, f func(*loop.Task, *node) (T, error)) (T, error) {
	var none T
	if !m.ready() {
		t.Sleep(min(timeout, 20*time.Millisecond))
		return none, errDown
	}
	n := m.node
	var task *loop.Task
	stop := func() {}
	defer func() {
		if stop(); task.Running() {
			n.After(m.w.around(20*time.Millisecond), task.Cancel)
		}
	}()
	return loop.Await(t, func(done func(T, error)) {
		stop = t.After(timeout, func() { done(none, loop.ErrTimeout) })
		task = n.loop.Go(func(t *loop.Task) { done(f(t, n)) })
		n.onDeath(task, func() { done(none, errDown) })
	})
}

// askLog is ask for a call that needs the log.
func askLog[T any](t *loop.Task, c *client, m *machine, timeout time.Duration, f func(*loop.Task, *node, *virtuallog.Log) (T, error)) (T, error) {
	return ask(t, m, timeout, func(t *loop.Task, n *node) (none T, _ error) {
		log, err := n.engine.Logs.Find(t, c.name)
		if err != nil {
			return none, err
		}
		return f(t, n, log)
	})
}

func (c *client) create(t *loop.Task, m *machine, request chain.SwapRequest) error {
	_, err := ask(t, m, forever, func(t *loop.Task, n *node) (any, error) { return nil, n.engine.CreateLog(t, c.name, request) })
	return err
}

func (c *client) checkTail(t *loop.Task, m *machine, timeout time.Duration) (batch.Position, error) {
	id, began := c.record.BeginTail(c.now), c.now
	answer, err := askLog(t, c, m, timeout, func(t *loop.Task, n *node, log *virtuallog.Log) (*api.TailResponse, error) {
		tail, err := owe(t, n, n.engine.Gateway.CheckTail, log)
		if err != nil {
			return nil, err
		}
		return &api.TailResponse{Tail: uint64(tail.CommitPoint.Position), TrimPoint: uint64(min(log.Chain.Trim, tail.CommitPoint.Position)), Fence: tail.Fence, Epoch: tail.Epoch}, nil
	})
	c.record.EndTail(id, c.now, answer, err)
	c.tracef(Calls, c.name, "tail check at %s: %d, error %v", m.name, answer.GetTail(), err)
	tail := batch.Position(answer.GetTail())
	c.tail, c.fence = max(c.tail, tail), max(c.fence, answer.GetFence())
	if err == nil && answer.Epoch >= c.epoch {
		c.epoch, c.epochTime = answer.Epoch, max(c.epochTime, began)
	}
	return tail, err
}

// owe waits for a gateway's answer, which is due even if the caller gives up.
func owe[T any](t *loop.Task, n *node, start func(*virtuallog.Log, func(T, error)), log *virtuallog.Log) (T, error) {
	return loop.Await(t, func(done func(T, error)) {
		n.owed++
		start(log, func(value T, err error) {
			n.owed--
			n.w.reachIf(GaveUp, errors.Is(err, api.Errorf(api.Error_UNKNOWN, "")))
			done(value, err)
		})
	})
}

// read reads a range, and keeps next at the position that is due.
func (c *client) read(t *loop.Task, m *machine, r gateway.Range, timeout time.Duration, next *batch.Position) error {
	return c.readChunks(t, m, r, timeout, next, func(gateway.Chunk) bool { return true })
}

// readChunks is read, which shows each chunk to yield, and ends early if that returns false.
func (c *client) readChunks(t *loop.Task, m *machine, r gateway.Range, timeout time.Duration, next *batch.Position, yield func(gateway.Chunk) bool) error {
	request := &api.ReadRequest{From: (*uint64)(r.From), To: (*uint64)(r.To), Last: r.Last, Limit: r.Limit, Follow: r.Follow, Tags: numbers(r.Filter)}
	if r.Since != nil {
		request.Since = timestamppb.New(r.Since.UTC())
	}
	r.Frames = c.takesFrames()
	id := c.record.BeginRead(c.now, request)
	listening, err := true, errLeft
	defer func() {
		listening = false
		c.record.EndRead(id, c.now, err)
		c.tracef(Calls, c.name, "read %d at %s: ends before %d, error %v", id, m.name, *next, err)
	}()
	_, err = askLog(t, c, m, timeout, func(t *loop.Task, n *node, log *virtuallog.Log) (any, error) {
		for chunk, err := range n.engine.Gateway.Read(t, log, r) {
			if err != nil || !listening {
				return nil, err
			}
			entries := c.entriesOf(chunk)
			if m.link != nil {
				t.Sleep(m.link.carry(c.now, chunk.Bytes))
			}
			if !listening {
				return nil, nil
			}
			c.got(id, r, chunk, entries)
			*next = chunk.Next()
			if more := yield(chunk); !more {
				return nil, errLeft
			}
		}
		return nil, nil
	})
	if e := api.AsError(err); e.GetCode() == api.Error_TRIMMED {
		c.reach(Overtaken)
		*next = batch.Position(e.Value)
	}
	return err
}

func (c *client) swap(t *loop.Task, m *machine, request chain.SwapRequest, timeout time.Duration) error {
	request.ID = t.NewID()
	c.tracef(Calls, c.name, "swap at %s to %+v on %v", m.name, request.Layout, request.Nodes)
	_, err := ask(t, m, timeout, func(t *loop.Task, n *node) (*chain.Segment, error) { return n.engine.Swap(t, c.name, request) })
	return err
}

func (c *client) trim(t *loop.Task, m *machine, before batch.Position, timeout time.Duration) error {
	c.record.BeginTrim(c.now, uint64(before))
	_, err := ask(t, m, timeout, func(t *loop.Task, n *node) (batch.Position, error) {
		return n.engine.Trim(t, engine.Ref{Name: c.name}, before)
	})
	return err
}

// showChain records the chain as the store has it at this instant. That lacks a handover whose begin has just committed.
func (c *client) showChain() {
	successor := c.chain().Successor
	c.sawChain(c.now, c.chain(), successor == nil || c.audit.dossiers[successor.Placement.ID].committed == 0)
}

// askChain records the chain as a node gives it to a client.
func (c *client) askChain(t *loop.Task, m *machine, timeout time.Duration) {
	began, confirmed := c.now, false
	shown, err := ask(t, m, timeout, func(t *loop.Task, n *node) (_ *chain.Chain, err error) {
		var log *virtuallog.Log
		if log, confirmed, err = n.engine.Chain(t, c.name); err != nil {
			return nil, err
		}
		return log.Chain, nil
	})
	if err == nil {
		c.sawChain(began, shown, confirmed)
	}
}

func (c *client) sawChain(began time.Duration, shown *chain.Chain, confirmed bool) {
	var segments []*api.Segment
	for s := range shown.Segments.All() {
		segment := &api.Segment{Number: s.Number, Start: uint64(s.Start), Unconfirmed: s.End == nil && !confirmed}
		if s.End != nil {
			segment.End = new(uint64(s.End.Position))
		}
		segments = append(segments, segment)
	}
	c.record.SawChain(began, c.now, segments)
}

// chain is the store's or, until a restore has found the log, the lost store's.
func (c *client) chain() *chain.Chain {
	return cmp.Or(c.audit.truth.Chain(c.name), c.audit.lost[c.name])
}
