package virtuallog

import (
	"context"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A Parcel is a batch as readers are sent it: its entries in one piece, without the records' heads
// between them. A node makes it once, and every reader's response points into it. Nobody modifies it.
type Parcel struct {
	Start, End batch.Boundary
	// Filler is set if the batch stands for entries that were lost.
	Filler  bool
	Entries batch.Entries
	Spans   batch.Spans
	// Buffer holds the entries, unless it is nil. Whoever keeps them beyond the page that had the parcel must retain it.
	Buffer *buffer.Buffer

	size int // of the batch
	// raw takes the place of the entries in a sequencer's replay, which needs the heads.
	raw batch.Batch
}

const (
	// The entries of a batch under minPooled are left to the collector, since the cache keeps small batches for long.
	minPooled = 4 << 10
	// To pack more than maxOnLoop bytes takes longer than to hand them to another thread.
	maxOnLoop = 256 << 10
)

// pack copies a batch's entries. The parcel has one reference.
func pack(b batch.Batch) *Parcel {
	p := &Parcel{Start: b.Start(), End: b.End(), Filler: b.Kind() == batch.Filler, size: len(b)}
	if p.Filler || p.End.Position == p.Start.Position {
		return p
	}
	if room := len(b.Body()); room < minPooled {
		p.Entries = make(batch.Entries, 0, room)
	} else {
		p.Buffer = buffer.Get(room)
		p.Entries = p.Buffer.B[:0]
	}
	at, time := p.Start.Position, b.Time()
	for r := range b.Records() {
		if r.Count > 0 {
			p.Entries, p.Spans = append(p.Entries, r.Entries...), p.Spans.Add(at, r.Count, time, r.Attributes(at))
			at += batch.Position(r.Count)
		}
	}
	return p
}

// packAll checks and packs a segment's batches from an offset on, and releases the buffers that they lie in.
func packAll(t *loop.Task, s *chain.Segment, from loglet.Offset, raw [][]byte, refs buffer.Refs) ([]*Parcel, error) {
	all := func(context.Context) ([]*Parcel, error) {
		defer refs.Release() // The task cannot do this, because it may be cancelled while another thread is still packing.
		batches, err := CheckBatches(s, from, raw)
		parcels := make([]*Parcel, len(batches))
		for i, b := range batches {
			parcels[i] = pack(b)
		}
		return parcels, err
	}
	if (rpc.Frame{Blobs: raw}).Size() <= maxOnLoop {
		return all(context.Background())
	}
	return loop.Block(t, timeouts.Read, all)
}

func release(parcels []*Parcel) {
	for _, p := range parcels {
		p.Buffer.Release()
	}
}

func size(parcels []*Parcel) (bytes int) {
	for _, p := range parcels {
		bytes += p.size
	}
	return bytes
}
