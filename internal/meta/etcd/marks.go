package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// An etcd can go back: it is restored from a snapshot, or a member votes from an old disk. A node that believed
// it would follow an old chain, and give the positions of the later segments again. So a node keeps marks, which
// are the latest writes that it has seen, and makes each request depend on the store's still having them.
//
// The store's own revision would not do. Others who share the etcd raise it, and so does 'etcdutl --bump-revision'.

// A Mark is a write to a key that is never deleted.
type Mark struct {
	Key      string `json:"key"`
	Revision int64  `json:"revision"`
	// Writes is at least how often the key had been written by then.
	Writes int64 `json:"writes"`
}

// Marks has the latest mark of each [metastore.KindOf] key. It is replaced, never modified.
type Marks map[string]Mark

// Cover reports whether each of some other marks is among these, or before them.
func (m Marks) Cover(others Marks) bool {
	for kind, other := range others {
		if m[kind].Revision < other.Revision {
			return false
		}
	}
	return true
}

// Expectations are what a store must hold to be believed.
type Expectations struct {
	// Identity, unless it has no key, is a pair that only this cluster's store has.
	Identity metastore.Pair
	Marks    Marks
	// Advanced is called on the loop when there are later marks. WentBack is called on any goroutine when a majority of the store lacks one.
	Advanced func()
	WentBack func(error)
}

// Expect makes every later request fail at a store that is another cluster's, or has gone back.
func (kv *KV) Expect(e Expectations) { kv.client.guard.Store(&guard{prefix: kv.prefix, expected: e}) }

// Marks returns the latest, for the Expectations of the node's next start.
func (kv *KV) Marks() Marks { return kv.client.guard.Load().marks() }

// Latest is [KV.Marks] for [metastore.Marks].
func (kv *KV) Latest() (pairs []metastore.Pair) {
	for _, mark := range kv.Marks() {
		pairs = append(pairs, metastore.Pair{Key: mark.Key, Revision: metastore.Revision(mark.Revision)})
	}
	return pairs
}

// Note takes committed writes for marks.
func (kv *KV) Note(pairs []metastore.Pair) {
	for _, pair := range pairs {
		kv.client.guard.Load().saw(Mark{Key: pair.Key, Revision: int64(pair.Revision)})
	}
}

// embedded reports whether the store is the nodes' own, which is told from others by its members.
func (e *Expectations) embedded() bool { return e.Identity.Key == "" }

// A guard holds a client's requests to its expectations. A nil one has none.
type guard struct {
	prefix string

	mu       sync.Mutex // for expected.Marks and lacking
	expected Expectations
	// lacking has the IDs of the members that have lacked a mark.
	lacking []uint64
}

func (g *guard) marks() Marks {
	if g == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.expected.Marks
}

// saw takes note of a committed write.
func (g *guard) saw(mark Mark) {
	kind := metastore.KindOf(mark.Key)
	if g == nil || kind == "" {
		return
	}
	g.mu.Lock()
	old := g.expected.Marks[kind]
	if old.Key == mark.Key {
		mark.Writes = max(mark.Writes, old.Writes) // The answer to a commit does not say.
	}
	later := mark.Revision > old.Revision || mark.Revision == old.Revision && mark.Key == old.Key && mark.Writes > old.Writes
	if later {
		marks := Marks{}
		maps.Copy(marks, g.expected.Marks)
		marks[kind], g.expected.Marks = mark, marks
	}
	g.mu.Unlock()
	if later {
		g.expected.Advanced()
	}
}

// conditions hold at a store that is ours and has all of the marks. There are at most six, which leaves
// a transaction of the store its own within etcd's limit.
func (g *guard) conditions(marks Marks) (all []*pb.Compare) {
	if g == nil {
		return nil
	}
	if id := g.expected.Identity; id.Key != "" {
		all = append(all, &pb.Compare{Key: []byte(g.prefix + id.Key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: id.Value}})
	}
	for kind, m := range marks {
		key := []byte(g.prefix + m.Key)
		all = append(all, &pb.Compare{Key: key, Target: pb.Compare_MOD, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_ModRevision{ModRevision: m.Revision - 1}})
		if kind == metastore.ChainKind && !g.expected.embedded() {
			// A node that knows no better may have written the key again, at a later revision. An embedded
			// member's disk is vouched for instead, since no scrub can check its count of a key's writes.
			all = append(all, &pb.Compare{Key: key, Target: pb.Compare_VERSION, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Version{Version: m.Writes - 1}})
		}
	}
	return all
}

// disowns reports whether a write, or a deletion, takes the store's identity away, as a restore into an operator's etcd does.
// A watch is one request, so it was held to the conditions only when it began.
func (g *guard) disowns(written *mvccpb.KeyValue) bool {
	return g != nil && !g.expected.embedded() && string(written.Key) == g.prefix+g.expected.Identity.Key && !bytes.Equal(written.Value, g.expected.Identity.Value)
}

// read makes a read by way of r, if the conditions hold. One that is not linearizable may be behind the marks.
func (g *guard) read(ctx context.Context, r *route, read *pb.RangeRequest) (*pb.RangeResponse, error) {
	var marks Marks
	if !read.Serializable {
		marks = g.marks()
	}
	conditions := g.conditions(marks)
	if len(conditions) == 0 {
		return r.kv.Range(ctx, read)
	}
	answer, err := r.kv.Txn(ctx, &pb.TxnRequest{Compare: conditions, Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}})
	if err != nil {
		return nil, err
	}
	if !answer.Succeeded {
		return nil, g.diagnose(ctx, r, answer.Header, marks)
	}
	found := answer.Responses[0].GetResponseRange()
	found.Header = answer.Header
	return found, nil
}

var errUnexpected = errors.New("the store is another cluster's, or lacks a write that this node has seen")

// diagnose says why the conditions did not hold for a read.
func (g *guard) diagnose(ctx context.Context, r *route, header *pb.ResponseHeader, marks Marks) error {
	if err := r.only.check(r, header); err != nil {
		return err
	}
	if id := g.expected.Identity; id.Key != "" {
		found, err := r.kv.Range(ctx, &pb.RangeRequest{Key: []byte(g.prefix + id.Key)})
		if err != nil {
			return err
		}
		if len(found.Kvs) == 0 || !bytes.Equal(found.Kvs[0].Value, id.Value) {
			return fmt.Errorf("the etcd at %s does not hold this cluster's metadata", r.endpoint)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(marks)) {
		// The verdict stops the node, so it is asked for by way of the Raft log. The key to delete does not exist.
		answer, err := r.kv.Txn(ctx, &pb.TxnRequest{Compare: g.conditions(Marks{kind: marks[kind]}), Success: []*pb.RequestOp{Delete(g.prefix)}})
		if err != nil {
			return err
		}
		if !answer.Succeeded && r.only.check(r, answer.Header) == nil {
			err := fmt.Errorf("the metadata store has gone back: it lacks the write of %s at revision %d, which this node has seen", marks[kind].Key, marks[kind].Revision)
			if g.settled(ctx, r, answer.Header.MemberId) {
				g.expected.WentBack(err)
			}
			return err
		}
	}
	return errUnexpected
}

// settled notes that a member lacks a mark, and reports whether the store does. Each member judges a transaction's conditions
// by its own database, which may be damaged. Only an embedded one is then replaced, so one of an operator's speaks for all.
func (g *guard) settled(ctx context.Context, r *route, member uint64) bool {
	if !g.expected.embedded() {
		return true
	}
	if r.member != nil {
		r.member.Condemn(errors.New("it lacks a write that the cluster has committed"))
	}
	list, err := r.cluster.MemberList(ctx, &pb.MemberListRequest{})
	g.mu.Lock()
	defer g.mu.Unlock()
	if !slices.Contains(g.lacking, member) {
		g.lacking = append(g.lacking, member)
	}
	voters, lacking := 0, 0
	for _, m := range list.GetMembers() {
		if !m.IsLearner {
			voters++
			if slices.Contains(g.lacking, m.ID) {
				lacking++
			}
		}
	}
	return err == nil && 2*lacking > voters
}
