package grpcapi

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/loop"
)

// GetRevision implements [api.LogServer].
func (s *Server) GetRevision(ctx context.Context, _ *api.GetRevisionRequest) (*api.GetRevisionResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.GetRevisionResponse, error) {
		revision, err := s.Engine.Store.Revision(t)
		return &api.GetRevisionResponse{Revision: s.Engine.Store.ForClient(revision), ClusterId: s.Cluster, Principal: auth.From(ctx).Principal()}, err
	})
}

// write is [call] for what writes to the metadata store. If the store refuses that, the caller is told why.
func write[T any](ctx context.Context, s *Server, f func(*loop.Task) (T, error)) (T, error) {
	return call(ctx, s, func(t *loop.Task) (T, error) { return metastore.UnlessRefused(t, s.Engine.Store, f) })
}

// change is [write] for a change to the log or the node with a name, which does nothing if it comes late.
func change[T any](ctx context.Context, s *Server, kind metastore.ChangeKind, name string, a *api.Attempt, f func(*loop.Task) (T, error)) (T, error) {
	return write(ctx, s, func(t *loop.Task) (response T, err error) {
		attempt := metastore.Attempt{Kind: kind, Name: name, Since: s.Engine.Store.FromClient(a.GetRevision()), First: a.GetFirst()}
		err = s.Engine.Store.Attempt(t, attempt, func() error {
			response, err = f(t)
			return err
		})
		if err == nil && kind != metastore.Retirement { // That is how a majority is regained.
			err = s.Engine.Store.SaveMarks(t)
		}
		return response, err
	})
}
