package stripe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var evenly = map[string]int{"a": 20, "b": 20, "c": 20}

// troubled returns a reader that has just seen two of its servers a little late.
func troubled(t *testing.T) *rig {
	r := newRig(t, threeServers, "")
	for _, node := range []string{"a", "b"} {
		r.follow(lateAfter-Tick, but(node))
		r.follow(Tick, all)
	}
	return r
}

func without(node string) Advice {
	advice := threeServers
	advice.Servers = []string{"a", "", "b", "c", "unknown"}
	for i := range advice.Servers {
		if advice.Servers[i] == node {
			advice.Servers[i] = ""
		}
	}
	return advice
}

func TestAReaderWhoseServersAreLateByTurnsWaitsSecondsForOne(t *testing.T) {
	r := troubled(t)
	r.follow(condemnAfter-Tick, but("c"))
	require.Len(t, r.at, 3)
	r.follow(5*Tick, but("c"))
	require.Equal(t, map[string]int{"a": 30, "b": 30}, r.held())
	require.False(t, r.Over())
}

func TestAServerThatTheClusterDoubtsLosesItsSlotsOnlyWhileItIsLateAndDoubted(t *testing.T) {
	r := troubled(t)
	r.Advise(without("c"))
	r.follow(2*reviewEvery, all)
	require.Len(t, r.at, 3)
	r.follow(noticeAfter+Tick, but("c"))
	require.Equal(t, map[string]int{"a": 30, "b": 30}, r.held())
	r.Advise(threeServers)
	r.follow(Tick, all)
	require.Equal(t, evenly, r.held())
}

func TestSlotsGoBackIfTheOtherServersHadNoRoomForThem(t *testing.T) {
	r := newRig(t, threeServers, "")
	r.follow(lateAfter+Tick, but("a"))
	require.NotContains(t, r.held(), "a")
	r.follow(2*lateAfter+Tick, but("b"))
	require.Equal(t, evenly, r.held())
}

func TestAServerThatStaysBehindLosesHalfItsSlotsAndThenAll(t *testing.T) {
	r := troubled(t)
	for _, want := range []map[string]int{{"a": 25, "b": 25, "c": 10}, {"a": 30, "b": 30}} {
		for began := r.now; r.now-began < condemnAfter+time.Second/4; r.Waited(time.Millisecond) {
			for _, q := range r.out {
				tail := uint64(r.now / time.Millisecond)
				if q.Node == "c" {
					tail -= min(tail, 150)
				}
				for r.send(q, tail) {
				}
			}
			r.turn()
		}
		require.Equal(t, want, r.held())
	}
}

func TestWhatAServerHasSentOutlastsIt(t *testing.T) {
	r := newRig(t, threeServers, "")
	r.follow(10*time.Millisecond, all)
	sent, failing := r.got+90, r.out[0]
	for r.send(failing, sent) {
	}
	r.Failed(failing)
	r.turn()
	for _, q := range r.out {
		if q.Share.Slots&failing.Share.Slots != 0 {
			require.GreaterOrEqual(t, q.From, sent-3, "it has asked again for what it has")
			continue
		}
		for r.send(q, sent) {
		}
	}
	r.turn()
	require.Equal(t, sent, r.got)
}

func TestChunksThatOverlapAreTakenOnce(t *testing.T) {
	r := newRig(t, threeServers, "")
	r.turn()
	r.Got(r.out[0], Chunk[struct{}]{Position: 0, Count: 5, Segment: 1})
	r.Got(r.out[1], Chunk[struct{}]{Position: 1, Count: 2, Segment: 1})
	r.Got(r.out[1], Chunk[struct{}]{Position: 3, Count: 4, Segment: 1})
	_, _ = r.Next()
	c, ok := r.Next()
	require.True(t, ok)
	require.Equal(t, [3]uint64{5, 2, 2}, [3]uint64{c.Position, c.Count, c.Skip})
}

// Its last chunk came after one that lies beyond it, so it has not been silent for quite as long as that one has waited.
func TestASilentServerLosesAllItsSlotsAtOnce(t *testing.T) {
	r := troubled(t)
	r.follow(Tick, but("c"))
	require.True(t, r.send(r.out[2], 1<<14))
	r.follow(condemnAfter+5*Tick, but("c"))
	require.Equal(t, map[string]int{"a": 30, "b": 30}, r.held())
}

func TestAWeakServerIsLeftThoughAnotherIsLateNowAndThen(t *testing.T) {
	r := troubled(t)
	for range 6 {
		r.follow(400*time.Millisecond, but("c"))
		r.follow(Tick, all)
		r.follow(noticeAfter+Tick, but("a"))
		r.follow(Tick, all)
	}
	r.follow(400*time.Millisecond, but("c"))
	require.Less(t, r.held()["c"], 20)
}

// After a restore, a node may have a longer segment of another history where the reader's has ended.
func TestNoChunkIsKeptBeyondTheEndOfTheReadersSegment(t *testing.T) {
	for _, failed := range []bool{false, true} {
		r := newRig(t, threeServers, "")
		r.turn()
		own, other := r.out[0], r.out[1]
		r.Got(own, Chunk[struct{}]{Position: 0, Count: 5, Segment: 1})
		r.Ended(own, 5)
		r.Got(other, Chunk[struct{}]{Position: 5, Count: 2, Segment: 2})
		if failed {
			r.Failed(other)
		}
		r.turn()
		require.EqualValues(t, 5, r.got, "only a request that names the reader's segment can show a fork")
	}
}
