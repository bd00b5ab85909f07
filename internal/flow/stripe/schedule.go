package stripe

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/fifo"
)

const (
	// If little has come for quietAfter and the log is not known to be ahead, it has gone quiet, and one stream does better.
	// Otherwise the reader gives its stripes up only after giveUpAfter, which is longer than it waits for one server.
	quietAfter  = 500 * time.Millisecond
	giveUpAfter = condemnAfter + quietAfter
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
	// Skip is set by [Schedule.Next]. So many of Entries lie before Position, since another request has brought them too.
	Skip uint64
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

	schedule *Schedule[T]
	chunks   fifo.Queue[Chunk[T]]
	bytes    int
	// heard is when it last brought a chunk, or began.
	heard time.Duration
	// ended is set once it has brought all its entries, and dropped once the schedule wants no more of it.
	ended, dropped bool
}

// Full reports whether the request's connection should be left unread until the reader has taken a chunk.
func (r *Request[T]) Full() bool {
	room := maxBuffered
	for _, old := range r.schedule.kept {
		room -= old.bytes
	}
	return r.bytes > max(room, 0)*r.Share.Count()/Slots && !r.dropped
}

// farAhead reports whether the request has filled half of its room with chunks that are not due yet.
func (r *Request[T]) farAhead() bool { return r.bytes > maxBuffered/2*r.Share.Count()/Slots }

// A Schedule decides which node is asked for which slots, and returns their chunks in order.
type Schedule[T any] struct {
	dealer
	// No two of the requests share a slot. Kept has the dropped ones whose chunks the reader has yet to take.
	requests, kept []*Request[T]
	batches        uint64
	// had has a position for each slot, before which the reader has taken or kept all of that slot's entries.
	had [Slots]uint64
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
	// asked is when the last request began.
	asked     time.Duration
	straggler straggler
	// owed is how much longer each server has lately been late than not.
	owed     map[string]time.Duration
	trailing map[string]trail
	// dealt has the servers that the slots were last dealt among.
	dealt []string
	// stale is set if the requests may differ from what would be dealt now. They were last compared at reviewed.
	stale    bool
	reviewed time.Duration
}

// New schedules a read from a position on. It prefers the servers in a zone, if that is not empty.
// If none of the servers is usable, as behind a load balancer, it asks home.
func New[T any](from uint64, advice Advice, home, zone string, usable func(node string) bool) *Schedule[T] {
	return &Schedule[T]{
		dealer: dealer{advice, home, zone, usable, map[string]*penalty{}}, next: from, dealt: advice.Servers,
		owed: map[string]time.Duration{}, trailing: map[string]trail{},
	}
}

// Advise takes the advice that a request has brought. A slow node's may be out of date, which its commit point shows.
//
// The cluster may doubt a node for a moment only. So a server that is no longer advised keeps its
// slots unless it is late too, and one that is advised again gets back at once what it lost for that.
func (s *Schedule[T]) Advise(advice Advice) {
	if advice.Committed < s.advice.Committed || advice.Batches == 0 {
		return
	}
	for _, node := range advice.Servers {
		if node != "" && !slices.Contains(s.advice.Servers, node) {
			s.forgive(node)
			s.stale = s.stale || !slices.Contains(s.dealt, node)
		}
	}
	s.stale, s.advice = s.stale || s.misfits(advice.Batches), advice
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
		// Whatever lies beyond the end is of another history, and nothing has checked that it follows the reader's.
		s.segment, s.end, s.kept, s.had = 0, 0, nil, [Slots]uint64{}
	}
	review := s.stale && s.now-s.reviewed >= reviewEvery
	if s.over || !review && s.undealt() == 0 {
		return nil
	}
	if review || len(s.requests) == 0 {
		s.dealt = s.advice.Servers
	}
	owners, ok := s.deal(s.dealt)
	if !ok {
		s.over = true
		return nil
	}
	shares := map[string]uint64{}
	for slot, node := range owners {
		shares[node] |= 1 << slot
	}
	if review {
		s.reviewed = s.now
		s.redeal(shares)
	}
	for _, node := range owners {
		if shares[node]&s.undealt() != 0 && len(s.at(node)) == maxPerNode {
			s.drop(false, func(r *Request[T]) bool { return r.Node == node })
		}
	}
	if len(s.requests) == 0 {
		if s.batches != s.advice.Batches { // The slots now have other batches.
			copy(s.had[:], slices.Repeat([]uint64{s.resumeAt(AllSlots)}, Slots))
		}
		s.batches, s.stale = s.advice.Batches, false
	}
	alone := len(shares) == 1 && len(s.requests) == 0
	for slot, node := range owners {
		slots := shares[node] & s.undealt()
		if alone { // One connection may not carry the log, even where one node can.
			slots &= everyFourth << (slot % maxPerNode)
		}
		if slots != 0 {
			r := &Request[T]{Node: node, From: s.resumeAt(slots), Share: Share{s.batches, slots}, schedule: s, heard: s.now}
			s.requests, started = append(s.requests, r), append(started, r)
			s.asked = s.now
		}
	}
	return started
}

// redeal drops the requests that do not fit the servers' shares. One that is far ahead stays until the reader is level or
// the segment ends: its socket may hold several times what it has brought, all of which would be sent again.
func (s *Schedule[T]) redeal(shares map[string]uint64) {
	unfit := func(r *Request[T]) bool { return r.Share.Slots&^shares[r.Node] != 0 }
	misfits, level := s.misfits(s.advice.Batches), !slices.ContainsFunc(s.requests, (*Request[T]).farAhead)
	s.drop(false, func(r *Request[T]) bool { return unfit(r) && !r.farAhead() || misfits && level })
	s.stale = misfits && !level || slices.ContainsFunc(s.requests, unfit)
}

// resumeAt is the position from which some slots must be asked for.
func (s *Schedule[T]) resumeAt(slots uint64) uint64 {
	from := ^uint64(0)
	for slot, had := range s.had {
		if slots>>slot&1 != 0 {
			from = min(from, had)
		}
	}
	return max(from, s.next)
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

// drop cancels some requests, and keeps what they have brought.
func (s *Schedule[T]) drop(ending bool, which func(*Request[T]) bool) {
	s.requests = slices.DeleteFunc(s.requests, func(r *Request[T]) bool {
		if r.dropped = which(r); r.dropped {
			r.Cancel(ending)
			s.keep(r)
		}
		return r.dropped
	})
}

// keep has a dropped request's slots asked for from its last chunk on. The end of that chunk may be the segment's.
// A request names the segment of the entry that the reader took last, so it may skip ahead only within that segment.
func (s *Schedule[T]) keep(r *Request[T]) {
	if r.chunks.Len() == 0 {
		return
	}
	s.kept = append(s.kept, r)
	last := r.chunks.Items()[r.chunks.Len()-1]
	for slot := range s.had {
		if r.Share.Slots>>slot&1 != 0 && last.Segment == s.segment && s.segment != 0 {
			s.had[slot] = max(s.had[slot], last.Position)
		}
	}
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
		s.condemn(r.Node, 0)
	}
}

// Next returns the chunk that is due, if it has come.
func (s *Schedule[T]) Next() (c Chunk[T], ok bool) {
	for c.Position+c.Count <= s.next { // The reader may have had all of a chunk from another request.
		r := s.due()
		if r == nil || s.over {
			return c, false
		}
		c = r.chunks.Pop()
		r.bytes -= c.Bytes
		s.kept = slices.DeleteFunc(s.kept, func(old *Request[T]) bool { return old.chunks.Len() == 0 })
	}
	if c.Position < s.next {
		c.Skip = s.next - c.Position
		c.Position, c.Count = s.next, c.Count-c.Skip
	}
	// After a restore, two nodes may have different segments at one position. One stream finds out which of them the reader may have.
	if s.over = s.segment != 0 && c.Segment != s.segment; s.over {
		return c, false
	}
	s.next, s.nextSlot, s.segment = s.next+c.Count, c.NextSlot, c.Segment
	if s.taken += c.Count; s.taken >= s.advice.Entries {
		s.progressed, s.taken = s.now, 0
	}
	return c, true
}

// due returns a request whose first chunk does not begin after the position that is due.
func (s *Schedule[T]) due() *Request[T] {
	for _, requests := range [...][]*Request[T]{s.kept, s.requests} {
		for _, r := range requests {
			if r.chunks.Len() > 0 && r.chunks.Items()[0].Position <= s.next {
				return r
			}
		}
	}
	return nil
}

// Waited notes that the reader has had nothing to do for a time. More than two ticks is a pause of its own process, and is not counted.
func (s *Schedule[T]) Waited(d time.Duration) {
	d = min(d, 2*Tick)
	s.now += d
	s.stale = s.relent(s.now) || s.stale
	if s.due() != nil {
		return
	}
	late, ahead := time.Duration(0), s.advice.Committed >= s.next+s.advice.Entries
	for _, requests := range [...][]*Request[T]{s.kept, s.requests} {
		for _, r := range requests {
			if r.chunks.Len() > 0 {
				late, ahead = max(late, s.now-max(r.chunks.Items()[0].arrived, s.asked)), true
			}
		}
	}
	if r := s.awaited(); r != nil {
		s.judge(r, d, late)
	}
	idle := s.now - s.progressed
	s.over = s.over || idle >= giveUpAfter || idle >= quietAfter && !ahead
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
