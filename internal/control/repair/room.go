package repair

import (
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// The survivors of a lost machine may not have room for all its copies. If repair went on until their disks were full, every log
// would stop taking appends. So it leaves them some room, unless a segment is down to its last copy, and status says what it waits for.

// appendsShare is the part of what a disk holds that repair leaves free besides the reserve, or else as much again as that.
const appendsShare = 20

// cramped reports whether a node would have too little room for appends once it had taken so many bytes.
func (k *Repairer) cramped(node string, bytes uint64) bool {
	p := k.peers.Get(node)
	return p.Up && k.tooLittle(p.Free, p.Used, bytes)
}

func (k *Repairer) tooLittle(free, used, bytes uint64) bool {
	return free < bytes+k.disk.Reserve()+max(k.disk.Reserve(), used/appendsShare)
}

// crampedMethod asks the node itself, since many segments can be copied to it between two of its reports.
var crampedMethod = rpc.Method[uint64, bool]{Name: "repair.cramped"}

// arrivals counts the bytes of the segments that are moving to this node. Several nodes copy several segments to it at once,
// so the room that it has promised to one is not offered to the next.
type arrivals struct {
	// recorded is what the chains show, and promised is the part of that which has been told to go ahead.
	recorded, promised uint64
}

// countArrival adds a version of a segment to the arrivals if it is one, or with a negative sign takes it away.
func (k *Repairer) countArrival(s *chain.Segment, sign int) {
	if s.Moving == nil || s.End == nil || !anyMember(*s.Moving, func(m loglet.Member) bool { return m.Node == k.Name && !s.Placement.Has(m) }) {
		return
	}
	if k.arrivals.recorded += uint64(sign) * s.End.Bytes; sign < 0 {
		k.arrivals.promised -= min(k.arrivals.promised, s.End.Bytes)
	}
}

func (k *Repairer) serveCramped(_ string, bytes *uint64, reply func(*bool, error)) {
	h, a := k.disk.Health(), &k.arrivals
	a.promised = min(a.promised, a.recorded-min(a.recorded, *bytes)) // A copy that failed asks again.
	cramped := k.tooLittle(h.Free, h.Used, a.promised+*bytes)
	if !cramped {
		a.promised += *bytes
	}
	reply(&cramped, nil)
}

// checkRoom fails if a segment's move would cramp a node. If another has room, that counts against the new copy, which is then placed anew.
func (k *Repairer) checkRoom(t *loop.Task, s *chain.Segment, target loglet.Placement) (err error) {
	if k.onLastCopy(s) {
		return nil
	}
	for _, m := range target.AllMembers() {
		if s.Placement.Has(m) {
			continue
		}
		// The fill deals with a node that does not answer.
		if cramped, silent := crampedMethod.Call(t, k.Endpoint, m.Node, &s.End.Bytes, askTimeout); silent == nil && *cramped {
			if slices.ContainsFunc(k.view.targets, func(name string) bool { return !slices.Contains(target.Nodes(), name) && !k.cramped(name, s.End.Bytes) }) {
				k.strikes[m.Copy]++
			}
			err = fmt.Errorf("%w on %s", errCramped, m.Node)
		}
	}
	return err
}

var errCramped = errors.New("appends need the space that is left")

func (k *Repairer) onLastCopy(s *chain.Segment) bool {
	return anyGroup(s.Placement, func(group []loglet.Member) bool {
		return len(slices.DeleteFunc(slices.Clone(group), func(m loglet.Member) bool { return !k.fillable(m) })) < 2
	})
}

// archivedInstead reports whether a segment is due for an archive, and has a copy to replace for which no node has room.
// It does not wait for that copy then, since it is archiving that frees the room.
func (k *Repairer) archivedInstead(c *chain.Chain, s *chain.Segment) bool {
	replaceable := func(group []loglet.Member) bool {
		return k.improvable(group) && slices.ContainsFunc(k.view.targets, func(name string) bool {
			return !slices.Contains(k.staying(group), name) && !k.cramped(name, s.End.Bytes)
		})
	}
	return k.isArchive(k.destination(c, s).Protocol) && anyGroup(s.Placement, k.improvable) && !anyGroup(s.Placement, replaceable) && !k.onLastCopy(s)
}
