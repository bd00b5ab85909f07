package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/stripe"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// errLeft ends a read whose reader wants no more of it.
var errLeft = errors.New("the reader has left")

// A follower reads through one machine, and starts again only if that tells it to.
type follower struct {
	machine *machine
	next    batch.Position
	task    *loop.Task

	// These are for one that reads by stripes. It takes pause over each chunk.
	pause  time.Duration
	zone   string
	filter virtuallog.Filter
	// switches counts the times that it has begun to, and requests the shares that it has asked for.
	switches, requests int
	// foreignBytes counts what it has been sent from outside its zone.
	foreignBytes int
}

func (c *client) follow(m *machine) *follower {
	f := &follower{machine: m}
	f.task = c.outside.loop.Go(func(t *loop.Task) {
		for {
			_ = c.read(t, m, gateway.Range{From: new(f.next), Follow: true}, forever, &f.next)
			t.Sleep(10 * time.Millisecond)
		}
	})
	return f
}

// followByStripes is follow for a reader that takes advice as the Go client does, among the machines that it may use.
func (c *client) followByStripes(m *machine, mayUse func(*machine) bool, filter ...batch.Tag) *follower {
	f := &follower{machine: m, filter: filter}
	f.task = c.outside.loop.Go(func(t *loop.Task) {
		for {
			var advice *stripe.Advice
			_ = c.readChunks(t, m, gateway.Range{From: new(f.next), Follow: true, Filter: f.filter}, forever, &f.next, func(chunk gateway.Chunk) bool {
				advice = chunk.Stripes
				return advice == nil || advice.Batches == 0
			})
			if advice == nil || advice.Batches == 0 {
				t.Sleep(10 * time.Millisecond)
				continue
			}
			f.switches++
			c.readStripes(t, f, stripe.New[struct{}](uint64(f.next), *advice, m.name, f.zone, func(node string) bool { return mayUse(c.machine(node)) }))
		}
	})
	return f
}

// readStripes carries out a schedule. Each chunk is recorded as a read, and the order among them is checked here.
func (c *client) readStripes(t *loop.Task, f *follower, schedule *stripe.Schedule[struct{}]) {
	var (
		arrived loop.Signal
		reads   []*loop.Task
		ended   bool
	)
	defer func() {
		ended = true
		for _, read := range reads {
			read.Cancel()
		}
	}()
	fetch := func(t *loop.Task, r *stripe.Request[struct{}]) {
		defer arrived.Broadcast()
		wanted := gateway.Range{From: new(batch.Position(r.From)), To: new(^batch.Position(0)), Follow: true, Stripe: true, Share: r.Share, Filter: f.filter, After: new(uint64)}
		err := c.readShare(t, c.machine(r.Node), wanted, func(t *loop.Task, chunk gateway.Chunk) {
			if chunk.Stripes != nil {
				schedule.Advise(*chunk.Stripes)
			}
			if c.machine(r.Node).zone != f.zone {
				f.foreignBytes += chunk.Bytes
			}
			if chunk.Next() > chunk.Position {
				schedule.Got(r, stripe.Chunk[struct{}]{
					Position: uint64(chunk.Position), Count: uint64(chunk.Next() - chunk.Position), Bytes: chunk.PlainBytes() * bufferScale, Segment: chunk.Segment, NextSlot: chunk.NextSlot,
				})
			} else if chunk.End != nil {
				schedule.Ended(r, uint64(*chunk.End))
			}
			for arrived.Broadcast(); r.Full() && !ended; {
				t.Sleep(time.Millisecond)
			}
		})
		if err != nil {
			ended = ended || !api.AsError(err).Retryable()
			schedule.Failed(r)
		}
	}
	for !ended && !schedule.Over() {
		for _, r := range schedule.Deal() {
			read := t.Go(func(t *loop.Task) { fetch(t, r) })
			r.Cancel = func(ending bool) {
				c.reachIf(ShareMoved, !ending)
				read.Cancel()
			}
			reads = append(slices.DeleteFunc(reads, func(read *loop.Task) bool { return !read.Running() }), read)
			f.requests++
		}
		chunk, ok := schedule.Next()
		if !ok {
			began := t.Now()
			arrived.WaitFor(t, stripe.Tick)
			schedule.Waited(t.Since(began))
			continue
		}
		if chunk.Position != uint64(f.next) {
			c.violate("a reader of stripes got position %d when %d was due", chunk.Position, f.next)
		}
		c.reach(ReadByStripes)
		c.reachIf(ShardByStripes, f.filter != nil)
		f.next += batch.Position(chunk.Count)
		if f.pause > 0 {
			t.Sleep(f.pause)
		}
	}
}

// bufferScale makes a reader's buffer hold about as long a time of a simulated log as it does of a real one.
const bufferScale = 32

// readShare shows each chunk of a share to yield, on a task of the node. The history has each chunk as a read of its own.
func (c *client) readShare(t *loop.Task, m *machine, r gateway.Range, yield func(*loop.Task, gateway.Chunk)) error {
	r.Frames = c.takesFrames()
	listening := true
	defer func() { listening = false }()
	_, err := askLog(t, c, m, forever, func(t *loop.Task, n *node, log *virtuallog.Log) (any, error) {
		for chunk, err := range n.engine.Gateway.Read(t, log, r) {
			if err != nil || !listening {
				return nil, err
			}
			if m.link != nil {
				t.Sleep(m.link.carry(c.now, chunk.Bytes))
			}
			if !listening {
				return nil, nil
			}
			if chunk.Next() > chunk.Position {
				id := c.record.BeginRead(c.now, &api.ReadRequest{From: new(uint64(chunk.Position)), Follow: true, Tags: numbers(r.Filter)})
				c.got(id, r, chunk, c.entriesOf(chunk))
				c.record.EndRead(id, c.now, errLeft)
			}
			yield(t, chunk)
		}
		return nil, nil
	})
	return err
}

// takesFrames is true of today's clients. A run that draws compression has older ones too.
func (c *client) takesFrames() bool { return !c.plan.Compress || c.chance(0.6) }

func (c *client) entriesOf(chunk gateway.Chunk) (entries [][]byte) {
	taken := 0
	takePieces := func(to int) {
		for ; taken < to; taken++ {
			entries = slices.AppendSeq(entries, chunk.Pieces[taken].All())
		}
	}
	for _, frame := range chunk.Frames {
		takePieces(frame.After)
		plain, err := frame.Expand(make([]byte, frame.Room()))
		if err != nil {
			c.violate("a reader got a damaged frame: %v", err)
			return nil
		}
		c.reach(ReadFrame)
		entries = slices.AppendSeq(entries, plain.All())
	}
	takePieces(len(chunk.Pieces))
	return entries
}
