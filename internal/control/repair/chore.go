package repair

import (
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// A chore is work that is done some time after each poke, and again until it
// succeeds. Pokes that come close together share a run. At rest it has neither
// task nor timer, so a quiet cluster costs nothing however many logs it has.
type chore struct {
	keeper *Keeper
	what   string
	delay  func() time.Duration
	do     func(*loop.Task) error

	due   bool
	task  *loop.Task
	alarm alarm
}

func (k *Keeper) newChore(what string, delay func() time.Duration, do func(*loop.Task) error) *chore {
	return &chore{keeper: k, what: what, delay: delay, do: do}
}

func after(d time.Duration) func() time.Duration { return func() time.Duration { return d } }

func (c *chore) poke() {
	if c.due = true; c.task.Running() {
		return
	}
	c.task = c.keeper.Go(func(t *loop.Task) {
		backoff := loop.Backoff{Min: 100 * time.Millisecond, Max: 30 * time.Second}
		for c.due {
			t.Sleep(c.delay())
			c.due = false
			if err := c.do(t); err != nil {
				c.keeper.logger.Debug(c.what+" must wait", "error", err)
				c.due = true
				backoff.Wait(t)
			}
		}
	})
}

func (c *chore) pokeIn(d time.Duration) { c.alarm.set(c.keeper.Loop, d, c.poke) }

// An alarm is a timer of which only the last setting counts.
type alarm struct{ stop func() }

func (a *alarm) set(l *loop.Loop, d time.Duration, f func()) {
	a.cancel()
	a.stop = l.After(d, f)
}

func (a *alarm) cancel() {
	if a != nil && a.stop != nil {
		a.stop()
	}
}

// turnLength is how long each node leaves a shared chore to the one before it.
const turnLength = 5 * time.Second

// inTurn is the delay of a chore that any one node can do for all. The first node
// that is up normally does it, and the others find nothing left.
func (k *Keeper) inTurn() time.Duration {
	delay := 100 * time.Millisecond
	for _, p := range k.peers.All() {
		if p.Name < k.Name && !p.Down {
			delay += turnLength
		}
	}
	return delay
}
