package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

const megabyte = 1 << 20

// A rig is a ledger whose logs all have one limit.
type rig struct {
	*Ledger
	*loop.Task
	Limit
}

func run(t *testing.T, limit int, f func(*rig)) {
	looptest.Run(t, func(task *loop.Task) {
		r := &rig{Task: task, Limit: Limit{Bytes: limit}}
		r.Ledger = NewLedger(task.Loop, func(string) Limit { return r.Limit })
		f(r)
	})
}

// A client notes what became of its latest request.
type client struct {
	*Account
	rig     *rig
	waiting bool
	err     error
	news    loop.Signal
}

func (r *rig) stream(log string) *client {
	c := &client{rig: r}
	c.Account = r.Stream(log, c)
	return c
}

func (r *rig) patient(log string) *client {
	c := &client{rig: r}
	c.Account = r.Patient(log, c)
	return c
}

func (c *client) Credited(err error) {
	c.waiting, c.err = false, err
	c.news.Broadcast()
}

func (c *client) take(bytes int) *client {
	ok, err := c.Take(bytes)
	c.waiting, c.err = !ok && err == nil, err
	return c
}

func (c *client) expect(bytes int) *client {
	c.waiting, c.err = !c.Expect(bytes), nil
	return c
}

func (c *client) credited() bool {
	c.rig.Sleep(time.Microsecond)
	return !c.waiting && c.err == nil
}

func (c *client) wait(t *loop.Task) error {
	for c.waiting {
		c.news.Wait(t)
	}
	return c.err
}

// fill lets in requests of a megabyte for as long as they need not wait.
func (r *rig) fill(log string) (holders []*client) {
	for {
		c := r.stream(log).take(megabyte)
		if !c.credited() {
			c.Close()
			return holders
		}
		holders = append(holders, c)
	}
}

// trickle has so many streams queue for a megabyte each, and answers one at each gap for a while.
func (r *rig) trickle(streams int, gap, lasting time.Duration) {
	var all []*client
	for range streams {
		all = append(all, r.stream("log").expect(megabyte))
		if len(all) == 1 {
			all[0].take(megabyte)
		}
	}
	for _, c := range all[1:] {
		r.Go(func(t *loop.Task) {
			if c.wait(t) == nil {
				c.take(megabyte)
			}
		})
	}
	r.Go(func(t *loop.Task) {
		for i := 0; time.Duration(i)*gap < lasting; i++ {
			if t.Sleep(gap); i < streams && all[i].held > 0 {
				all[i].Give(megabyte)
			}
		}
	})
}

func TestALogHasAsMuchCreditAsItsLimitSaysNow(t *testing.T) {
	run(t, 6*megabyte, func(r *rig) {
		holders := r.fill("log")
		require.Len(t, holders, 6)
		r.Bytes = 2 * megabyte
		next := r.stream("log").take(megabyte)
		for _, c := range holders[:5] {
			require.False(t, next.credited())
			c.Give(megabyte)
		}
		require.True(t, next.credited())
		r.Bytes = 20 * megabyte
		require.Len(t, r.fill("log"), 18)
	})
}

func TestAStuckLogLeavesMemoryForOthers(t *testing.T) {
	run(t, maxHeld, func(r *rig) {
		require.Len(t, r.fill("stuck"), maxHeld/2/megabyte)
		waiting := 0
		for r.stream("stuck").take(megabyte).err == nil {
			waiting++
		}
		require.Equal(t, maxWaiting/2/megabyte, waiting)
		require.Len(t, r.fill("other"), maxHeld/4/megabyte)
		require.NoError(t, r.stream("other").take(megabyte).err)
	})
}

func TestSmallRequestsPassTheQueueAndSlowItButCannotStarveIt(t *testing.T) {
	run(t, 6*megabyte, func(r *rig) {
		for range 30 * megabyte / api.SmallRequestBytes {
			require.True(t, r.stream("log").take(api.SmallRequestBytes).credited())
		}
		require.Len(t, r.fill("log"), 2)
		require.False(t, r.stream("log").take(megabyte).credited())
		c := r.stream("log")
		require.True(t, c.take(api.SmallRequestBytes/2).credited())
		require.True(t, c.take(api.SmallRequestBytes/2).credited())
		require.False(t, c.take(Overhead).credited(), "a backlog of small requests is not small")
	})
}

func TestAStreamThatHasWaitedCatchesUpWithoutQueueingAgain(t *testing.T) {
	const request = 16 << 10
	run(t, request, func(r *rig) {
		holder := r.stream("log").take(request)
		first, second := r.stream("log").take(request), r.stream("log").take(request)
		holder.Give(request)
		for range quantum / request {
			require.True(t, first.credited())
			require.False(t, first.take(request).credited(), "the rest of a quantum is within the limit too")
			require.False(t, second.credited())
			first.Give(request)
		}
		require.True(t, second.credited(), "a greedy stream queues again")
		require.False(t, first.credited())
	})
}

func TestAStreamWaitsForAsLongAsItsQueueMoves(t *testing.T) {
	const gap = maxWait / 2
	for name, c := range map[string]struct {
		stream, slow   bool
		moves, refused time.Duration
	}{
		"a single append":       {false, false, time.Minute, maxWait},
		"the log gets stuck":    {true, false, 3 * time.Second, 3*time.Second + maxWait},
		"the log is only slow":  {true, true, 3 * time.Second, maxStreamWait},
		"the log barely drains": {true, false, time.Minute, maxStreamWait},
	} {
		run(t, 1, func(r *rig) {
			r.Slow = c.slow
			r.trickle(100, gap, c.moves)
			began, last := r.Now(), r.stream("log")
			last.Account.stream = c.stream
			require.Equal(t, ErrRefused, last.take(megabyte).wait(r.Task), name)
			require.InDelta(t, c.refused+sweepEvery, r.Since(began), float64(sweepEvery), name)
		})
	}
}

// The guarantees say that appends beyond the queue's bounds are refused, and that a log answers within seconds.
func TestAnUnreadRequestIsAdmittedOrRefusedWithinSeconds(t *testing.T) {
	run(t, 1, func(r *rig) {
		r.trickle(100, maxWait/2, time.Minute)
		began := r.Now()
		_ = r.stream("log").expect(megabyte).wait(r.Task)
		require.Less(t, r.Since(began), 10*time.Second)
	})
}

func TestASingleAppendIsRefusedAtOnceWhileTheQueueStands(t *testing.T) {
	run(t, 1, func(r *rig) {
		r.trickle(8, maxWait/2, time.Minute)
		r.Sleep(2 * maxWait)
		_, err := r.Single("log", nil).Take(Overhead)
		require.Equal(t, ErrRefused, err)
		r.Sleep(3 * maxWait)
		require.NoError(t, r.Single("log", nil).Await(r.Task, Overhead))
	})
}

func TestAStreamIsNotRefusedWhileThoseThatPassItAreAnswered(t *testing.T) {
	run(t, megabyte, func(r *rig) {
		holder := r.fill("log")[0]
		waiter, small := r.stream("log").take(megabyte), r.stream("log")
		for range 10 {
			small.take(Overhead)
			r.Sleep(maxWait / 2)
			small.Give(Overhead)
		}
		holder.Give(megabyte)
		require.True(t, waiter.credited())
	})
}

func TestRequestsThatAreYetToBeReadAllWaitAndTakeTurns(t *testing.T) {
	const size, streams = 4 * megabyte, 50 // which is more than may wait in memory
	run(t, size, func(r *rig) {
		holder := r.stream("log").take(size)
		var all []*client
		for range streams {
			all = append(all, r.stream("log").expect(size))
		}
		holder.Give(size)
		holder.Close()
		for i, c := range all {
			require.NoError(t, c.wait(r.Task))
			require.Equal(t, size, r.Held())
			if i%4 == 0 {
				r.Sleep(maxArrival + sweepEvery) // Its client has stopped sending, and must hold up no other.
				require.Zero(t, c.reserved)
			} else {
				require.True(t, c.take(size+1).credited())
				require.Equal(t, size+1, r.Held())
				c.Give(size + 1)
			}
			c.Close()
		}
		require.Zero(t, r.Held()+r.waiting.InUse()+len(r.logs))
	})
}

func TestCallersThatNeverSendTheirRequestsMakeNoQueue(t *testing.T) {
	run(t, megabyte, func(r *rig) {
		for range 100 {
			require.True(t, r.stream("log").expect(4*megabyte).credited())
		}
		require.True(t, r.stream("log").take(megabyte).credited())
	})
}

// The guarantees say that appends beyond the queue's bounds are refused, and that a log answers within seconds.
// A request may turn out to have no batches, and then takes none of the credit that was reserved for it.
func TestCreditThatNoRequestTookComesBack(t *testing.T) {
	run(t, 2*megabyte, func(r *rig) {
		holders := r.fill("log")
		empty := r.stream("log").expect(megabyte)
		holders[0].Give(megabyte)
		require.True(t, empty.credited())
		empty.expect(megabyte)
		holders[1].Give(megabyte)
		require.True(t, empty.credited())
		empty.Close()
		require.Zero(t, r.Held())
	})
}

func TestARequestThatCostsFarMoreThanItsSizeDoesNotWaitAsLongAgain(t *testing.T) {
	run(t, 1, func(r *rig) {
		r.trickle(10, maxWait/2, time.Minute)
		began, c, ahead := r.Now(), r.stream("log"), r.stream("log")
		ahead.renewTicket()
		require.NoError(t, c.expect(8<<10).wait(r.Task))
		ahead.take(megabyte)
		r.Slow = true
		require.Equal(t, ErrRefused, c.take(megabyte).wait(r.Task))
		require.LessOrEqual(t, r.Since(began), maxStreamWait+2*sweepEvery)
	})
}

// The log takes 120 entries a second at this node. Each of 600 writers has five waiting, and sends them as one request,
// again whenever that is refused, as clients do that take no notice of a crowded node. One entry from each in turn would answer them all in 5 s.
func TestAWriterThatRetriesHasAnAnswerWithinSecondsInADeepOverload(t *testing.T) {
	if knownbug.Open(t, "request-waits-unread", "is not less than") {
		return
	}
	const request = 5 * 8 << 10
	run(t, 6*megabyte, func(r *rig) {
		began, linkFree := r.Now(), r.Now()
		_ = loop.Each(r.Task, make([]int, 600), func(t *loop.Task, _, _ int) error {
			c := r.stream("log")
			for c.expect(request).wait(t) != nil || c.take(request).wait(t) != nil {
			}
			linkFree = linkFree.Add(5 * time.Second / 120)
			t.Sleep(linkFree.Sub(t.Now()))
			c.Give(request)
			return nil
		})
		require.Less(t, r.Since(began), 10*time.Second)
	})
}
