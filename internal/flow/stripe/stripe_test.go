package stripe

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const size = 100

// A chunk is its first position and the one after its last.
type chunk [2]uint64

func schedule(from, to, committed uint64) *Schedule[chunk] {
	advice := Advice{Entries: size, Committed: committed, Servers: []string{"a", "", "b", "c", "unknown"}}
	return New[chunk](from, to, advice, "home", func(node string) bool { return node != "unknown" })
}

func deal(s *Schedule[chunk]) []*Request {
	started := s.Deal()
	for _, r := range started {
		r.Cancel = func() { r.failed = true }
	}
	return started
}

func send(s *Schedule[chunk], r *Request, count uint64) {
	s.Got(r, chunk{r.next, r.next + count}, int(count), int(count))
}

func wait(s *Schedule[chunk], d time.Duration) {
	for range d / Tick {
		s.Waited(Tick)
	}
}

func TestEveryEntryComesOnceAndInOrderWhateverTheNodesDo(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		next := random.Uint64N(1000)
		to := next + 1 + random.Uint64N(100*size)
		for next < to {
			var out []*Request
			for s := schedule(next, to, next); !s.Over(); {
				out = slices.DeleteFunc(append(out, deal(s)...), func(r *Request) bool { return r.failed || r.next == r.To })
				switch event := random.IntN(200); {
				case event < 20 || len(out) == 0:
					s.Waited(Tick)
				case event == 20:
					s.Failed(out[random.IntN(len(out))])
				case event == 21:
					s.Advise(Advice{Entries: size << random.IntN(3) / 2, Committed: to, Servers: []string{"c", "d"}})
				default:
					r := out[random.IntN(len(out))]
					send(s, r, 1+random.Uint64N(r.To-r.next))
				}
				for c, ok := s.Next(); ok; c, ok = s.Next() {
					require.Equal(t, next, c[0], "seed %d", seed)
					next = c[1]
				}
			}
		}
		require.Equal(t, to, next, "seed %d", seed)
	}
}

func TestAStripeKeepsItsServerWhenAnotherNodeBecomesAReplica(t *testing.T) {
	shares := map[string]int{}
	for nth := range uint64(4000) {
		before, after := Order([]string{"a", "b", "c", "d"}, nth)[0], Order([]string{"a", "", "c", "d"}, nth)[0]
		require.True(t, before == after || before == "b")
		shares[after]++
	}
	for _, node := range []string{"a", "c", "d"} {
		require.InEpsilon(t, 4000/3, shares[node], 0.05)
	}
}

func TestALateStripeIsAskedOfAnotherNodeSoonerAtTheTail(t *testing.T) {
	for committed, timeout := range map[uint64]time.Duration{0: hedgeAfter, 1000 * size: 4 * hedgeAfter} {
		s := schedule(0, 1000*size, committed)
		first := deal(s)
		wait(s, 2*hedgeAfter)
		asksAgain := func() bool {
			started := deal(s)
			for _, r := range started {
				if r.From > 0 && committed > 0 {
					send(s, r, r.To-r.next)
				}
			}
			return slices.ContainsFunc(started, func(r *Request) bool { return r.From == 0 && r.Node != first[0].Node })
		}
		require.False(t, asksAgain(), "no node has done better")
		for _, r := range first[1:] {
			send(s, r, size)
		}
		wait(s, timeout-Tick)
		require.False(t, asksAgain())
		wait(s, Tick)
		require.True(t, asksAgain())
	}
}

func TestANodeThatHasFailedIsTriedAgainLater(t *testing.T) {
	s := schedule(0, 1<<40, 1<<40)
	var tried []time.Duration
	for now := time.Duration(0); now < 3*avoidFor/2; now += Tick {
		for _, r := range deal(s) {
			if r.Node == "a" {
				tried = append(tried, now)
				s.Failed(r)
			} else {
				send(s, r, r.To-r.next)
			}
		}
		for _, ok := s.Next(); ok; _, ok = s.Next() {
		}
		s.Waited(Tick)
	}
	require.Equal(t, []time.Duration{0, avoidFor}, slices.Compact(tried))
}

func TestEntriesFarLargerThanExpectedEndTheSchedule(t *testing.T) {
	s := schedule(0, 1000*size, 0)
	second := deal(s)[1]
	for i := uint64(0); i < size-1 && !s.Over(); i++ {
		s.Got(second, chunk{}, 1, 4<<20)
	}
	require.True(t, s.Over())
}

func TestALateStripeIsNotAskedOfANodeThatIsBusy(t *testing.T) {
	s := New[chunk](0, 1000*size, Advice{Entries: size, Servers: []string{"a", "b"}}, "home", func(string) bool { return true })
	first := deal(s)
	for _, r := range first[1:] {
		send(s, r, 1)
	}
	require.True(t, slices.ContainsFunc(first, func(r *Request) bool { return r.Node != first[0].Node }), "the other node has no request")
	wait(s, 4*hedgeAfter)
	require.False(t, slices.ContainsFunc(deal(s), func(r *Request) bool { return r.From == 0 }))
}
