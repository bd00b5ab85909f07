package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"github.com/switchyard-log/switchyard/api"
)

// A request may be repeated or held up on its way, as by a proxy or a paused node, and the client cannot know of that.
// So each attempt carries the change's ID and the metadata store's revision from before the first: see [api.Attempt].
// The client takes a new revision only when a node has proved that the change was not made with the old one.

// errStale never reaches the caller, who still wants the change.
var errStale = api.Errorf(api.Error_STALE, "stale")

// errOvertaken takes its place without that proof. The change may have been made, and another
// caller have undone it since. With a new revision, one call would then make it twice.
var errOvertaken = api.Errorf(api.Error_UNKNOWN, "the outcome is unknown: the same thing has been changed meanwhile, "+
	"perhaps after this change was made; see how it stands, and repeat the call if it is still wanted")

// changeCluster is [change] for a call that takes an [api.Attempt].
func changeCluster[T any](ctx context.Context, c *Client, call func(context.Context, *conn, *api.Attempt) (T, error)) (T, error) {
	changeID := rand.Uint64() | 1
	return untilTimely(ctx, c, func() (T, error) {
		var attempt *api.Attempt
		value, err := change(ctx, c, func(ctx context.Context, to *conn) (none T, _ error) {
			if attempt == nil {
				response, err := api.NewLogClient(to).GetRevision(ctx, &api.GetRevisionRequest{})
				if err != nil {
					return none, unsent{err}
				}
				attempt = &api.Attempt{Revision: response.GetRevision(), Id: changeID}
			}
			return call(ctx, to, attempt)
		})
		if attempt == nil {
			return value, err
		}
		return value, outcomeOf(err)
	})
}

// changeLog is [changeCluster] for a call that must reach only the log that has the name now.
func changeLog[T any](ctx context.Context, l *Log, call func(ctx context.Context, to *conn, id uint64, a *api.Attempt) (T, error)) (T, error) {
	id, changeID := l.id, rand.Uint64()|1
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
		value, err := changeAfter(ctx, l.client, answered, func(ctx context.Context, to *conn) (T, error) {
			return call(ctx, to, id, &api.Attempt{Revision: found.Revision, Id: changeID})
		})
		return value, outcomeOf(err)
	})
}

// outcomeOf returns the error of all the attempts with one revision, given that of the last.
func outcomeOf(err error) error {
	switch {
	case errors.Is(err, errStale) && !api.AsError(err).NotMade:
		return errOvertaken
	case errors.Is(err, ErrUnauthenticated): // The credentials were good for the revision, and so perhaps for a copy of the change.
		return unknownOutcome(err)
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
