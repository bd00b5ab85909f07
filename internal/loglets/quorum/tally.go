package quorum

import (
	"fmt"
	"slices"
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
	// Vouched is one that has restarted, with a disk for which a quorum of witnesses or an operator has vouched.
	// It may lack a batch that it acknowledged bare, but then every other member has synced that batch too.
	// A second disk that has gone back could fool the witnesses, so it stands alone only when a member stays away.
	Vouched
	// Unrefuted is one that has restarted, with a disk that holds all that the others have heard of. It may yet
	// have lost its last writes, so it counts only beside another member of each majority that it could have made.
	Unrefuted
)

// A report is a sealed replica's account of itself.
type report struct {
	Assurance Assurance
	// Everything below Commit is committed, though this replica may have holes
	// there. It has synced everything from Commit to Tail.
	Commit, Tail loglet.Offset
	// WentBack is set if the replica is damaged only in that its disk was found to be an older copy.
	WentBack bool `cbor:",omitempty"`
	// Complete is set if a replica that is vouched for is known to have what it acknowledged bare too.
	Complete bool `cbor:",omitempty"`
	// Acknowledged, if a damaged replica's memo has it, is the offset from which it acknowledged no append.
	Acknowledged loglet.Offset `cbor:",omitempty"`
}

// blank reports whether the replica has lost data otherwise than by a rollback. It may have been the only other holder of
// a batch that an unrefuted disk has lost, so it does no more for that disk than an absent one. To hide a batch beside a
// replica that went back takes a second rollback, and a power cut that sets one disk back should need no operator.
func (r *report) blank() bool { return r.Assurance == Damaged && !r.WentBack }

// A tally decides a tail from the reports of a segment's members. It is nil for
// each member that has not answered.
type tally []*report

// decide says whether the reports suffice. If so, every committed batch is below
// tail, and only those from floor on may lack a majority.
//
// A committed batch was synced on a majority. If a majority is sure, one of them
// has it. If all have answered, one of them has it unless a majority lost it, so
// a majority must have stood up to whatever could show that. Either way a majority
// is sealed, so nothing more commits. No unrefuted disk may make a majority with blank ones.
func (reports tally) decide() (floor, tail loglet.Offset, ok bool) {
	answered, sure, sound, blank, unrefuted := 0, 0, 0, 0, 0
	for _, r := range reports {
		if r == nil {
			continue
		}
		answered++
		if r.Assurance == Sure {
			sure++
		}
		if r.Assurance != Damaged && r.Assurance != Unsure {
			sound++
		}
		if r.blank() {
			blank++
		} else if r.Assurance == Unrefuted {
			unrefuted++
		}
		floor, tail = max(floor, r.Commit), max(tail, r.Tail)
	}
	need := len(reports)/2 + 1
	return floor, tail, sure >= need || answered == len(reports) && sound >= need && (blank == 0 || unrefuted == 0 || blank+1 < need)
}

// excusing returns a copy in which a damaged replica is not blank if the tail covers all that it
// has acknowledged. It then had no part in any commit beyond that tail, so its loss hides nothing.
func (reports tally) excusing() tally {
	_, tail, _ := reports.decide()
	reports = slices.Clone(reports)
	for i, r := range reports {
		if r != nil && r.blank() && r.Acknowledged > 0 && r.Acknowledged <= tail {
			reports[i] = &report{Assurance: Damaged, WentBack: true, Commit: r.Commit, Tail: r.Tail}
		}
	}
	return reports
}

// conclude is for a tally to which no more reports will come. It returns what they are worth, and whether that suffices.
func (reports tally) conclude(members []loglet.Member) (tally, bool) {
	if _, _, ok := reports.decide(); ok {
		return reports, true
	}
	reports = reports.withoutAbsent(members)
	_, _, ok := reports.decide()
	return reports, ok
}

// withoutAbsent gives up on the members that have not answered or are blank, and returns what the others' reports are then worth.
//
// If too few of the absent took appends to make a majority with any one member, each committed batch was synced
// on two that have answered. One older disk then hides nothing, just as when all have answered.
// And if each was synced on one that is sure, no other disk matters.
func (reports tally) withoutAbsent(members []loglet.Member) tally {
	absent, doubtful, need := 0, 0, len(reports)/2+1
	for i, r := range reports {
		if members[i].Incarnation == 0 {
			continue
		}
		if r == nil || r.blank() {
			absent++
		}
		if r == nil || r.Assurance != Sure {
			doubtful++
		}
	}
	return reports.trusting(func(a Assurance) bool {
		return a == Vouched || a == Unrefuted && absent+1 < need || a != Damaged && doubtful < need
	})
}

// trusting returns a copy in which some kinds of report count as sure.
func (reports tally) trusting(trusted func(Assurance) bool) tally {
	reports = slices.Clone(reports)
	for i, r := range reports {
		if r != nil && trusted(r.Assurance) {
			reports[i] = &report{Assurance: Sure, Commit: r.Commit, Tail: r.Tail}
		}
	}
	return reports
}

// explain says what an undecided tally waits for. It names the operator's word only if that would decide it.
func (reports tally) explain(members []loglet.Member) error {
	_, _, wordHelps := reports.trusting(func(a Assurance) bool { return a != Damaged }).decide()
	var reasons []string
	for i, r := range reports {
		switch node := members[i].Node; {
		case r == nil:
			reasons = append(reasons, node+" does not answer")
		case r.Assurance == Damaged:
			reasons = append(reasons, node+" has lost data")
		case wordHelps && (r.Assurance == Unsure || r.Assurance == Unrefuted):
			reasons = append(reasons, unvouched(node))
		}
	}
	if !wordHelps && !slices.Contains(reports, nil) {
		return fmt.Errorf("the tail cannot be decided: %s, and %w", strings.Join(reasons, ", "), loglet.ErrUndecidable)
	}
	return fmt.Errorf("the tail cannot be decided: %s", strings.Join(reasons, ", "))
}

func unvouched(node string) string {
	return fmt.Sprintf("%s has restarted or moved, and nobody can vouch for its disk (if you can, and no old machine runs on a copy: switchyard node vouch %[1]s)", node)
}
