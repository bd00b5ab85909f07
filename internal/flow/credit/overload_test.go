package credit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loop"
)

// A slowLog answers 120 turns' worth of requests a second, in order, and has credit for half a second's.
type slowLog struct {
	*rig
	free     time.Time
	refusals int
}

func runSlowLog(t *testing.T, f func(*slowLog)) {
	run(t, 60*api.TurnBytes, func(r *rig) { f(&slowLog{rig: r, free: r.Now()}) })
}

func (l *slowLog) answer(t *loop.Task, c *client, turns int) {
	l.free = t.Now().Add(max(l.free.Sub(t.Now()), 0) + time.Duration(turns)*time.Second/120)
	t.Sleep(l.free.Sub(t.Now()))
	c.Give(turns * api.TurnBytes)
}

// crowd has some writers send a backlog each, as the clients do. It returns the longest that any went without an answer.
func (l *slowLog) crowd(t *loop.Task, writers, turns int) (longest time.Duration) {
	_ = loop.Each(t, make([]int, writers), func(t *loop.Task, _, _ int) error {
		c := l.patient("log")
		for left, next := turns, 1; left > 0; {
			began := t.Now()
			for c.take(next*api.TurnBytes).wait(t) != nil {
				l.refusals++
				c.Close()
				t.Sleep(100 * time.Millisecond)
				c = l.patient("log")
			}
			l.answer(t, c, next)
			longest, left = max(longest, t.Since(began)), left-next
			if next = left; c.Crowded() {
				next = 1
			}
		}
		c.Close()
		return nil
	})
	return longest
}

// One turn for each writer takes 5 s, and all their backlogs take 25.
func TestWritersThatTakeTurnsEachHaveAnAnswerWithinSeconds(t *testing.T) {
	runSlowLog(t, func(l *slowLog) {
		began := l.Now()
		require.Less(t, l.crowd(l.Task, 600, 5), 10*time.Second)
		require.Less(t, l.Since(began), 26*time.Second, "the log was left idle")
		require.Empty(t, l.logs)
	})
}

// One turn for each writer takes 9 s, which is longer than a request without tokens may wait. The writers
// that are answered before the log is crowded send their whole backlogs, which take 2 s more.
func TestAWriterWithTokensKeepsItsTurnHoweverLongThatTakes(t *testing.T) {
	runSlowLog(t, func(l *slowLog) {
		require.Less(t, l.crowd(l.Task, 1080, 5), 12*time.Second)
		require.Zero(t, l.refusals)
		require.Empty(t, l.logs)
	})
}

func TestAWriterWithTokensIsRefusedOnlyOnceItsLogIsStuck(t *testing.T) {
	const moves = 20 * time.Second
	run(t, 1, func(r *rig) {
		holder, small := r.stream("log").take(megabyte), r.stream("log")
		began, c := r.Now(), r.patient("log").expect(megabyte)
		for r.Since(began) < moves {
			small.take(Overhead)
			r.Sleep(2 * time.Second)
			small.Give(Overhead)
		}
		require.True(t, c.waiting)
		require.InDelta(t, moves, c.Waited(), float64(sweepEvery))
		require.True(t, r.Standing())
		require.Equal(t, ErrRefused, c.wait(r.Task))
		require.InDelta(t, moves+stuckFor, r.Since(began), float64(2*sweepEvery))
		require.False(t, r.Standing())
		holder.Give(megabyte)
	})
}

func TestARequestWithoutTokensThatWouldWaitTooLongIsRefusedAtOnce(t *testing.T) {
	runSlowLog(t, func(l *slowLog) {
		l.Go(func(t *loop.Task) { l.crowd(t, 2000, 5) })
		l.Sleep(4 * time.Second)
		began := l.Now()
		require.ErrorIs(t, l.stream("log").take(api.TurnBytes).wait(l.Task), ErrRefused)
		require.LessOrEqual(t, l.Since(began), sweepEvery)
	})
}

// The log answers nothing for most of a second, so the queue's first pace suggests a wait of 20 s, where it is 4.
func TestTheBacklogOfAFailoverIsNotRefused(t *testing.T) {
	runSlowLog(t, func(l *slowLog) {
		l.free = l.Now().Add(800 * time.Millisecond)
		l.Go(func(t *loop.Task) { l.crowd(t, 540, 1) })
		require.NoError(t, loop.Each(l.Task, make([]int, 40), func(t *loop.Task, i, _ int) error {
			t.Sleep(time.Duration(i) * 100 * time.Millisecond)
			c := l.stream("log").take(api.TurnBytes)
			if c.wait(t) == nil {
				l.answer(t, c, 1)
			}
			return c.err
		}))
		require.Zero(t, l.refusals)
	})
}

// After a handover one node may be given so much credit that its queue empties. Its writers must not then all send their backlogs.
func TestALogStaysCrowdedUntilItHasCreditToSpare(t *testing.T) {
	run(t, 4*megabyte, func(r *rig) {
		r.Slow = true
		holders := r.fill("log")
		last := r.stream("log").take(megabyte)
		require.False(t, r.Standing())
		r.Sleep(crowdedWait + 2*sweepEvery)
		require.True(t, r.Standing())
		holders[0].Give(megabyte)
		require.True(t, last.credited())
		require.True(t, last.Crowded())
		holders[1].Give(megabyte)
		holders[2].Give(megabyte)
		require.False(t, last.Crowded())
		require.False(t, r.Standing())
	})
}
