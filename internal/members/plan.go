package members

import (
	"cmp"
	"slices"
)

// A place is a seat, or a node that has none, as the leader sees it.
type place struct {
	node, zone string
	// id is that of its seat, or zero.
	id      uint64
	learner bool
	// up is set if the node answers and, for a learner, has started.
	up bool
	// unwanted says why it should lose its seat, or not be given one.
	unwanted string
}

type action int

const (
	rest action = iota
	add
	promote
	remove
)

// plan picks the next change towards size voters that are all wanted. Of the
// nodes that are equally good for a seat, it takes the first.
//
// A member with no replacement keeps its seat, since it may yet return. One that
// is up goes only once its replacement votes. One that is down goes first: it adds
// nothing to a majority, and a learner waits long for its answer as it starts.
func plan(places []place, size int) (action, place) {
	var voters, learners, spares []place
	wanted, up, zones := 0, 0, map[string]int{}
	for _, p := range places {
		switch {
		case p.learner:
			learners = append(learners, p)
		case p.id != 0:
			voters = append(voters, p)
			up += count(p.up)
			if p.unwanted == "" {
				wanted++
				zones[p.zone] += count(p.zone != "")
			}
		case p.up && p.unwanted == "":
			spares = append(spares, p)
		}
	}

	gone := slices.IndexFunc(voters, func(p place) bool { return !p.up && p.unwanted != "" })
	switch {
	case len(learners) > 0:
		if p := learners[0]; p.unwanted != "" || wanted >= size {
			return remove, p
		} else if p.up {
			return promote, p
		}
	case len(voters) > size:
		p := slices.MinFunc(voters, func(a, b place) int {
			return cmp.Or(count(a.unwanted == "")-count(b.unwanted == ""), count(a.up)-count(b.up), zones[b.zone]-zones[a.zone])
		})
		if !p.up || up > size {
			return remove, p
		}
	case gone >= 0 && len(spares) > size-len(voters):
		return remove, voters[gone]
	case wanted < size && len(spares) > 0:
		return add, slices.MinFunc(spares, func(a, b place) int { return zones[a.zone] - zones[b.zone] })
	}
	return rest, place{}
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}
