package placement

import (
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// A pin keeps a log's open segments on the nodes that an operator chose, such as the machines with the
// fastest links. It is a preference and never a condition: a pinned node that fails is replaced as any
// other would be, and the log returns to it once its penalty has ended. Failovers take no notice of it,
// and the spread over zones comes first.

// CompletePin gives a swap request's layout its pin, given the one that the log has.
func CompletePin(request *chain.SwapRequest, had chain.Pin) error {
	switch {
	case request.Pin == nil:
		request.Layout.Pin = had
		if slices.ContainsFunc(request.Nodes, func(name string) bool { return !PinAllows(had, name) }) {
			return api.Errorf(api.Error_INVALID, "the log is pinned to %s, and would return there: "+
				"add --pin to pin it to the new nodes, or --pin=false to unpin it", had)
		}
	case !*request.Pin:
		request.Layout.Pin = ""
	case len(request.Nodes) == 0:
		return api.Errorf(api.Error_INVALID, "name the nodes to pin the log to")
	default:
		request.Layout.Pin = chain.PinTo(request.Nodes...)
	}
	return nil
}

func PinAllows(pin chain.Pin, name string) bool {
	return pin == "" || slices.Contains(pin.Nodes(), name)
}

// Pinned returns the nodes of a pin that can take a segment, in its order but for those that have been too slow.
// One that has just been relieved as the sequencer stays a replica, which has less to send.
func (pl *Placer) Pinned(pin chain.Pin) []string {
	nodes := slices.DeleteFunc(pin.Nodes(), func(name string) bool {
		f := pl.Health(name)
		return f > OnProbation || f == OnProbation && pl.Penalty(name).Fault != SlowSequencer
	})
	slices.SortStableFunc(nodes, func(a, b string) int { return int(pl.Health(a) - pl.Health(b)) })
	return nodes
}

// PinWarnings says so if a log cannot be where it is pinned.
func (pl *Placer) PinWarnings(log *chain.Chain) []finding.Finding {
	pin, open := log.Layout.Pin, log.Open()
	var gone, absent []string
	for _, name := range pin.Nodes() {
		if n, ok := pl.logs.Store.Node(name); !ok || n.State != metastore.Serving {
			gone = append(gone, name)
		} else if !slices.Contains(open.Nodes(), name) {
			absent = append(absent, name)
		}
	}
	others := slices.DeleteFunc(open.Nodes(), func(name string) bool { return PinAllows(pin, name) })
	switch {
	case len(gone) > 0:
		return finding.PinRetired.Only(log.Name, strings.Join(gone, ","))
	case len(absent) > 0 && len(others) > 0:
		return finding.PinAway.Only(log.Name, strings.Join(others, ","), strings.Join(absent, ","))
	}
	return nil
}
