package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// firstPage is how many keys a range reads before it knows how long it is.
	firstPage = 256
	// workPerKey is a generous guess at the time to read one key.
	workPerKey = 20 * time.Microsecond
	// commitTimeout ends a commit that was dropped with no sign of trouble.
	commitTimeout = 2 * time.Second
	// unbounded is the timeout of a call that knows by itself when to give up.
	unbounded = time.Hour
)

// KV is the metadata store on the keys of an etcd cluster that have a prefix.
//
// Range and Watch ride out an election and the loss of a member. Commit fails
// then, at the moment when another would succeed. With no majority, every call
// fails in about a second.
type KV struct {
	client   *Client
	prefix   string
	requests atomic.Uint64
	refusal  atomic.Pointer[metastore.Refusal]
}

var _ metastore.KV = (*KV)(nil)

// NewKV returns a store that uses local, if it is not nil, and the client ports
// at endpoints. It does not wait for a connection.
func NewKV(local Local, endpoints []string, prefix string, secure Dialer) (*KV, error) {
	return NewKVOf(nil, local, endpoints, prefix, secure)
}

// NewKVOf is [NewKV] for just one cluster, whatever else may answer at the endpoints.
func NewKVOf(identity *Identity, local Local, endpoints []string, prefix string, secure Dialer) (*KV, error) {
	if prefix == "" {
		return nil, errors.New("the metadata store needs a prefix for its keys")
	}
	client, err := newClient(Metadata, identity, local, endpoints, secure)
	if err != nil {
		return nil, err
	}
	client.keyPrefix = prefix
	client.CheckWith(CheckMetadata, false)
	return &KV{client: client, prefix: prefix}, nil
}

// Client is the store's way to its cluster.
func (kv *KV) Client() *Client { return kv.client }

// Leader names the store's leader, or is empty if no majority answers. It blocks.
func (kv *KV) Leader(ctx context.Context) string { return kv.client.Leader(ctx) }

// Requests counts the calls of Range, Commit and Watch.
func (kv *KV) Requests() uint64 { return kv.requests.Load() }

// Close fails the calls in progress. It leaves the local member running.
func (kv *KV) Close() { kv.client.Close() }

// Range implements [metastore.KV].
func (kv *KV) Range(t *loop.Task, prefix string, since metastore.Revision) ([]metastore.Pair, metastore.Revision, error) {
	kv.requests.Add(1)
	all, err := loop.Block(t, unbounded, func(ctx context.Context) (*pb.RangeResponse, error) {
		return kv.readAll(ctx, kv.prefix+prefix, int64(since))
	})
	if err != nil {
		return nil, 0, fmt.Errorf("reading the metadata store: %w", kv.explain(t, err))
	}
	var pairs []metastore.Pair
	for _, found := range all.Kvs {
		if pair := kv.pair(found); pair.Revision > since {
			pairs = append(pairs, pair)
		}
	}
	return pairs, metastore.Revision(all.Header.Revision), nil
}

// RangeAny implements [metastore.Remnant].
func (kv *KV) RangeAny(t *loop.Task, prefix string) (pairs []metastore.Pair, _ error) {
	prefix = kv.prefix + prefix
	all, err := loop.Block(t, unbounded, func(ctx context.Context) (*pb.RangeResponse, error) {
		return kv.client.Read(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: PrefixEnd(prefix), Serializable: true}, 100*time.Millisecond)
	})
	for _, found := range all.GetKvs() {
		pairs = append(pairs, kv.pair(found))
	}
	return pairs, err
}

// readAll reads one page and then, knowing how long to wait for it, the rest at
// the same revision. The first page is not filtered by since, because etcd would
// load the whole range to do that.
func (kv *KV) readAll(ctx context.Context, prefix string, since int64) (*pb.RangeResponse, error) {
	end := PrefixEnd(prefix)
	all, err := kv.client.Read(ctx, &pb.RangeRequest{Key: []byte(prefix), RangeEnd: end, Limit: firstPage}, 0)
	if err != nil || !all.More {
		return all, err
	}
	rest, err := kv.client.Read(ctx, &pb.RangeRequest{
		Key:            []byte(string(all.Kvs[len(all.Kvs)-1].Key) + "\x00"),
		RangeEnd:       end,
		Revision:       all.Header.Revision,
		MinModRevision: since + 1,
	}, time.Duration(all.Count)*workPerKey)
	all.Kvs = append(all.Kvs, rest.GetKvs()...)
	return all, err
}

// Commit implements [metastore.KV].
func (kv *KV) Commit(t *loop.Task, txn metastore.Txn) (metastore.Revision, error) {
	kv.requests.Add(1)
	guard := kv.client.guard.Load()
	request := &pb.TxnRequest{Compare: guard.conditions(guard.marks())}
	for _, pair := range txn.If {
		request.Compare = append(request.Compare, WrittenAt(kv.prefix+pair.Key, int64(pair.Revision)))
	}
	for _, pair := range txn.Then {
		if pair.Value == nil {
			request.Success = append(request.Success, Delete(kv.prefix+pair.Key))
		} else {
			request.Success = append(request.Success, Put(kv.prefix+pair.Key, kv.stored(pair)))
		}
	}
	response, err := loop.Block(t, kv.client.Slowdown.Allow(commitTimeout), func(ctx context.Context) (*pb.TxnResponse, error) {
		return kv.client.Write(ctx, request)
	})
	if err != nil {
		return 0, fmt.Errorf("writing to the metadata store: %w", kv.explain(t, err))
	}
	if !response.Succeeded && len(txn.If) == 0 {
		return 0, fmt.Errorf("writing to the metadata store: %w", errUnexpected)
	} else if !response.Succeeded {
		return 0, nil // If it was an expectation that failed, the read that follows says so.
	}
	for _, pair := range txn.Then {
		if pair.Value != nil {
			kv.refusal.Store(nil) // A deletion would prove nothing: a full etcd takes those.
			guard.saw(Mark{Key: pair.Key, Revision: response.Header.Revision})
		}
	}
	return metastore.Revision(response.Header.Revision), nil
}

// runsAtOnce is how many of a watch's responses may wait for the loop, which takes them all in one turn. A turn of a busy loop takes
// milliseconds. With one response for each, the mirror would fall behind during a storm of handovers, all of which wait for it.
const runsAtOnce = 64

// Watch implements [metastore.KV].
func (kv *KV) Watch(t *loop.Task, since metastore.Revision, apply func([]metastore.Pair) error) error {
	kv.requests.Add(1)
	runs := make(chan []*mvccpb.Event, runsAtOnce)
	watching, stop := context.WithCancelCause(context.Background())
	defer stop(nil)
	t.Offload(func(context.Context) { stop(kv.client.watch(watching, kv.prefix, int64(since), runs)) }, func() {})
	for {
		events, err := loop.Block(t, unbounded, func(ctx context.Context) ([]*mvccpb.Event, error) {
			select {
			case events := <-runs:
				events = slices.Clip(events) // An embedded member's response is not ours to append to.
				for range len(runs) {
					events = append(events, <-runs...)
				}
				return events, nil
			case <-watching.Done():
				return nil, context.Cause(watching)
			case <-ctx.Done():
				return nil, nil
			}
		})
		if err != nil {
			return fmt.Errorf("watching the metadata store: %w", err)
		}
		var txn []metastore.Pair
		for i, event := range events {
			if kv.client.guard.Load().disowns(event.Kv) {
				return fmt.Errorf("watching the metadata store: %w", errUnexpected)
			}
			txn = append(txn, kv.pair(event.Kv))
			if i+1 == len(events) || events[i+1].Kv.ModRevision != event.Kv.ModRevision {
				if err := apply(txn); err != nil {
					return err
				}
				txn = nil
			}
		}
	}
}

// pair converts what has been read, and takes it for a mark.
func (kv *KV) pair(found *mvccpb.KeyValue) metastore.Pair {
	pair := metastore.Pair{Key: string(found.Key[len(kv.prefix):]), Revision: metastore.Revision(found.ModRevision)}
	if len(found.Value) > 0 {
		pair.Value, _ = splitSum(found.Value)
		kv.client.guard.Load().saw(Mark{pair.Key, found.ModRevision, found.Version})
	}
	return pair
}
