package sequencer

import (
	"errors"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/virtuallog"
	"github.com/switchyard-log/switchyard/internal/writers"
	"github.com/switchyard-log/switchyard/loop"
)

// standbyPace is how long a standby lets batches gather. It is the most that it
// has to replay when it takes over, and saves it a question for every batch.
const standbyPace = 25 * time.Millisecond

// A standby that has fallen behind reads from a busy disk or link, and may never
// catch up. It fetches the table instead, once that is much the smaller of the two.
const (
	maxBehind   = 16 << 20
	fetchFactor = 8
)

var errFarBehind = errors.New("the ledger is far behind the log")

// A ledger is the writers' table as of a place in the committed log. It is cold,
// with no table, until it has read a checkpoint.
type ledger struct {
	table *writers.Table
	at    virtuallog.Bookmark
	parts []byte // of the checkpoint, while cold
	// fetched is the size that the table had, if it came from a sequencer.
	fetched int
}

// catchUp brings the ledger to the beginning of the open segment.
func (l *ledger) catchUp(t *loop.Task, log *virtuallog.Log, limits writers.Limits) error {
	open := log.Chain.Open()
	base, ok := log.Chain.LastCheckpoint()
	switch {
	case !ok:
		*l = ledger{table: writers.NewTable(limits)}
	case l.at.Segment < base || l.table == nil:
		*l = ledger{at: virtuallog.Bookmark{Segment: base}}
	}
	if ok {
		if err := l.replay(t, log, open.Number, func() {}); err != nil {
			return err
		}
	}
	if l.table != nil && l.table.Tail < open.Start && open.Start <= log.Chain.LostTo {
		l.table.Skip(open.Start)
	}
	if l.table == nil || l.table.Tail != open.Start {
		panic(fmt.Sprintf("sequencer: the ledger of log %q does not end where segment %d starts", log.Name(), open.Number))
	}
	l.at = virtuallog.Bookmark{Segment: open.Number}
	return nil
}

// follow keeps the ledger near the tail, until something fails. It calls rest
// whenever it has caught up.
func (l *ledger) follow(t *loop.Task, log *virtuallog.Log, rest func()) error {
	if base, _ := log.Chain.LastCheckpoint(); l.table == nil || l.at.Segment < max(base, log.Chain.First) {
		*l = ledger{at: virtuallog.Bookmark{Segment: log.Chain.Open().Number}}
	}
	return l.replay(t, log, virtuallog.Forever, rest)
}

func (l *ledger) replay(t *loop.Task, log *virtuallog.Log, until uint64, rest func()) error {
	for page, err := range log.ReadUrgently(t, l.at, until) {
		if err != nil {
			return err
		}
		for _, b := range page.Batches {
			if start := b.Start().Position; l.table != nil && l.table.Tail < start && start <= log.Chain.LostTo {
				l.table = nil // The checkpoint after a gap says what became of it.
			}
			if err := l.apply(b); err != nil {
				return err
			}
		}
		l.at = page.Next
		if l.caughtUp(log) {
			rest()
		} else if until == virtuallog.Forever && l.farBehind(log, page) {
			return errFarBehind
		}
	}
	return nil
}

func (l *ledger) farBehind(log *virtuallog.Log, read virtuallog.Page) bool {
	behind := log.Mark().Bytes
	if read.Next.Segment == log.Chain.Open().Number {
		behind -= read.Batches[len(read.Batches)-1].End().Bytes
	}
	return behind > uint64(max(maxBehind, fetchFactor*l.fetched))
}

func (l *ledger) apply(b batch.Batch) (err error) {
	if l.table != nil {
		l.table.Apply(b)
		return nil
	}
	if l.parts = append(l.parts, b.Body()...); b.Kind() == batch.CheckpointEnd {
		l.table, err = writers.Restore(l.parts)
		l.parts = nil
	}
	return err
}

// caughtUp reports whether the ledger has all that this node knows to be committed.
func (l *ledger) caughtUp(log *virtuallog.Log) bool {
	return l.table != nil && l.table.Tail >= log.Mark().Position
}
