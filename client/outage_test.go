package client

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// A frozen node accepts a connection and never answers, so the attempt at it takes its whole timeout.
func TestAClientThatWasIdleSinceAFailureGetsPastTwoFrozenNodes(t *testing.T) {
	for idle := 500 * ms; idle < 8*time.Second; idle += time.Second {
		t.Run(idle.String(), func(t *testing.T) {
			virtually(t, 5, func(t *testing.T, f *fakeCluster, log *Log) {
				f.nodes[1].stop()
				synctest.Wait()
				f.nodes[0].stop()
				time.Sleep(idle)
				f.nodes[2].frozen.shut()
				f.nodes[3].frozen.shut()
				takes(t, 0, 3*time.Second, func() { appendOne(t, log) })
			})
		})
	}
}

func TestAClientGetsPastTwoFrozenNodesSoonAfterALongCut(t *testing.T) {
	if knownbug.Open(t, "frozen-node-after-long-outage") {
		return
	}
	for cut := 15 * time.Second; cut < 35*time.Second; cut += time.Second {
		synctest.Test(t, func(t *testing.T) {
			f, mended := startInMemory(t, 5, 0), time.Now().Add(cut)
			f.nodes[3].frozen.shut()
			f.nodes[4].frozen.shut()
			log := f.dialWith(t, InOrder(), WithDialer(func(ctx context.Context, endpoint string) (net.Conn, error) {
				if !sleep(ctx, time.Until(mended)) {
					return nil, ctx.Err()
				}
				return f.dialInMemory(ctx, endpoint)
			})).Log("log")
			takes(t, cut, cut+10*time.Second, func() { _, err := log.Tail(t.Context()); must(t, err) })
		})
	}
}
