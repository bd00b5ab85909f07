package virtuallog_test

import (
	"errors"
	"iter"
	"log/slog"
	"math"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A shelf is a loglet in memory, by placement. It returns at most three batches at a time.
type shelf struct {
	loglet.Loglet
	batches map[uint64][][]byte
	reads   int
	class   loglet.Class // of the last
	// bytes is how much has been read.
	bytes int
}

func (s *shelf) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	s.reads, s.class = s.reads+1, r.Class
	if s.batches[p.ID] == nil { // Its nodes no longer answer.
		t.Sleep(timeouts.Write)
		return nil, errors.New("no copy answered")
	}
	t.Sleep(time.Duration(t.Rand.Int64N(int64(time.Millisecond))))
	batches := s.batches[p.ID][r.From:min(r.To, r.From+3)]
	for _, b := range batches {
		s.bytes += len(b)
	}
	return batches, nil
}

func (s *shelf) Seal(_ *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	return loglet.Offset(len(s.batches[p.ID])), nil
}

// A stage is a log, and plays the part of its sequencers.
type stage struct {
	*loop.Task
	*virtuallog.Log
	t                *testing.T
	logs             *virtuallog.Logs
	store            *metastore.Store
	shelf            shelf
	end, commitPoint batch.Boundary // what is written, and what is published
	published        loop.Signal
}

func scenario(t *testing.T, body func(*stage)) {
	looptest.Run(t, func(task *loop.Task) {
		s := &stage{Task: task, t: t, shelf: shelf{batches: map[uint64][][]byte{}}}
		store := metastore.New(rpctest.New(task.Loop).Join("a"), &metastoretest.Client{Store: new(metastoretest.Store)}, slog.New(slog.DiscardHandler))
		logs := virtuallog.New(task.Loop, store, virtuallog.Protocols{"shelf": &s.shelf}, commitPoints{s})
		if _, err := store.Create(task, "log", chain.Create(chain.SwapRequest{}, s.newSegment())); err != nil {
			t.Fatal(err)
		}
		s.Log, s.logs, s.store = logs.Get("log"), logs, store
		body(s)
	})
}

func (s *stage) newSegment() chain.Segment {
	id := s.NewID()
	return chain.Segment{ID: id, Origin: chain.Origin{Time: s.Now()}, Placement: loglet.Placement{Protocol: "shelf", ID: id}}
}

// write puts a batch with each number of entries into the open segment's loglet.
func (s *stage) write(counts ...int) {
	id := s.Chain.Open().ID
	for _, n := range counts {
		b := batch.Encode(id, s.end, s.Now(), []batch.Record{{Count: n, Entries: batch.PackEntries(make([][]byte, n))}})
		s.shelf.batches[id], s.end = append(s.shelf.batches[id], b), b.End()
	}
}

func (s *stage) commit(counts ...int) {
	s.write(counts...)
	s.commitPoint = s.end
	s.published.Broadcast()
}

func (s *stage) change(edit func(*chain.Chain) *chain.Change) {
	if err := s.Update(s.Task, func(c *chain.Chain) (*chain.Change, error) { return edit(c), nil }); err != nil {
		s.t.Fatal(err)
	}
}

// roll ends the open segment at the commit point.
func (s *stage) roll() {
	open, end := s.Chain.Open().ID, s.commitPoint
	s.end, s.commitPoint = batch.Boundary{Position: end.Position, Time: end.Time}, batch.Boundary{Position: end.Position, Time: end.Time}
	s.change(func(c *chain.Chain) *chain.Change { return extend(c, open, end, c.Layout, s.newSegment()) })
}

var (
	following = virtuallog.Reading{To: math.MaxUint64, Follow: true}
	scanning  = virtuallog.Reading{To: math.MaxUint64}
)

// seek returns the first position after those that Seek delivered, and its read position.
func (s *stage) seek(t *loop.Task, p batch.Position) (batch.Position, virtuallog.ReadPosition, error) {
	at, err := s.Seek(t, p, scanning, func(piece batch.Piece) bool {
		p += batch.Position(piece.Count)
		return true
	})
	return p, at, err
}

// A reader is a task that follows the log from its beginning.
type reader struct {
	counts []int
	err    error
}

func (s *stage) follow(pace time.Duration) *reader {
	r := new(reader)
	s.Go(func(t *loop.Task) {
		for page, err := range s.Read(t, virtuallog.ReadPosition{}, 0, following) {
			r.err = err
			for _, b := range page {
				r.counts = append(r.counts, int(b.End.Position-b.Start.Position))
			}
			t.Sleep(pace)
		}
	})
	return r
}

func TestEachReaderHasItsClass(t *testing.T) {
	scenario(t, func(s *stage) {
		for range 4 {
			s.commit(1)
			s.roll()
		}
		class := func(pages iter.Seq2[[]*virtuallog.Parcel, error]) loglet.Class {
			for range pages {
				break
			}
			return s.shelf.class
		}
		for range s.ReadUrgently(s.Task, virtuallog.ReadPosition{}, 1) {
			break
		}
		require.Equal(t, loglet.Critical, s.shelf.class)
		require.Equal(t, loglet.Follow, class(s.Read(s.Task, virtuallog.ReadPosition{Segment: 1}, 1, following)))
		require.Equal(t, loglet.History, class(s.Read(s.Task, virtuallog.ReadPosition{}, 0, scanning)))

		s.commitPoint.Offset, s.commitPoint.Position = 1, 1<<30
		s.roll()
		require.Equal(t, loglet.History, class(s.Read(s.Task, virtuallog.ReadPosition{}, 0, following)), "it is far behind")
	})
}

func TestSeekFindsEveryPositionInFewReads(t *testing.T) {
	even := slices.Repeat([]int{3}, 500)
	for name, counts := range map[string][]int{
		"even":                even,
		"with empty batches":  slices.Repeat([]int{0, 0, 2, 0, 1, 0}, 80),
		"with one huge batch": slices.Concat(even[:200], []int{2000}, make([]int, 300), even[:3]),
	} {
		scenario(t, func(s *stage) {
			s.commit(counts...)
			s.roll()
			s.roll()
			s.commit(0, 0)
			s.roll()
			s.commit(counts...)
			for p := range s.commitPoint.Position {
				s.shelf.reads = 0
				next, at, err := s.seek(s.Task, p)
				if err != nil || s.shelf.reads > 2*bits.Len(uint(len(counts)))+1 {
					t.Fatalf("%s: position %d took %d reads: %v", name, p, s.shelf.reads, err)
				}
				if next > p { // The batch before the read position has been delivered from p on.
					if b := batch.Batch(s.shelf.batches[s.Chain.Segment(at.Segment).ID][at.Offset-1]); p < b.Start().Position || next != b.End().Position {
						t.Fatalf("%s: positions %d to %d came from before %+v, which holds %d to %d", name, p, next, at, b.Start().Position, b.End().Position)
					}
					continue
				}
				// Batches with no entries may come first.
				batches := s.shelf.batches[s.Chain.Segment(at.Segment).ID][at.Offset:]
				first := batch.Batch(batches[slices.IndexFunc(batches, func(b []byte) bool {
					return batch.Batch(b).End().Position > batch.Batch(b).Start().Position
				})])
				if p < first.Start().Position || p >= first.End().Position {
					t.Fatalf("%s: position %d was found at %+v, which holds %d to %d", name, p, at, first.Start().Position, first.End().Position)
				}
			}
		})
	}
}

func TestSeekWaitsBeyondTheTailAndFailsBelowTheTrimPoint(t *testing.T) {
	scenario(t, func(s *stage) {
		s.commit(5)
		s.write(5)
		seek := loop.Spawn(s.Task, func(t *loop.Task) (virtuallog.ReadPosition, error) {
			_, at, err := s.seek(t, 7)
			return at, err
		})
		if seek.DoneWithin(s.Task, time.Minute) {
			t.Fatal("Seek found a position that is not committed")
		}
		s.roll()
		s.commit(1, 4)
		if at, err := seek.Wait(s.Task); err != nil || at != (virtuallog.ReadPosition{Segment: 1, Offset: 1}) {
			t.Errorf("Seek returned %+v, %v", at, err)
		}
		s.change(func(c *chain.Chain) *chain.Change { return c.TrimBefore(3) })
		if _, _, err := s.seek(s.Task, 2); !errors.Is(err, s.Chain.Trimmed(2)) || api.AsError(err).Value != 3 {
			t.Errorf("below the trim point, Seek returned %v", err)
		}
	})
}

func TestReadersSeeWhatIsCommittedInOrderAndNoGhost(t *testing.T) {
	const ghost = 99
	scenario(t, func(s *stage) {
		var want []int
		early := s.follow(0)
		for segment := range 20 {
			for n := range segment % 4 * 7 {
				s.commit(n)
				want = append(want, n)
				s.Sleep(time.Millisecond / 3)
			}
			s.write(ghost)
			s.Sleep(10 * time.Millisecond)
			s.roll()
		}
		s.write(ghost)
		late := s.follow(0)
		s.Sleep(time.Minute)
		for _, r := range []*reader{early, late} {
			if r.err != nil || !slices.Equal(r.counts, want) {
				t.Errorf("a reader saw %v, %v", r.counts, r.err)
			}
		}
	})
}

func TestFollowersShareEachRead(t *testing.T) {
	scenario(t, func(s *stage) {
		var readers []*reader
		for range 12 {
			readers = append(readers, s.follow(0))
		}
		for range 10 {
			s.commit(1)
			s.Sleep(time.Second)
		}
		if s.shelf.reads != 10 || slices.ContainsFunc(readers, func(r *reader) bool { return len(r.counts) != 10 }) {
			t.Errorf("ten batches took %d reads", s.shelf.reads)
		}
	})
}

// A node is back from a pause, and has not yet heard that a segment has moved. Its first follower waits
// for the old copy, and the others wait for that follower. They must not then try the old copy in turn.
func TestFollowersThatWaitedForAFailedReadLookUpTheSegmentAgain(t *testing.T) {
	scenario(t, func(s *stage) {
		s.commit(1)
		s.roll()
		segment, moved := s.Chain.Segment(0), s.NewID()
		s.shelf.batches[moved], s.shelf.batches[segment.ID] = s.shelf.batches[segment.ID], nil
		var readers []*reader
		for range 4 {
			readers = append(readers, s.follow(0))
		}
		s.Sleep(time.Second)
		s.change(func(c *chain.Chain) *chain.Change {
			return c.Amend(segment, func(s *chain.Segment) { s.Placement.ID = moved })
		})
		s.Sleep(timeouts.Write)
		for _, r := range readers[1:] {
			require.Equal(t, &reader{counts: []int{1}}, r)
		}
	})
}

func TestAReaderIsToldWhenTrimmingOvertakesIt(t *testing.T) {
	scenario(t, func(s *stage) {
		s.commit(1)
		slow := s.follow(time.Minute)
		s.Sleep(time.Second)
		s.commit(1)
		s.roll()
		s.change(func(c *chain.Chain) *chain.Change { return c.TrimBefore(2) })
		s.change(func(c *chain.Chain) *chain.Change { return c.Drop(1) })
		if s.Sleep(2 * time.Minute); len(slow.counts) != 1 || !errors.Is(slow.err, s.Chain.Trimmed(1)) {
			t.Errorf("the reader saw %v, %v", slow.counts, slow.err)
		}
	})
}

func TestALogletThatReturnsTheWrongBytesIsNotBelieved(t *testing.T) {
	for name, corrupt := range map[string]func(id uint64, batches [][]byte){
		"damaged":      func(_ uint64, batches [][]byte) { batches[1][20]++ },
		"out of place": func(_ uint64, batches [][]byte) { batches[1] = batches[0] },
		"from another history": func(id uint64, batches [][]byte) {
			batches[1] = batch.Encode(id, batch.Batch(batches[0]).End(), time.Time{}, nil)
		},
	} {
		scenario(t, func(s *stage) {
			id := s.Chain.Open().ID
			s.commit(1, 2)
			s.roll()
			corrupt(id, s.shelf.batches[id])
			r := s.follow(0)
			if s.Sleep(time.Minute); len(r.counts) > 1 || !api.AsError(r.err).Retryable() {
				t.Errorf("%s: the reader saw %v, %v", name, r.counts, r.err)
			}
		})
	}
}

// extend is the change that ends the segment with an ID, if it is open, and opens another.
func extend(c *chain.Chain, open uint64, end batch.Boundary, layout chain.Layout, next chain.Segment) *chain.Change {
	h := c.HandOver(end, chain.Successor{Segment: next, Layout: layout})
	h.From = open
	return c.Extend(h)
}

// commitPoints is the sequencer of a stage.
type commitPoints struct{ *stage }

func (m commitPoints) CommitPoint(t *loop.Task, _ *virtuallog.Log, after loglet.Offset, _ loglet.Slots) (batch.Boundary, error) {
	for m.commitPoint.Offset <= after {
		m.published.Wait(t)
	}
	return m.commitPoint, nil
}

func (commitPoints) AskSuccessor(*loop.Task, *virtuallog.Log) {}
