package repair

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/headroom"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A node deletes a stale copy only after it has read that segment elsewhere: see earlier.go. A node that retires while it is down cannot,
// so the others read in its place before the machine is called safe to remove. The chain's word that a segment is whole is not enough,
// since all its live copies may have the same damage, which no scrub has met yet. One node directs the reads. It deals the segments
// among their holders, so that the reads take about as long as the repair did.

// checkForAbsent returns errStillNeeded if some of a dead node's garbage may be the only intact copy of a segment.
func (k *Repairer) checkForAbsent(t *loop.Task, garbage []metastore.Garbage) error {
	held, anySegment := map[uint64]bool{}, false
	for i, g := range garbage {
		t.Breathe(i)
		id, known := g.Segment()
		held[id], anySegment = true, anySegment || !known
	}
	var failed []address
	shares, bytes := map[string][]address{}, map[string]uint64{}
	for c, s := range k.segments(t, func(c *chain.Chain, s *chain.Segment) bool { return (anySegment || held[s.ID]) && mustBeRead(c, s) }) {
		if _, ok := k.unreadable[s.ID]; ok {
			failed = append(failed, address{c.Name, s.Number})
			continue
		}
		reader := k.Name
		if holders := s.Placement.Filter(k.present).Nodes(); len(holders) > 0 {
			reader = slices.MinFunc(holders, func(a, b string) int { return cmp.Compare(bytes[a], bytes[b]) })
		}
		shares[reader], bytes[reader] = append(shares[reader], address{c.Name, s.Number}), bytes[reader]+s.End.Bytes
	}
	// The segments that failed last time come first, so that a retry which fails again costs one read.
	for _, at := range failed {
		if err := k.checkAt(t, k.Name, at); err != nil {
			return err
		}
	}
	var failure error
	_ = loop.Each(t, slices.Sorted(maps.Keys(shares)), func(t *loop.Task, _ int, reader string) error {
		for share := shares[reader]; len(share) > 0 && failure == nil; share = share[1:] {
			if err := k.checkAt(t, reader, share[0]); err != nil {
				failure = err
			}
		}
		return nil
	})
	return failure
}

// checkAt has a node read all of a segment. If that fails for any reason, this node reads the segment itself.
// The reads may take hours. A segment that is trimmed meanwhile must not fail them, or they might never end under retention.
func (k *Repairer) checkAt(t *loop.Task, reader string, at address) error {
	if _, s := k.toRead(at); s != nil && reader != k.Name {
		patience := verifyTimeout + time.Duration(2*headroom.MaxSlowdown*s.End.Bytes/k.options.Rate)*time.Second
		if _, err := readableMethod.Call(t, k.Endpoint, reader, &readableRequest{at, s.ID}, patience); err == nil {
			return nil
		}
	}
	if c, s := k.toRead(at); s != nil {
		err := k.checkReadable(t, c, s)
		if _, s = k.toRead(at); s != nil {
			return err
		}
	}
	return nil
}

// A readableRequest has the segment's ID too, since the two nodes may know different logs by one name.
type readableRequest struct {
	At address
	ID uint64
}

// readableMethod has a node call [Repairer.checkReadable].
var readableMethod = rpc.Method[readableRequest, rpc.Nothing]{Name: "repair.readable"}

func (k *Repairer) serveReadable(t *loop.Task, _ string, request *readableRequest) (*rpc.Nothing, error) {
	c, s := k.toRead(request.At)
	if s == nil || s.ID != request.ID {
		return nil, errOvertaken
	}
	return &rpc.Nothing{}, k.checkReadable(t, c, s)
}

var readingBackMethod = rpc.Method[rpc.Nothing, bool]{Name: "repair.readingback"}

// anyReadsBack reports whether some node is getting on with the reads that earlier copies wait for.
func (k *Repairer) anyReadsBack(t *loop.Task) (found bool) {
	_ = loop.Each(t, k.view.up, func(t *loop.Task, _ int, name string) error {
		reading, err := readingBackMethod.Call(t, k.Endpoint, name, &rpc.Nothing{}, askTimeout)
		found = found || err == nil && *reading
		return nil
	})
	return found
}

// toRead returns the segment at an address, or nil unless it must be read.
func (k *Repairer) toRead(at address) (*chain.Chain, *chain.Segment) {
	if c := k.logs.Store.Chain(at.Log); c != nil && c.Segment(at.Segment) != nil && mustBeRead(c, c.Segment(at.Segment)) {
		return c, c.Segment(at.Segment)
	}
	return nil, nil
}

// mustBeRead reports whether a segment is sealed, and has batches that its log still needs.
func mustBeRead(c *chain.Chain, s *chain.Segment) bool {
	return s.End != nil && !s.Empty() && !s.Unplaced() && s.End.Position > c.Trim
}
