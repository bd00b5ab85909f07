package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"

	"github.com/switchyard-log/switchyard/api"
)

// A Log is a handle on one log. Positions are dense from 0, ranges are
// half-open, and the tail is the first unwritten position.
type Log struct {
	client *Client
	name   string
	id     uint64 // See [Log.Only].
	shared sharedWriter
	checks tailChecks
	closed *closedWriters // shared with the handles that Only makes
	// ownMove is set in a handle that Only made. See [Log.lastMove].
	ownMove *atomic.Pointer[api.Move]

	readRetries, appendRetries retryBudget
}

// Name returns the log's name.
func (l *Log) Name() string { return l.name }

// Only returns a handle that keeps to the log whose ID [Log.Bounds] gave. Once that log is deleted, its reads,
// its writers, [Log.Lead], and its changes of trims, cursors, fences and policies fail with [ErrNoSuchLog], even if another log has the name.
// Use it wherever a position comes from an earlier call. Its other calls still go by the name.
// With an ID of zero it keeps to no log, and has a writer of its own behind [Log.Append].
func (l *Log) Only(id uint64) *Log {
	only := &Log{client: l.client, name: l.name, id: id, closed: l.closed, ownMove: new(atomic.Pointer[api.Move])}
	if id == 0 {
		only.shared.own = new(sharedSlot)
	}
	return only
}

// Append appends the entries as one atomic batch, and returns the position of
// the first once they are durable. It is [Writer.Append] on an [Independent] writer
// that all callers share, so concurrent appends travel together.
func (l *Log) Append(ctx context.Context, entries ...[]byte) (uint64, error) {
	return l.shared.append(ctx, l, Batch{Entries: entries})
}

// AppendBatch is [Log.Append] for a batch with tags or conditions.
func (l *Log) AppendBatch(ctx context.Context, b Batch) (uint64, error) {
	return l.shared.append(ctx, l, b)
}

// Trim discards the entries before a position, and returns the trim point. That
// is lower than asked if a cursor holds it back; the rest of the trim then
// follows as the cursor moves.
func (l *Log) Trim(ctx context.Context, before uint64) (trimPoint uint64, err error) {
	response, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (*api.TrimResponse, error) {
		return api.NewLogClient(to).Trim(ctx, &api.TrimRequest{Log: l.name, LogId: id, Attempt: a, Before: before})
	})
	return response.GetTrimPoint(), err
}

// CancelTrim withdraws what cursors still hold back of all earlier calls of [Log.Trim], and
// returns the trim point. What has been trimmed already is gone.
func (l *Log) CancelTrim(ctx context.Context) (trimPoint uint64, err error) {
	response, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (*api.TrimResponse, error) {
		return api.NewLogClient(to).Trim(ctx, &api.TrimRequest{Log: l.name, LogId: id, Attempt: a, Cancel: true})
	})
	return response.GetTrimPoint(), err
}

// ResetFence ends a generation of the log's fence, unless that has ended already, and returns
// the generation that the log is in. The next one starts at the given fence, and shuts out
// every batch of the earlier ones. It is the way back from a fence that was raised by mistake.
func (l *Log) ResetFence(ctx context.Context, generation, fence uint64) (uint64, error) {
	response, err := l.resetFence(ctx, generation, fence, nil)
	return response.GetGeneration(), err
}

func (l *Log) resetFence(ctx context.Context, generation, fence uint64, heir *api.Heir) (*api.ResetFenceResponse, error) {
	return changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (*api.ResetFenceResponse, error) {
		if err := l.requireVersionGuard(ctx, to, "reset a fence"); err != nil {
			return nil, err
		}
		return api.NewLogClient(to).ResetFence(ctx, &api.ResetFenceRequest{Log: l.name, LogId: id, Attempt: a, Generation: generation, Fence: fence, Heir: heir})
	})
}

// SetCursor creates or moves a named cursor. No trim passes it, unless the log's policy limits what cursors may hold.
func (l *Log) SetCursor(ctx context.Context, name string, position uint64) error {
	return l.SetCursorAfterSegment(ctx, name, position, 0)
}

// SetCursorAfterSegment is [Log.SetCursor] with the check of [AfterSegment]. So a
// reader that is beyond a fork cannot release entries that it has never read.
func (l *Log) SetCursorAfterSegment(ctx context.Context, name string, position, segmentID uint64) error {
	_, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (*api.SetCursorResponse, error) {
		return api.NewLogClient(to).SetCursor(ctx, &api.SetCursorRequest{Log: l.name, LogId: id, Attempt: a, Name: name, Position: position, AfterSegmentId: segmentID})
	})
	return err
}

// DeleteCursor removes a cursor, if it exists.
func (l *Log) DeleteCursor(ctx context.Context, name string) error {
	_, err := changeLog(ctx, l, func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (*api.DeleteCursorResponse, error) {
		return api.NewLogClient(to).DeleteCursor(ctx, &api.DeleteCursorRequest{Log: l.name, LogId: id, Attempt: a, Name: name})
	})
	return err
}

// Cursors returns the positions of the cursors whose names have a prefix.
func (l *Log) Cursors(ctx context.Context, prefix string) (map[string]uint64, error) {
	response, err := query(ctx, l.client, func(ctx context.Context, to *conn) (*api.GetChainResponse, error) {
		return api.NewAdminClient(to).GetChain(ctx, &api.GetChainRequest{Log: l.name, CursorPrefix: prefix, PageToken: new(""), Newest: 1})
	})
	return response.GetCursors(), err
}

// Swap seals the open segment, opens one with the given layout, and returns it
// once it takes appends. The cluster finishes a swap that it has heard of even
// if ctx ends.
// A log cannot go down to one replica. Going to a protocol that cannot carry the present load, must be [Confirmed].
// The older segments gain copies with the log. They lose copies only if a swap that names three replicas is [Confirmed].
func (l *Log) Swap(ctx context.Context, layout *api.Layout, options ...ChangeOption) (*api.Segment, error) {
	request := &api.SwapRequest{Log: l.name, Layout: layout, RequestId: rand.Uint64() | 1, Confirmed: confirmed(options)}
	response, err := changeCluster(ctx, l.client, func(ctx context.Context, to *conn, a *api.Attempt) (*api.SwapResponse, error) {
		if err := requireLayout(ctx, to, layout); err != nil {
			return nil, err
		}
		request.Attempt = a
		return api.NewAdminClient(to).Swap(ctx, request)
	})
	return response.GetSegment(), err
}

// Chain returns the log's chain of segments, as the metadata store has it now.
// A long one comes in pages, and its older segments are then as they were a moment earlier.
func (l *Log) Chain(ctx context.Context) (*api.GetChainResponse, error) { return l.chain(ctx, 0) }

// Outline is [Log.Chain] at a cost that does not grow with the chain. If its Older is set,
// it lists only the open segment, and Older adds up the others.
func (l *Log) Outline(ctx context.Context) (*api.GetChainResponse, error) { return l.chain(ctx, 1) }

func (l *Log) chain(ctx context.Context, newest uint32) (*api.GetChainResponse, error) {
	var earlier []*api.Segment
	for token := new(""); ; {
		page, err := query(ctx, l.client, func(ctx context.Context, to *conn) (*api.GetChainResponse, error) {
			return api.NewAdminClient(to).GetChain(ctx, &api.GetChainRequest{Log: l.name, PageToken: token, Newest: newest})
		})
		if err != nil {
			return nil, err
		}
		if n := len(earlier); n > 0 && page.Older == nil && len(page.Segments) > 0 && page.Segments[0].Number == earlier[n-1].Number+1 {
			page.Segments = append(earlier, page.Segments...)
		}
		if page.NextPageToken == nil {
			return page, nil
		}
		earlier, token = page.Segments, page.NextPageToken
	}
}
