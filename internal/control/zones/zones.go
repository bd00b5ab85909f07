// Package zones says whether a group of nodes, such as a segment's replicas or the metadata
// store's members, is spread over zones as evenly as the cluster allows.
//
// A node without a zone fails by itself, and so counts as a zone of its own.
package zones

// Concentrated returns the index of a member that should give its place to one of the spare nodes, or
// -1 if no such exchange would spread the group more evenly. Both are given by their zones.
// The member is the last of the fullest zone.
func Concentrated(group, spares []string) int {
	i, most := fullest(group)
	for _, spare := range spares {
		if count(group, spare) < most-1 {
			return i
		}
	}
	return -1
}

// Fatal returns a zone whose loss would leave the group without a majority, or "" if there is none.
func Fatal(group []string) string {
	if i, most := fullest(group); most > 1 && len(group)-most <= len(group)/2 {
		return group[i]
	}
	return ""
}

func fullest(group []string) (last, most int) {
	for i, zone := range group {
		if n := count(group, zone); n >= most {
			last, most = i, n
		}
	}
	return last, most
}

func count(group []string, zone string) (n int) {
	for _, z := range group {
		if z == zone && zone != "" {
			n++
		}
	}
	return n
}

// Count returns how many zones some nodes are in.
func Count(nodes []string) (n int) {
	for i, zone := range nodes {
		if count(nodes[:i], zone) == 0 {
			n++
		}
	}
	return n
}

// Survivors returns how many of some nodes are left after the loss of their fullest zone.
func Survivors(nodes []string) int {
	_, most := fullest(nodes)
	return len(nodes) - max(most, min(1, len(nodes)))
}
