package client

import (
	"context"
	"math/rand/v2"

	"github.com/switchyard-log/switchyard/api"
)

// A Log is a handle on one log. Positions are dense from 0, ranges are
// half-open, and the tail is the first unwritten position.
type Log struct {
	client *Client
	name   string
	shared func() *Writer
	checks tailChecks

	readRetries, appendRetries retryBudget
}

// Name returns the log's name.
func (l *Log) Name() string { return l.name }

// Append appends the entries as one atomic batch, and returns the position of
// the first once they are durable. It is [Writer.Append] on an [Independent] writer
// that all callers share, so concurrent appends travel together.
func (l *Log) Append(ctx context.Context, entries ...[]byte) (uint64, error) {
	return l.shared().Append(ctx, Batch{Entries: entries})
}

// changeLog is [change] for a call that must reach only the log that has the name now.
func changeLog[T any](ctx context.Context, l *Log, call func(ctx context.Context, to *conn, id uint64) (T, error)) (T, error) {
	type identity struct {
		id   uint64
		from *conn
	}
	found, err := query(ctx, l.client, func(ctx context.Context, to *conn) (identity, error) {
		response, err := api.NewLogClient(to).Identify(ctx, &api.IdentifyRequest{Log: l.name})
		return identity{response.GetLogId(), to}, err
	})
	if err != nil {
		return *new(T), err
	}
	return changeAfter(ctx, l.client, found.from, func(ctx context.Context, to *conn) (T, error) { return call(ctx, to, found.id) })
}

// Trim discards the entries before a position, and returns the trim point. That
// is lower than asked if a cursor holds it back; the rest of the trim then
// follows as the cursor moves.
func (l *Log) Trim(ctx context.Context, before uint64) (trimPoint uint64, err error) {
	response, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64) (*api.TrimResponse, error) {
		return api.NewLogClient(to).Trim(ctx, &api.TrimRequest{Log: l.name, LogId: id, Before: before})
	})
	return response.GetTrimPoint(), err
}

// CancelTrim withdraws what cursors still hold back of all earlier calls of [Log.Trim], and
// returns the trim point. What has been trimmed already is gone.
func (l *Log) CancelTrim(ctx context.Context) (trimPoint uint64, err error) {
	response, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64) (*api.TrimResponse, error) {
		return api.NewLogClient(to).Trim(ctx, &api.TrimRequest{Log: l.name, LogId: id, Cancel: true})
	})
	return response.GetTrimPoint(), err
}

// ResetFence ends a generation of the log's fence, unless that has ended already, and returns
// the generation that the log is in. The next one starts at the given fence, and shuts out
// every batch of the earlier ones. It is the way back from a fence that was raised by mistake.
func (l *Log) ResetFence(ctx context.Context, generation, fence uint64) (uint64, error) {
	response, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64) (*api.ResetFenceResponse, error) {
		return api.NewLogClient(to).ResetFence(ctx, &api.ResetFenceRequest{Log: l.name, LogId: id, Generation: generation, Fence: fence})
	})
	return response.GetGeneration(), err
}

// SetCursor creates or moves a named cursor. No trim passes it.
func (l *Log) SetCursor(ctx context.Context, name string, position uint64) error {
	_, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64) (*api.SetCursorResponse, error) {
		return api.NewLogClient(to).SetCursor(ctx, &api.SetCursorRequest{Log: l.name, LogId: id, Name: name, Position: position})
	})
	return err
}

// DeleteCursor removes a cursor, if it exists.
func (l *Log) DeleteCursor(ctx context.Context, name string) error {
	_, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64) (*api.DeleteCursorResponse, error) {
		return api.NewLogClient(to).DeleteCursor(ctx, &api.DeleteCursorRequest{Log: l.name, LogId: id, Name: name})
	})
	return err
}

// Cursors returns the positions of the cursors whose names have a prefix.
func (l *Log) Cursors(ctx context.Context, prefix string) (map[string]uint64, error) {
	response, err := query(ctx, l.client, func(ctx context.Context, to *conn) (*api.GetChainResponse, error) {
		return api.NewAdminClient(to).GetChain(ctx, &api.GetChainRequest{Log: l.name, CursorPrefix: prefix})
	})
	return response.GetCursors(), err
}

// Swap seals the open segment, opens one with the given layout, and returns it
// once it takes appends. The cluster finishes a swap that it has heard of even
// if ctx ends. If a node fails during the call, the log may swap twice.
// A log cannot go down to one replica. Going to a protocol that cannot carry the present load, must be [Confirmed].
func (l *Log) Swap(ctx context.Context, layout *api.Layout, options ...ChangeOption) (*api.Segment, error) {
	request := &api.SwapRequest{Log: l.name, Layout: layout, RequestId: rand.Uint64() | 1, Confirmed: confirmed(options)}
	response, err := change(ctx, l.client, func(ctx context.Context, to *conn) (*api.SwapResponse, error) {
		return api.NewAdminClient(to).Swap(ctx, request)
	})
	return response.GetSegment(), err
}

// Chain returns the log's chain of segments, as the metadata store has it now.
func (l *Log) Chain(ctx context.Context) (*api.GetChainResponse, error) {
	return query(ctx, l.client, func(ctx context.Context, to *conn) (*api.GetChainResponse, error) {
		return api.NewAdminClient(to).GetChain(ctx, &api.GetChainRequest{Log: l.name})
	})
}
