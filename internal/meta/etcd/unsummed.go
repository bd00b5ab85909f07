package etcd

import (
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// Unsummed reports whether a value of the metadata store has no checksum, as those that 0.1.0 wrote have not.
func Unsummed(stored []byte) bool {
	_, sum := splitSum(stored)
	return sum == nil
}

// Unsummed implements [metastore.Upgradable].
func (kv *KV) Unsummed(t *loop.Task, from string) (pairs []metastore.Pair, next string, _ error) {
	read := &pb.RangeRequest{Key: []byte(kv.prefix + from), RangeEnd: PrefixEnd(kv.prefix), Limit: firstPage}
	page, err := loop.Block(t, unbounded, func(ctx context.Context) (*pb.RangeResponse, error) { return kv.client.readAgreed(ctx, read) })
	if err != nil {
		return nil, "", err
	}
	for _, found := range page.Kvs {
		pair := kv.pair(found)
		if Unsummed(found.Value) {
			pairs = append(pairs, pair)
		}
		if page.More {
			next = pair.Key + "\x00"
		}
	}
	return pairs, next, nil
}

// readAgreed returns the answer that a majority of the voters give. It condemns the local member if that gives another.
func (c *Client) readAgreed(ctx context.Context, read *pb.RangeRequest) (*pb.RangeResponse, error) {
	o := c.probe(ctx, c.routes())
	if o.err != nil {
		return nil, o.err
	}
	read.Revision, read.Serializable = o.answer.Header.Revision, true
	list, err := ask(ctx, o.route, func(ctx context.Context, r *route) (*pb.MemberListResponse, error) {
		return r.cluster.MemberList(ctx, &pb.MemberListRequest{})
	})
	if err != nil {
		return nil, err
	}
	voters := slices.DeleteFunc(list.Members, func(m *pb.Member) bool { return m.IsLearner })

	answers, local := map[uint64]*pb.RangeResponse{}, Local(nil)
	for _, r := range c.routes() {
		answer, err := ask(ctx, r, func(ctx context.Context, r *route) (*pb.RangeResponse, error) { return r.kv.Range(ctx, read) })
		if err == nil {
			answers[answer.Header.MemberId] = answer
		} else if r.member != nil {
			return nil, err // It is behind, and must not miss the comparison.
		}
		if r.member != nil {
			local = r.member
		}
	}
	alike := func(a, b *pb.RangeResponse) bool {
		return slices.EqualFunc(a.GetKvs(), b.GetKvs(), func(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) })
	}
	for _, answer := range answers {
		others := slices.DeleteFunc(slices.Clone(voters), func(m *pb.Member) bool { return answers[m.ID] != nil && alike(answers[m.ID], answer) })
		if 2*len(others) < len(voters) {
			if local != nil && !alike(answers[local.ID()], answer) {
				local.Condemn(errors.New("it differs from most members"))
			}
			return answer, nil
		}
	}
	return nil, errors.New("no majority of the members give the same answer")
}

// ask gives one member a while to answer.
func ask[T any](ctx context.Context, r *route, question request[T]) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, Silence)
	defer cancel()
	return question.on(ctx, r)
}
