package etcd

import (
	"math"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// aheadTimeout is how long the other members have to show a batch that the first one asked lacks.
const aheadTimeout = 500 * time.Millisecond

var _ loglet.Prover = (*Loglet)(nil)

// Committed implements [loglet.Prover]. Without a majority, the member that answers first may be
// behind. So it reads on from any member, and each later transaction proves all before it.
func (l *Loglet) Committed(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	if l.Holders(p).AllDown {
		return 0, nil
	}
	extent, err := l.Inspect(t, p)
	if err != errNoMajority {
		return extent.Commit, err
	}
	var last int64
	for at := extent.Commit; ; at++ {
		found, err := l.readBatches(t, p, at, at+1, false, aheadTimeout)
		if err != nil || len(found.Kvs) == 0 {
			return extent.Commit, nil
		}
		if last != 0 && found.Kvs[0].CreateRevision > last {
			extent.Commit = at
		}
		last = found.Kvs[0].CreateRevision
	}
}

// Held serves [loglet.Held]. The keys are dense, so a batch that cannot be read is a hole only if
// they count beyond it. They are counted meanwhile, since a read beyond the tail may take its timeout.
func (l *Loglet) Held(t *loop.Task, p loglet.Placement, at loglet.Offset) (held []loglet.Span, _ error) {
	var count loglet.Offset
	counting := loop.Spawn(t, func(t *loop.Task) (any, error) {
		extent, err := l.Inspect(t, p)
		count = extent.Tail
		return nil, err
	})
	defer counting.Cancel()
	for began := t.Now(); ; {
		batches, err := l.Read(t, p, loglet.Range{From: at, To: math.MaxInt64, Limit: loglet.BulkRead})
		if err == nil {
			held = append(held, loglet.Span{From: at, To: at + loglet.Offset(len(batches))})
			at += loglet.Offset(len(batches))
			continue
		}
		counting.DoneWithin(t, max(0, allDownTimeout-t.Since(began)))
		if at++; at >= count {
			return held, nil
		}
	}
}
