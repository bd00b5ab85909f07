package grpcapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/flow/quota"
)

func TestANewClientGetsTheNextTurnThoughAnotherHasFilledTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, granted := newBudget("reads", 1, 20, time.Second), make(chan quota.Client, 100)
		ask := func(client quota.Client) {
			go func() {
				if b.acquire(t.Context(), 1, client) == nil {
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
			b.placeOf(1).release()
		}
	})
}
