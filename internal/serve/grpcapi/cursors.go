package grpcapi

import (
	"cmp"
	"context"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/controller"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/cursors"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// maxListedCursors keeps a chain within one message, however long its cursors' names.
const maxListedCursors = 16 << 10

// Identify implements [api.LogServer]. A client calls it before each change to a cursor, so it goes in rounds too.
func (s *Server) Identify(ctx context.Context, req *api.IdentifyRequest) (*api.IdentifyResponse, error) {
	if err := checkLogName(req.Log); err != nil {
		return nil, err
	}
	found, err := s.lookups.call(ctx, cmp.Or(auth.From(ctx).Principal(), req.Log), engine.Ref{Name: req.Log})
	if err = cmp.Or(err, found.Err); err != nil {
		return nil, public(err)
	}
	return &api.IdentifyResponse{LogId: found.Chain.ID}, nil
}

// checkLogName keeps a name that the store would refuse from holding up a whole round.
func checkLogName(name string) error {
	if controller.CheckName("log", name) != nil {
		return api.Errorf(api.Error_NO_SUCH_LOG, "there is no log %.200q", name)
	}
	return nil
}

func (s *Server) lookUp(ctx context.Context, refs []engine.Ref) ([]engine.Lookup, error) {
	found, err := call(ctx, s, func(t *loop.Task) (map[engine.Ref]engine.Lookup, error) { return s.Engine.LookUp(t, refs), nil })
	answers := make([]engine.Lookup, len(refs))
	for i, ref := range refs {
		answers[i] = found[ref]
	}
	return answers, err
}

// SetCursor implements [api.LogServer].
func (s *Server) SetCursor(ctx context.Context, req *api.SetCursorRequest) (*api.SetCursorResponse, error) {
	return &api.SetCursorResponse{}, s.changeCursor(ctx, engine.CursorChange{Log: ref(req), Name: req.Name, Position: batch.Position(req.Position)})
}

// DeleteCursor implements [api.LogServer].
func (s *Server) DeleteCursor(ctx context.Context, req *api.DeleteCursorRequest) (*api.DeleteCursorResponse, error) {
	return &api.DeleteCursorResponse{}, s.changeCursor(ctx, engine.CursorChange{Log: ref(req), Name: req.Name, Delete: true})
}

func (s *Server) changeCursor(ctx context.Context, change engine.CursorChange) error {
	if err := cmp.Or(ownCursor(ctx, change.Log.Name, change.Name), controller.CheckName("cursor", change.Name), checkLogName(change.Log.Name)); err != nil {
		return err
	}
	failure, err := s.cursorChanges.call(ctx, cmp.Or(auth.From(ctx).Principal(), cursors.Owner(change.Name)), change)
	return public(cmp.Or(err, failure))
}

func (s *Server) changeCursors(ctx context.Context, changes []engine.CursorChange) ([]error, error) {
	return call(ctx, s, func(t *loop.Task) ([]error, error) { return s.Engine.ChangeCursors(t, changes), nil })
}

// listCursors adds a log's slowest cursors to its chain.
func (s *Server) listCursors(log uint64, prefix string, response *api.GetChainResponse) {
	all := s.Engine.Store.Cursors.Of(log, prefix)
	response.Cursors, response.CursorCount = map[string]uint64{}, uint64(len(all))
	for _, c := range all[:min(len(all), maxListedCursors)] {
		response.Cursors[c.Name] = uint64(c.Position)
	}
}
