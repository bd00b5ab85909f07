package client

import (
	"testing"
	"testing/synctest"
	"time"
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
