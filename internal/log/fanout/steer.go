package fanout

import (
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// The other nodes are told of a change in this one's followers within announceAfter.
	announceAfter = 5 * time.Millisecond
	// A reader that is moving is counted on neither node for a moment, or on both. So none is advised until the
	// counts have stood still for settleTime, or have failed to for adviceTime. A reader has that long to follow advice.
	settleTime = 150 * time.Millisecond
	adviceTime = time.Second
)

// A Follower is a client's read that follows a log through this node.
type Follower struct {
	feed *feed
	// position is that of the first entry that the client has not taken.
	position batch.Position
	// It was at sampled at the last sample, and moving is set if it had moved since the one before.
	sampled batch.Position
	moving  bool
	trend   trend
	advice  []string
	advised time.Time
}

// Follow has the log's new batches brought to this node for a reader at a position, until it leaves.
func (fs *Feeds) Follow(log *virtuallog.Log, p batch.Position) *Follower {
	r := &Follower{feed: fs.open(log), position: p, sampled: p}
	r.feed.followers = append(r.feed.followers, r)
	r.feed.countSoon()
	return r
}

// Reached notes that the client has taken every entry before a position.
func (r *Follower) Reached(p batch.Position) { r.position = p }

// Advice returns, once, the addresses of nodes with more room for the reader, best first. It is usually empty.
func (r *Follower) Advice() (addresses []string) {
	addresses, r.advice = r.advice, nil
	return addresses
}

// Leave ends the read.
func (r *Follower) Leave() {
	r.feed.followers = slices.DeleteFunc(r.feed.followers, func(other *Follower) bool { return other == r })
	r.feed.left()
}

// near reports whether the cache would have the reader's next batch, had this node been fed all along.
func (r *Follower) near() bool {
	return r.feed.log.BytesAfter(r.position) <= r.feed.log.BytesAfter(r.feed.head())+r.feed.logs.CacheBytes()
}

// counts reports whether the reader loads this node's link. One that has stalled does not.
func (r *Follower) counts() bool { return r.moving || r.near() }

// steering is what a feed remembers of the counts that it steers by.
type steering struct {
	counting bool
	counts   map[string]int
	// The counts last changed at one time, and at the other were last acted on or found in order.
	changed, checked time.Time
}

func (f *feed) countSoon() {
	if !f.steering.counting && f.busy() {
		f.steering.counting = true
		f.endpoint.After(announceAfter, func() {
			f.steering.counting = false
			f.count()
		})
	}
}

// count tells the other nodes if the number of followers here has changed.
func (f *feed) count() {
	n := 0
	for _, r := range f.followers {
		if f.busy() && r.counts() {
			n++
		}
	}
	if n != f.reported {
		f.reported = n
		f.announce()
	}
}

// announce sends one round of news, however many logs have some.
func (fs *Feeds) announce() {
	if !fs.announcing {
		fs.announcing = true
		fs.endpoint.After(announceAfter, func() {
			fs.announcing = false
			fs.peers.Announce()
		})
	}
}

// Drain gives the readers and children of busy logs a moment to leave a node that reports that it is stopping.
// A reader that is cut off instead goes to any node, which may be the sequencer's.
func (fs *Feeds) Drain(t *loop.Task, timeout time.Duration) {
	feeding := func(f *feed) bool { return f.busy() && f.wanted() }
	if slices.ContainsFunc(fs.feeds, feeding) {
		fs.announce()
	}
	for began := t.Now(); t.Since(began) < min(timeout, adviceTime/2) && slices.ContainsFunc(fs.feeds, feeding); {
		t.Sleep(reviewEvery / 5)
	}
}

// steer advises this node's surplus readers to move.
func (f *feed) steer() {
	if len(f.followers) == 0 {
		return
	}
	now, t := f.endpoint.Now(), f.tree(f.log.Chain.Open())
	if !f.steering.settled(t, now) {
		return
	}
	self := t.index(f.endpoint.Name)
	// A node that should feed nobody sends away even the readers that are not counted.
	closed := t.places[self].closed
	surplus, moving := t.places[self].readers-t.places[self].quota, 0
	var readers []*Follower
	for _, r := range f.followers {
		if !r.advised.IsZero() && now.Sub(r.advised) < adviceTime {
			moving++
		} else if closed || r.counts() {
			readers = append(readers, r)
		}
	}
	if closed {
		surplus = moving + len(readers)
	}
	// One that has not moved when it was advised to may be unable to, so the others go first.
	slices.SortStableFunc(readers, func(a, b *Follower) int { return a.advised.Compare(b.advised) })
	for i, r := range readers[:min(len(readers), max(0, surplus-moving))] {
		r.advised, r.advice = now, nil
		for _, name := range t.destinations(self, moving+i) {
			node, _ := f.logs.Store.Node(name)
			r.advice = append(r.advice, node.Address)
		}
	}
}

func (s *steering) settled(t *tree, now time.Time) bool {
	counts := map[string]int{}
	for _, p := range t.places {
		if p.readers > 0 {
			counts[p.name] = p.readers
		}
	}
	if s.counts == nil {
		s.checked = now
	}
	if s.counts == nil || !maps.Equal(counts, s.counts) {
		s.counts, s.changed = counts, now
	}
	if now.Sub(s.changed) < settleTime && now.Sub(s.checked) < adviceTime {
		return false
	}
	s.checked = now
	return true
}

// destinations names the nodes to which the nth surplus reader of a place could go, best first.
//
// The surplus readers of all the nodes are paired with the vacancies in order, so two nodes do not both send a
// reader to the same one. After that come the nodes that would be better than this one, for a client
// that cannot reach its first choice.
func (t *tree) destinations(from, nth int) (names []string) {
	for _, p := range t.places[:from] {
		nth += max(0, p.readers-p.quota)
	}
	var others []place
	for i, p := range t.places {
		vacancies := max(0, p.quota-p.readers)
		if 0 <= nth && nth < vacancies {
			names = append(names, p.name)
		} else if own := t.places[from]; i != from && p.name != "" && !p.closed && (own.closed || p.crossings()+1 < own.crossings()) {
			others = append(others, p)
		}
		nth -= vacancies
	}
	slices.SortStableFunc(others, func(a, b place) int { return a.crossings() - b.crossings() })
	for _, p := range others {
		names = append(names, p.name)
	}
	return names
}
