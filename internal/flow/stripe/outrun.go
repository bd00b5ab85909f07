package stripe

import "time"

// A server whose link carries two thirds of its share sets the reader's pace, however much room the others have. Within a second
// their requests are far ahead, which shows that room. The server then loses some of its slots, and more if that was too few.
// It is best done early, since the server that takes a slot over must fetch whatever the reader is behind by.
//
// A server that has had a pause is as far behind, but it gains. And where all links are full, every server trails by turns.
// Neither loses a slot. See journal/weak-stripe-servers.md.
const (
	outrunAfter = 500 * time.Millisecond
	outrunKeeps = 0.7
	// The requests that are far ahead must have aheadSlots between them.
	aheadSlots = Slots * 2 / 5
	// A reader that is more than nearTail of [Advice.Entries] behind waits for fetches, and each slot that it moved would add to them.
	nearTail = 256
	// Up to mostTrailing servers may be outrun at once.
	mostTrailing = 3
)

// A trail is how long the reader has waited for a server while others were far ahead, and the latest that the server was meanwhile.
type trail struct{ waited, latest time.Duration }

// outrun takes note of a wait for a server, and reports whether that has trailed the others for long without gaining on them.
func (s *Schedule[T]) outrun(node string, waited, late time.Duration) bool {
	ahead := 0
	for _, r := range s.requests {
		if r.farAhead() || r.ended {
			ahead += r.Share.Count()
		}
	}
	if ahead < aheadSlots || s.advice.Committed > s.next+nearTail*s.advice.Entries {
		clear(s.trailing)
		return false
	}
	own := s.trailing[node]
	for other, t := range s.trailing {
		s.trailing[other] = trail{max(t.waited-waited/mostTrailing, 0), t.latest}
	}
	own = trail{own.waited + waited, max(own.latest, late)}
	if gains := late < own.latest/10*9; gains && own.waited >= outrunAfter {
		own = trail{latest: late}
	}
	s.trailing[node] = own
	return own.waited >= outrunAfter
}
