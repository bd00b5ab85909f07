package repair

import (
	"fmt"
	"iter"
	"slices"

	"github.com/switchyard-log/switchyard/internal/control/zones"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// Doubtful is [Repairer.Cohorts] without the logs that are sound. Such a log costs no time until it or some node changes.
func (k *Repairer) Doubtful(t *loop.Task) iter.Seq2[*chain.Chain, Cohort] {
	zoneCount := k.servingZones()
	premise := fmt.Sprint(k.view.changes, zoneCount)
	for _, p := range k.peers.All() {
		premise += fmt.Sprint(" ", p.Incarnation)
	}
	var doubtful []*virtuallog.Log
	k.soundness.Visit(t, premise, func(log *virtuallog.Log) bool {
		sound := k.sound(k.logStates[log], zoneCount)
		if !sound {
			doubtful = append(doubtful, log)
		}
		return sound
	})
	return k.cohortsOf(t, slices.Values(doubtful))
}

// sound reports whether each segment of a log is whole, at rest, within reach and spread well, with all its copies. It also counts the log's copies.
func (k *Repairer) sound(w *logState, zoneCount int) bool {
	sound := true
	w.copies = -1
	for _, cohort := range w.census.cohorts {
		s := cohort.Sample
		if sound = sound && s.Moving == nil && !k.UnderReplicated(s); s.Empty() {
			continue
		}
		_, selfRepairing := k.holders(s.Placement) // Its holders can change while no node does.
		sound = sound && !selfRepairing && (s.End == nil || s.Whole) && !behindLayout(w.Chain, s)
		for _, g := range k.groups(s) {
			if w.copies < 0 || g.reachable < w.copies {
				w.copies = g.reachable
			}
			sound = sound && len(g.zones) > 1 && (zoneCount <= 2 || zones.Fatal(g.zones) == "")
		}
	}
	return sound
}

// Copies is the fewest that any of a log's segments had within reach at the last [Repairer.Doubtful], or nil if nodes hold none.
func (k *Repairer) Copies(log *virtuallog.Log) *int {
	if w := k.logStates[log]; w != nil && w.copies >= 0 {
		return new(w.copies)
	}
	return nil
}

func (k *Repairer) servingZones() int {
	var serving []string
	for _, n := range k.logs.Store.StorageNodes() {
		if n.State == metastore.Serving {
			serving = append(serving, n.Zone)
		}
	}
	return zones.Count(serving)
}
