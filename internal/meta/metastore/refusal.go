package metastore

import (
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

const (
	// refusalLasts is how long a refusal is reported, unless a write succeeds sooner.
	refusalLasts = 10 * time.Second
	// refusalPatience is how long a change is retried at a store that refuses it. After 4 s a client would call the node silent.
	refusalPatience = time.Second
)

// A Refusal is the store's answer that it will not do something, as opposed to no answer.
// A write that meets the quota may have been applied all the same.
type Refusal struct {
	At     time.Time
	Cause  error
	Reason string // in etcd's words
	Full   bool
}

func (r *Refusal) Error() string {
	if r.Full {
		return fmt.Sprintf("the metadata store is full (%s)", r.Reason)
	}
	return fmt.Sprintf("the metadata store refuses requests (%s)", r.Reason)
}

func (r *Refusal) Unwrap() error { return r.Cause }

// Is lets callers retry a refused request as they do one that had no answer.
func (r *Refusal) Is(target error) bool { return target == ErrUnreachable }

// A Refuser is a [KV] that can refuse requests.
type Refuser interface {
	// LastRefusal returns the latest refusal since a write succeeded, or nil.
	LastRefusal() *Refusal
}

// Refusal returns the store's latest refusal of a request from this node, if that is recent and no write has succeeded since.
func (s *Store) Refusal() error { return s.refusalWithin(refusalLasts) }

func (s *Store) refusalWithin(age time.Duration) error {
	if kv, ok := s.kv.(Refuser); ok {
		if r := kv.LastRefusal(); r != nil && s.endpoint.Since(r.At) < age {
			return r
		}
	}
	return nil
}

// UnlessRefused runs a change that retries its writes without end. If the store keeps refusing
// requests, it cancels the change and returns the refusal. The change may then have been made or not.
func UnlessRefused[T any](t *loop.Task, s *Store, change func(*loop.Task) (T, error)) (none T, _ error) {
	running := loop.Spawn(t, change)
	for !running.DoneWithin(t, refusalPatience) {
		if err := s.refusalWithin(refusalPatience); err != nil {
			running.Cancel()
			return none, err
		}
	}
	return running.Wait(t)
}
