package quorum

import (
	"fmt"
	"strings"

	"github.com/switchyard-log/switchyard/loglet"
)

// An Assurance says what a replica's "I don't have it" is worth. Its "I have it"
// is always good, because an offset has only one value.
type Assurance uint8

const (
	// Unsure is a replica that has restarted, perhaps with an older disk.
	Unsure Assurance = iota
	// Sure is one that cannot have forgotten: it is still in the incarnation that took the
	// appends, or took none.
	Sure
	// Damaged is one that is known to have lost something.
	Damaged
	// Vouched is one that has restarted, with a disk that others have vouched for.
	// They can miss its last moments, so it counts only when a member stays away.
	Vouched
)

// A report is a sealed replica's account of itself.
type report struct {
	Assurance Assurance
	// Everything below Commit is committed, though this replica may have holes
	// there. It has synced everything from Commit to Tail.
	Commit, Tail loglet.Offset
}

// A tally decides a tail from the reports of a segment's members. It is nil for
// each member that has not answered.
type tally []*report

// decide says whether the reports suffice. If so, every committed batch is below
// tail, and only those from floor on may lack a majority.
//
// A committed batch was synced on a majority. If a majority is sure, one of them
// has it. If all have answered, one of them has it unless a majority lost it,
// which no guarantee covers. Either way a majority is sealed, so nothing
// more commits.
func (reports tally) decide() (floor, tail loglet.Offset, ok bool) {
	answered, sure, sound := 0, 0, 0
	for _, r := range reports {
		if r == nil {
			continue
		}
		answered++
		if r.Assurance == Sure {
			sure++
		}
		if r.Assurance != Damaged {
			sound++
		}
		floor, tail = max(floor, r.Commit), max(tail, r.Tail)
	}
	need := len(reports)/2 + 1
	return floor, tail, sure >= need || answered == len(reports) && sound >= need
}

// trustVouched gives up on the members that have not answered.
func (reports tally) trustVouched() {
	for _, r := range reports {
		if r != nil && r.Assurance == Vouched {
			r.Assurance = Sure
		}
	}
}

// explain says what an undecided tally waits for.
func (reports tally) explain(members []loglet.Member) error {
	var reasons []string
	for i, r := range reports {
		switch node := members[i].Node; {
		case r == nil:
			reasons = append(reasons, node+" does not answer")
		case r.Assurance == Unsure:
			reasons = append(reasons, fmt.Sprintf(
				"%s has restarted and nobody can vouch for its disk (if you can: switchyard node vouch %[1]s)", node))
		case r.Assurance == Damaged:
			reasons = append(reasons, node+" has lost data")
		}
	}
	return fmt.Errorf("the tail cannot be decided: %s", strings.Join(reasons, ", "))
}
