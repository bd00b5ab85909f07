package placement

import "slices"

// KeepReplicas moves a segment's replicas among the first candidates for the next, where they would do as well as those that were drawn.
//
// A busy log that keeps little writes over the files of its own trimmed segments, which on some disks is five
// times as fast as writing new blocks. Those files are on the nodes that had the earlier segments.
func KeepReplicas(candidates []Candidate, replicas int, kept []string) {
	for j := replicas; j < len(candidates); j++ {
		for i := replicas - 1; i > 0 && slices.Contains(kept, candidates[j].Node); i-- { // The first is the sequencer.
			if !slices.Contains(kept, candidates[i].Node) && standsIn(candidates[j], candidates[i], candidates[:replicas]) {
				candidates[i], candidates[j] = candidates[j], candidates[i]
			}
		}
	}
}
