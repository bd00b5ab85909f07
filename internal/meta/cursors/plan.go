package cursors

import (
	"cmp"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// No reader can use up the cursors of a log, and no log's admin those of the cluster.
// With the longest names, all of them take 40 MB.
const (
	MaxOfOwner = 1 << 15
	MaxOfLog   = 1 << 17
	MaxTotal   = 1 << 18
)

// The oldest records are compacted while there are more of them than these allow, beyond twice what is live.
const (
	slackBytes   = 256 << 10
	slackRecords = 256
	// One transaction drops at most maxDropped records, and stops once it carries maxCarried bytes over.
	maxDropped = 32
	maxCarried = 2 * recordBytes
)

// A Request is ops that were asked for together.
type Request struct {
	// Since is the table's revision in the store, read after the ops were asked for.
	Since int64
	Ops   []Op
}

// An Outcome is what became of an op.
type Outcome uint8

const (
	// Done is the outcome of every op that has no [Result].
	Done Outcome = iota
	// Trimmed means that the position is below the floor.
	Trimmed
	// TooMany means that a new cursor would exceed a limit.
	TooMany
	// TooLate means that the cursor may have been changed since the request began, so it must be made again.
	TooLate
)

// A Result is given for each op that failed, and for each Release.
type Result struct {
	Index   int
	Outcome Outcome
	Floor   batch.Position
}

// A Plan is one transaction. Its results hold only if the store still has its revision.
type Plan struct {
	Revision int64
	Records  []Record
	// Results has an element for each request.
	Results [][]Result
}

// Plan works out the transaction that makes some changes. The table stays as it is.
//
// The transaction also deletes the oldest records if most of what is stored has been replaced,
// and carries over whatever in them has not. Cursors that move often leave nothing to carry.
func (t *Table) Plan(requests []Request) Plan {
	t.mu.RLock()
	defer t.mu.RUnlock()
	d, plan := t.draft(), Plan{Revision: t.revision, Results: make([][]Result, len(requests))}
	order := make([]int, len(requests))
	for r := range order {
		order[r] = r
	}
	// Of two changes to one cursor, the one that was asked for later stands.
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(requests[a].Since, requests[b].Since) })
	for _, r := range order {
		for i, op := range requests[r].Ops {
			if outcome := d.decide(op, requests[r].Since); outcome != Done || op.Kind == Release {
				plan.Results[r] = append(plan.Results[r], Result{i, outcome, d.floor(op.Log)})
			}
		}
	}
	var next uint64
	if n := len(t.records); n > 0 {
		next = t.records[n-1].Number + 1
	}
	carried, dropped := d.compact()
	plan.Records = append(pack(append(carried, d.ops...), next, t.revision), dropped...)
	return plan
}

// A draft is a table with some more changes on top of it.
type draft struct {
	*state
	ops     []Op
	changed map[key]Op
	// These count the cursors that the draft has made.
	made       int
	madeOfLog  map[uint64]int
	madeOwners map[string]int
}

type key struct {
	log  uint64
	name string
}

func (t *state) draft() *draft {
	return &draft{state: t, changed: map[key]Op{}, madeOfLog: map[uint64]int{}, madeOwners: map[string]int{}}
}

func (d *draft) get(log uint64, name string) Op {
	if op, ok := d.changed[key{log, name}]; ok {
		return op
	}
	return d.logs[log][name].Op
}

func (d *draft) put(op Op) {
	op.written = d.revision
	d.ops, d.changed[key{op.Log, op.Name}] = append(d.ops, op), op
}

func (d *draft) floor(log uint64) batch.Position { return d.get(log, "").Position }

func (d *draft) slowest(log uint64) (slowest batch.Position, ok bool) {
	slowest = math.MaxUint64
	for name, e := range d.logs[log] {
		if _, changed := d.changed[key{log, name}]; !changed && e.Kind == Set {
			slowest, ok = min(slowest, e.Position), true
		}
	}
	for _, op := range d.changed {
		if op.Log == log && op.Kind == Set {
			slowest, ok = min(slowest, op.Position), true
		}
	}
	return slowest, ok
}

func (d *draft) reach(release Op) batch.Position {
	slowest, _ := d.slowest(release.Log)
	return max(d.floor(release.Log), min(release.Position, max(slowest, release.Overrule)))
}

func (d *draft) decide(op Op, since int64) Outcome {
	switch {
	case op.Kind == Release:
		if floor := d.reach(op); floor > d.floor(op.Log) {
			d.put(Op{Kind: Release, Log: op.Log, Position: floor})
		}
		return Done
	case op.Kind == Forget:
		d.ops = append(d.ops, Op{Kind: Forget, Log: op.Log})
		return Done
	case op.Name == "":
		return Done
	}
	return d.change(op, since)
}

// change sets or deletes a cursor.
//
// A request may be held up, say in a node that is frozen, while its retry succeeds elsewhere and the
// reader goes on. A late deletion would then remove a cursor that has been set again since, and let the
// log be trimmed under its reader. So a cursor that has been written since the request
// began is left as it is. A caller who is still waiting asks again.
func (d *draft) change(op Op, since int64) Outcome {
	old, known := d.logs[op.Log][op.Name]
	if known && old.written >= since {
		if old.Kind == op.Kind && old.Position == op.Position {
			return Done // It is probably this very change, whose answer was lost.
		}
		return TooLate
	}
	if op.Kind == Set && op.Position < d.floor(op.Log) {
		return Trimmed
	}
	if op.Kind == Set && d.get(op.Log, op.Name).Kind != Set {
		owner := Owner(op.Name)
		switch {
		case !known && len(d.records) > 0 && d.records[0].Number > 0 && d.records[0].planned >= since:
			return TooLate // The cursor may have been deleted since, in a record that is gone.
		case d.owners[owner]+d.madeOwners[owner] >= MaxOfOwner, d.ofLog[op.Log]+d.madeOfLog[op.Log] >= MaxOfLog, d.total+d.made >= MaxTotal:
			return TooMany
		}
		d.made++
		d.madeOfLog[op.Log]++
		d.madeOwners[owner]++
	}
	d.put(op)
	return Done
}

// compact returns the deletions of the oldest records, and the ops in them that are still needed.
func (d *draft) compact() (carried []Op, dropped []Record) {
	bytes, carriedBytes := d.storedBytes, 0
	for i, r := range d.records {
		wasteful := bytes > 2*d.liveBytes+slackBytes || len(d.records)-i > 4*d.liveBytes/recordBytes+slackRecords
		if !wasteful || i == maxDropped || carriedBytes >= maxCarried {
			break
		}
		for _, op := range d.lastIn(r) {
			if _, changed := d.changed[key{op.Log, op.Name}]; !changed && op.Kind != Delete {
				carried, carriedBytes = append(carried, op), carriedBytes+len(op.Append(nil))
			}
		}
		bytes, dropped = bytes-len(r.Data), append(dropped, Record{Number: r.Number})
	}
	return carried, dropped
}
