package stripe

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/fifo"
)

const (
	// A server is late once later entries have waited lateAfter for it. While servers keep being late, the
	// reader's own link may be full, or all the servers may be. The reader is then slower to blame one, and takes less from it.
	lateAfter   = 50 * time.Millisecond
	troubledFor = time.Second
	// On busy machines every server is late by turns, and to move slots would only add work. So a server
	// must also be lateFactor times as late as most others have been. What they have been halves in each latenessHalfLife.
	lateFactor       = 3
	latenessHalfLife = 2 * time.Second
	// If little has come for giveUpAfter, the log has gone quiet or the cluster is in trouble. One stream does better in both cases.
	giveUpAfter = 500 * time.Millisecond
	// A reader of history waits historyFactor times as long, both for one server and for all.
	historyFactor = 4
	// Slots are taken from a server that is not late at most once in reviewEvery, since that costs a connection.
	reviewEvery = time.Second
	// maxPerNode bounds the requests that one server has.
	maxPerNode  = 4
	everyFourth = AllSlots / (1<<maxPerNode - 1)
	// maxBuffered is shared among the requests. Each may go beyond its part by one chunk.
	maxBuffered = 32 << 20

	// Tick is how often a reader that waits must call [Schedule.Waited].
	Tick = lateAfter / 5
)

// A Chunk is consecutive entries that one request has brought.
type Chunk[T any] struct {
	Entries         T
	Position, Count uint64
	Bytes           int
	// Segment is the ID of the segment that has the entries.
	Segment uint64
	// NextSlot is the slot of the batch after them.
	NextSlot int

	arrived time.Duration
}

// A Request is a read of a share from one node. It ends with the segment that holds its first position.
type Request[T any] struct {
	Node  string
	From  uint64
	Share Share
	// Cancel is for whoever starts the request to set. It is called once the schedule wants no more of the request.
	// That is with ending set if the node is about to end the request by itself, which would save the connection.
	Cancel func(ending bool)

	chunks fifo.Queue[Chunk[T]]
	bytes  int
	// heard is when it last brought a chunk, or began. answered is set by its first response.
	heard    time.Duration
	answered bool
	// ended is set once it has brought all its entries, and dropped once the schedule has forgotten it.
	ended, dropped bool
}

// Full reports whether the request's connection should be left unread until the reader has taken a chunk.
func (r *Request[T]) Full() bool { return r.bytes > maxBuffered*r.Share.Count()/Slots && !r.dropped }

// A Schedule decides which node is asked for which slots, and returns their chunks in order.
type Schedule[T any] struct {
	dealer
	// No two requests share a slot, so no entry comes twice.
	requests []*Request[T]
	batches  uint64
	// next is the position that is due, and nextSlot is where it most likely is.
	next     uint64
	nextSlot int
	// The requests are for the segment with that ID, which ends at end. Each is zero until it is known.
	segment, end uint64
	over         bool

	// now counts only the time for which the reader has waited, so its own slowness is not blamed on a node.
	now time.Duration
	// The reader has taken so many entries since progressed.
	progressed time.Duration
	taken      uint64
	// asked is when the last request began. The reader is troubled until troubledUntil.
	asked, troubledUntil time.Duration
	// lateness is the longest that each server has lately kept the reader waiting. It was last halved at halved.
	lateness map[string]time.Duration
	halved   time.Duration
	// stale is set if the requests may differ from what would be dealt now. They were last compared at reviewed.
	stale    bool
	reviewed time.Duration
}

// New schedules a read from a position on. It prefers the servers in a zone, if that is not empty.
// If none of the servers is usable, as behind a load balancer, it asks home.
func New[T any](from uint64, advice Advice, home, zone string, usable func(node string) bool) *Schedule[T] {
	return &Schedule[T]{dealer: dealer{advice, home, zone, usable, map[string]*penalty{}}, next: from, lateness: map[string]time.Duration{}}
}

// Advise takes the advice that a request has brought, as its first response does. A slow node's may be out of date, which its commit point shows.
func (s *Schedule[T]) Advise(r *Request[T], advice Advice) {
	if !r.answered {
		r.answered, s.lateness[r.Node] = true, max(s.lateness[r.Node], s.now-r.heard)
	}
	if advice.Committed >= s.advice.Committed && advice.Batches > 0 {
		s.stale = s.stale || !slices.Equal(advice.Servers, s.advice.Servers) || s.misfits(advice.Batches)
		s.advice = advice
	}
}

// Servers returns those of the latest advice.
func (s *Schedule[T]) Servers() []string { return s.advice.Servers }

// Reconsider says that other servers have become usable. The next deal gives them their slots.
func (s *Schedule[T]) Reconsider() { s.stale, s.reviewed = true, s.now-reviewEvery }

// misfits reports whether the stripes are far from some length. Estimates differ a little from node to node.
func (s *Schedule[T]) misfits(batches uint64) bool {
	return batches >= 4*s.batches || s.batches >= 4*batches || batches == 1 && s.batches > 1
}

// Deal returns the requests that the caller must start now.
func (s *Schedule[T]) Deal() (started []*Request[T]) {
	if s.end != 0 && s.next >= s.end {
		s.drop(true, func(*Request[T]) bool { return true })
		s.segment, s.end = 0, 0
	}
	review := s.stale && s.now-s.reviewed >= reviewEvery
	if s.over || !review && s.undealt() == 0 {
		return nil
	}
	owners, ok := s.deal()
	if !ok {
		s.over = true
		return nil
	}
	shares := map[string]uint64{}
	for slot, node := range owners {
		shares[node] |= 1 << slot
	}
	if review {
		s.stale, s.reviewed = false, s.now
		s.drop(false, func(r *Request[T]) bool { return r.Share.Slots&^shares[r.Node] != 0 || s.misfits(s.advice.Batches) })
	}
	if slices.ContainsFunc(s.requests, func(r *Request[T]) bool { return len(s.at(r.Node)) == maxPerNode && shares[r.Node]&s.undealt() != 0 }) {
		s.drop(false, func(*Request[T]) bool { return true })
	}
	if len(s.requests) == 0 {
		s.batches, s.stale = s.advice.Batches, false
	}
	alone := len(shares) == 1 && len(s.requests) == 0
	for slot, node := range owners {
		slots := shares[node] & s.undealt()
		if alone { // One connection may not carry the log, even where one node can.
			slots &= everyFourth << (slot % maxPerNode)
		}
		if slots != 0 {
			r := &Request[T]{Node: node, From: s.next, Share: Share{s.batches, slots}, heard: s.now}
			s.requests, started = append(s.requests, r), append(started, r)
			s.asked = s.now
		}
	}
	return started
}

func (s *Schedule[T]) undealt() uint64 {
	slots := uint64(AllSlots)
	for _, r := range s.requests {
		slots &^= r.Share.Slots
	}
	return slots
}

func (s *Schedule[T]) at(node string) []*Request[T] {
	return slices.DeleteFunc(slices.Clone(s.requests), func(r *Request[T]) bool { return r.Node != node })
}

// drop cancels some requests. Whatever they have brought and the reader has not taken will be asked for again.
func (s *Schedule[T]) drop(ending bool, which func(*Request[T]) bool) {
	s.requests = slices.DeleteFunc(s.requests, func(r *Request[T]) bool {
		if r.dropped = which(r); r.dropped {
			r.Cancel(ending)
		}
		return r.dropped
	})
}

// Got takes a request's next chunk, and reports whether that is the one which is due.
func (s *Schedule[T]) Got(r *Request[T], c Chunk[T]) (due bool) {
	if r.dropped {
		return false
	}
	c.arrived, r.heard = s.now, s.now
	r.chunks.Push(c)
	r.bytes += c.Bytes
	return c.Position <= s.next
}

// Ended notes that a request has brought all its entries, and that its segment ends at a position.
func (s *Schedule[T]) Ended(r *Request[T], end uint64) {
	if !r.dropped {
		r.ended, s.end = true, end
		s.over = s.over || end <= r.From
	}
}

// Failed notes that a request has stopped before its end.
func (s *Schedule[T]) Failed(r *Request[T]) {
	if !r.dropped && !r.ended {
		s.blame(r.Node, true)
	}
}

// blame takes all of a server's slots for a while, or a quarter of them.
func (s *Schedule[T]) blame(node string, all bool) {
	held := 0
	for _, r := range s.at(node) {
		held += r.Share.Count()
	}
	if all {
		s.penalize(node, 0, held/2, s.now)
	} else {
		s.penalize(node, held*3/4, 0, s.now)
	}
	s.drop(false, func(r *Request[T]) bool { return r.Node == node })
}

// Next returns the chunk that is due, if it has come.
func (s *Schedule[T]) Next() (c Chunk[T], ok bool) {
	i := slices.IndexFunc(s.requests, func(r *Request[T]) bool { return r.chunks.Len() > 0 && r.chunks.Items()[0].Position <= s.next })
	if i < 0 || s.over {
		return c, false
	}
	r := s.requests[i]
	c = r.chunks.Pop()
	r.bytes -= c.Bytes
	// After a restore, two nodes may have different segments at one position. One stream finds out which of them the reader may have.
	if s.over = c.Position != s.next || s.segment != 0 && c.Segment != s.segment; s.over {
		return c, false
	}
	s.next, s.nextSlot, s.segment = s.next+c.Count, c.NextSlot, c.Segment
	if s.taken += c.Count; s.taken >= s.advice.Entries {
		s.progressed, s.taken = s.now, 0
	}
	return c, true
}

// patience is how long later entries may wait for a server. A reader of history waits for disks, and takes turns with others.
func (s *Schedule[T]) patience(node string) time.Duration {
	least := lateAfter
	if s.batches > 1 {
		least *= historyFactor
	} else if s.now < s.troubledUntil {
		least *= 2
	}
	others := map[string]time.Duration{}
	for _, r := range s.requests {
		if r.Node != node && r.answered {
			others[r.Node] = s.lateness[r.Node]
		} else if r.Node != node {
			others[r.Node] = max(s.lateness[r.Node], s.now-r.heard)
		}
	}
	if len(others) == 0 {
		return math.MaxInt64
	}
	return max(least, lateFactor*slices.Sorted(maps.Values(others))[(len(others)-1)/2])
}

// longestWait is how long little may come before the reader gives its stripes up. A reader that is far behind knows that the log has
// not gone quiet. On busy machines all its servers are late at times, and it would throw away all that they have read ahead.
func (s *Schedule[T]) longestWait() time.Duration {
	if s.batches > 1 && s.advice.Committed >= s.next+s.advice.Entries {
		return historyFactor * giveUpAfter
	}
	return giveUpAfter
}

// Waited notes that the reader has had nothing to do for a time. More than two ticks is a pause of its own process, and is not counted.
func (s *Schedule[T]) Waited(d time.Duration) {
	s.now += min(d, 2*Tick)
	s.stale = s.relent(s.now) || s.stale
	s.over = s.over || s.now-s.progressed >= s.longestWait()
	if s.now-s.halved >= latenessHalfLife {
		for node := range s.lateness {
			s.lateness[node] /= 2
		}
		s.halved = s.now
	}
	var late time.Duration
	for _, r := range s.requests {
		if r.chunks.Len() > 0 {
			if r.chunks.Items()[0].Position <= s.next {
				return
			}
			late = max(late, s.now-max(r.chunks.Items()[0].arrived, s.asked))
		}
	}
	r := s.awaited()
	if r == nil {
		return
	}
	if s.lateness[r.Node] = max(s.lateness[r.Node], late); late >= lateAfter && late >= s.patience(r.Node) {
		// The backlog goes elsewhere whole, unless the other servers are likely to be full too.
		s.blame(r.Node, s.batches == 1 && s.now >= s.troubledUntil || s.now-r.heard >= late)
		s.troubledUntil = s.now + troubledFor
	}
}

// awaited returns the request that owes the next entry. Batches without entries bring no chunk, so it may be some slots further on.
func (s *Schedule[T]) awaited() *Request[T] {
	for i := range Slots {
		for _, r := range s.requests {
			if r.Share.Slots>>((s.nextSlot+i)%Slots)&1 != 0 && r.chunks.Len() == 0 && !r.ended {
				return r
			}
		}
	}
	return nil
}

// Over reports whether the caller should cancel what is out, and read whatever is left by one stream.
func (s *Schedule[T]) Over() bool { return s.over }
