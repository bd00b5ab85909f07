package etcd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

var _ loglet.Lister = (*Loglet)(nil)

// Locations implements [loglet.Lister]. A location is a generation of the cluster.
func (l *Loglet) Locations() []string {
	if generation := l.cluster.Known(); generation != 0 {
		return []string{fmt.Sprint(generation)}
	}
	return nil
}

// List implements [loglet.Lister].
func (l *Loglet) List(t *loop.Task, location string) ([]loglet.Placement, error) {
	generation, err := strconv.ParseUint(location, 10, 64)
	if err != nil {
		return nil, err
	}
	found, err := l.read(t, metastore.EtcdPlacement(0, generation), &pb.RangeRequest{Key: []byte(keptPrefix), RangeEnd: etcd.PrefixEnd(keptPrefix)})
	if errors.Is(err, loglet.ErrCorrupt) {
		return nil, nil // That generation has retired, and only a node that was away still knows it.
	}
	var all []loglet.Placement
	for _, kept := range found.GetKvs() {
		if id, err := strconv.ParseUint(string(kept.Key[len(keptPrefix):]), 16, 64); err == nil {
			all = append(all, metastore.EtcdPlacement(id, generation))
		}
	}
	return all, err
}

// Inspect implements [loglet.Lister]. The appender starts a transaction only once it has reported
// the one before. So the commit point is where the last transaction begins, which the revisions show.
func (l *Loglet) Inspect(t *loop.Task, p loglet.Placement) (loglet.Extent, error) {
	k := keysOf(p)
	counted, failure := l.read(t, p, &pb.RangeRequest{Key: []byte(k.batches()), RangeEnd: etcd.PrefixEnd(k.batches()), CountOnly: true})
	tail := loglet.Offset(counted.GetCount())
	if tail == 0 {
		return loglet.Extent{}, failure
	}
	created := func(offset loglet.Offset) (int64, error) {
		found, err := l.read(t, p, &pb.RangeRequest{Key: []byte(k.batch(offset)), KeysOnly: true})
		if len(found.GetKvs()) == 0 {
			return 0, cmp.Or(err, errGone(p))
		}
		return found.Kvs[0].CreateRevision, nil
	}
	last, err := created(tail - 1)
	low, high := tail-min(tail, maxGroupBatches), tail-1
	for low < high && err == nil {
		var revision int64
		middle := (low + high) / 2
		if revision, err = created(middle); err == nil && revision < last {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return loglet.Extent{Tail: tail, Commit: low}, cmp.Or(failure, err)
}

var errNoMajority = errors.New("no majority of its members answers")

// read is linearizable while the cluster has a majority. Without one it returns what any member
// has, beside an error: the machines that took the metadata store with them may have been members too.
func (l *Loglet) read(t *loop.Task, p loglet.Placement, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	request.Serializable = !l.Holders(p).Majority
	found, err := persist(t, l, p, timeout, func(ctx context.Context, c *etcd.Client) (*pb.RangeResponse, error) {
		return c.Read(ctx, request, timeout/10)
	})
	if err == nil && request.Serializable {
		err = errNoMajority
	}
	return found, err
}
