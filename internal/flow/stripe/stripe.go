// Package stripe schedules one heavy read over several nodes.
//
// Twelve readers of a busy log need twelve times its bytes. No one machine can send that, and often one pair of
// machines cannot even carry the log once. So a heavy reader cuts the log into stripes of consecutive positions,
// reads each with an ordinary ranged read from one of the stripe servers, and puts them back in order. The servers are the
// nodes that hold no copy of the open segment.
//
//	              ┌── stripes 0, 3, 6 ──▶ server ──┐
//	last replica ─┼── stripes 1, 4, 7 ──▶ server ──┼──▶ every reader
//	              └── stripes 2, 5, 8 ──▶ server ──┘
//
// All readers try the servers in the same order for a stripe, so its server fetches it once for all of them, and the
// replicas send the log about once. Each reader passes over a server at which its own queue is long. A weak machine or a
// weak link therefore gets less, with nobody to blame it, and a slow reader holds up no other.
//
// The nodes keep no state for any of this, and each stripe is a read like any other, so a bad schedule costs only time.
// The package has no clock and no connections, so that the client and the simulator run the same code.
package stripe

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A read has so many stripes out beyond the commit point, so that an entry never waits for its request.
	ahead = 8
	// A read has at most maxWindow stripes that it has not consumed, and at most maxPerNode out at one node.
	maxWindow  = 32
	maxPerNode = 7
	// If entries grow far beyond the size by which the stripes were cut, the read starts afresh rather than hold more than this.
	maxBuffered = 128 << 20

	// A stripe that later ones have overtaken for hedgeAfter is asked of an idle node too. That time doubles for each try.
	hedgeAfter = 50 * time.Millisecond
	// A node that has failed a stripe, or been too slow with it, gets no others until it finishes it or avoidFor has passed.
	avoidFor = 2 * time.Second
	// If no stripe is completed for giveUpAfter, the log has gone quiet or the cluster is in trouble. One stream does better in both cases.
	giveUpAfter = 500 * time.Millisecond

	// A node is passed over if its queue is longer than twice the shortest and slack more.
	slack = 3

	// Tick is how often a reader that waits must call [Schedule.Waited].
	Tick = hedgeAfter / 5
)

// Advice is what a node says of how to stripe a log.
type Advice struct {
	// Entries is the length of a stripe. Each ends at a multiple of it.
	Entries uint64
	// Committed is a position up to which the log is.
	Committed uint64
	// Servers has a place for each node of the cluster, which is empty if that node should not be asked.
	// So most stripes keep their server when the log moves, and a reader that trails the others still finds them cached.
	Servers []string
}

// A Request is a read of a stripe, or of the rest of one, from one node.
type Request struct {
	Node     string
	From, To uint64
	// Cancel is for whoever starts the request to set.
	Cancel func()

	next   uint64 // the position that it will bring next
	failed bool
	// avoidUntil is set once it has failed or has been too slow.
	avoidUntil time.Duration
}

type part[T any] struct {
	chunk T
	bytes int
}

// A stripe has been received from its start up to next.
type stripe[T any] struct {
	next, to uint64
	parts    []part[T]
	// overtaken is how long a later stripe has had entries, since this one was last asked for.
	overtaken time.Duration
	hedges    int
	begun     bool
}

// A Schedule decides which node is asked for what, and returns chunks of type T in order.
type Schedule[T any] struct {
	advice Advice
	home   string
	usable func(node string) bool

	// stripes are consecutive, and end at dealt. The read ends at to.
	stripes   []*stripe[T]
	dealt, to uint64
	requests  []*Request
	// window grows whenever the consumer has to wait, so one that is slow by itself holds little memory.
	window   int
	buffered int

	// now counts only the time for which the consumer has waited, so its own slowness is not blamed on a node.
	now, completed time.Duration
}

// New schedules a range. If none of the servers is usable, as behind a load balancer, all stripes are asked of home.
func New[T any](from, to uint64, advice Advice, home string, usable func(node string) bool) *Schedule[T] {
	return &Schedule[T]{advice: advice, home: home, usable: usable, dealt: from, to: to, window: ahead}
}

// Advise takes newer advice. A slow node's may be out of date, which its commit point shows.
func (s *Schedule[T]) Advise(advice Advice) {
	if advice.Committed >= s.advice.Committed {
		s.advice = advice
	}
}

// Deal returns the requests that the caller must start now.
func (s *Schedule[T]) Deal() (started []*Request) {
	ask := func(st *stripe[T], idle bool) bool {
		node, ok := s.choose(st.to-1, idle)
		if ok {
			r := &Request{Node: node, From: st.next, To: st.to, next: st.next}
			s.requests, started = append(s.requests, r), append(started, r)
		}
		return ok
	}
	timeout := hedgeAfter
	if s.advice.Committed > s.dealt { // The reader is behind, perhaps because its own link is full. Hedges would make that worse.
		timeout *= 4
	}
	for _, st := range s.stripes {
		switch slow := s.serving(st); {
		case st.next == st.to:
		case len(slow) == 0:
			ask(st, false)
		case st.overtaken >= timeout<<st.hedges:
			for _, r := range slow {
				s.avoid(r)
			}
			// Only a node with nothing to do is asked, so hedges stop when every node is slow.
			if hedged := ask(st, true); hedged {
				st.overtaken, st.hedges = 0, st.hedges+1
			}
		}
	}
	for size := max(s.advice.Entries, 1); len(s.stripes) < s.window && s.dealt < s.to && s.dealt/size < s.advice.Committed/size+ahead; {
		st := &stripe[T]{next: s.dealt, to: min(s.dealt-s.dealt%size+size, s.to)}
		if asked := ask(st, false); !asked {
			break
		}
		s.stripes, s.dealt = append(s.stripes, st), st.to
	}
	return started
}

// serving returns the requests that will bring a stripe's next entry.
func (s *Schedule[T]) serving(st *stripe[T]) (requests []*Request) {
	for _, r := range s.requests {
		if r.To == st.to && r.next == st.next && !r.failed {
			requests = append(requests, r)
		}
	}
	return requests
}

// choose returns the first node, in the order of a position's stripe, whose queue is not much longer than the shortest.
// To take the very shortest would make the readers disagree, and each stripe would then be fetched several times.
func (s *Schedule[T]) choose(position uint64, idle bool) (node string, ok bool) {
	order := slices.DeleteFunc(Order(s.advice.Servers, position/max(s.advice.Entries, 1)), func(node string) bool { return !s.usable(node) })
	if len(order) == 0 {
		order = []string{s.home}
	}
	queues, shortest := make([]int, len(order)), maxPerNode
	for i, node := range order {
		queues[i] = s.queue(node)
		shortest = min(shortest, queues[i])
	}
	longest := min(2*shortest+slack, maxPerNode-1)
	if idle {
		longest = 0
	}
	i := slices.IndexFunc(queues, func(queue int) bool { return queue <= longest })
	if i < 0 {
		return "", false
	}
	return order[i], true
}

// queue counts the stripes with committed entries that a node has yet to send. It is maxPerNode if the node may get no more.
func (s *Schedule[T]) queue(node string) (owed int) {
	out := 0
	for _, r := range s.requests {
		if r.Node != node {
			continue
		}
		out++
		if r.avoidUntil > 0 || out == maxPerNode {
			return maxPerNode
		}
		if r.next < s.advice.Committed {
			owed++
		}
	}
	return owed
}

// Order returns the servers in the order in which to ask them for the nth stripe of a log. They take turns at
// being first. The rest are shuffled alike by all readers, so the stripes that pass over one are spread over the others.
func Order(servers []string, nth uint64) []string {
	if len(servers) == 0 {
		return nil
	}
	order, first := slices.Clone(servers), nth%uint64(len(servers))
	order[0], order[first] = order[first], order[0]
	rest := order[1:]
	rand.New(rand.NewPCG(nth, nth)).Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return slices.DeleteFunc(order, func(server string) bool { return server == "" })
}

func (s *Schedule[T]) avoid(r *Request) {
	if r.avoidUntil == 0 {
		r.avoidUntil = s.now + avoidFor
	}
}

// Got takes a request's next chunk, which has count entries. It reports false if another request has brought the first of them already.
func (s *Schedule[T]) Got(r *Request, chunk T, count, bytes int) (kept bool) {
	from := r.next
	r.next += uint64(count)
	s.advice.Committed = max(s.advice.Committed, r.next)
	if r.next == r.To {
		s.requests = slices.DeleteFunc(s.requests, func(other *Request) bool { return other == r })
	}
	i := slices.IndexFunc(s.stripes, func(st *stripe[T]) bool { return st.to == r.To && st.next == from })
	if i < 0 {
		return false
	}
	st := s.stripes[i]
	st.next, st.parts, st.begun = r.next, append(st.parts, part[T]{chunk, bytes}), true
	s.buffered += bytes
	if st.next == st.to {
		s.completed = s.now
		for _, loser := range s.requests {
			if loser.To == st.to {
				s.avoid(loser)
			}
		}
	}
	return true
}

// Failed notes that a request has ended before its last entry.
func (s *Schedule[T]) Failed(r *Request) {
	r.failed = true
	s.avoid(r)
}

// Next returns the chunk that is due, if it has come.
func (s *Schedule[T]) Next() (chunk T, ok bool) {
	if len(s.stripes) == 0 || len(s.stripes[0].parts) == 0 {
		return chunk, false
	}
	st := s.stripes[0]
	first := st.parts[0]
	st.parts, s.buffered = slices.Delete(st.parts, 0, 1), s.buffered-first.bytes
	if len(st.parts) == 0 && st.next == st.to {
		s.stripes = slices.Delete(s.stripes, 0, 1)
	}
	return first.chunk, true
}

// Waited notes that the consumer has had nothing to do for a time. More than two ticks is a pause of its own process, and is not counted.
func (s *Schedule[T]) Waited(d time.Duration) {
	d = min(d, 2*Tick)
	s.now += d
	s.window = min(s.window+1, maxWindow)
	overtaken := false
	for _, st := range slices.Backward(s.stripes) {
		if overtaken {
			st.overtaken += d
		}
		overtaken = overtaken || st.begun
	}
	s.requests = slices.DeleteFunc(s.requests, func(r *Request) bool {
		expired := r.avoidUntil > 0 && r.avoidUntil <= s.now
		if expired {
			r.Cancel()
		}
		return expired
	})
}

// Over reports whether the caller should cancel what is out, and read whatever is left by one stream.
func (s *Schedule[T]) Over() bool {
	return len(s.stripes) == 0 && s.dealt == s.to || s.now-s.completed >= giveUpAfter || s.buffered > maxBuffered
}
