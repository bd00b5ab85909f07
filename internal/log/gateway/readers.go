package gateway

import (
	"cmp"
	"container/list"
	"iter"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

const (
	// A reader is stuck once it has gone without for this many seconds in a row
	// while there were entries for it.
	stuckSeconds = 5
	// A reader that failed comes back to fail again, or is forgotten after this long.
	failureMemory = 10 * time.Second
)

// A Reader is a read in progress.
type Reader struct {
	Log    *virtuallog.Log
	Client string
	// Position is that of the next entry that the client will be given.
	Position batch.Position

	element *list.Element // nil until Position is known
	stripe  bool
	taking  bool // the client has yet to take a chunk, so any delay is its own
	waiting int  // seconds
}

// A readFailure is a committed entry that this node could not fetch.
type readFailure struct {
	position batch.Position
	err      error
	time     time.Time
}

// Readers yields the reads in progress, oldest first.
func (g *Gateway) Readers() iter.Seq[*Reader] {
	return func(yield func(*Reader) bool) {
		for e := g.readers.Front(); e != nil && yield(e.Value.(*Reader)); e = e.Next() {
		}
	}
}

// offer gives a reader a chunk, and notes its progress.
func (g *Gateway) offer(r *Reader, c Chunk, yield func(Chunk, error) bool) bool {
	// A heavy reader has several stripes waiting at each stripe server, which would all count as readers.
	if waits := r.stripe && c.Count == 0; r.element == nil && !waits {
		r.element = g.readers.PushBack(r)
	}
	r.Position, r.waiting = c.Next(), 0
	if !r.Log.Deleted {
		if d := g.logState(r.Log); c.Position <= d.readFailure.position && d.readFailure.position < r.Position {
			d.readFailure = readFailure{}
		}
	}
	g.count(r.Log, func(t *Traffic) {
		t.ReadEntries += uint64(c.Count)
		t.ReadBytes += uint64(c.Bytes)
	})
	r.taking = true
	defer func() { r.taking = false }()
	return yield(c, nil)
}

func (g *Gateway) dismiss(r *Reader, err error) {
	if r.element == nil {
		return
	}
	g.readers.Remove(r.element)
	if d := g.logStates[r.Log]; d != nil && r.behind() && api.AsError(err).GetCode() == api.Error_UNKNOWN {
		d.readFailure = readFailure{r.Position, err, g.endpoint.Now()}
	}
}

func (r *Reader) behind() bool { return r.Position < r.Log.CommitPoint().Position }

func (g *Gateway) reviewReaders() {
	for r := range g.Readers() {
		if r.behind() && !r.taking && !r.stripe { // The entries that a stripe lacks may be for other nodes to send.
			r.waiting++
		}
	}
}

// Problems describes the readers that this node is failing. One that is slow by itself is not among them.
func (g *Gateway) Problems() []finding.Finding {
	var problems []finding.Finding
	say := func(log *virtuallog.Log, p batch.Position, why any) {
		problems = append(problems, finding.ReadFailing.With(log.Name(), g.endpoint.Name, p, why))
	}
	for r := range g.Readers() {
		if r.waiting > stuckSeconds {
			say(r.Log, r.Position, "no copy answers")
		}
	}
	for log, d := range g.logStates {
		if f := d.readFailure; f.err != nil && g.endpoint.Since(f.time) < failureMemory {
			say(log, f.position, f.err)
		}
	}
	slices.SortFunc(problems, func(a, b finding.Finding) int { return cmp.Compare(a.Detail, b.Detail) })
	return slices.CompactFunc(problems, func(a, b finding.Finding) bool { return a.Detail == b.Detail })
}
