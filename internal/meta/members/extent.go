package members

import (
	"context"
	"errors"
	"io/fs"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/loop"
)

// trackLog has the node record, with each of its counts, how far its member's write-ahead
// log has been synced. That is how an older copy of just the member's data is noticed.
func (h *Host) trackLog() {
	h.synced = h.Witness.Track(h.Kind.name, func() vouch.Extents { return h.synced })
}

// measureLog keeps that index up to date.
func (h *Host) measureLog(t *loop.Task) {
	for ; ; t.Sleep(t.UntilBeat(reviewEvery)) {
		member := h.member
		if member == nil || member.Applied() <= h.synced[member.ID()] {
			continue
		}
		if index, err := loop.Block(t, changeTimeout, member.Synced); err == nil && member == h.member {
			h.synced = vouch.Extents{member.ID(): index}
			h.Witness.Wake()
		}
	}
}

// checkLog fails if the member's data is gone, is another member's, or falls short of what was recorded.
// It also lets the node tell its partners how far the member has got, until that starts.
func (h *Host) checkLog(t *loop.Task) error {
	own, synced := h.State.Own, h.synced[h.State.Own]
	position, err := loop.Block(t, diskTimeout, func(context.Context) (embedded.Position, error) {
		if own == 0 { // An initial member may not have started yet.
			return embedded.ReadPosition(h.Member.Dir)
		}
		return embedded.CheckLog(h.Member.Dir, own, synced)
	})
	if err == nil && !h.opened {
		h.consultMemo(position)
	}
	if !errors.As(err, new(*fs.PathError)) {
		h.report = func() LogReport {
			return LogReport{Position: position, Empty: err != nil, Older: errors.Is(err, embedded.ErrOlderCopy)}
		}
	}
	return err
}
