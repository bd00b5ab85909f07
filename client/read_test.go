package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
)

func (f *fakeCluster) fill(n int) {
	f.locked(func() {
		for range n {
			f.entries = append(f.entries, fmt.Append(nil, len(f.entries)))
		}
	})
}

// wantRange checks that a read yields just [from, to), calling each along the way.
func wantRange(t *testing.T, log *Log, from, to uint64, each func(position uint64), opts ...ReadOption) {
	t.Helper()
	next := from
	for entry, err := range log.Read(bounded(t), opts...) {
		must(t, err)
		if entry.Position != next || string(entry.Data) != fmt.Sprint(next) {
			t.Fatalf("got %q at %d, want entry %d", entry.Data, entry.Position, next)
		}
		if each != nil {
			each(next)
		}
		next++
	}
	if next != to {
		t.Fatalf("the read ended at %d, want %d", next, to)
	}
}

func TestReadRanges(t *testing.T) {
	f := startFake(t, 1)
	f.fill(20)
	f.locked(func() { f.trimPoint = 5 })
	log := f.dial(t).Log("log")
	wantRange(t, log, 5, 20, nil)
	wantRange(t, log, 7, 11, nil, From(7), To(11), Borrow())
	wantRange(t, log, 7, 20, nil, From(7), To(99))
	wantRange(t, log, 20, 20, nil, From(20))
	wantRange(t, log, 19, 30, func(uint64) { f.fill(1) }, From(19), To(30), Follow())

	var last error
	for _, last = range log.Read(bounded(t), From(4)) {
	}
	if e, _ := errors.AsType[*api.Error](last); !errors.Is(last, ErrTrimmed) || e.Value != 5 {
		t.Errorf("a read below the trim point ended with %v", last)
	}
}

func TestBoundedReadsShareAConnection(t *testing.T) {
	f := startFake(t, 1)
	f.fill(20)
	f.locked(func() { f.up = []string{f.nodes[0].endpoint} })
	log := f.dial(t).Log("log")
	for p := range uint64(20) {
		wantRange(t, log, p, p+1, nil, From(p), To(p+1))
	}
	if n := f.nodes[0].accepted.Load(); n != 1 {
		t.Errorf("they took %d connections", n)
	}
}

func TestReaderLeavesAFailedNode(t *testing.T) {
	for name, test := range map[string]struct {
		fail func(*fakeNode)
	}{
		"killed":  {func(n *fakeNode) { n.stop() }},
		"frozen":  {func(n *fakeNode) { n.frozen.shut() }},
		"cut off": {func(n *fakeNode) { n.behind.Store(true) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFake(t, 2)
			f.fill(10)
			wantRange(t, f.dial(t).Log("log"), 0, 20, func(position uint64) {
				if position == 9 {
					test.fail(f.nodes[0])
					f.fill(10)
				}
			}, Follow(), To(20))
		})
	}
}

func TestReaderAcceptsNoGap(t *testing.T) {
	f := startFake(t, 2, func(f *fakeCluster) {
		f.nodes[0].onRead = func(response *api.ReadResponse) error {
			if response.Position == 6 {
				response.Position, response.Entries = 7, response.Entries[1:]
			}
			return nil
		}
	})
	f.fill(20)
	wantRange(t, f.dial(t).Log("log"), 0, 20, nil)
}

func TestFollowEndsWithItsContext(t *testing.T) {
	f := startFake(t, 1)
	f.fill(1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var last error
	for _, last = range f.dial(t).Log("log").Read(ctx, Follow()) {
		cancel()
	}
	wantError(t, last, context.Canceled)
}

func TestEntriesOutliveTheLoop(t *testing.T) {
	f := startFake(t, 1)
	f.fill(20)
	var kept [][]byte
	for entry, err := range f.dial(t).Log("log").Read(bounded(t)) {
		must(t, err)
		kept = append(kept, append(entry.Data, "!!!"...))
	}
	for i, data := range kept {
		if string(data) != fmt.Sprint(i, "!!!") {
			t.Fatalf("entry %d became %q", i, data)
		}
	}
}

func FuzzReadResponse(f *testing.F) {
	seed, err := proto.Marshal(&api.ReadResponse{Position: 300, End: new(uint64(303)), Entries: [][]byte{[]byte("a"), {}, make([]byte, 200)}})
	must(f, err)
	f.Add(seed)
	f.Add(appendBytes(seed, 9, []byte("a field from the future")))
	f.Add(seed[:len(seed)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		var (
			got  readResponse
			want api.ReadResponse
		)
		err := got.decode(mem.BufferSlice{mem.SliceBuffer(data[:len(data)/2]), mem.SliceBuffer(data[len(data)/2:])})
		if proto.Unmarshal(data, &want) != nil {
			return
		}
		if err != nil || got.Position != want.Position || got.end != want.GetEnd() || !slices.EqualFunc(got.Entries, want.Entries, slices.Equal) {
			t.Fatalf("decoded %v, %v; want %v", got.Chunk, err, &want)
		}
	})
}

func TestAReadEndsThoughItKeepsBreakingAndTheLogOutgrowsIt(t *testing.T) {
	for name, opts := range map[string][]ReadOption{"no end": nil, "a far end": {To(1000)}} {
		t.Run(name, func(t *testing.T) {
			f := startFake(t, 1, func(f *fakeCluster) {
				responses := 0
				f.nodes[0].onRead = func(response *api.ReadResponse) error {
					if len(response.Entries) == 0 {
						return nil
					}
					if responses++; responses%2 == 1 {
						return nil
					}
					f.fill(10)
					return api.Errorf(api.Error_UNKNOWN, "broken")
				}
			})
			f.fill(10)
			wantRange(t, f.dial(t).Log("log"), 0, 10, nil, opts...)
			if n := f.nodes[0].tails.Load(); n != 0 {
				t.Errorf("the read took %d tail checks of its own", n)
			}
		})
	}
}

func TestAReadResumesAcrossAnUpgrade(t *testing.T) {
	for name, test := range map[string]struct {
		old     []int  // the nodes that name no end
		breakAt uint64 // where the first node fails
		end     uint64
	}{
		"old to old":                  {[]int{0, 1}, 6, 20},
		"old to new":                  {[]int{0}, 6, 20},
		"new to old":                  {[]int{1}, 6, 10},
		"new to old, before an entry": {[]int{1}, 0, 20},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFake(t, 2, func(f *fakeCluster) {
				for i, node := range f.nodes {
					node.onRead = func(response *api.ReadResponse) error {
						if slices.Contains(test.old, i) {
							response.End = nil
						}
						if i > 0 || response.Position != test.breakAt || len(response.Entries) == 0 {
							return nil
						}
						f.fill(10)
						return api.Errorf(api.Error_UNKNOWN, "broken")
					}
				}
			})
			f.fill(10)
			wantRange(t, f.dial(t).Log("log"), 0, test.end, nil)
		})
	}
}

// The stream breaks after every response, and the log grows each time. A reader that asked
// again for the last entries would skip some, and one that asked again for its limit would never end.
func TestTheLastEntriesAndALimitAreFixedOnce(t *testing.T) {
	for name, test := range map[string]struct {
		from, to uint64
		opts     []ReadOption
	}{
		"the last":             {12, 20, []ReadOption{Last(8)}},
		"a limit":              {0, 8, []ReadOption{Limit(8)}},
		"a limit that follows": {18, 26, []ReadOption{From(18), Limit(8), Follow()}},
		"only what is new":     {20, 28, []ReadOption{Last(0), Limit(8), Follow()}},
		"nothing":              {0, 0, []ReadOption{Limit(0), Follow()}},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFake(t, 1, func(f *fakeCluster) {
				responses := 0
				f.nodes[0].onRead = func(*api.ReadResponse) error {
					if responses++; responses%3 != 2 {
						return nil
					}
					f.fill(10)
					return api.Errorf(api.Error_UNKNOWN, "broken")
				}
			})
			f.fill(20)
			wantRange(t, f.dial(t).Log("log"), test.from, test.to, nil, test.opts...)
		})
	}
}

// fewestAllocations is the least that f took in many calls. The runtime counts those of
// every goroutine, and under the race detector a pool drops some of what it is given.
func fewestAllocations(f func()) float64 {
	fewest := testing.AllocsPerRun(1, f)
	for range 100 {
		fewest = min(fewest, testing.AllocsPerRun(1, f))
	}
	return fewest
}

func TestSpansCostABorrowingReaderNoAllocation(t *testing.T) {
	response := &api.ReadResponse{Position: 7, Entries: make([][]byte, 300)}
	for i := range uint64(100) {
		response.Spans = append(response.Spans, &api.Span{Count: 3, Time: timestamppb.New(time.Unix(9, 8000)), Fence: i, BatchStart: 6 + 3*i, BatchSize: 2})
	}
	encoded, err := proto.Marshal(response)
	must(t, err)
	allocations := func(data mem.BufferSlice) float64 {
		r := readResponse{borrow: true}
		return fewestAllocations(func() {
			must(t, r.decode(data))
			for e := range r.All() {
				if e.Fence != (e.Position-7)/3 || e.Time.Nanosecond() != 8000 || e.Position < e.BatchStart || e.Position >= e.BatchEnd {
					t.Fatalf("decoded %+v", e)
				}
			}
		})
	}
	if n := allocations(mem.BufferSlice{mem.SliceBuffer(encoded)}); n > 3 {
		t.Errorf("a response of 300 entries took %v allocations", n)
	}
}
