// Package etcd is the simple, slow loglet: batches are keys in an etcd cluster,
// which the nodes embed, and which is not the one that holds the metadata.
//
// A segment is these keys, under a prefix made of its placement's ID:
//
//	made              for ever: the ID has been used, so nothing makes the others again
//	data/open         until the segment is sealed
//	data/batch/OFFSET one for each batch
//
// One more key, kept/ID, lasts until the segment is deleted. Those of all segments lie together, so that they can be listed.
//
// A batch is written only once all before it are, so the keys are dense and their
// count is the tail. Every transaction is harmless to repeat, however late: it
// writes the same bytes under the same key, or finds its condition false.
package etcd

import (
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// timeout bounds one request with its retries. It outlasts an election.
	timeout = 5 * time.Second
	// minorityTimeout takes its place for a read while no majority answers. That waits for no election: a member
	// has the batch or none has. Only repair takes the remaining members' word for the latter, and so ends sooner.
	minorityTimeout = 1500 * time.Millisecond
	// allDownTimeout is for a read while no member's node is up. It allows for one that has returned just now.
	allDownTimeout = 300 * time.Millisecond

	// etcd's default limit is 128 operations in a transaction.
	maxGroupBatches = 128
	// Every member keeps its last 600 transactions in memory, whatever their size, and in an overload all are full.
	maxGroupBytes = 576 << 10
	// swampedRate is how many bytes a second a segment takes while a member is swamped. To stop it would be to fail it.
	swampedRate = 2 << 20

	// A read asks for few batches at first, and for more once it has seen their size.
	firstPage, maxPage = 4, 128
)

// A Cluster is the etcd cluster that holds the batches. It is founded when it is first
// needed and retired when it no longer is, so there may be one generation after another.
type Cluster interface {
	// Generation returns the one on which new segments are placed.
	Generation() (uint64, error)
	// Known returns the generation that this node knows to exist, or zero. Unlike Generation, it founds none.
	Known() uint64
	// Client returns the way to a generation, or [loglet.ErrCorrupt] if that has retired.
	Client(generation uint64) (*etcd.Client, error)
	// Holders says which nodes run a generation's members.
	Holders(generation uint64) loglet.Holders
	// Absent lists the endpoints of a generation's members whose nodes are down.
	Absent(generation uint64) []string
	// Swamped reports whether some member holds too many entries in memory.
	Swamped() bool
}

// Loglet implements [loglet.Loglet].
type Loglet struct {
	loop    *loop.Loop
	cluster Cluster
}

var (
	_ loglet.Loglet        = (*Loglet)(nil)
	_ loglet.Limited       = (*Loglet)(nil)
	_ loglet.SelfRepairing = (*Loglet)(nil)
)

// New returns the loglet on a cluster.
func New(l *loop.Loop, cluster Cluster) *Loglet { return &Loglet{l, cluster} }

// Capacity implements [loglet.Limited]. Every byte goes through one Raft leader and into one
// file. The benchmarks have seen it take between 39 and 89 MB a second, so this is just below their worst.
func (l *Loglet) Capacity() loglet.Capacity {
	return loglet.Capacity{BytesPerSecond: 32 << 20, Bytes: embedded.Quota(etcd.Data)}
}

// Holders implements [loglet.SelfRepairing].
func (l *Loglet) Holders(p loglet.Placement) loglet.Holders {
	return l.cluster.Holders(metastore.EtcdGeneration(p))
}

// keys names the keys of one placement.
type keys string

const (
	keyPrefix  = "/switchyard-loglet/"
	keptPrefix = keyPrefix + "kept/"
)

func keysOf(p loglet.Placement) keys { return keysOfID(p.ID) }

func keysOfID(id uint64) keys { return keys(fmt.Sprintf("%s%016x/", keyPrefix, id)) }

func (k keys) made() string    { return string(k) + "made" }
func (k keys) data() string    { return string(k) + "data/" }
func (k keys) kept() string    { return keptPrefix + path.Base(string(k)) }
func (k keys) open() string    { return k.data() + "open" }
func (k keys) batches() string { return k.data() + "batch/" }

// id is the value of made and kept, so that damage to it in their names shows.
func (k keys) id() []byte { return []byte(path.Base(string(k))) }

func (k keys) batch(offset loglet.Offset) string { return fmt.Sprintf("%s%016x", k.batches(), offset) }

// beforeHole returns those of a range's keys that follow one another from an offset. Only damage leaves a hole.
func (k keys) beforeHole(found []*mvccpb.KeyValue, from loglet.Offset) []*mvccpb.KeyValue {
	for n := len(found); n > 0; n-- {
		if string(found[n-1].Key) == k.batch(from+loglet.Offset(n-1)) {
			return found[:n]
		}
	}
	return nil
}

func errGone(p loglet.Placement) error {
	return fmt.Errorf("%w: etcd does not hold %016x, so it must have been deleted", loglet.ErrCorrupt, p.ID)
}

// Place implements [loglet.Store]. The etcd cluster decides how many copies there are.
func (l *Loglet) Place(loglet.Request) (loglet.Placement, error) {
	generation, err := l.cluster.Generation()
	return metastore.EtcdPlacement(l.loop.NewID(), generation), err
}

// Prepare implements [loglet.Loglet].
func (l *Loglet) Prepare(t *loop.Task, p loglet.Placement) error {
	k := keysOf(p)
	_, err := l.write(t, p, etcd.Absent(k.made()), etcd.Put(k.made(), k.id()), etcd.Put(k.kept(), k.id()), etcd.Put(k.open(), nil))
	return err
}

// CheckOpen implements [loglet.Loglet].
func (l *Loglet) CheckOpen(t *loop.Task, p loglet.Placement) error {
	found, err := persist(t, l, p, timeout, func(ctx context.Context, c *etcd.Client) (*pb.RangeResponse, error) {
		return c.Read(ctx, &pb.RangeRequest{Key: []byte(keysOf(p).open()), CountOnly: true}, 0)
	})
	if err == nil && found.Count == 0 {
		return loglet.ErrSealed
	}
	return err
}

// Seal implements [loglet.Loglet]. Every call returns the same tail.
func (l *Loglet) Seal(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	k := keysOf(p)
	sealed, err := l.write(t, p, etcd.Present(k.kept()), etcd.Delete(k.open()), etcd.CountPrefix(k.batches()))
	if err != nil {
		return 0, err
	}
	if !sealed.Succeeded {
		return 0, errGone(p)
	}
	return loglet.Offset(sealed.Responses[1].GetResponseRange().Count), nil
}

// Read implements [loglet.Store].
func (l *Loglet) Read(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	var (
		batches [][]byte
		size    int
	)
	holders, forClient := l.Holders(p), r.Class == loglet.Follow || r.Class == loglet.History
	page, limit, majority := firstPage, timeout, holders.Majority
	if holders.AllDown {
		page, limit = 1, allDownTimeout
	} else if !majority {
		page, limit = 1, minorityTimeout
	}
	readPage := func(end loglet.Offset) (*pb.RangeResponse, error) {
		if !majority && r.Class == loglet.Repair {
			return l.readRemains(t, p, r.From, end, limit)
		}
		return l.readBatches(t, p, r.From, end, len(batches) == 0 && majority && !forClient, limit)
	}
	for {
		end := min(r.To, r.From+loglet.Offset(page))
		found, err := readPage(end)
		if err == nil {
			if found.Kvs = keysOf(p).beforeHole(found.Kvs, r.From); len(found.Kvs) == 0 {
				err = errGone(p)
			}
		}
		if err != nil && len(batches) > 0 {
			return batches, nil // The range may go beyond the last batch, as it does when a lost segment is salvaged.
		} else if err != nil {
			return nil, err
		}
		for _, batch := range found.Kvs {
			batches, size, r.From = append(batches, batch.Value), size+len(batch.Value), r.From+1
			if size >= r.Limit || r.From == r.To {
				return batches, nil
			}
		}
		if r.From < end {
			return batches, nil
		}
		page = min(maxPage, 1+(r.Limit-size)/(size/len(batches)))
	}
}

// Fill implements [loglet.Store].
func (l *Loglet) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	k := keysOf(p)
	if _, err := l.write(t, p, etcd.Absent(k.made()), etcd.Put(k.made(), k.id()), etcd.Put(k.kept(), k.id())); err != nil {
		return err
	}
	next, err := l.Seal(t, p)
	if err != nil {
		return err
	}
	for batches := [][]byte(nil); next < length; {
		if len(batches) == 0 {
			if batches, err = source(t, next, length); err != nil {
				return err
			}
		}
		if full := l.Holders(p).Full; full != "" {
			return fmt.Errorf("the etcd protocol is full (%s)", full)
		}
		n, ok, err := l.putGroup(t, p, k.kept(), next, batches)
		if err != nil {
			return err
		}
		if !ok {
			return errGone(p)
		}
		batches, next = batches[n:], next+loglet.Offset(n)
	}
	return nil
}

// Delete implements [loglet.Store]. The space returns when etcd next compacts
// and defragments, which takes longer the more it holds.
func (l *Loglet) Delete(t *loop.Task, p loglet.Placement) error {
	k := keysOf(p)
	// A full etcd refuses any transaction that could write, so the usual case has none.
	deleted, err := l.write(t, p, etcd.Present(k.made()), etcd.DeletePrefix(k.data()), etcd.Delete(k.kept()))
	if errors.Is(err, loglet.ErrCorrupt) {
		return nil // It went with its cluster.
	} else if err != nil || deleted.Succeeded {
		return err
	}
	_, err = l.write(t, p, nil, etcd.Put(k.made(), k.id()), etcd.DeletePrefix(k.data()), etcd.Delete(k.kept()))
	return err
}

// putGroup writes as many of the batches as fit in one transaction, from offset
// first on, provided that the key guard exists. It returns how many fit.
func (l *Loglet) putGroup(t *loop.Task, p loglet.Placement, guard string, first loglet.Offset, batches [][]byte) (n int, guarded bool, err error) {
	var puts []*pb.RequestOp
	k, size := keysOf(p), 0
	for i, batch := range batches[:min(len(batches), maxGroupBatches)] {
		if size+len(batch) > maxGroupBytes && i > 0 {
			break
		}
		size += len(batch)
		puts = append(puts, etcd.Put(k.batch(first+loglet.Offset(i)), batch))
	}
	if l.cluster.Swamped() {
		t.Sleep(time.Duration(size) * time.Second / swampedRate)
	}
	written, err := l.write(t, p, etcd.Present(guard), puts...)
	return len(puts), written.GetSucceeded(), err
}

// write applies the operations if the condition holds, or is nil. It may do so more than once.
func (l *Loglet) write(t *loop.Task, p loglet.Placement, condition *pb.Compare, operations ...*pb.RequestOp) (*pb.TxnResponse, error) {
	txn := &pb.TxnRequest{Success: operations}
	if condition != nil {
		txn.Compare = []*pb.Compare{condition}
	}
	return persist(t, l, p, timeout, func(ctx context.Context, c *etcd.Client) (*pb.TxnResponse, error) { return c.Write(ctx, txn) })
}

// readBatches needs no majority. A batch never changes, so any member that has it will do, even
// the last one left. Only that there is no such batch takes a majority to say.
//
// But a member that is behind still has the batches of a segment whose Delete has returned.
// So the first page of a Read is linearizable, unless no majority answers. A client's is not either: it asks
// only for committed batches, concludes nothing from their being there, and would wait for the members' syncs at every page.
func (l *Loglet) readBatches(t *loop.Task, p loglet.Placement, from, to loglet.Offset, linearizable bool, limit time.Duration) (*pb.RangeResponse, error) {
	k, work := keysOf(p), time.Duration(to-from)*time.Millisecond
	return persist(t, l, p, limit, func(ctx context.Context, c *etcd.Client) (*pb.RangeResponse, error) {
		page := &pb.RangeRequest{Key: []byte(k.batch(from)), RangeEnd: []byte(k.batch(to))}
		if linearizable {
			if found, err := c.Read(ctx, page, work); err == nil {
				return found, nil
			}
		}
		return c.ReadImmutable(ctx, page.Key, page.RangeEnd, work)
	})
}

// persist repeats a request until the placement's cluster answers it or the timeout has passed.
func persist[T any](t *loop.Task, l *Loglet, p loglet.Placement, timeout time.Duration, request func(context.Context, *etcd.Client) (*T, error)) (*T, error) {
	backoff := loop.Backoff{Min: 2 * time.Millisecond, Max: 100 * time.Millisecond}
	for began := t.Now(); ; backoff.Wait(t) {
		var answer *T
		client, err := l.cluster.Client(metastore.EtcdGeneration(p))
		limit := timeout
		if err == nil {
			limit = client.Slowdown.Stretch(timeout)
			answer, err = loop.Block(t, limit, func(ctx context.Context) (*T, error) { return request(ctx, client) })
		}
		if err == nil {
			return answer, nil
		}
		if etcd.Refused(err) || errors.Is(err, loglet.ErrCorrupt) || t.Since(began) >= limit {
			return nil, fmt.Errorf("the etcd protocol: %w", err)
		}
	}
}
