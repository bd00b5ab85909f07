package repair

import (
	"fmt"
	"iter"
	"slices"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A health check asks the same of every segment: who holds it, and whether they answer. A chain may have 300,000 segments, but
// nearly all are sealed and whole, and those have only as many answers as there are groups of nodes. So each log has a census,
// which counts such segments by where they are stored. Bringing a census up to date costs only what has changed in the chain.

// A Cohort is some segments of one log that are stored alike. A segment that is open, moving or not whole is a cohort by itself.
type Cohort struct {
	// Sample stands for them all, but only as to where and how they are stored. It may have left the chain.
	Sample *chain.Segment
	Count  int
	// Bytes is the size of those that are sealed.
	Bytes uint64
}

type census struct {
	seen    chain.Segments
	cohorts map[string]*Cohort
}

// cohortKey is equal for two segments only if they are of one cohort.
func cohortKey(s *chain.Segment) string {
	switch {
	case s.Empty() && s.Moving == nil:
		return "empty"
	case s.End == nil || !s.Whole || s.Moving != nil || s.Unplaced():
		return fmt.Sprintf("%016x", s.Number)
	}
	return "on " + storageKey(s.Placement)
}

func storageKey(p loglet.Placement) string {
	var parts []string
	for _, m := range p.Members {
		parts = append(parts, fmt.Sprintf("%s/%x", m.Node, m.Disk))
	}
	for _, child := range p.Children {
		parts = append(parts, storageKey(child))
	}
	slices.Sort(parts)
	return fmt.Sprintf("%s%q", p.Protocol, parts)
}

// count adds a segment to its cohort, or with a negative sign takes it away.
func (c *census) count(key string, s *chain.Segment, sign int) {
	if c.cohorts[key] == nil {
		c.cohorts[key] = &Cohort{Sample: s}
	}
	cohort := c.cohorts[key]
	if s.End != nil {
		cohort.Bytes += uint64(sign) * s.End.Bytes
	}
	if cohort.Count += sign; cohort.Count == 0 {
		delete(c.cohorts, key)
	}
}

// recount brings a log's census up to its chain. It runs at every change, so no caller meets a backlog.
func (k *Repairer) recount(w *logState) {
	c, now := &w.census, w.Chain.Segments
	for s := range c.seen.ChangedSince(now) {
		c.count(k.censusKey(s), s, -1)
		k.countArrival(s, -1)
	}
	for s := range now.ChangedSince(c.seen) {
		c.count(k.censusKey(s), s, +1)
		k.countArrival(s, +1)
	}
	c.seen = now
}

func (k *Repairer) censusKey(s *chain.Segment) string {
	if _, selfRepairing := k.logs.Protocols[s.Placement.Protocol].(loglet.SelfRepairing); selfRepairing && !s.Empty() {
		return cohortKey(s) + s.Placement.Location + s.Placement.Private // These say which of the protocol's clusters has it.
	}
	return cohortKey(s)
}

// CohortsBefore returns those of a log's segments below a number.
func (k *Repairer) CohortsBefore(log *virtuallog.Log, number uint64) []Cohort {
	w, older := k.logStates[log], census{cohorts: map[string]*Cohort{}}
	if w == nil {
		return nil // The log has been deleted.
	}
	for key, cohort := range w.census.cohorts {
		older.cohorts[key] = new(*cohort)
	}
	for s := log.Chain.Segment(number); s != nil; s = log.Chain.Segment(s.Number + 1) {
		older.count(k.censusKey(s), s, -1)
	}
	return older.list()
}

// Cohorts yields those of every log, and lets the loop get on between them.
func (k *Repairer) Cohorts(t *loop.Task) iter.Seq2[*chain.Chain, Cohort] {
	return k.cohortsOf(t, k.logs.All(t))
}

func (k *Repairer) cohortsOf(t *loop.Task, logs iter.Seq[*virtuallog.Log]) iter.Seq2[*chain.Chain, Cohort] {
	return func(yield func(*chain.Chain, Cohort) bool) {
		seen := 0
		for log := range logs {
			if log.Deleted {
				continue
			}
			c := log.Chain
			for _, cohort := range k.logStates[log].census.list() {
				seen++
				t.Breathe(seen)
				if !yield(c, cohort) {
					return
				}
			}
		}
	}
}

// list copies the cohorts. Those of a single segment come first, in the chain's order.
func (c *census) list() []Cohort {
	list := make([]Cohort, 0, len(c.cohorts))
	keys := make([]string, 0, 4) // A status report lists every log's twice, and most logs have few.
	for key := range c.cohorts {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	for _, key := range keys {
		list = append(list, *c.cohorts[key])
	}
	return list
}
