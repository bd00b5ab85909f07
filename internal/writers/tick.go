package writers

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/batch"
)

// TickEvery is the resolution of a table's clock. It must be far shorter than the life of
// a segment, since the time after a segment's last tick is not counted.
const TickEvery = time.Millisecond

// Tick returns the record by which a sequencer tells every table how much time has
// passed, by its monotonic clock, and which window and size the log's policy asks for.
//
// Only intervals on one machine are ever added up. A sequencer whose time of day is
// wrong therefore neither shortens the window nor stops writers from leaving.
func Tick(elapsed time.Duration, limits Limits) batch.Record {
	return batch.Record{Verdict: batch.Tick, Sequence: uint64(elapsed), Birth: uint64(limits.Window), Settled: uint64(limits.Bytes)}
}

func (t *Table) tick(r *batch.Record) {
	t.clock += time.Duration(r.Sequence).Truncate(TickEvery) // as a checkpoint keeps it
	t.limits.Window, t.limits.Bytes = time.Duration(r.Birth), int(r.Settled)
}
