// Package etcd is the simple, slow loglet: batches are keys in an etcd cluster,
// which is not the one that holds the metadata.
//
// A segment is these keys, under a prefix made of its placement's ID:
//
//	made              for ever: the ID has been used, so nothing makes the others again
//	data/kept         until the segment is deleted
//	data/open         until the segment is sealed
//	data/batch/OFFSET one for each batch
//
// A batch is written only once all before it are, so the keys are dense and their
// count is the tail. Every transaction is harmless to repeat, however late: it
// writes the same bytes under the same key, or finds its condition false.
package etcd

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/etcd"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// timeout bounds one request with its retries. It outlasts an election.
	timeout = 5 * time.Second

	// etcd's default limits are 128 operations and 1.5 MiB in a transaction.
	maxGroupBatches = 128
	maxGroupBytes   = 1<<20 + 256<<10

	// A read asks for few batches at first, and for more once it has seen their size.
	firstPage, maxPage = 4, 128
)

var errNoCluster = errors.New("the etcd loglet has no cluster: start one with `switchyard etcd`, and give its endpoints to every node with --etcd-loglet")

// Loglet implements [loglet.Loglet].
type Loglet struct {
	loop   *loop.Loop
	client *etcd.Client // nil if there are no endpoints
}

var _ loglet.Loglet = (*Loglet)(nil)

// New returns the loglet on the etcd cluster at endpoints, without waiting for
// a connection. With no endpoints, every use fails and says what to do. If secure is
// not nil, it makes the connections.
func New(l *loop.Loop, endpoints []string, secure etcd.Dialer) (*Loglet, error) {
	if len(endpoints) == 0 {
		return &Loglet{loop: l}, nil
	}
	client, err := etcd.NewClient(etcd.Data, nil, endpoints, secure)
	if err != nil {
		return nil, err
	}
	return &Loglet{loop: l, client: client}, nil
}

// Close releases the connections. It may be called from anywhere.
func (l *Loglet) Close() {
	if l.client != nil {
		l.client.Close()
	}
}

// keys names the keys of one placement.
type keys string

func keysOf(p loglet.Placement) keys { return keys(fmt.Sprintf("/switchyard-loglet/%016x/", p.ID)) }

func (k keys) made() string    { return string(k) + "made" }
func (k keys) data() string    { return string(k) + "data/" }
func (k keys) kept() string    { return k.data() + "kept" }
func (k keys) open() string    { return k.data() + "open" }
func (k keys) batches() string { return k.data() + "batch/" }

func (k keys) batch(offset loglet.Offset) string { return fmt.Sprintf("%s%016x", k.batches(), offset) }

func errGone(p loglet.Placement) error {
	return fmt.Errorf("%w: etcd does not hold %016x: it was deleted, or this is another etcd cluster", loglet.ErrSpoiled, p.ID)
}

// Place implements [loglet.Store]. The etcd cluster decides how many copies there are.
func (l *Loglet) Place(loglet.Request) (loglet.Placement, error) {
	if l.client == nil {
		return loglet.Placement{}, api.Errorf(api.Error_NO_SUCH_PROTOCOL, "%v", errNoCluster)
	}
	return loglet.Placement{ID: l.loop.NewID()}, nil
}

// Prepare implements [loglet.Loglet].
func (l *Loglet) Prepare(t *loop.Task, p loglet.Placement) error {
	k := keysOf(p)
	_, err := l.write(t, etcd.Absent(k.made()), etcd.Put(k.made(), nil), etcd.Put(k.kept(), nil), etcd.Put(k.open(), nil))
	return err
}

// CheckOpen implements [loglet.Loglet].
func (l *Loglet) CheckOpen(t *loop.Task, p loglet.Placement) error {
	found, err := l.read(t, &pb.RangeRequest{Key: []byte(keysOf(p).open()), CountOnly: true}, 0)
	if err == nil && found.Count == 0 {
		return loglet.ErrSealed
	}
	return err
}

// Seal implements [loglet.Loglet]. Every call returns the same tail.
func (l *Loglet) Seal(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	k := keysOf(p)
	sealed, err := l.write(t, etcd.Present(k.kept()), etcd.Delete(k.open()), etcd.CountPrefix(k.batches()))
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
		k       = keysOf(p)
		batches [][]byte
		size    int
	)
	for page := firstPage; ; {
		end := min(r.To, r.From+loglet.Offset(page))
		found, err := l.read(t, &pb.RangeRequest{Key: []byte(k.batch(r.From)), RangeEnd: []byte(k.batch(end))}, time.Duration(page)*time.Millisecond)
		if err != nil {
			return nil, err
		}
		if len(found.Kvs) == 0 {
			return nil, errGone(p)
		}
		for _, batch := range found.Kvs {
			batches, size, r.From = append(batches, batch.Value), size+len(batch.Value), r.From+1
			if size >= r.Limit || r.From == r.To {
				return batches, nil
			}
		}
		page = min(maxPage, 1+(r.Limit-size)/(size/len(batches)))
	}
}

// Fill implements [loglet.Store].
func (l *Loglet) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	k := keysOf(p)
	if _, err := l.write(t, etcd.Absent(k.made()), etcd.Put(k.made(), nil), etcd.Put(k.kept(), nil)); err != nil {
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
		n, ok, err := l.putGroup(t, k, k.kept(), next, batches)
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
// and defragments, which members started by `switchyard etcd` do within seconds.
func (l *Loglet) Delete(t *loop.Task, p loglet.Placement) error {
	k := keysOf(p)
	// A full etcd refuses any transaction that could write, so the usual case has none.
	deleted, err := l.write(t, etcd.Present(k.made()), etcd.DeletePrefix(k.data()))
	if err != nil || deleted.Succeeded {
		return err
	}
	_, err = l.write(t, nil, etcd.Put(k.made(), nil), etcd.DeletePrefix(k.data()))
	return err
}

// putGroup writes as many of the batches as fit in one transaction, from offset
// first on, provided that the key guard exists. It returns how many fit.
func (l *Loglet) putGroup(t *loop.Task, k keys, guard string, first loglet.Offset, batches [][]byte) (n int, guarded bool, err error) {
	var puts []*pb.RequestOp
	size := 0
	for i, batch := range batches[:min(len(batches), maxGroupBatches)] {
		if size += len(batch); size > maxGroupBytes && i > 0 {
			break
		}
		puts = append(puts, etcd.Put(k.batch(first+loglet.Offset(i)), batch))
	}
	written, err := l.write(t, etcd.Present(guard), puts...)
	return len(puts), written.GetSucceeded(), err
}

// write applies the operations if the condition holds, or is nil. It may do so more than once.
func (l *Loglet) write(t *loop.Task, condition *pb.Compare, operations ...*pb.RequestOp) (*pb.TxnResponse, error) {
	txn := &pb.TxnRequest{Success: operations}
	if condition != nil {
		txn.Compare = []*pb.Compare{condition}
	}
	return persist(t, l, func(ctx context.Context) (*pb.TxnResponse, error) { return l.client.Write(ctx, txn) })
}

func (l *Loglet) read(t *loop.Task, read *pb.RangeRequest, work time.Duration) (*pb.RangeResponse, error) {
	return persist(t, l, func(ctx context.Context) (*pb.RangeResponse, error) { return l.client.Read(ctx, read, work) })
}

// persist repeats a request until etcd answers it or the timeout has passed.
func persist[T any](t *loop.Task, l *Loglet, request func(context.Context) (*T, error)) (*T, error) {
	if l.client == nil {
		return nil, errNoCluster
	}
	backoff := loop.Backoff{Min: 2 * time.Millisecond, Max: 100 * time.Millisecond}
	for began := t.Now(); ; backoff.Wait(t) {
		answer, err := loop.Block(t, timeout, request)
		if err == nil {
			return answer, nil
		}
		if etcd.Refused(err) || t.Since(began) >= timeout {
			return nil, fmt.Errorf("the etcd loglet: %w", err)
		}
	}
}
