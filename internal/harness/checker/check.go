package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A Promise is the name of a check. test/README.md says what each stands for.
type Promise string

// The promises.
const (
	FixedPosition  Promise = "fixed position"
	StaysReadable  Promise = "stays readable"
	ReadersAgree   Promise = "readers agree"
	NoGaps         Promise = "no gaps"
	AtMostOnce     Promise = "at most once"
	TrueTime       Promise = "true time"
	TailCovers     Promise = "tail covers"
	ReadsFinish    Promise = "reads finish"
	NoSilentDrop   Promise = "no silent drop"
	WholeEntries   Promise = "whole entries"
	Order          Promise = "order"
	NoGhost        Promise = "no ghost after a seal"
	HonestErrors   Promise = "honest errors"
	ConditionsHold Promise = "conditions hold"
	PipelineStops  Promise = "pipeline stops"
	Linearizable   Promise = "linearizable"
	ServiceResumes Promise = "service resumes"
	NoOutage       Promise = "no outage"
	TrueStatus     Promise = "true status"

	NoneStopsAnother Promise = "no client stops another"
)

// Promises lists them all.
var Promises = []Promise{
	FixedPosition, StaysReadable, ReadersAgree, NoGaps, AtMostOnce, TrueTime, TailCovers, ReadsFinish, NoSilentDrop,
	WholeEntries, Order, NoGhost, HonestErrors, ConditionsHold, PipelineStops, Linearizable, ServiceResumes, NoOutage, TrueStatus,
	NoneStopsAnother,
}

// maxExamples bounds the examples of one promise, since one bug can break it a million times.
const maxExamples = 5

// A Violation is one case of a broken promise.
type Violation struct {
	Promise Promise       `json:"promise"`
	Log     string        `json:"log,omitempty"`
	At      time.Duration `json:"at_ns"`
	Detail  string        `json:"detail"`
}

func (v Violation) String() string {
	where := ""
	if v.Log != "" {
		where = " in log " + v.Log
	}
	return fmt.Sprintf("%s: at %v%s: %s", v.Promise, v.At, where, v.Detail)
}

// A Report is the verdict on a history, and how much evidence it rests on.
type Report struct {
	Violations int             `json:"violations"`
	Broken     map[Promise]int `json:"broken,omitempty"`
	Examples   []Violation     `json:"examples,omitempty"`

	// Appends counts those acknowledged, and Unknown those whose senders never
	// learned what became of them.
	Appends          int `json:"appends"`
	Unknown          int `json:"unknown_appends"`
	FailedConditions int `json:"failed_conditions"`
	Stopped          int `json:"stopped_appends"`
	// Retries and TailChecks count those that were answered.
	Retries     int    `json:"retries"`
	TailChecks  int    `json:"tail_checks"`
	EntriesRead uint64 `json:"entries_read"`
	// Filtered counts the positions that reads of some tags have passed, each of which was compared with the whole log.
	Filtered uint64 `json:"filtered_positions"`
	Trims    int    `json:"trims"`
	Seals    int    `json:"seals"`
	// SealsInFlight counts the seals that cut through appends in flight: one that
	// was sent before the segment's last was acknowledged landed in a later segment.
	SealsInFlight int `json:"seals_in_flight"`
	// CrossChecked counts the calls for which porcupine found a linearization,
	// and Undecided those on which it ran out of time.
	CrossChecked int `json:"cross_checked"`
	Undecided    int `json:"undecided,omitempty"`
	// Probed has the promises of service that were put to the test. Only some faults do that.
	Probed []Promise `json:"probed,omitempty"`
}

// Verdict says in a few words what became of a promise. It is "ok" only if the check was made.
func (r *Report) Verdict(p Promise) string {
	switch {
	case r.Broken[p] > 0:
		return fmt.Sprintf("BROKEN %d times", r.Broken[p])
	case p == Linearizable && r.Undecided > 0:
		return "NOT CHECKED: porcupine ran out of time"
	case p == Linearizable && r.CrossChecked == 0:
		return "NOT CHECKED: no call had a condition"
	case p == ServiceResumes || p == NoOutage || p == TrueStatus || p == NoneStopsAnother:
		if !slices.Contains(r.Probed, p) {
			return "NOT CHECKED: no fault of this run tests it"
		}
	case r.Appends == 0:
		return "NOT CHECKED: no append was acknowledged"
	case (p == ConditionsHold || p == PipelineStops) && r.FailedConditions == 0:
		return "NOT CHECKED: no condition failed"
	case p == NoGhost && r.Seals == 0:
		return "NOT CHECKED: no segment was sealed"
	}
	return "ok"
}

func (r *Report) count(p Promise) (wantsExample bool) {
	r.Violations++
	r.Broken[p]++
	return r.Broken[p] <= maxExamples
}

// Check checks every promise. Apart from the cross-check, whose size is bounded,
// it takes time and memory in proportion to the history.
func (h *History) Check() *Report {
	h.mu.Lock()
	defer h.mu.Unlock()
	r := &Report{Broken: map[Promise]int{}, Probed: slices.Clone(h.probed)}
	for _, v := range h.reported {
		if r.count(v.Promise) {
			r.Examples = append(r.Examples, v)
		}
	}
	for _, l := range h.logs {
		l.check(r)
	}
	slices.SortStableFunc(r.Examples, func(a, b Violation) int { return cmp.Compare(a.At, b.At) })
	return r
}

// A checker first works out what a log must contain if everyone was told the
// truth, and then holds each answer against that.
type checker struct {
	*Log
	report *Report

	// retried has the answer that stands for each append that was sent more than once.
	retried map[AppendID]sending
	// hasFences is set if even an append without conditions may have been fenced.
	hasFences bool
	// contents has the entry at each position, as read or else as acknowledged.
	contents []entryID
	// starts has the position of each append that is in contents, or nowhere.
	starts []uint64
	// reached[p] is the earliest time at which a client knew the tail to be p or more.
	reached []time.Duration
	// tail is the highest that any client heard of, and complete is set if
	// contents has every position below it.
	tail     uint64
	complete bool
	// tailIsCut is set if only reads that asked to stop at tail got that far. Such a read may end inside a batch.
	tailIsCut bool
	// trims has those that asked for more than any before them, in order.
	trims []trim
}

func (l *Log) check(r *Report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	c := &checker{Log: l, report: r}
	c.settleRetries()
	c.placeEntries()
	c.traceTail()
	c.traceTrims()

	c.checkContents()
	c.checkAppends()
	c.checkWriters()
	c.checkTails()
	c.checkReads()
	c.checkTimes()
	c.checkSeals()
	c.checkConditions()
	c.crossCheck()
}

func (c *checker) fail(p Promise, at time.Duration, format string, args ...any) {
	if c.report.count(p) {
		c.report.Examples = append(c.report.Examples, Violation{Promise: p, Log: c.name, At: at, Detail: fmt.Sprintf(format, args...)})
	}
}
