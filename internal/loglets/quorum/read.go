package quorum

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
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

// All readers of history ask the same member first for a stretch of this many batches.
const stretch = 8

// Read implements [loglet.Store].
func (q *Loglet) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	method := readMethod
	if r.Limit >= loglet.BulkRead || r.Class >= loglet.History {
		method = bulkReadMethod
	}
	return q.readAny(t, method, p.Members, r)
}

// readAny returns the first answer of any member.
func (q *Loglet) readAny(t *loop.Task, method rpc.Method[readRequest, readReply], members []loglet.Member, r loglet.Range) ([][]byte, error) {
	members = q.byPreference(members, r.Class == loglet.History, r.From)
	reply, err := q.askInTurn(t, members, r.Limit, &q.usualRead[r.Class][method.Lane], func(m loglet.Member, done func(*readReply, error)) {
		method.Go(q.endpoint, m.Node, &readRequest{m.Copy, r}, timeouts.Write, func(reply *readReply, err error) {
			if err == nil && !reply.Overloaded && (len(reply.Blobs) == 0 || loglet.Offset(len(reply.Blobs)) > r.To-r.From) {
				err = fmt.Errorf("%s sent %d batches for offsets %d to %d", m.Node, len(reply.Blobs), r.From, r.To)
			}
			done(reply, err)
		})
	})
	if err != nil {
		return nil, err
	}
	return reply.Blobs, nil
}

// Find implements [loglet.Finder].
func (q *Loglet) Find(t *loop.Task, p loglet.Placement, query loglet.Query) (loglet.Excerpt, error) {
	reply, err := q.askInTurn(t, q.byPreference(p.Members, false, 0), 0, &q.usualFind, func(m loglet.Member, done func(*readReply, error)) {
		findMethod.Go(q.endpoint, m.Node, &findRequest{m.Copy, query}, timeouts.Write, done)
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
func (q *Loglet) askInTurn(t *loop.Task, members []loglet.Member, bytes int, usual *time.Duration,
	ask func(loglet.Member, func(*readReply, error)),
) (*readReply, error) {
	if len(members) == 0 {
		return nil, errors.New("the segment has no members")
	}
	asked, stopHedge := 0, func() {}
	defer func() {
		asked = len(members) // A reader that has left causes no more work.
		stopHedge()
	}()
	return loop.Await(t, func(done func(*readReply, error)) {
		var (
			failures []error
			askNext  func()
		)
		askNext = func() {
			if asked == len(members) {
				return
			}
			m, began := members[asked], t.Now()
			asked++
			stopHedge()
			stopHedge = t.After(min(minHedge+time.Duration(bytes)*hedgePerByte+hedgeFactor**usual, maxHedge), askNext)
			ask(m, func(reply *readReply, err error) {
				if err == nil && reply.Overloaded {
					err = fmt.Errorf("%s: %w", m.Node, loglet.ErrOverloaded)
				}
				if err == nil {
					// An answer from this node's own memory says nothing about links or queues.
					if took := t.Since(began); m.Node != q.endpoint.Name || took > *usual {
						*usual += (min(took, maxHedge) - *usual) / 8
					}
					asked = len(members)
					done(reply, nil)
				} else if failures = append(failures, err); len(failures) == len(members) {
					done(nil, errors.Join(failures...))
				} else {
					askNext()
				}
			})
		}
		askNext()
	})
}

// byPreference puts this node first, and last the sequencers, whose links are the
// fullest, and those that seem down. Equals are shuffled, so that a reader with
// several reads out draws on several machines.
//
// A scan of history is short of disks rather than links. So it passes over only the
// busiest sequencer, and all gateways shuffle the rest alike, so that readers at one
// offset share a read of the disk. The shuffle changes each second, or a retry would
// never find another copy.
func (q *Loglet) byPreference(members []loglet.Member, scan bool, from loglet.Offset) []loglet.Member {
	members = slices.Clone(members)
	if len(members) == 0 {
		return nil
	}
	lots := q.endpoint.Rand
	if scan {
		lots = rand.New(rand.NewPCG(members[0].Copy+uint64(q.endpoint.Now().Unix()), uint64(from/stretch)))
	}
	lots.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	busiest := slices.MaxFunc(members, func(a, b loglet.Member) int { return q.peers.Get(a.Node).Load - q.peers.Get(b.Node).Load })
	// A slow disk is not called sick while its cluster has no better one to move to, but a read still has a choice.
	fastest := maxHedge
	for _, m := range members {
		if peer := q.peers.Get(m.Node); peer.Up && peer.Fsync > 0 {
			fastest = min(fastest, peer.Fsync)
		}
	}
	place := func(m loglet.Member) int {
		switch peer := q.peers.Get(m.Node); {
		case peer.Down || peer.Sick != "" || peer.Fsync > minHedge+hedgeFactor*fastest:
			return 3
		case m.Node == q.endpoint.Name && !scan:
			return 0
		case peer.Load > 0 && (!scan || m == busiest):
			return 2
		}
		return 1
	}
	slices.SortStableFunc(members, func(a, b loglet.Member) int { return place(a) - place(b) })
	return members
}
