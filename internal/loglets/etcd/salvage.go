package etcd

import (
	"context"
	"errors"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// aheadTimeout is how long the other members have to show a batch that the first one asked lacks.
// It outlasts one attempt, which then says whether only members that are down were silent.
const aheadTimeout = 3 * etcd.Silence / 2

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
		found, err := l.readRemains(t, p, at, at+1, aheadTimeout)
		if errors.Is(err, etcd.ErrSilent) || errors.Is(err, loop.ErrTimeout) {
			return extent.Commit, err
		} else if err != nil {
			return extent.Commit, nil
		}
		if last != 0 && found.Kvs[0].CreateRevision > last {
			extent.Commit = at
		}
		last = found.Kvs[0].CreateRevision
	}
}

// Held serves [loglet.Held]. The keys are dense, so a batch that cannot be read is a hole only if
// they count beyond it. They are counted meanwhile, since a read that no member answers takes its timeout.
func (l *Loglet) Held(t *loop.Task, p loglet.Placement, at loglet.Offset) (held []loglet.Span, _ error) {
	var count loglet.Offset
	counting := loop.Spawn(t, func(t *loop.Task) (any, error) {
		extent, err := l.Inspect(t, p)
		count = extent.Tail
		return nil, err
	})
	defer counting.Cancel()
	for began := t.Now(); ; {
		batches, err := l.Read(t, p, loglet.Range{From: at, To: math.MaxInt64, Limit: loglet.BulkRead, Priority: loglet.Priority{Class: loglet.Repair}})
		if err == nil {
			held = append(held, loglet.Span{From: at, To: at + loglet.Offset(len(batches))})
			at += loglet.Offset(len(batches))
			continue
		} else if errors.Is(err, etcd.ErrSilent) {
			return held, err
		}
		if len(held) > 0 || errors.Is(err, errBeyondRemains) { // Some member answers, so the count will come.
			_, _ = counting.Wait(t)
		} else {
			counting.DoneWithin(t, max(0, allDownTimeout-t.Since(began)))
		}
		if at++; at >= count {
			return held, nil
		}
	}
}

var errBeyondRemains = errors.New("the etcd protocol has no majority, and none of its remaining members has that batch")

// readRemains reads some batches while there is no majority. An accepted loss reads beyond the last
// batch many times, so this fails as soon as every member that can be reached has said that it has none.
func (l *Loglet) readRemains(t *loop.Task, p loglet.Placement, from, to loglet.Offset, limit time.Duration) (*pb.RangeResponse, error) {
	k, absent := keysOf(p), l.cluster.Absent(metastore.EtcdGeneration(p))
	found, err := persist(t, l, p, limit, func(ctx context.Context, c *etcd.Client) (*pb.RangeResponse, error) {
		return c.ReadRemains(ctx, []byte(k.batch(from)), []byte(k.batch(to)), absent)
	})
	if err == nil && len(found.Kvs) == 0 {
		err = errBeyondRemains
	}
	return found, err
}
