package dedup

import "github.com/switchyard-log/switchyard/internal/storage/batch"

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

// reached reports whether the log's fence is or has been as far as a record would take it.
func (s *State) reached(r *batch.Record) bool {
	return r.Generation < s.Generation || r.Generation == s.Generation && r.Fence <= s.Fence
}
