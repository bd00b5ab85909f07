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

func (k *Repairer) serveCramped(_ string, bytes *uint64, reply func(*bool, error)) {
	h := k.disk.Health()
	reply(new(k.tooLittle(h.Free, h.Used, *bytes)), nil)
}

// checkRoom fails if a segment's move would cramp a node. If another has room, that counts against the new copy, which is then placed anew.
func (k *Repairer) checkRoom(t *loop.Task, s *chain.Segment, target loglet.Placement) (err error) {
	if anyGroup(s.Placement, func(group []loglet.Member) bool {
		return len(slices.DeleteFunc(slices.Clone(group), func(m loglet.Member) bool { return !k.fillable(m) })) < 2
	}) {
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
