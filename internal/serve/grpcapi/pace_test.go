package grpcapi

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

const megabyte = 1 << 20

// fill admits requests of a megabyte for as long as they need not wait, and returns how many.
func fill(b *budget) (admitted int) {
	for b.tryAcquire(1, megabyte) {
		admitted++
	}
	return admitted
}

func TestANodeAdmitsAboutWhatItAnswersWithinTheTargetDelay(t *testing.T) {
	for megabytesPerSecond, want := range map[int]int{10: 6, 100: 20, 1000: 48} {
		synctest.Test(t, func(t *testing.T) {
			b := New(Config{}).budget
			require.Equal(t, 6, fill(b))
			for range 2 * megabytesPerSecond {
				time.Sleep(time.Second / time.Duration(megabytesPerSecond))
				b.release(1, megabyte)
				fill(b)
			}
			require.InDelta(t, want, b.inUse.Of(1)/megabyte, 1)
			require.True(t, b.overtake(1, megabyte, true))
		})
	}
}

func TestRequestsThatOvertakeSlowTheQueueAndCannotStarveIt(t *testing.T) {
	b := New(Config{}).budget
	require.True(t, b.overtake(1, 30*megabyte, true))
	require.Equal(t, 2, fill(b))
}

// Each of hundreds of small turns can lead to a whole quantum.
func TestTheRestOfATurnHoldsTheQueueUp(t *testing.T) {
	b := New(Config{}).budget
	require.True(t, b.overtake(1, leastAdmitted, false))
	require.Zero(t, fill(b))
}

func TestAStreamIsNotRefusedWhileThoseThatOvertakeItAreAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(Config{}).budget
		fill(b)
		go func() {
			for range 10 {
				b.overtake(1, 100, true)
				time.Sleep(maxWait / 2)
				b.releaseSmall(1, 100)
			}
			b.release(1, megabyte)
		}()
		require.NoError(t, b.await(t.Context(), 1, "", &waiter{bytes: 100, stream: true}))
	})
}

func TestAStreamThatHasWaitedForItsTurnCatchesUpWithoutWaitingAgain(t *testing.T) {
	a := &appendStream{Server: New(Config{}), logKey: 1}
	a.init(a.Server, nil)
	a.writer = new(writer)
	defer a.keepalive.Stop()
	request := func(kilobytes int) *appendRequest {
		return &appendRequest{records: []batch.Record{{Entries: make([]byte, kilobytes<<10-requestOverhead)}}}
	}
	takeTurn := func() {
		a.budget.releaseUnused(1, a.budget.inUse.Of(1)-a.budget.small.Of(1))
		turn, err := a.budget.awaitTurn(t.Context(), 1, 20<<10)
		require.NoError(t, err)
		require.NotNil(t, a.trySubmit(request(20), turn))
		fill(a.budget)
	}
	fill(a.budget)
	require.Nil(t, a.trySubmit(request(20), nil))

	takeTurn()
	for range streamQuantum / (16 << 10) {
		require.NotNil(t, a.trySubmit(request(16), nil))
	}
	require.Nil(t, a.trySubmit(request(16), nil), "a greedy stream queues again")

	// What a stream has not used of its turn is not kept for the next pause.
	takeTurn()
	a.pendingBatches = 0
	require.NotNil(t, a.trySubmit(request(api.SmallRequestBytes>>10), nil))
	require.Nil(t, a.trySubmit(request(16), nil))
}

// What it has admitted can no longer be refused, and on a slow link the least would take many seconds.
func TestANodeAdmitsNoMoreOfASlowLogThanItsGatewayCanSend(t *testing.T) {
	b := New(Config{}).budget
	require.True(t, b.tryAcquire(1, megabyte))
	b.setIntake(1, 2*megabyte)
	require.Equal(t, 1, fill(b))
	b.release(1, 2*megabyte)
	require.Equal(t, 6, fill(b), "once the log has been idle")
}

// The log takes 120 entries a second at this node. Each of 600 writers has five waiting, and sends them as one request,
// again whenever that is refused, as the clients do. One entry from each in turn would answer them all in 5 s.
func TestAWriterThatRetriesHasAnAnswerWithinSecondsInADeepOverload(t *testing.T) {
	if knownbug.Open(t, "request-waits-unread") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const request = 5 * 8 << 10
		b, began := New(Config{}).budget, time.Now()
		link := make(chan struct{}, 1)
		var writers sync.WaitGroup
		for range 600 {
			writers.Go(func() {
				for b.await(t.Context(), 1, "", &waiter{bytes: request, unread: true, stream: true}) != nil {
				}
				link <- struct{}{}
				time.Sleep(5 * time.Second / 120)
				<-link
				b.release(1, request)
			})
		}
		writers.Wait()
		require.Less(t, time.Since(began), 10*time.Second)
	})
}
