package client

import (
	"cmp"
	"context"

	"github.com/switchyard-log/switchyard/api"
)

// A Term is one caller's time as the leader of a log.
type Term struct {
	// Fence and Generation go in each of the leader's batches, which fail with [ErrFenced] once it is deposed.
	// They do so in a later log of the same name too, if they are sent by the client that won the term.
	Fence, Generation uint64
	// Start is the tail when the term began. Earlier leaders wrote only before it, so read up to it before you write.
	Start uint64
}

// Lead makes the caller the log's leader, and shuts out every earlier one, with no lease and no clock. It appends one
// entry, the announcement, which may be empty but which readers will see. It fails with [ErrFenced] if another candidate
// has won meanwhile. After any failure the announcement may be in the log, and the earlier leader may have been shut out.
//
// A fence lets its equals through, so to read the fence and add one can make two leaders. Lead instead adds the tail that
// its announcement leaves. No two calls get the same sum, since a later announcement has a higher position and no lower fence.
func (l *Log) Lead(ctx context.Context, announcement []byte) (Term, error) {
	bounds, err := l.Bounds(ctx)
	if err != nil {
		return Term{}, err
	}
	w := l.NewWriter(OnlyLog(cmp.Or(l.id, bounds.LogId))) // The fence means nothing in a later log of the name.
	defer w.Close()
	fence := max(bounds.Fence, l.client.terms.leastFence(l.name, bounds.LogId, bounds.Generation))
	position, err := w.Append(ctx, Batch{Entries: [][]byte{announcement}, Fence: fence, Generation: bounds.Generation})
	if err != nil {
		return Term{}, err
	}
	term := Term{Fence: fence + position + 1, Generation: bounds.Generation}
	if term.Fence < fence || term.Fence == api.StopFence {
		return Term{}, api.Errorf(api.Error_INVALID, "the log's fence is too high to be raised: reset it")
	}
	if term.Start, err = w.Append(ctx, Batch{Fence: term.Fence, Generation: term.Generation}); err != nil {
		return Term{}, err
	}
	l.client.terms.won(l.name, bounds.LogId, term)
	return term, nil
}
