package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

// A Sum stands for a set of entries and their positions. Writers and readers on separate
// machines cannot compare entry by entry, so each adds up what it has seen, in any order.
// If the writers' sums together equal a reader's, the reader found every acknowledged
// entry once, at its acknowledged position, and nothing else.
type Sum struct {
	Entries uint64 `json:"entries"`
	Digest  uint64 `json:"digest,string"`
}

// Add makes s stand for the other's entries too.
func (s *Sum) Add(other Sum) {
	s.Entries += other.Entries
	s.Digest += other.Digest
}

func (s *Sum) count(h header, position uint64) {
	s.Add(Sum{1, fold(fold(h.load, uint64(h.writer), 0), h.sequence, position)})
}

// count takes the position of the writer's next answer. A sum cannot show order, so that is checked here.
func (w *writer) count(position uint64) {
	sequence := w.only[0].told.count
	if position < w.tail {
		w.load.found.add(1, "%s: writer %d's entry %d is at %d, before an earlier one", w.log.Name(), w.number, sequence, position)
	}
	w.tail = position + 1
	w.sum.count(header{load: w.load.id, writer: w.number, sequence: sequence}, position)
}

// A Census is one reader's account of a log that loads in other processes write.
// Those must all have begun at the same moment, from which their entries' due times count.
type Census struct {
	log    *client.Log
	start  time.Time
	warmup time.Duration
	next   atomic.Uint64

	found   Sum
	corrupt uint64
	lag     histogram
	worst   []float64
}

// A Count is the outcome of a [Census].
type Count struct {
	Found   Sum    `json:"found"`
	Corrupt uint64 `json:"corrupt"`
	// Lag runs from when an append was due to its arrival, without the warm-up's.
	Lag Quantiles `json:"lag_ms"`
	// WorstLag has the highest lag of what arrived in each tenth of a second.
	WorstLag []float64 `json:"worst_lag_ms,omitempty"`
}

// NewCensus returns a census from a position on. With a zero start it measures no lag.
func NewCensus(log *client.Log, from uint64, start time.Time, warmup time.Duration) *Census {
	c := &Census{log: log, start: start, warmup: warmup, lag: newHistogram(3)}
	c.next.Store(from)
	return c
}

// Next returns the position up to which the log has been counted. It is safe to call during a read.
func (c *Census) Next() uint64 { return c.next.Load() }

// Read counts on from where the census has got to.
func (c *Census) Read(ctx context.Context, opts ...client.ReadOption) error {
	for chunk, err := range c.log.ReadChunks(ctx, append(opts, client.From(c.Next()), client.Borrow())...) {
		if err != nil {
			return fmt.Errorf("read %s back at %d: %w", c.log.Name(), c.Next(), err)
		}
		arrived := time.Since(c.start)
		for i, entry := range chunk.Entries {
			if len(entry) < headerBytes || !intact(entry) {
				c.corrupt++
				continue
			}
			h := parseHeader(entry)
			c.found.count(h, chunk.Position+uint64(i))
			if !c.start.IsZero() {
				c.measure(h.due, arrived)
			}
		}
		c.next.Store(chunk.Position + uint64(len(chunk.Entries)))
	}
	return nil
}

// ReadTo is Read up to a position. It fails once it has made no progress for the timeout.
func (c *Census) ReadTo(ctx context.Context, to uint64, timeout time.Duration) error {
	if c.Next() >= to {
		return nil
	}
	ctx, cancel := whileProgress(ctx, timeout, c.Next)
	defer cancel()
	return c.Read(ctx, client.To(to))
}

func (c *Census) measure(due, arrived time.Duration) {
	if due >= c.warmup {
		c.lag.record(arrived - due)
	}
	slot := int(max(arrived, 0) / (time.Second / 10))
	for len(c.worst) <= slot {
		c.worst = append(c.worst, 0)
	}
	c.worst[slot] = max(c.worst[slot], milliseconds(arrived-due))
}

// Count returns what has been found. No read may be in progress.
func (c *Census) Count() Count {
	return Count{Found: c.found, Corrupt: c.corrupt, Lag: c.lag.quantiles(), WorstLag: c.worst}
}
