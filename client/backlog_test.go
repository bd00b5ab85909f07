package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// appendTaking makes an append that a node holds for a time.
func appendTaking(t *testing.T, n *fakeNode, log *Log, d time.Duration) {
	n.frozen.shut()
	time.AfterFunc(d, n.frozen.open)
	appendOne(t, log)
}

func TestANewSpareWaitsWhileAnswersAreLate(t *testing.T) {
	const usual, late = 5 * ms, 70 * ms
	for name, test := range map[string]struct {
		before, after time.Duration
		putOff        bool
	}{
		"as quick as ever": {usual, usual, false},
		"as slow as ever":  {late, late, false},
		"a backlog":        {usual, late, true},
	} {
		t.Run(name, func(t *testing.T) {
			inLargeFleet(t, fleetSpread, func(t *testing.T, f *fakeCluster, log *Log) {
				r := log.client.router
				r.locked(func() { r.active.usual = 0 })
				appendTaking(t, f.nodes[0], log, test.before)
				f.declareLost(f.nodes[0])
				time.Sleep(ms)
				appendTaking(t, f.nodes[1], log, test.before) // By gRPC a new stream has two responses.
				appendTaking(t, f.nodes[1], log, test.after)
				var yields int
				r.locked(func() {
					for r.yields() {
						yields++
					}
				})
				require.Equal(t, test.putOff, yields > 0)
				require.LessOrEqual(t, yields, maxPutOff)
				time.Sleep(lateFor + 2*fleetSpread)
				require.Equal(t, 1, f.watchesAt(f.nodes[2])+f.watchesAt(f.nodes[3]))
			})
		})
	}
}
