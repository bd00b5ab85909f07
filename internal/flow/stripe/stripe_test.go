package stripe

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type request = Request[struct{}]

// A rig is a reader, and nodes that send what it has asked for when they are told to.
type rig struct {
	*Schedule[struct{}]
	t *testing.T
	// starts has the first position of each batch, and segments the first batch of each segment. Both end with the log's end.
	starts, segments []uint64
	// out has the requests that are neither cancelled nor ended, and at has the batch that each will look at next.
	out []*request
	at  map[*request]uint64
	got uint64
}

var threeServers = Advice{Batches: 1, Entries: 1, Servers: []string{"a", "", "b", "c", "unknown"}}

// newRig has one segment of batches with one entry each.
func newRig(t *testing.T, advice Advice, zone string) *rig {
	r := &rig{t: t, at: map[*request]uint64{}, segments: []uint64{0, 1 << 14}}
	for p := range uint64(1<<14 + 1) {
		r.starts = append(r.starts, p)
	}
	r.begin(advice, zone)
	return r
}

func (r *rig) begin(advice Advice, zone string) {
	r.Schedule, r.out = New[struct{}](r.got, advice, "home", zone, func(node string) bool { return node != "unknown" }), nil
}

// turn starts requests and takes what is due, as a reader does.
func (r *rig) turn() {
	for {
		for _, q := range r.Deal() {
			q.Cancel = func(bool) { r.forget(q) }
			next, _ := slices.BinarySearch(r.starts, q.From+1)
			r.out, r.at[q] = append(r.out, q), uint64(next-1)
			r.Advise(r.advice)
		}
		c, ok := r.Next()
		if !ok {
			return
		}
		require.Equal(r.t, r.got, c.Position)
		r.got += c.Count
	}
}

func (r *rig) forget(q *request) {
	r.out = slices.DeleteFunc(slices.Clone(r.out), func(other *request) bool { return other == q })
}

// send has a request bring its next batch, if that begins before a position.
func (r *rig) send(q *request, before uint64) bool {
	n := slices.IndexFunc(r.segments, func(first uint64) bool { return r.starts[first] > q.From })
	if n < 0 || q.Full() {
		return false
	}
	first, end := r.segments[n-1], r.segments[n]
	offset, _ := q.Share.Next(r.at[q] - first)
	switch i := first + offset; {
	case i >= end:
		r.Ended(q, r.starts[end])
		r.forget(q)
		return false
	case r.starts[i] >= before:
		return false
	default:
		if from := max(r.starts[i], q.From); from < r.starts[i+1] {
			r.Got(q, Chunk[struct{}]{Position: from, Count: r.starts[i+1] - from, Bytes: 100 << 10, Segment: uint64(n), NextSlot: q.Share.Slot(offset + 1)})
		}
		r.at[q] = i + 1
		return true
	}
}

// follow lets the log grow by a batch in each millisecond. Only the nodes that work send theirs.
func (r *rig) follow(d time.Duration, works func(node string) bool) {
	for range d / time.Millisecond {
		r.turn()
		for _, q := range r.out {
			for works(q.Node) && r.send(q, uint64(r.now/time.Millisecond)) {
			}
		}
		r.turn()
		r.Waited(time.Millisecond)
	}
	r.turn()
}

func (r *rig) held() map[string]int {
	held := map[string]int{}
	for _, q := range r.out {
		held[q.Node] += bits.OnesCount64(q.Share.Slots)
	}
	return held
}

func all(string) bool { return true }

func but(nodes ...string) func(string) bool {
	return func(node string) bool { return !slices.Contains(nodes, node) }
}

func TestAShareHasExactlyTheBatchesInItsSlots(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10000 {
		share := Share{Batches: 1 + random.Uint64N(5), Slots: (random.Uint64()&random.Uint64()&random.Uint64() | 1<<random.IntN(Slots)) & AllSlots}
		offset := random.Uint64N(1000)
		want := offset
		for share.Slots>>share.Slot(want)&1 == 0 {
			want++
		}
		from, to := share.Next(offset)
		require.Equal(t, [2]uint64{want, want - want%share.Batches + share.Batches}, [2]uint64{from, to})
	}
}

func TestEveryEntryComesOnceAndInOrderWhateverTheNodesDo(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := &rig{t: t, at: map[*request]uint64{}, starts: []uint64{0}, segments: []uint64{0}, got: random.Uint64N(10)}
		for i := range uint64(1000) {
			if r.starts = append(r.starts, r.starts[i]+random.Uint64N(4)); random.IntN(200) == 0 || i == 999 {
				r.segments = append(r.segments, i+1)
			}
		}
		end := r.starts[1000]
		for r.begin(threeServers, ""); r.got < end; r.turn() {
			switch event := random.IntN(200); {
			case r.Over():
				r.begin(threeServers, "")
			case event < 20 || len(r.out) == 0:
				r.Waited(Tick)
			case event == 20:
				r.Failed(r.out[random.IntN(len(r.out))])
			case event == 21:
				r.Advise(Advice{Batches: 1 << random.IntN(4), Entries: 1, Committed: end, Servers: []string{"c", "d", "e", "f"}[random.IntN(3):]})
			default:
				r.send(r.out[random.IntN(len(r.out))], end+1)
			}
			for _, q := range r.out {
				require.LessOrEqual(t, len(r.Schedule.at(q.Node)), maxPerNode)
			}
		}
		require.Equal(t, end, r.got, "seed %d", seed)
	}
}

func TestAReaderOfHealthyServersAsksEachOnce(t *testing.T) {
	r := newRig(t, threeServers, "")
	r.follow(10*time.Second, all)
	require.Equal(t, map[string]int{"a": 20, "b": 20, "c": 20}, r.held())
	require.Len(t, r.at, 3)
}

func TestTheOtherServersKeepTheirSlotsWhenOneIsLate(t *testing.T) {
	r := newRig(t, threeServers, "")
	r.follow(100*time.Millisecond, all)
	before := slices.Clone(r.out)
	r.follow(lateAfter-Tick, but("b"))
	require.Equal(t, before, r.out)
	r.follow(2*Tick, but("b"))
	require.Equal(t, map[string]int{"a": 30, "c": 30}, r.held())
	require.Subset(t, r.out, []*request{before[0], before[2]})
}

func TestNoServerIsBlamedWhileNoneDoesBetter(t *testing.T) {
	r := newRig(t, threeServers, "")
	r.follow(quietAfter-Tick, but("a", "b", "c"))
	require.Len(t, r.at, 3)
	r.follow(Tick, but("a", "b", "c"))
	require.True(t, r.Over())
}

func TestServersThatAreLateByTurnsKeepTheirSlots(t *testing.T) {
	r := newRig(t, threeServers, "")
	for late := 30 * time.Millisecond; late < 300*time.Millisecond; late += late / 2 {
		for _, node := range []string{"a", "b", "c"} {
			r.follow(late, but(node))
			r.follow(Tick, all)
		}
	}
	require.Len(t, r.at, 3)
}

func TestAReaderOfHistoryIsMorePatient(t *testing.T) {
	advice := threeServers
	advice.Batches = 8
	r := newRig(t, advice, "")
	r.follow(4*lateAfter-Tick, but("a"))
	require.Len(t, r.at, 3)
	r.follow(4*Tick, but("a"))
	require.NotContains(t, r.held(), "a")
}

func TestAServerThatHasFailedGetsItsSlotsBackByDegrees(t *testing.T) {
	r := newRig(t, threeServers, "")
	r.turn()
	r.Failed(r.out[0])
	r.follow(penaltyTime-Tick, all)
	require.NotContains(t, r.held(), "a")
	r.follow(2*Tick, all)
	require.Equal(t, 10, r.held()["a"])
	r.follow(2*penaltyTime, all)
	require.Equal(t, map[string]int{"a": 20, "b": 20, "c": 20}, r.held())
}

func TestAServerThatKeepsFailingIsTriedLessAndLessOften(t *testing.T) {
	r := newRig(t, threeServers, "")
	r.follow(7*penaltyTime, but("a"))
	tries := 0
	for q := range r.at {
		if q.Node == "a" {
			tries++
		}
	}
	require.Equal(t, 3, tries)
	require.False(t, r.Over())
}

func TestAReaderLeavesItsZoneOnlyIfThatFails(t *testing.T) {
	advice := threeServers
	advice.Zones = []string{"x", "x", "y", "x", "x"}
	r := newRig(t, advice, "x")
	r.follow(100*time.Millisecond, all)
	require.Equal(t, map[string]int{"a": 30, "c": 30}, r.held())
	r.Failed(r.out[0])
	r.turn()
	require.Equal(t, map[string]int{"c": 60}, r.held())
	r.Failed(r.out[0])
	r.turn()
	require.Equal(t, map[string]int{"b": 60}, r.held())
}

func TestAReaderThatTakesNothingHoldsBoundedMemory(t *testing.T) {
	r := newRig(t, threeServers, "")
	r.turn()
	held := 0
	for _, q := range r.out {
		for r.send(q, 1<<14) {
		}
		held += q.bytes
	}
	require.InDelta(t, maxBuffered, held, 3*100<<10)
}

func TestEntriesOfTwoHistoriesAreNotMerged(t *testing.T) {
	r := newRig(t, threeServers, "")
	r.turn()
	r.Got(r.out[0], Chunk[struct{}]{Position: 0, Count: 1, Segment: 7})
	r.Got(r.out[1], Chunk[struct{}]{Position: 1, Count: 1, Segment: 8})
	r.turn()
	require.EqualValues(t, 1, r.got)
	require.True(t, r.Over())
}
