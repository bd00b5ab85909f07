package virtuallog_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// fill gives the log so many batches of one entry of 400 KiB, far from its tail.
func (s *stage) fill(batches int) {
	id, entries := s.Chain.Open().ID, batch.PackEntries([][]byte{make([]byte, 400<<10)})
	for range batches {
		b := batch.Encode(id, s.end, s.Now(), []batch.Record{{Count: 1, Entries: entries}})
		s.shelf.batches[id], s.end = append(s.shelf.batches[id], b), b.End()
	}
	s.commitPoint = s.end
	s.roll()
	s.roll()
}

// neighbour turns the stage to a new log, and returns the one that it had.
func (s *stage) neighbour() *virtuallog.Log {
	old := s.Log
	_, err := s.store.Create(s.Task, "neighbour", chain.Create(chain.SwapRequest{}, s.newSegment()))
	require.NoError(s.t, err)
	s.Log, s.end, s.commitPoint = s.logs.Get("neighbour"), batch.Boundary{}, batch.Boundary{}
	return old
}

// A client scans a log up to a position, as a gateway would for it.
type client struct {
	at      batch.Position
	evicted bool
	err     error
	task    *loop.Task
}

// scan starts a client, which calls pause after each page.
func (s *stage) scan(log *virtuallog.Log, to batch.Position, pause func(*loop.Task, *client)) *client {
	c := new(client)
	r := virtuallog.Reading{To: to, Evict: func() {
		c.evicted = true
		c.task.Cancel()
	}}
	c.task = s.Go(func(t *loop.Task) {
		if c.err = log.Admit(0, r); c.err != nil {
			return
		}
		for page, err := range log.Read(t, virtuallog.ReadPosition{}, 0, r) {
			if c.err = err; err != nil {
				return
			}
			require.Equal(s.t, c.at, page[0].Start.Position)
			if c.at = page[len(page)-1].End.Position; c.at >= to {
				return
			}
			pause(t, c)
		}
	})
	return c
}

func never(*loop.Task, *client)      {}
func always(t *loop.Task, _ *client) { t.Sleep(time.Hour) }

func TestNothingIsReadAheadBeyondTheEndOfARange(t *testing.T) {
	scenario(t, func(s *stage) {
		s.fill(100)
		c := s.scan(s.Log, 20, never)
		s.Sleep(time.Second)
		require.EqualValues(t, 20, c.at)
		require.Equal(t, 20, s.shelf.bytes/(400<<10))
		require.Zero(t, s.logs.ReservedForReaders())
	})
}

func TestAClientThatStallsLosesItsReadAheadAndMissesNothing(t *testing.T) {
	scenario(t, func(s *stage) {
		s.fill(150)
		c := s.scan(s.Log, 150, func(t *loop.Task, c *client) {
			if c.at == 60 {
				t.Sleep(time.Minute)
			}
		})
		s.Sleep(100 * time.Millisecond)
		require.Greater(t, s.logs.ReservedForReaders(), 16<<20)
		s.Sleep(time.Second)
		require.Less(t, s.logs.ReservedForReaders(), 2<<20)
		s.Sleep(2 * time.Minute)
		require.EqualValues(t, 150, c.at, "nobody needed its memory, so it was not to be evicted")
		require.Zero(t, s.logs.ReservedForReaders())
	})
}

func TestStalledClientsHoldBoundedMemoryAndStopNoOtherReader(t *testing.T) {
	scenario(t, func(s *stage) {
		s.fill(30)
		greedy := s.neighbour()
		s.fill(30)
		slow := s.scan(s.Log, 30, func(t *loop.Task, _ *client) { t.Sleep(time.Second) })
		var stalled []*client
		for range 2000 {
			stalled = append(stalled, s.scan(greedy, 30, always))
		}
		s.Sleep(10 * time.Millisecond)
		neighbour := s.scan(s.Log, 30, never)
		s.Sleep(100 * time.Millisecond)
		require.EqualValues(t, 30, neighbour.at, "another log has its own share")
		require.NoError(t, greedy.Admit(5, virtuallog.Reading{To: 6}), "a short read has its own pool")
		require.NoError(t, greedy.Admit(30, following), "and so has a follower")
		require.True(t, errors.Is(stalled[1999].err, api.Errorf(api.Error_REFUSED, "")), "%v", stalled[1999].err)

		for range 300 {
			require.Less(t, s.logs.ReservedForReaders(), 64<<20)
			s.Sleep(100 * time.Millisecond)
		}
		require.True(t, stalled[0].evicted)
		require.EqualValues(t, 30, slow.at, "it is slow, but its own log is not short of memory")
		late := s.scan(greedy, 30, never)
		s.Sleep(2 * time.Second)
		require.EqualValues(t, 30, late.at)

		for _, c := range stalled {
			c.task.Cancel()
		}
		s.Sleep(time.Second)
		require.Zero(t, s.logs.ReservedForReaders())
	})
}

func TestNewReadsAreRefusedWhileTheQueueStandsStill(t *testing.T) {
	scenario(t, func(s *stage) {
		s.fill(30)
		var clients []*client
		for range 500 {
			clients = append(clients, s.scan(s.Log, 30, always))
		}
		s.Sleep(100 * time.Millisecond)
		require.NoError(t, s.Admit(0, scanning))
		s.Sleep(time.Second)
		require.Error(t, s.Admit(0, scanning))

		for _, c := range clients { // Most are waiting for memory.
			c.task.Cancel()
		}
		s.Sleep(time.Millisecond)
		require.NoError(t, s.Admit(0, scanning))
		require.Zero(t, s.logs.ReservedForReaders())
	})
}

// Each stalled client has a connection of its own, so an eviction ends one read, and more keep coming.
func TestAPromptReaderDoesNotQueueBehindStalledOnesForEveryPage(t *testing.T) {
	for _, gap := range []time.Duration{12 * time.Millisecond, 10 * time.Millisecond, 8 * time.Millisecond, 4 * time.Millisecond} {
		t.Run(gap.String(), func(t *testing.T) {
			scenario(t, func(s *stage) {
				s.fill(150)
				var stalled []*client
				storm := s.Go(func(t *loop.Task) {
					for ; ; t.Sleep(gap) {
						stalled = append(stalled, s.scan(s.Log, 150, always))
					}
				})
				s.Sleep(5 * time.Second)

				var c *client
				waits, last := 0, s.Now()
				for ; c == nil || c.err != nil; s.Sleep(10 * time.Millisecond) {
					c = s.scan(s.Log, 150, func(t *loop.Task, _ *client) {
						if t.Since(last) > 50*time.Millisecond {
							waits++
						}
						t.Sleep(5 * time.Millisecond)
						last = t.Now()
					})
				}
				for c.task.Running() {
					require.Less(t, s.logs.ReservedForReaders(), 64<<20)
					s.Sleep(10 * time.Millisecond)
				}
				require.EqualValues(t, 150, c.at)
				require.LessOrEqual(t, waits, 2, "its 50 pages take less time than one stalled client does")

				storm.Cancel()
				for _, c := range stalled {
					c.task.Cancel()
				}
				s.Sleep(time.Second)
				require.Zero(t, s.logs.ReservedForReaders())
			})
		})
	}
}

func TestLongTurnsDoNotKeepANewReaderOutOfACrowdOfPromptOnes(t *testing.T) {
	scenario(t, func(s *stage) {
		s.fill(150)
		s.scan(s.Log, 150, always)
		for range 300 {
			s.scan(s.Log, 150, func(t *loop.Task, _ *client) { t.Sleep(10 * time.Millisecond) })
		}
		for range 10 {
			s.Sleep(10 * time.Millisecond)
			c := s.scan(s.Log, 1, never)
			s.Sleep(200 * time.Millisecond)
			require.NoError(t, c.err)
			require.NotZero(t, c.at)
		}
	})
}
