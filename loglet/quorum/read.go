package quorum

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/rpc"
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

const (
	// All readers ask the same member first for a stretch of this many batches.
	stretch = 8
	// Disks that take this long over history have more readers than they can serve.
	slowDisk = 20 * time.Millisecond
)

// Read implements [loglet.Store].
func (q *Loglet) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	method := readMethod
	if r.Limit >= loglet.BulkRead {
		method = bulkReadMethod
	}
	return q.readAny(t, method, p.Members, readRequest{From: r.From, To: r.To, Limit: r.Limit, Rank: r.Rank})
}

// readAny returns the first answer of any member.
func (q *Loglet) readAny(t *loop.Task, method rpc.Method[readRequest, readReply], members []loglet.Member, want readRequest) ([][]byte, error) {
	if len(members) == 0 {
		return nil, errors.New("the segment has no members")
	}
	members = q.byPreference(members, want)
	stopHedge := func() {}
	defer func() { stopHedge() }()
	return loop.Await(t, func(done func([][]byte, error)) {
		var (
			asked    int
			failures []error
			askNext  func()
		)
		askNext = func() {
			if asked == len(members) {
				return
			}
			m := members[asked]
			asked++
			stopHedge()
			began, usual := t.Now(), &q.usualRead[method.Lane]
			patience := min(minHedge+time.Duration(want.Limit)*hedgePerByte+hedgeFactor**usual, maxHedge)
			if q.crowded(want) {
				patience = maxHedge
			}
			stopHedge = t.After(patience, askNext)
			request := want
			request.Copy = m.Copy
			method.Go(q.endpoint, m.Node, &request, callTimeout, func(reply *readReply, err error) {
				if err == nil && (len(reply.Blobs) == 0 || loglet.Offset(len(reply.Blobs)) > want.To-want.From) {
					err = fmt.Errorf("%s sent %d batches for offsets %d to %d", m.Node, len(reply.Blobs), want.From, want.To)
				}
				if err == nil && m.Node != q.endpoint.Name {
					*usual += (min(t.Since(began), maxHedge) - *usual) / 8
				}
				if err == nil && want.Rank != 0 {
					q.usualDisk += (min(reply.Took, maxHedge) - q.usualDisk) / 64
				}
				if err == nil {
					asked = len(members)
					done(reply.Blobs, nil)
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

// crowded reports whether a read is likely to queue at whichever disk it goes to.
func (q *Loglet) crowded(want readRequest) bool { return want.Rank != 0 && q.usualDisk > slowDisk }

// byPreference puts this node first, and last the sequencers, whose links are the
// fullest, and those that seem down. Equals are shuffled, so that a reader with
// several reads out draws on several machines.
//
// Where disks are crowded they count for more than links. All that are up are then
// equal, and every reader shuffles them alike, so that readers at one place share a read.
func (q *Loglet) byPreference(members []loglet.Member, want readRequest) []loglet.Member {
	members = slices.Clone(members)
	lots := q.endpoint.Rand
	if q.crowded(want) {
		lots = rand.New(rand.NewPCG(members[0].Copy, uint64(want.From/stretch)))
	}
	lots.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	class := func(m loglet.Member) int {
		switch peer := q.peers.Get(m.Node); {
		case peer.Down || peer.Sick != "":
			return 3
		case q.crowded(want) && !peer.Strained:
			return 1
		case m.Node == q.endpoint.Name:
			return 0
		case peer.Load > 0:
			return 2
		}
		return 1
	}
	slices.SortStableFunc(members, func(a, b loglet.Member) int { return class(a) - class(b) })
	return members
}
