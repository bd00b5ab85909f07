package dedup

import (
	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// When a log's end is lost, any fence may have been raised there, and the fence may have been reset any number of times.
// So the log goes on in a generation that no leader can have had:
//
//	generation = the position at which the log last went on after a lost end + the resets that are known
//
// That position is a multiple of resetRange, and rises with each lost end by far more than any number of resets.
const resetRange = 10_000_000

// EndLost begins the generation that follows a lost end. The table must have been taken across the gap. It may be repeated.
func (t *Table) EndLost() {
	t.Generation = max(t.Generation, uint64(t.Tail)/resetRange*resetRange+t.Generation%resetRange)
}

// WithoutResets returns the part of a generation that comes from lost ends and branches.
func WithoutResets(generation uint64) uint64 { return generation - generation%resetRange }

// followsGap reports whether a generation comes from lost ends alone. A log goes on after one at a multiple of a trillion, and no branch lands near that.
func followsGap(generation uint64) bool { return generation%1_000_000_000_000 < 100*resetRange }

// branches is how many generations a copy chooses from. It is a prime, so that no two gaps of a log lead to the same choice.
// With many more, a line of a few hundred promotions would pass 2^53, beyond which JavaScript rounds the numbers in JSON.
const branches = 4_194_301

// BranchOff moves a promoted copy to a generation of its own. It may be repeated, and does nothing if branch is zero.
//
// Suppose that two copies of one past are promoted. Neither knows of the other, so any rule that goes by the past alone gives both the
// same generation, and the leader of one can then write to the other. So the branch, which is the copy's random ID, picks one of the next
// multiples of resetRange. The tail has a part in the choice, so that a lost end leads to another. The count of resets stays as it is.
func (s *State) BranchOff(branch uint64) {
	if branch != 0 {
		wanted := (branch%branches + uint64(s.Tail)/resetRange) % branches
		s.Generation += (wanted + branches - s.Generation/resetRange%branches) % branches * resetRange
		for followsGap(s.Generation) {
			s.PassBranches()
		}
	}
}

// PassBranches moves beyond every generation that a lost promotion can have picked.
func (s *State) PassBranches() { s.Generation += branches * resetRange }

// Branched reports whether a promoted log's generation has a branch that takes it beyond the reach of [Table.EndLost].
func Branched(generation uint64, tail batch.Position) bool {
	return generation%resetRange >= promotionResets && generation/resetRange > uint64(tail)/resetRange && !followsGap(generation)
}

// inGeneration reports whether a record belongs to the log's generation.
//
// A pipelined writer names the generation in which it began even if it has no fence. It is no
// leader, so it outlives a lost end as an append that names no generation does. Only a reset stops it.
func (s *State) inGeneration(r *batch.Record) bool {
	if !r.HasGeneration || r.Generation == s.Generation {
		return true
	}
	return r.Fence == 0 && !r.EndsGeneration && r.Generation < s.Generation && r.Generation%resetRange == s.Generation%resetRange
}

// decideReset is [Draft.Decide] for a [batch.Record.BareReset]. That takes no room in the table, so
// a log can be stopped however full its table is.
func (d *Draft) decideReset(r *batch.Record) (_ Answer, fresh bool) {
	if r.Generation != d.state.Generation {
		return Answer{Code: api.Error_FENCED, Value: d.state.Fence}, false
	}
	r.Verdict = batch.Landed
	return d.state.advance(r).answer(), true
}

// reached reports whether the log's fence is or has been as far as a record would take it.
func (s *State) reached(r *batch.Record) bool {
	return r.Generation < s.Generation || r.Generation == s.Generation && r.Fence <= s.Fence
}
