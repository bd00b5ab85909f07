package repair

import (
	"fmt"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// minCopies is the least number of which a majority survives the loss of one.
const minCopies = 3

// TooFewNodes says why no amount of waiting would let the cluster lose any one machine, if that is for lack of nodes.
// With withoutAway it does not count on the nodes that have been given up for lost.
func (k *Repairer) TooFewNodes(withoutAway bool) string {
	var staying, away []string
	for _, n := range k.logs.Store.StorageNodes() {
		switch {
		case n.State != metastore.Serving:
		case withoutAway && k.away(k.peers.Get(n.Name)):
			away = append(away, n.Name)
		default:
			staying = append(staying, n.Name)
		}
	}
	need, needer := minCopies, "to survive the loss of one the cluster"
	for _, c := range k.logs.Store.Chains() {
		if c.Layout.Replicas > need {
			need, needer = c.Layout.Replicas, fmt.Sprintf("log %q", c.Name)
		}
	}
	if len(staying) < need {
		remedy := "add a node"
		if len(away) > 0 {
			remedy += ", or bring back " + strings.Join(away, " or ")
		}
		return fmt.Sprintf("there are too few nodes: %d remain, and %s needs %d; %s", len(staying), needer, need, remedy)
	}
	return ""
}

// TooFewCopies describes a segment that was made with one copy, if there is one. That is for good
// if its log still wants only one. Otherwise the repairers add the others.
func (k *Repairer) TooFewCopies(t *loop.Task) (why string, forGood bool) {
	for c, cohort := range k.Cohorts(t) {
		if s := cohort.Sample; !forGood && !s.Empty() && anyGroup(s.Placement, func(group []loglet.Member) bool { return len(group) < minCopies }) {
			why = fmt.Sprintf("log %q would not survive the loss of %s, as a segment has fewer than %d copies",
				c.Name, strings.Join(slices.Sorted(slices.Values(s.Placement.Nodes())), " or "), minCopies)
			forGood = c.Layout.Replicas < minCopies
		}
	}
	return why, forGood
}
