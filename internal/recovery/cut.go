package recovery

import "github.com/switchyard-log/switchyard/internal/meta/chain"

// An operator may accept a loss while the log is still recovering. The copies' commit points and the nodes' manifests go on saying how far
// the segment went before. A stand-in has no link that could say otherwise, so the next round takes the cut from the chain in the store.

// cutBefore returns the stored chain's stand-in for a link, if something has been given up right
// before it. It then also returns the last segment before that which is not empty, if there is one.
func (w *walk) cutBefore(link chain.Link) (standIn, kept *chain.Segment) {
	c := w.known
	if c == nil || c.Recovery.Misfit {
		return nil, nil
	}
	standIn = c.Segment(link.Number)
	if standIn == nil || standIn.ID != link.ID || !standIn.Unplaced() || standIn.Start > c.LostTo {
		return nil, nil
	}
	for kept = c.Segment(link.Number - 1); kept != nil && kept.Empty(); {
		kept = c.Segment(kept.Number - 1)
	}
	switch {
	case kept == nil && standIn.Start > c.Trim:
	case kept != nil && !kept.Unplaced() && (kept.Shortened || kept.End.Position < standIn.Start):
	default:
		return nil, nil
	}
	return standIn, kept
}

// emptied reports whether the chain in the store keeps nothing of a segment, whatever its copies hold.
func (w *walk) emptied(s *chain.Segment) bool {
	known := w.inKnown(s.Number, s.ID)
	return known != nil && known.Empty()
}
