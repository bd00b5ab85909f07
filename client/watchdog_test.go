package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAClientThatWasPausedGivesItsNodeAMomentMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		dog := &watchdog{conn: new(conn), cancel: cancel}
		defer dog.stop()
		dog.start(silence)
		dog.timer.Stop()
		time.Sleep(time.Minute)
		dog.expire()
		takes(t, silence, silence+ms, func() { <-ctx.Done() })
	})
}
