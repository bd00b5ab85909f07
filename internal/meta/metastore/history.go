package metastore

import "slices"

// A mark's history reaches back over so many changes. Callers that take turns overtake each other only a few times.
const markHistory = 64

// A fate is what has become of a change, through all its attempts.
type fate int

const (
	uncertain fate = iota
	made
	notMade
)

// A history lists the latest changes to something, so that a late attempt can tell its own change from another caller's.
type history struct {
	// Every change with an ID that was made after From is in Made, oldest first.
	From Revision     `json:"from,omitempty"`
	Made []madeChange `json:"made,omitempty"`
}

type madeChange struct {
	ID uint64 `json:"id"`
	// At is zero in a mark's own change, whose revision is the mark's.
	At Revision `json:"at,omitempty"`
}

// add notes a change, and forgets the oldest that are beyond a limit.
func (h *history) add(id uint64, at Revision, limit int) {
	if h.Made = append(h.Made, madeChange{id, at}); len(h.Made) > limit {
		h.From, h.Made = max(h.From, h.Made[0].At), h.Made[1:]
	}
}

// fate says what has become of the change with an ID, of which no attempt was sent before a revision.
func (h history) fate(id uint64, since Revision) fate {
	for _, change := range slices.Backward(h.Made) {
		if change.At <= since {
			break
		} else if change.ID == id {
			return made
		}
	}
	if id == 0 || since < h.From {
		return uncertain
	}
	return notMade
}

// historyOf decodes a mark. One that holds no history, as an older build writes it, may stand for any change.
func historyOf(mark Pair) (h history) {
	if decode(mark, &h) != nil {
		return history{From: mark.Revision}
	}
	if last := len(h.Made) - 1; last >= 0 && h.Made[last].At == 0 {
		h.Made[last].At = mark.Revision
	}
	return h
}

// markWith returns the next value of a mark, for a write that makes the change with an ID, or none with zero.
func (h history) markWith(id uint64) []byte {
	if id != 0 {
		h.add(id, 0, markHistory)
	}
	return encode(h)
}
