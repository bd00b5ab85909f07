package client

import (
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// readOnlyPatience lets a rebuild hear from nodes that have only just been started.
const readOnlyPatience = 2 * time.Second

// StopIfReadOnly is for a restored log that is read-only or disabled until a machine comes back or an operator acts. Such a log
// has no tail, so by default a read to the tail waits. With this option the read yields the entries that can be read,
// and then fails with [ErrRefused] and the reason. It has no effect with [Follow].
//
// It is off because a service should outlast a restore, as its writers do. Use it where a person waits. See journal/bugs/read-only-log-called-silent.md.
func StopIfReadOnly() ReadOption {
	return func(r *reader) {
		yield := r.yield
		r.readOnly = new(readOnly)
		r.yield = func(chunk Chunk, err error) bool {
			more := yield(chunk, err)
			if !more { // A caller that has left the loop is told nothing more.
				r.readOnly.refusal = nil
			}
			return more
		}
	}
}

// readOnly is the state of a read that has [StopIfReadOnly].
type readOnly struct {
	since time.Time // of the first such refusal
	// refusal is set once the read has been cut short to end. A read that gets so far fails with it.
	refusal error
	end     uint64
}

// noteReadOnly looks at the end of a stream. It returns an error if the read must end with that.
func (r *reader) noteReadOnly(ended error) error {
	state, refusal := r.readOnly, api.AsError(ended)
	switch {
	case state == nil || r.follow:
		return nil
	case ended == nil && r.to < state.end: // The read has reached its [Limit].
		return nil
	case ended == nil:
		return state.refusal
	case !errors.Is(refusal, ErrRefused) || refusal.Value == 0:
		return nil
	case state.since.IsZero():
		state.since = time.Now()
	}
	if time.Since(state.since) < readOnlyPatience {
		return nil
	}
	end := refusal.Value - 1
	if state.refusal != nil || end <= r.next {
		return refusal
	}
	r.to, state.end, state.refusal = min(r.to, end), end, refusal
	return nil
}
