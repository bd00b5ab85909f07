package direct

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/prefetch"
)

// Suppose that a process has thousands of clients, which each append a few times a second. To wake a thread and a
// goroutine for each answer, with a stack that is in no cache, then costs more than the answer does. So the
// light streams of such a process form a crowd. Their sockets leave Go's poller, and one goroutine, the
// leader, receives for them all in rounds. See journal/slim-writer.md.
//
// To receive is to run the callers' callbacks, and one of those must not hold up another writer. So a round that
// lasts for a whole crowdPatience loses its leader: a new one goes on, and each stream that is left of the round gets
// a goroutine. A stream that has been slow gets a goroutine for every answer, until it has been quick again.
const (
	// crowdSize is how many streams a process has before they form a crowd. With fewer, hardly any answers would share a round.
	crowdSize     = 512
	crowdPatience = 5 * time.Millisecond
	// A stream is slow if it takes longer than this over what has arrived.
	slowMember = time.Millisecond
)

// crowdMu guards theCrowd, which is nil while it has no members, and the fields of every crowd.
var (
	crowdMu  sync.Mutex
	theCrowd *crowd
)

type crowd struct {
	sockets *socketSet // Only the leader waits for it, and closes it.
	members []*member  // by descriptor
	size    int

	// current is the round that is under way, if any. It is the last of so many, of which checked had begun at the last check.
	current         *round
	rounds, checked uint64
	// check is set to go off while checking is, so that an idle crowd wakes no thread.
	check    *time.Timer
	checking bool
}

// A round is the members that something has arrived for. Whoever takes one from it must run that.
type round struct {
	members []*member
	taken   atomic.Int64
}

// take returns the index of the next member, if there is one.
func (r *round) take() (int, bool) {
	i := int(r.taken.Add(1)) - 1
	return i, i < len(r.members)
}

// enter adds a member to the crowd, which it starts if need be.
func (m *member) enter() error {
	crowdMu.Lock()
	defer crowdMu.Unlock()
	if theCrowd == nil {
		sockets, err := newSocketSet()
		if err != nil {
			return err
		}
		theCrowd = &crowd{sockets: sockets}
		go theCrowd.lead()
	}
	c := theCrowd
	defer c.endIfEmpty()
	if err := c.sockets.change(m.fd, nothing, changes); err != nil {
		return err
	}
	c.members = append(c.members, make([]*member, max(m.fd+1-len(c.members), 0))...)
	c.members[m.fd], c.size = m, c.size+1
	return nil
}

// leave comes before the member's descriptor is closed.
func (m *member) leave() {
	crowdMu.Lock()
	defer crowdMu.Unlock()
	c := theCrowd
	_ = c.sockets.change(m.fd, changes, nothing) // It cannot fail for a member.
	c.members[m.fd], c.size = nil, c.size-1
	c.endIfEmpty()
}

func (c *crowd) endIfEmpty() {
	if c.size == 0 {
		theCrowd = nil
		c.sockets.interrupt()
	}
}

// lead runs rounds until the crowd has ended, or has another leader.
func (c *crowd) lead() {
	for r := new(round); ; {
		if !c.begin(r, c.sockets.wait()) {
			c.sockets.close()
			return
		}
		for i, ok := r.take(); ok; i, ok = r.take() {
			if i+1 < len(r.members) {
				prefetch.All(r.members[i+1].onArrival[:])
			}
			if m := r.members[i]; m.slow.Load() {
				go m.runApart()
			} else {
				m.run()
			}
		}
		if !c.finish(r) {
			return
		}
	}
}

// begin fills a round, unless the crowd has ended. An event may be that of an earlier socket with the same descriptor, which costs only a read.
func (c *crowd) begin(r *round, ready []int) bool {
	crowdMu.Lock()
	defer crowdMu.Unlock()
	if c != theCrowd {
		return false
	}
	for _, fd := range ready {
		prefetch.Of(c.members[fd]).Fetch()
	}
	for i, fd := range ready {
		if m := c.members[fd]; m != nil && m.notify(c.sockets.news(i)) {
			r.members = append(r.members, m)
		}
	}
	if len(r.members) > 0 {
		prefetch.All(r.members[0].onArrival[:])
	}
	c.current, c.rounds = r, c.rounds+1
	if !c.checking {
		c.checkLater()
	}
	return true
}

// finish empties a round, and reports whether its leader is still the crowd's.
func (c *crowd) finish(r *round) bool {
	crowdMu.Lock()
	defer crowdMu.Unlock()
	if c.current != r {
		return false
	}
	clear(r.members)
	c.current, r.members = nil, r.members[:0]
	r.taken.Store(0)
	return true
}

func (c *crowd) checkLater() {
	if c.checking, c.checked = true, c.rounds; c.check == nil {
		c.check = time.AfterFunc(crowdPatience, c.replaceSlowLeader)
	} else {
		c.check.Reset(crowdPatience)
	}
}

func (c *crowd) replaceSlowLeader() {
	crowdMu.Lock()
	defer crowdMu.Unlock()
	r := c.current
	if c.checking = false; c.rounds != c.checked {
		c.checkLater()
	} else if r != nil {
		if running := int(r.taken.Load()) - 1; running >= 0 && running < len(r.members) {
			r.members[running].slow.Store(true)
		}
		for i, ok := r.take(); ok; i, ok = r.take() {
			go r.members[i].runApart()
		}
		c.current = nil
		go c.lead()
	}
}
