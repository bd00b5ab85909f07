package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/stripe"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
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
	pause time.Duration
	// switches counts the times that it has begun to, and requests the stripes that it has asked for.
	switches, requests int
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
func (c *client) followByStripes(m *machine, mayUse func(*machine) bool) *follower {
	f := &follower{machine: m}
	f.task = c.outside.loop.Go(func(t *loop.Task) {
		for {
			var advice *stripe.Advice
			_ = c.readChunks(t, m, gateway.Range{From: new(f.next), Follow: true}, forever, &f.next, func(chunk gateway.Chunk) bool {
				advice = chunk.Stripes
				return advice == nil
			})
			if advice == nil {
				t.Sleep(10 * time.Millisecond)
				continue
			}
			f.switches++
			c.readStripes(t, f, stripe.New[gateway.Chunk](uint64(f.next), ^uint64(0), *advice, m.name, func(node string) bool { return mayUse(c.machine(node)) }))
		}
	})
	return f
}

// readStripes carries out a schedule. Each stripe is recorded as a read, and the order among them is checked here.
func (c *client) readStripes(t *loop.Task, f *follower, schedule *stripe.Schedule[gateway.Chunk]) {
	var (
		arrived loop.Signal
		reads   []*loop.Task
		ended   bool
	)
	defer func() {
		for _, read := range reads {
			read.Cancel()
		}
	}()
	fetch := func(t *loop.Task, r *stripe.Request) {
		defer arrived.Broadcast()
		next := batch.Position(r.From)
		wanted := gateway.Range{From: new(next), To: new(batch.Position(r.To)), Follow: true, Stripe: true}
		err := c.readChunks(t, c.machine(r.Node), wanted, forever, &next, func(chunk gateway.Chunk) bool {
			if chunk.Stripes != nil {
				schedule.Advise(*chunk.Stripes)
			}
			if chunk.Count > 0 {
				c.reachIf(StripeRaced, !schedule.Got(r, chunk, chunk.Count, chunk.Bytes))
			}
			arrived.Broadcast()
			return true
		})
		if err != nil {
			ended = ended || !api.AsError(err).Retryable()
			schedule.Failed(r)
		}
	}
	for !ended && !schedule.Over() {
		for _, r := range schedule.Deal() {
			read := t.Go(func(t *loop.Task) { fetch(t, r) })
			r.Cancel, reads = read.Cancel, append(slices.DeleteFunc(reads, func(read *loop.Task) bool { return !read.Running() }), read)
			f.requests++
		}
		chunk, ok := schedule.Next()
		if !ok {
			began := t.Now()
			arrived.WaitFor(t, stripe.Tick)
			schedule.Waited(t.Since(began))
			continue
		}
		if chunk.Position != f.next {
			c.violate("a reader of stripes got position %d when %d was due", chunk.Position, f.next)
		}
		c.reach(ReadByStripes)
		f.next += batch.Position(chunk.Count)
		if f.pause > 0 {
			t.Sleep(f.pause)
		}
	}
}
