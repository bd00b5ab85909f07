package grpcapi

import (
	"context"
	"crypto/sha256"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/loop"
)

// GetRevision implements [api.LogServer].
func (s *Server) GetRevision(ctx context.Context, req *api.GetRevisionRequest) (*api.GetRevisionResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.GetRevisionResponse, error) {
		if err := s.loadMirror(t); err != nil {
			return nil, err
		}
		var lapses *uint64
		revision, err := s.Engine.Store.Revision(t)
		if err == nil && req.WithLapses {
			lapses, err = s.lapses(ctx, t)
		}
		return &api.GetRevisionResponse{
			Revision: s.Engine.Store.ForClient(revision), ClusterId: s.Cluster, Principal: auth.From(ctx).Principal(),
			ClusterVersion: uint32(s.Engine.Store.ClusterVersion()), Lapses: lapses,
		}, err
	})
}

// write is [call] for what writes to the metadata store. If the store refuses that, the caller is told why.
func write[T any](ctx context.Context, s *Server, f func(*loop.Task) (T, error)) (T, error) {
	return call(ctx, s, func(t *loop.Task) (T, error) { return metastore.UnlessRefused(t, s.Engine.Store, f) })
}

// loadMirror comes before a revision is given to a client or taken from one, since that depends on the store's restoration.
func (s *Server) loadMirror(t *loop.Task) error {
	if s.Engine.Store.Loaded() {
		return nil
	}
	return s.Engine.Store.Sync(t)
}

// A changeRequest is the message of a change.
type changeRequest interface {
	proto.Message
	GetAttempt() *api.Attempt
}

// A step is what a change does on the loop.
type step[T any] func(*loop.Task) (T, error)

// change is [write] for a change to the log or the node with a name, which does nothing if it comes late. If another
// attempt has made the change, again gives the answer. It is nil if that attempt may have left the change half done.
func change[T any](ctx context.Context, s *Server, kind metastore.ChangeKind, name string, req changeRequest, again, f step[T]) (T, error) {
	if req.GetAttempt().GetRevision() == 0 && destructive(req) {
		return *new(T), errNoRevision
	}
	attempt := metastore.Attempt{Kind: kind, Name: name, ID: changeID(req), Principal: auth.From(ctx).Principal()}
	if cursor, ok := req.(interface{ GetName() string }); ok {
		attempt.Cursor = cursor.GetName()
	}
	return write(ctx, s, func(t *loop.Task) (response T, err error) {
		if err := s.loadMirror(t); err != nil {
			return response, err
		}
		run := func(f step[T]) func() error {
			return func() (err error) {
				response, err = f(t)
				return err
			}
		}
		attempt.Since = s.Engine.Store.FromClient(req.GetAttempt().GetRevision())
		if again != nil && hasID(req) { // Without an ID, a request that is alike may be another caller's.
			attempt.Again = run(again)
		}
		err = s.Engine.Store.Attempt(t, attempt, run(f))
		if err == nil && kind != metastore.Retirement { // That is how a majority is regained.
			err = s.Engine.Store.SaveMarks(t)
		}
		return response, err
	})
}

// whenReady is [metastore.Store.WhenReady] for a call to the log with a name, or to the cluster. It passes any that has no revision.
func (s *Server) whenReady(ctx context.Context, kind metastore.ChangeKind, name string, attempt *api.Attempt, ready func(*loop.Task) error) error {
	if attempt.GetRevision() == 0 {
		return nil
	}
	_, err := write(ctx, s, func(t *loop.Task) (none struct{}, _ error) {
		if err := s.loadMirror(t); err != nil {
			return none, err
		}
		store := s.Engine.Store
		return none, store.WhenReady(t, metastore.Attempt{Kind: kind, Name: name, Since: store.FromClient(attempt.Revision)}, func() error { return ready(t) })
	})
	return err
}

// done answers again for a change that is complete once it is in the store, and has an empty response.
func done[T any](*loop.Task) (*T, error) { return new(T), nil }

// recorded is [done] for a change to a log that is acknowledged only once a restore would keep it.
func recorded[T any](s *Server, log engine.Ref) step[*T] {
	return func(t *loop.Task) (*T, error) {
		_, err := s.Engine.RecordLatest(t, log)
		return new(T), err
	}
}

var errNoRevision = api.Errorf(api.Error_INVALID, "this change needs a revision, so that a delayed copy of the request cannot destroy entries: "+
	"take it from GET /v1/revision and add ?revision=N, or with gRPC take it from GetRevision and set attempt.revision")

// destructive reports whether a late copy of a request could destroy entries.
func destructive(req changeRequest) bool {
	switch req := req.(type) {
	case *api.TrimRequest, *api.DeleteLogRequest, *api.DeleteCursorRequest, *api.SetPolicyRequest, *api.AcceptLossRequest:
		return true
	case *api.TakeArchivesRequest:
		return req.Confirmed
	case *api.PurgeArchivesRequest:
		return req.Confirmed
	}
	return false
}

// hasID reports whether a request has a random number that no other caller's has.
func hasID(req changeRequest) bool {
	older, ok := req.(interface{ GetRequestId() uint64 })
	return req.GetAttempt().GetId() != 0 || ok && older.GetRequestId() != 0
}

// changeID is the client's ID for a change. Failing that it is a digest of the request and its revision, which every copy shares.
func changeID(req changeRequest) uint64 {
	if a := req.GetAttempt(); a.GetId() != 0 || a.GetRevision() == 0 {
		return a.GetId()
	}
	alike := proto.CloneOf(req)
	alike.GetAttempt().First = false
	encoded, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(proto.MessageName(req)), alike)
	sum := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(sum[:]) | 1
}
