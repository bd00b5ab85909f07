package replica

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// MaxCommand is the size in bytes of the largest command.
const MaxCommand = api.MaxBatchBytes - headerSize

// ErrResultLost means that a command has been applied, but that this replica has no
// result for it: it passed over the command by restoring a snapshot, or has diverged.
var ErrResultLost = errors.New("the command was applied, but its result is lost")

var errCorrected = fmt.Errorf("%w: entries were lost or skipped while the command was on its way", client.ErrUnknown)

var scratch = sync.Pool{New: func() any { return new([]byte) }}

// Propose appends a command to the log, and returns its result once this replica
// has applied it. However many nodes fail meanwhile, it is applied only once.
//
// After [client.ErrTooLarge] or [client.ErrRefused] it is not applied. After
// another error it may be, now or later, but still no more than once.
func (r *Replica[R]) Propose(ctx context.Context, command []byte) (result R, err error) {
	if err := r.Err(); err != nil {
		return result, err
	}
	if err := r.outlastTie(ctx); err != nil {
		return result, fmt.Errorf("%w: %w", client.ErrRefused, err)
	}
	sameState := r.snapshotTrust.context()
	sequence, p := r.proposals.add()
	buffer := scratch.Get().(*[]byte)
	*buffer = appendCommand((*buffer)[:0], r.proposals.proposer, sequence, command)
	err = r.writer.Send(ctx, client.Batch{Entries: [][]byte{*buffer}}, func(position uint64, err error) {
		r.proposals.landed(sequence, position, err)
	})
	scratch.Put(buffer)

	if err == nil {
		select {
		case <-p.done:
			if p.err == nil || errors.Is(p.err, ErrTied) && r.outlastTie(ctx) == nil && sameState.Err() == nil {
				return p.result, nil
			}
			return result, p.err
		case <-ctx.Done():
			err = fmt.Errorf("%w: %w", client.ErrUnknown, ctx.Err())
		case <-r.ctx.Done():
			err = r.Err()
		}
	}
	r.proposals.take(sequence)
	return result, err
}

// proposals are the commands whose results callers wait for. An entry names its
// proposal, because the replica may read it before the append is answered.
type proposals[R any] struct {
	proposer uint64 // random, and so this replica's alone

	mu      sync.Mutex
	next    uint64
	waiting map[uint64]*proposal[R]
	// No result is coming for a command before skipped, and why says why not.
	skipped uint64
	why     error
}

// A proposal is finished by whoever takes it from waiting.
type proposal[R any] struct {
	end    uint64 // its position + 1, once known
	result R
	err    error
	done   chan struct{}
}

func (p *proposal[R]) fail(err error) {
	p.err = err
	close(p.done)
}

func (ps *proposals[R]) init() {
	ps.proposer, ps.waiting = rand.Uint64(), map[uint64]*proposal[R]{}
}

func (ps *proposals[R]) add() (sequence uint64, p *proposal[R]) {
	p = &proposal[R]{done: make(chan struct{})}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.next++
	ps.waiting[ps.next] = p
	return ps.next, p
}

// take returns nil if nobody waits any longer.
func (ps *proposals[R]) take(sequence uint64) *proposal[R] {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.waiting[sequence]
	delete(ps.waiting, sequence)
	return p
}

func (ps *proposals[R]) awaited(sequence uint64) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.waiting[sequence] != nil
}

// finish hands over a result, unless the replica distrusts the state that gave it.
func (ps *proposals[R]) finish(sequence uint64, result R, uncertainty error) {
	switch p := ps.take(sequence); {
	case p == nil:
	case uncertainty != nil:
		p.result = result // It holds after all if the replica is only tied, and wins.
		p.fail(fmt.Errorf("%w: %w", ErrResultLost, uncertainty))
	default:
		p.result = result
		close(p.done)
	}
}

// landed records the answer to a proposal's append.
func (ps *proposals[R]) landed(sequence, position uint64, err error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.waiting[sequence]
	if p == nil {
		return
	}
	if err == nil && position < ps.skipped {
		err = ps.why
	}
	p.end = position + 1
	if err != nil {
		delete(ps.waiting, sequence)
		p.fail(err)
	}
}

// skipTo fails the proposals that a restore or a correction has passed over.
func (ps *proposals[R]) skipTo(position uint64, why error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.skipped, ps.why = position, why
	for sequence, p := range ps.waiting {
		if p.end != 0 && p.end <= position {
			delete(ps.waiting, sequence)
			p.fail(why)
		}
	}
}
