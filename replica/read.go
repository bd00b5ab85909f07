package replica

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

// Read runs read on a state that has every command whose result anyone had seen
// before the call. It is linearizable. Reads run side by side, and hold up
// commands while they do.
func (r *Replica[R]) Read(ctx context.Context, read func()) error {
	if err := r.Sync(ctx); err != nil {
		return err
	}
	if err := r.ReadStale(read); err != ErrTied {
		return err
	}
	return r.Read(ctx, read) // The tie has only just begun, and Sync waits for its end.
}

// ReadStale runs read on the state as it is. That needs no network, so it works
// while the log is out of reach. The state is one that the database has been in,
// and never older than what this replica showed before, unless an operator's correction
// has taken commands back. It fails only if the state may be wrong: see [Replica.Trust].
func (r *Replica[R]) ReadStale(read func()) error {
	if r.beforeRestore.Load() != nil { // A restore holds the lock for as long as it takes.
		return ErrRecovering
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	if err := r.distrust(); err != nil {
		return err
	}
	read()
	return nil
}

// Sync is the wait in [Replica.Read], for a state machine that has its own locks.
// Calls that wait together share one tail check.
//
// Reports go through the log like commands. So once the report that outvotes this
// replica has landed, no Sync that begins afterwards succeeds. While the log
// is stopped, Sync fails with [ErrLogStopped].
func (r *Replica[R]) Sync(ctx context.Context) error {
	if err := r.reachTail(ctx); err != nil {
		return err
	}
	return r.outlastTie(ctx)
}

func (r *Replica[R]) reachTail(ctx context.Context) error {
	if err := r.Err(); err != nil {
		return err
	}
	bounds, err := r.bounds(ctx)
	if err != nil {
		return err
	} else if err := refuseStopped(r.config.Log, bounds); err != nil {
		return err
	}
	return r.await(ctx, bounds.Tail)
}

// announce appends a message, and waits until this replica has heard it.
func (r *Replica[R]) announce(ctx context.Context, k kind, message any) error {
	overdue := time.AfterFunc(confirmTimeout, func() { // The writer retries a refusal in silence.
		r.config.Logger.Error("the log takes no appends, so no snapshot can be taken and nothing trimmed; see 'switchyard status', and raise any quota that 'switchyard quota list' shows as reached")
	})
	position, err := r.messages.Append(ctx, client.Batch{Entries: [][]byte{encodeMessage(k, message)}})
	overdue.Stop()
	if err != nil {
		return err
	}
	return r.await(ctx, position+1)
}

// await waits until everything before a position is applied.
func (r *Replica[R]) await(ctx context.Context, position uint64) error {
	select {
	case <-r.progress.reached(position):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-r.ctx.Done():
		return r.Err()
	}
}

// progress wakes those who wait for positions. There are few distinct ones: a
// position is the answer to a tail check.
type progress struct {
	position atomic.Uint64

	mu      sync.Mutex
	waiting map[uint64]chan struct{}
}

var closed = make(chan struct{})

func init() { close(closed) }

func (p *progress) reached(position uint64) <-chan struct{} {
	if p.position.Load() >= position {
		return closed
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.position.Load() >= position {
		return closed
	}
	if p.waiting == nil {
		p.waiting = map[uint64]chan struct{}{}
	}
	if p.waiting[position] == nil {
		p.waiting[position] = make(chan struct{})
	}
	return p.waiting[position]
}

func (p *progress) advance(to uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.position.Store(to)
	for position, reached := range p.waiting {
		if position <= to {
			close(reached)
			delete(p.waiting, position)
		}
	}
}
