package striped

import (
	"cmp"
	"slices"

	"github.com/switchyard-log/switchyard/loglet"
)

const defaultStripes = 4

// Place spreads the stripes evenly over the candidates, and each stripe over zones.
func (l *Loglet) Place(r loglet.Request) (loglet.Placement, error) {
	// A node that is down is used only to make up one stripe's number.
	var pool []loglet.Member
	for i, m := range r.Candidates {
		if i < r.Replicas || m.Incarnation != 0 {
			pool = append(pool, m)
		}
	}
	p := loglet.Placement{ID: l.loop.NewID()}
	load, holders := map[string]int{}, slices.Clone(r.Holders)
	for range cmp.Or(r.Stripes, defaultStripes) {
		child, err := l.child.Place(loglet.Request{
			Replicas: r.Replicas, FastCommit: r.FastCommit, Location: r.Location, Zones: r.Zones, Candidates: order(pool, r.Zones, load), Holders: holders,
		})
		if err != nil {
			return loglet.Placement{}, err
		}
		for _, node := range child.Nodes() {
			load[node]++
		}
		if h := child.Holder; h != nil { // It is the last to hold another.
			i := slices.IndexFunc(holders, func(m loglet.Member) bool { return m.Node == h.Node })
			holders = slices.Concat(holders[:i], holders[i+1:], holders[i:i+1])
		}
		child.Protocol = l.protocol
		p.Children = append(p.Children, child)
	}
	return p, nil
}

// order ranks the candidates for the next stripe, given how many stripes each
// has. The best candidate is the sequencer's node, which has other work: it gets
// one stripe, which saves sending that copy, and is the last to get another.
func order(pool []loglet.Member, zones map[string]string, load map[string]int) []loglet.Member {
	pool = slices.Clone(pool)
	if len(pool) > 0 && load[pool[0].Node] > 0 {
		pool = append(pool[1:], pool[0])
	}
	taken := map[string]int{}
	for i := range pool {
		slices.SortStableFunc(pool[i:], func(a, b loglet.Member) int {
			return cmp.Or(taken[zones[a.Node]]-taken[zones[b.Node]], load[a.Node]-load[b.Node])
		})
		if zone := zones[pool[i].Node]; zone != "" {
			taken[zone]++
		}
	}
	return pool
}
