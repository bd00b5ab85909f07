package grpcapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/flow/quota"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

func TestANewClientGetsTheNextTurnThoughAnotherHasFilledTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, granted := newBudget("reads", 1, 20, time.Second), make(chan quota.Client, 100)
		ask := func(client quota.Client) {
			go func() {
				if b.acquireAs(t.Context(), 1, client, 1) == nil {
					granted <- client
				}
			}()
			synctest.Wait()
		}
		for range 50 {
			ask("host:1")
		}
		require.EqualValues(t, 50-1-10, b.refusals.Load())
		ask("host:2")
		for _, want := range []quota.Client{"host:1", "host:1", "host:2"} {
			require.Equal(t, want, <-granted)
			b.release(1, 1)
		}
	})
}

func TestAStreamWaitsForAsLongAsItsQueueMoves(t *testing.T) {
	for name, c := range map[string]struct {
		stream         bool
		moves, refused time.Duration
	}{
		"a single append":       {false, time.Hour, maxWait},
		"the log gets stuck":    {true, 5 * time.Second, 5*time.Second + maxWait},
		"the log barely drains": {true, time.Hour, maxStreamWait},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const gap = maxWait / 2
				b, began := newBudget("appends", 1, 1000, maxWait), time.Now()
				for range 100 {
					go b.await(t.Context(), 1, "", &waiter{bytes: 1, stream: true})
				}
				synctest.Wait()
				go func() {
					for time.Since(began) < min(c.moves, maxStreamWait-gap) && sleep.For(t.Context(), gap) {
						b.release(1, 1)
					}
				}()
				require.Error(t, b.await(t.Context(), 1, "", &waiter{bytes: 1, stream: c.stream}))
				require.InDelta(t, c.refused+gap, time.Since(began), float64(gap))
			})
		})
	}
}

func TestRequestsThatAreYetToBeReadAllWaitAndTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, streams = 100, 50
		b, turns := newBudget("appends", 2*size, size, maxWait), make(chan *turn, streams)
		for range streams {
			go func() {
				if turn, err := b.awaitTurn(t.Context(), 1, size); err == nil {
					turns <- turn
				}
			}()
		}
		for i := range streams {
			turn := <-turns
			synctest.Wait()
			require.Empty(t, turns)
			switch i % 3 {
			case 0:
				require.True(t, turn.use(size+1))
				require.Equal(t, size+1, b.inUse.InUse())
				b.release(1, size+1)
			case 1:
				require.False(t, turn.use(2*size+1), "it costs more than its turn has room for")
			default:
				time.Sleep(turnLimit) // Its client has stopped sending, and must hold up no other.
				synctest.Wait()
				require.False(t, turn.use(size))
			}
		}
		require.Zero(t, b.refusals.Load())
		require.Zero(t, b.inUse.InUse()+b.waiting.InUse())
	})
}

// The guarantees say that appends beyond the queue's bounds are refused, and that a log answers within seconds.
func TestAStreamsRequestIsAdmittedOrRefusedWithinSeconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := newBudget("appends", 1, 1000, maxWait), time.Now()
		for range 100 {
			go b.await(t.Context(), 1, "", &waiter{bytes: 1, unread: true, stream: true})
		}
		synctest.Wait()
		go func() {
			for sleep.For(t.Context(), maxWait/2) {
				b.release(1, 1)
			}
		}()
		_ = b.await(t.Context(), 1, "", &waiter{bytes: 1, unread: true, stream: true})
		require.Less(t, time.Since(began), 10*time.Second)
	})
}

func TestARequestThatCouldNotUseItsTurnDoesNotWaitAsLongAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, began := newBudget("appends", 2, 1000, maxWait), time.Now()
		join := func(n int) {
			for range n {
				go b.await(t.Context(), 1, "", &waiter{bytes: 2, unread: true, stream: true})
			}
			synctest.Wait()
		}
		join(10)
		go func() {
			for sleep.For(t.Context(), maxWait/2) {
				b.release(1, 2)
			}
		}()
		turn, err := b.awaitTurn(t.Context(), 1, 1)
		require.NoError(t, err)
		join(100)
		require.False(t, turn.use(3))
		require.Error(t, b.await(t.Context(), 1, "", &waiter{bytes: 2, stream: true, waited: turn.waited}))
		require.LessOrEqual(t, time.Since(began), maxStreamWait+maxWait)
	})
}
