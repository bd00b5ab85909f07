package client

import (
	"cmp"
	"context"
	"errors"

	"github.com/switchyard-log/switchyard/api"
)

// Suppose that a node is paused with a change in its socket, and wakes after the client has retried elsewhere and gone on.
// So each attempt carries the metadata store's revision from before the first: see [api.Attempt].

// errStale never reaches the caller, who still wants the change.
var errStale = api.Errorf(api.Error_STALE, "stale")

// errOvertaken takes its place after an attempt that had no answer. That one may have made the change,
// and another caller have undone it since. With a new revision, one call would then make it twice.
var errOvertaken = api.Errorf(api.Error_UNKNOWN, "the outcome is unknown: an attempt had no answer, and the same thing "+
	"may have been changed since; see how it stands, and repeat the call if it is still wanted")

// changeCluster is [change] for a call that takes an [api.Attempt].
func changeCluster[T any](ctx context.Context, c *Client, call func(context.Context, *conn, *api.Attempt) (T, error)) (T, error) {
	return untilTimely(ctx, c, func() (T, error) {
		var revision uint64
		sent := 0
		value, err := change(ctx, c, func(ctx context.Context, to *conn) (none T, _ error) {
			if sent == 0 {
				response, err := api.NewLogClient(to).GetRevision(ctx, &api.GetRevisionRequest{})
				if err != nil {
					return none, unsent{err}
				}
				revision = response.GetRevision()
			}
			sent++
			return call(ctx, to, &api.Attempt{Revision: revision, First: sent == 1})
		})
		return value, outcomeOf(sent, err)
	})
}

// changeLog is [changeCluster] for a call that must reach only the log that has the name now.
func changeLog[T any](ctx context.Context, l *Log, call func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (T, error)) (T, error) {
	id := l.id
	return untilTimely(ctx, l.client, func() (none T, _ error) {
		var answered *conn
		found, err := query(ctx, l.client, func(ctx context.Context, to *conn) (*api.IdentifyResponse, error) {
			answered = to
			return api.NewLogClient(to).Identify(ctx, &api.IdentifyRequest{Log: l.name})
		})
		if err != nil {
			return none, err
		}
		id = cmp.Or(id, found.LogId)
		sent := 0
		value, err := changeAfter(ctx, l.client, answered, func(ctx context.Context, to *conn) (T, error) {
			sent++
			return call(ctx, to, id, &api.Attempt{Revision: found.Revision, First: sent == 1})
		})
		return value, outcomeOf(sent, err)
	})
}

// outcomeOf returns the error of so many attempts with one revision, given that of the last.
func outcomeOf(attempts int, err error) error {
	if errors.Is(err, errStale) && (attempts > 1 || named(err).MayHaveChanged) {
		return errOvertaken
	}
	return err
}

// repeatable is for a change that nothing undoes, so that making it twice is making it once.
func repeatable[T any](ctx context.Context, c *Client, change func() (T, error)) (T, error) {
	overtaken := false
	return untilTimely(ctx, c, func() (T, error) {
		value, err := change()
		if err == errOvertaken {
			overtaken, err = true, errStale
		} else if overtaken {
			err = afterUnanswered(err)
		}
		return value, err
	})
}

// untilTimely repeats a round, which reads a revision and then makes a change, for as long as other changes come between the two.
func untilTimely[T any](ctx context.Context, c *Client, round func() (T, error)) (none T, _ error) {
	for n := 0; sleep(ctx, backoff(n)); n++ {
		if value, err := round(); !errors.Is(err, errStale) {
			return value, err
		}
	}
	return none, c.gaveUp(ctx)
}
