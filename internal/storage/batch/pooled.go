package batch

import (
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A Pooled batch lies in a buffer that is reused, and so do its heads. Neither may be read after [Pooled.Release].
type Pooled struct {
	Batch Batch
	Heads Heads
	// Holder is the buffer of the batch, and nil if the collector owns that. Whoever keeps the batch retains it.
	Holder      *buffer.Buffer
	headsHolder *buffer.Buffer
}

// Release gives up the references that [Prepare] made.
func (p Pooled) Release() {
	p.Holder.Release()
	p.headsHolder.Release()
}

// A Borrower is a [loglet.Appender] that takes batches in pooled buffers. Only built-in protocols can be one.
type Borrower interface {
	// AppendLent is Append. It takes its own reference to holder, which may be nil, for as long as it needs the batch.
	AppendLent(batch []byte, holder *buffer.Buffer, done func(error))
}

// Lend appends a batch that lies in a pooled buffer. The caller keeps its own reference.
//
// The loglet contract lets an appender keep a batch for ever. So for one that is
// no [Borrower], Lend adds a reference that is never released, and the buffer is not reused.
func Lend(a loglet.Appender, batch []byte, holder *buffer.Buffer, done func(error)) {
	if b, ok := a.(Borrower); ok {
		b.AppendLent(batch, holder, done)
		return
	}
	holder.Retain()
	a.Append(batch, done)
}

// A Lender is a [loglet.Store] that returns batches in pooled buffers. Only built-in protocols can be one.
type Lender interface {
	// ReadLent is Read. The caller gets a reference to each buffer that the batches lie in.
	ReadLent(t *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, buffer.Refs, error)
}

// Borrow reads batches that are valid until the references are released. A store that is no [Lender] gives none.
func Borrow(t *loop.Task, s loglet.Store, p loglet.Placement, r loglet.Range) ([][]byte, buffer.Refs, error) {
	if l, ok := s.(Lender); ok {
		return l.ReadLent(t, p, r)
	}
	batches, err := s.Read(t, p, r)
	return batches, nil, err
}
