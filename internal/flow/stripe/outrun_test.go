package stripe

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A modelled request has a socket, which holds what its server has sent and its reader has not yet read.
type modelled struct {
	*request
	at     uint64
	socket []Chunk[struct{}]
	done   bool
}

// followOverLinks has readers follow a log of a batch a millisecond, through servers whose links carry so many times an equal share at each
// time. It returns the worst lag, how many times each reader was sent the log, and how many times the servers needed it between them.
func followOverLinks(servers []string, link func(server int, now time.Duration) float64, d time.Duration) (worst time.Duration, sent, needed float64) {
	const readers, batchBytes, socketBatches, segmentBatches = 3, 100 << 10, 100, 5000
	advice := func(from, tail uint64) Advice {
		a := Advice{Batches: 1, Entries: 4, Committed: tail, Servers: servers}
		if tail-from > 1024 {
			a.Batches = 8
		}
		return a
	}
	var (
		schedules [readers]*Schedule[struct{}]
		out       = map[string][]*modelled{}
		fetched   = map[[2]uint64]bool{}
		credit    = make([]float64, len(servers))
	)
	for tail := range uint64(d / time.Millisecond) {
		for i, node := range servers {
			credit[i] = min(credit[i], 1) + link(i, time.Duration(tail)*time.Millisecond)*readers/float64(len(servers))
			for idle := 0; credit[i] >= 1 && idle < len(out[node]); {
				m := out[node][0]
				if out[node] = out[node][1:]; m.dropped || m.ended {
					continue
				}
				out[node] = append(out[node], m)
				first := m.From / segmentBatches * segmentBatches
				offset, _ := m.Share.Next(m.at - first)
				if idle++; offset >= segmentBatches {
					m.done = tail >= first+segmentBatches
				} else if first+offset < tail && len(m.socket) < socketBatches {
					m.socket = append(m.socket, Chunk[struct{}]{Position: first + offset, Count: 1, Bytes: batchBytes, Segment: first + 1, NextSlot: m.Share.Slot(offset + 1)})
					fetched[[2]uint64{uint64(i), first + offset}] = true
					m.at, idle, credit[i], sent = first+offset+1, 0, credit[i]-1, sent+1
				}
			}
			for _, m := range out[node] {
				for ; len(m.socket) > 0 && !m.Full(); m.socket = m.socket[1:] {
					m.schedule.Advise(advice(m.socket[0].Position, tail))
					m.schedule.Got(m.request, m.socket[0])
				}
				if m.done && len(m.socket) == 0 {
					m.schedule.Ended(m.request, (m.From/segmentBatches+1)*segmentBatches)
				}
			}
		}
		for i, s := range schedules {
			if s == nil || s.Over() {
				var from uint64
				if s != nil {
					from = s.next
					s.drop(false, func(*request) bool { return true })
				}
				s = New[struct{}](from, advice(from, tail), "home", "", all)
				schedules[i] = s
			}
			for more := true; more; _, more = s.Next() {
				for _, q := range s.Deal() {
					q.Cancel = func(bool) {}
					out[q.Node] = append(out[q.Node], &modelled{request: q, at: q.From})
				}
			}
			s.Waited(time.Millisecond)
			worst = max(worst, time.Duration(tail-s.next)*time.Millisecond)
		}
	}
	batches := float64(d / time.Millisecond)
	return worst, sent / readers / batches, float64(len(fetched)) / batches
}

var sevenServers = []string{"a", "b", "c", "d", "e", "f", "g"}

func TestReadersKeepUpWhileTwoServersByTurnsHaveTooLittleLink(t *testing.T) {
	worst, sent, _ := followOverLinks(sevenServers, func(i int, now time.Duration) float64 {
		if (i+int(now/(10*time.Second)))%len(sevenServers) < 2 {
			return 0.6
		}
		return 1.6
	}, 30*time.Second)
	require.Less(t, worst, 1500*time.Millisecond)
	require.Less(t, sent, 1.02)
}

func TestAServerThatGainsAfterAPauseKeepsItsSlots(t *testing.T) {
	_, _, needed := followOverLinks(sevenServers, func(i int, now time.Duration) float64 {
		if ms := int(now / time.Millisecond); ms/500%len(sevenServers) == i && ms%500 < 300 {
			return 0.13
		}
		return 1.3
	}, 20*time.Second)
	require.Less(t, needed, 1.02)
}

func TestARequestThatIsFarAheadOutlastsANewDeal(t *testing.T) {
	r := newRig(t, threeServers, "")
	r.turn()
	ahead := r.out[1]
	for r.send(ahead, 1<<14) {
	}
	r.Advise(Advice{Batches: 8, Entries: 1, Servers: []string{"a", "d", "b", "c"}})
	r.now += reviewEvery
	r.turn()
	require.Contains(t, r.out, ahead)
	require.Contains(t, r.held(), "d")

	r.follow(3*reviewEvery, all)
	require.Equal(t, map[string]int{"a": 15, "b": 15, "c": 15, "d": 15}, r.held())
	require.EqualValues(t, 8, r.out[0].Share.Batches)
}
