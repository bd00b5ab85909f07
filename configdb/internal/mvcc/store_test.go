package mvcc

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

// What the store answers is checked against etcd itself, in package configdb.
// These tests are for what etcd has no say in.

func put(s *Store, key string, value []byte) {
	if _, err := s.Put(&pb.PutRequest{Key: []byte(key), Value: value}, false); err != nil {
		panic(err)
	}
}

func compactAll(s *Store) {
	s.Compact(s.Stats().Revision)
	s.Prune(0)
}

func save(t require.TestingT, write func(io.Writer) error) *bytes.Buffer {
	var saved bytes.Buffer
	require.NoError(t, write(&saved))
	return &saved
}

// Whatever happens between two polls, a watch gets each event of its span once and
// in order, or else is told that they are compacted. The twin is one list of all events.
func TestWatchesMissNothing(t *testing.T) {
	type event struct {
		key      string
		revision int64
		deletion bool
	}
	type expectation struct {
		span
		start int64
		got   []event
	}
	keys := rapid.StringMatching(`[a-e]{1,2}`)
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		s, all := New(), []event(nil)
		stream, open := s.NewStream(), map[int64]*expectation{}
		receive := func(responses []*pb.WatchResponse) {
			for _, resp := range responses {
				w := open[resp.WatchId]
				for _, e := range resp.Events {
					w.got = append(w.got, event{string(e.Kv.Key), e.Kv.ModRevision, e.Type == mvccpb.Event_DELETE})
				}
				if resp.Canceled {
					require.Greater(t, resp.CompactRevision, w.start)
					delete(open, resp.WatchId)
				}
			}
		}
		watch := func(t *rapid.T) {
			w := &expectation{span: span{keys.Draw(t, "key"), rapid.OneOf(keys, rapid.Just(""), rapid.Just(unbounded)).Draw(t, "end")}}
			w.start = rapid.Int64Range(1, s.revision+3).Draw(t, "start")
			if responses := stream.Watch(&pb.WatchCreateRequest{Key: []byte(w.key), RangeEnd: []byte(w.end), StartRevision: w.start}); !responses[0].Canceled {
				open[responses[0].WatchId] = w
				receive(responses)
			}
		}
		for range 30 { // enough for the tree of ranges to rebalance
			watch(t)
		}
		t.Repeat(map[string]func(*rapid.T){
			"watch": watch,
			"put": func(t *rapid.T) {
				key := keys.Draw(t, "key")
				put(s, key, make([]byte, rapid.SampledFrom([]int{0, 0, pollBytes / 2}).Draw(t, "size")))
				all = append(all, event{key, s.revision, false})
			},
			"delete": func(t *rapid.T) {
				resp := s.DeleteRange(&pb.DeleteRangeRequest{Key: []byte(keys.Draw(t, "key")), RangeEnd: []byte(keys.Draw(t, "end")), PrevKv: true}, true)
				for _, kv := range resp.PrevKvs {
					all = append(all, event{string(kv.Key), s.revision, true})
				}
			},
			"cancel": func(t *rapid.T) {
				id := rapid.Int64Range(0, stream.nextID).Draw(t, "id")
				require.Equal(t, open[id] != nil, len(stream.Cancel(id)) == 1)
				delete(open, id)
			},
			"compact": func(t *rapid.T) {
				s.Compact(rapid.Int64Range(1, s.revision).Draw(t, "revision"))
				s.Prune(rapid.SampledFrom([]int64{0, 1 << 30}).Draw(t, "limit"))
			},
			"restore": func(t *rapid.T) {
				write, _ := s.Snapshot()
				require.NoError(t, s.Restore(save(t, write)))
			},
			"poll": func(t *rapid.T) {
				select {
				case <-stream.Ready():
					responses, revision := stream.Poll()
					if receive(responses); revision == 0 {
						return
					}
				default:
				}
				for _, w := range open {
					var want []event
					for _, e := range all {
						if e.revision >= w.start && w.contains(e.key) {
							want = append(want, e)
						}
					}
					require.Equal(t, want, w.got)
				}
			},
		})
		stream.Close()
		require.Empty(t, s.watches.groups)
		require.Empty(t, s.watches.busy)
		require.Zero(t, s.watches.ranges.Len())
	})
}

func TestAWatchFromTheLastRevisionCanEndBeforeItsFirstPoll(t *testing.T) {
	s := New()
	stream := s.NewStream()
	stream.Watch(&pb.WatchCreateRequest{Key: []byte("k"), StartRevision: math.MaxInt64})
	stream.Close()
	require.Empty(t, s.watches.groups)
}

func TestPruningWaitsForAWatchOnlyUpToItsLimit(t *testing.T) {
	for limit, spared := range map[int64]bool{1 << 20: true, 1 << 10: false} {
		s := New()
		stream := s.NewStream()
		stream.Watch(&pb.WatchCreateRequest{Key: []byte("k")})
		for range 100 {
			put(s, "k", make([]byte, 100))
		}
		s.Compact(101)
		s.Prune(limit)

		responses, _ := stream.Poll()
		if spared {
			require.Len(t, responses[0].Events, 100)
		} else {
			require.Empty(t, responses[0].Events)
			require.EqualValues(t, 101, responses[0].CompactRevision)
		}
	}
}

func TestSnapshotIsOfItsMomentWhileTheStoreMovesOn(t *testing.T) {
	s := New()
	s.Grant(Term{Lease: 7, Since: 1}, time.Now(), 60)
	churn := func(round int) {
		for i := range 3 * step {
			s.Put(&pb.PutRequest{Key: fmt.Append(nil, i), Value: fmt.Append(nil, round), Lease: int64(i % 2 * 7)}, false)
		}
		s.DeleteRange(&pb.DeleteRangeRequest{Key: fmt.Append(nil, round), RangeEnd: fmt.Append(nil, round+1)}, false)
	}
	churn(1)
	compactAll(s)
	churn(2)
	stats, digest := s.Stats(), s.Digest()
	past, err := s.Hash(stats.Compacted)
	require.NoError(t, err)
	attached := s.TimeToLive(&pb.LeaseTimeToLiveRequest{ID: 7, Keys: true}).Keys

	write, _ := s.Snapshot()
	churn(3)
	compactAll(s)
	moved := make(chan struct{})
	go func() {
		defer close(moved)
		churn(4)
		s.Revoke(7)
		compactAll(s)
	}()
	saved := save(t, write)
	<-moved

	restored := New()
	require.Error(t, restored.Restore(bytes.NewReader(saved.Bytes()[:saved.Len()-1])))
	require.Equal(t, New().Digest(), restored.Digest())
	require.NoError(t, restored.Restore(saved))
	require.Equal(t, digest, restored.Digest())
	require.Equal(t, stats, restored.Stats())
	pastAgain, err := restored.Hash(stats.Compacted)
	require.NoError(t, err)
	require.Equal(t, past.Hash, pastAgain.Hash)
	require.Equal(t, attached, restored.TimeToLive(&pb.LeaseTimeToLiveRequest{ID: 7, Keys: true}).Keys)
}

func TestMemoryFollowsLiveDataAndKeptHistory(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	const budget = 2 << 20
	s, before := New(), heap()
	for i := range 50_000 {
		put(s, fmt.Sprint("busy/", i%1000), make([]byte, 1000))
		passing := fmt.Sprint("passing/", i)
		put(s, passing, nil)
		s.DeleteRange(&pb.DeleteRangeRequest{Key: []byte(passing)}, false)
		if revision, due := s.CompactionFor(budget); due {
			s.Compact(revision)
			s.Prune(0)
		}
	}
	used, stats := heap()-before, s.Stats()
	require.EqualValues(t, 1000, stats.Keys)
	require.InDelta(t, budget, stats.HistoryBytes, budget/8)
	require.Less(t, used, 2*(stats.LiveBytes+budget))
}

func TestRenewalDefeatsAnExpiryThatWasAlreadyProposed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New()
		s.Grant(Term{Lease: 7, Since: 0}, time.Now(), 5)
		s.Put(&pb.PutRequest{Key: []byte("k"), Lease: 7}, false)
		time.Sleep(5*time.Second - time.Millisecond)
		require.Empty(t, s.Due(time.Now(), 10))
		time.Sleep(time.Millisecond)
		due := s.Due(time.Now(), 10)
		require.Len(t, due, 1)

		s.Renew(Term{Lease: 7, Since: 2}, time.Now())
		s.Expire(due[0])
		require.EqualValues(t, 1, s.Stats().Keys)
		require.Empty(t, s.Due(time.Now(), 10))

		time.Sleep(5 * time.Second)
		s.Expire(s.Due(time.Now(), 10)[0])
		require.Zero(t, s.Stats().Keys)
	})
}

func TestARestoredLeaseReportsWhatIsLeftOfItsTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, restored := New(), New()
		s.Grant(Term{Lease: 7}, time.Now(), 60)
		time.Sleep(45 * time.Second)
		var snapshot bytes.Buffer
		write, release := s.Snapshot()
		defer release()
		require.NoError(t, write(&snapshot))
		require.NoError(t, restored.Restore(&snapshot))
		require.EqualValues(t, 15, restored.TimeToLive(&pb.LeaseTimeToLiveRequest{ID: 7}).TTL)
		require.Empty(t, restored.Due(time.Now().Add(59*time.Second), 1), "the log's time must end no lease")
	})
}

func BenchmarkPut(b *testing.B) {
	keys := make([][]byte, 100_000)
	for i := range keys {
		keys[i] = fmt.Appendf(nil, "/config/%08d", i*7919%len(keys))
	}
	s := New()
	for i := 0; b.Loop(); i++ {
		s.Put(&pb.PutRequest{Key: keys[i%len(keys)], Value: make([]byte, 1000)}, false)
		s.Digest()
		if i%10_000 == 0 {
			revision, _ := s.CompactionFor(256 << 20)
			s.Compact(revision)
			s.Prune(0)
		}
	}
}

// A client that has seen revisions which a correction takes back may watch from one that the store has yet to reach.
func TestALeapCancelsEveryWatchFromBeforeIt(t *testing.T) {
	s := New()
	stream := s.NewStream()
	for _, start := range []int64{0, 20, 5000} {
		stream.Watch(&pb.WatchCreateRequest{Key: []byte("k"), StartRevision: start})
	}
	stream.Poll()
	s.Leap(0, 1000)

	responses, _ := stream.Poll()
	require.Len(t, responses, 2)
	for _, resp := range responses {
		require.True(t, resp.Canceled)
		require.EqualValues(t, 1000, resp.CompactRevision)
	}
	require.EqualValues(t, 1, s.watches.count, "the watch from beyond the leap has missed nothing")
}
