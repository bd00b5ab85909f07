package quorum

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// The next member is asked too if one has taken hedgeFactor times as long as such
// reads have lately, and at least minHedge. A fixed time would double the traffic
// of a link just when it is full.
const (
	minHedge    = 10 * time.Millisecond
	maxHedge    = time.Second
	hedgeFactor = 4
	// hedgePerByte allows for a slow link before any has been seen.
	hedgePerByte = 50 * time.Nanosecond
)

// A member is asked last while it takes slowBy more than twice as long as another.
const slowBy = 15 * time.Millisecond

// All readers of history ask the same member first for a stretch of this many batches.
const stretch = 8

// Read implements [loglet.Store].
func (q *Loglet) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	batches, _, err := q.ReadLent(t, p, r) // The references are never released, so the caller may keep the batches.
	return batches, err
}

// ReadLent implements the Lender of package batch.
func (q *Loglet) ReadLent(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, buffer.Refs, error) {
	method := readMethod
	if r.Limit >= loglet.BulkRead || r.Class >= loglet.History {
		method = bulkReadMethod
	}
	if r.Class == loglet.Follow {
		q.noteMissed(p, r.From)
	}
	batches, refs, err := q.readAny(t, method, p.Members, r)
	// A seal gives the members what only the holder has. But where none can decide, as before an accepted loss, it must be read there.
	if err != nil && p.Holder != nil && !errors.Is(err, loglet.ErrOverloaded) && !q.peers.Get(p.Holder.Node).Down {
		if batches, refs, failure := q.readAny(t, readHeldMethod, []loglet.Member{*p.Holder}, r); failure == nil {
			return batches, refs, nil
		}
	}
	return batches, refs, err
}

// readAny returns the first answer of any member.
func (q *Loglet) readAny(t *loop.Task, method rpc.Method[readRequest, readReply], members []loglet.Member, r loglet.Range) ([][]byte, buffer.Refs, error) {
	order := atRandom
	if r.Class == loglet.History {
		order = asAllScansDo
	} else if r.Class == loglet.Follow && len(members) > 0 && q.firstTry(members[0].Copy, r.From) {
		order = lastFirst
	}
	members = q.byPreference(members, order, r.From)
	reply, err := q.askInTurn(t, members, r.Limit, &q.usualRead[r.Class][method.Lane], func(m loglet.Member, done func(*readReply, error)) {
		method.Go(q.endpoint, m.Node, &readRequest{m.Copy, r}, q.writeTimeout(), func(reply *readReply, err error) {
			if err == nil && !reply.Overloaded && (len(reply.Blobs) == 0 || loglet.Offset(len(reply.Blobs)) > r.To-r.From) {
				err = fmt.Errorf("%s sent %d batches for offsets %d to %d", m.Node, len(reply.Blobs), r.From, r.To)
			}
			done(reply, err)
		})
	})
	if err != nil {
		return nil, nil, err
	}
	return reply.Blobs, reply.Refs, nil
}

// Find implements [loglet.Finder].
func (q *Loglet) Find(t *loop.Task, p loglet.Placement, query loglet.Query) (loglet.Excerpt, error) {
	order := atRandom
	if query.Class == loglet.Follow {
		order = lastFirst
	}
	reply, err := q.askInTurn(t, q.byPreference(p.Members, order, 0), 0, &q.usualFind, func(m loglet.Member, done func(*readReply, error)) {
		findMethod.Go(q.endpoint, m.Node, &findRequest{m.Copy, query}, q.writeTimeout(), done)
	})
	if err != nil {
		return loglet.Excerpt{}, err
	}
	e := loglet.Excerpt{Next: reply.Next, Sum: reply.Sum}
	if len(reply.Blobs) > 0 {
		e.Entries = reply.Blobs[0]
	}
	return e, nil
}

// askInTurn asks one member after another for about so many bytes, until one answers. It
// goes on to the next when one fails, refuses, or takes far longer than is usual.
//
// Just after a node is lost, the others have a backlog and are likely to refuse. They will have
// room again long before a call to the lost node times out, so a refusal does not wait for that.
func (q *Loglet) askInTurn(t *loop.Task, members []loglet.Member, bytes int, usual *time.Duration,
	ask func(loglet.Member, func(*readReply, error)),
) (*readReply, error) {
	if len(members) == 0 {
		return nil, errors.New("the segment has no members")
	}
	transfer := time.Duration(min(max(bytes, 0), int(maxHedge/hedgePerByte))) * hedgePerByte // A limit may be any number.
	over, stopHedge := false, func() {}
	defer func() {
		over = true // A reader that has left causes no more work.
		stopHedge()
	}()
	return loop.Await(t, func(done func(*readReply, error)) {
		var (
			unasked, unfailed = members, slices.Clone(members)
			failures          error
			askNext           func()
		)
		present := func(m loglet.Member) bool { return !q.peers.Get(m.Node).Absent() }
		askNext = func() {
			if stopHedge(); over {
				return
			}
			if len(unfailed) == 0 || errors.Is(failures, loglet.ErrOverloaded) && !slices.ContainsFunc(unfailed, present) {
				over = true
				done(nil, failures)
				return
			}
			stopHedge = t.After(min(minHedge+transfer+hedgeFactor**usual, maxHedge), askNext)
			if len(unasked) == 0 {
				return
			}
			m, began := unasked[0], t.Now()
			unasked = unasked[1:]
			end := q.delay(m.Node).begin(began)
			ask(m, func(reply *readReply, err error) {
				end(t.Now())
				if err == nil && reply.Overloaded {
					err = fmt.Errorf("%s: %w", m.Node, loglet.ErrOverloaded)
				}
				if err != nil {
					i := slices.Index(unfailed, m)
					failures, unfailed = errors.Join(failures, err), slices.Delete(unfailed, i, i+1)
					askNext()
					return
				}
				// An answer from this node's own memory says nothing about links or queues.
				if took := t.Since(began); m.Node != q.endpoint.Name || took > *usual {
					*usual += (min(took, maxHedge) - *usual) / 8
				}
				over = true
				done(reply, nil)
			})
		}
		askNext()
	})
}

// An order is how equally good members are ranked for a read. See [Loglet.byPreference].
type order int

const (
	atRandom order = iota
	lastFirst
	asAllScansDo
)

// A try is where a follower's read began.
type try struct {
	id   uint64 // of the first member's copy
	from loglet.Offset
}

// rememberedTries is more reads than a node begins between two tries at one.
const rememberedTries = 256

// firstTry notes a read, and reports whether it is new. The caller may have found the last answer corrupt, so a retry must be able to find another copy.
func (q *Loglet) firstTry(id uint64, from loglet.Offset) bool {
	if slices.Contains(q.tries, try{id, from}) {
		return false
	}
	q.tries = append(q.tries[max(len(q.tries)+1-rememberedTries, 0):], try{id, from})
	return true
}

// byPreference puts this node first, and last the sequencers, whose links are the
// fullest, then the slow, and then those that are lost or seem down. Equals are shuffled, so that a reader with
// several reads out draws on several machines.
//
// Followers go by the reverse of the members' order instead. The appends are relayed in that order, so the
// last member sends them to nobody, and no commit waits for its link. But a member in this node's
// zone comes before the others, so that the log crosses into each zone only once.
//
// A scan of history is short of disks rather than links. So it passes over only the
// busiest sequencer, and all gateways shuffle the rest alike, so that readers at one
// offset share a read of the disk. The shuffle changes each second, or a retry would
// never find another copy.
func (q *Loglet) byPreference(members []loglet.Member, order order, from loglet.Offset) []loglet.Member {
	scan := order == asAllScansDo
	members = slices.Clone(members)
	if len(members) == 0 {
		return nil
	}
	lots := q.endpoint.Rand
	if scan {
		lots = rand.New(rand.NewPCG(members[0].Copy+uint64(q.endpoint.Now().Unix()), uint64(from/stretch)))
	}
	if order == lastFirst {
		slices.Reverse(members)
	} else {
		lots.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	}
	busiest := slices.MaxFunc(members, func(a, b loglet.Member) int { return q.peers.Get(a.Node).Load - q.peers.Get(b.Node).Load })
	// A slow disk is not called degraded while its cluster has no better one to move to, but a read still has a choice.
	fastest := maxHedge
	for _, m := range members {
		if peer := q.peers.Get(m.Node); peer.Up && peer.Fsync > 0 {
			fastest = min(fastest, peer.Fsync)
		}
	}
	now, quickest := q.endpoint.Now(), maxHedge
	for _, m := range members {
		if peer := q.peers.Get(m.Node); !peer.Absent() && (m != busiest || peer.Load == 0) {
			quickest = min(quickest, q.delay(m.Node).expected(now))
		}
	}
	place := func(m loglet.Member) int {
		switch peer := q.peers.Get(m.Node); {
		case peer.Absent():
			return 5
		case peer.Degraded != "" || peer.Fsync > minHedge+hedgeFactor*fastest:
			return 4
		case q.delay(m.Node).expected(now) > 2*quickest+slowBy:
			return 4
		case m.Node == q.endpoint.Name && !scan:
			return 0
		case order == lastFirst && q.Near != nil && q.Near(m.Node):
			return 1
		case peer.Load > 0 && (!scan || m == busiest):
			return 3
		}
		return 2
	}
	slices.SortStableFunc(members, func(a, b loglet.Member) int { return place(a) - place(b) })
	return members
}
