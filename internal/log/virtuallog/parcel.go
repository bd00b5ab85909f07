package virtuallog

import (
	"context"
	"iter"
	"slices"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A Parcel is a batch as readers are sent it: its entries in one piece, without the records' heads
// between them. A node makes it once, and every reader's response points into it. Nobody modifies its exported fields.
type Parcel struct {
	Start, End batch.Boundary
	// Filler is set if the batch stands for entries that were lost.
	Filler bool
	// The entries are either in Entries or in Frame. A reader gets a frame only if it has asked for [Reading.Frames], or its filter wants none of it.
	Entries batch.Entries
	Frame   batch.Frame
	Spans   batch.Spans
	Tags    batch.Tags
	// Saved is how many bytes fewer the entries take in their batch, if this node has expanded them.
	Saved int
	// Buffer holds the entries or the frame, unless it is nil. Whoever keeps them beyond the page that had the parcel must retain it.
	Buffer *buffer.Buffer

	size int // of the batch
	// raw takes the place of the entries in a sequencer's replay, which needs the heads.
	raw batch.Batch
	// Only [Parcel.Select] uses these, on the loop. Selected is set once it has been called, and grouped has the runs in order of tag.
	selected bool
	grouped  []Run
}

const (
	// The entries of a batch under minPooled are left to the collector, since the cache keeps small batches for long.
	minPooled = 4 << 10
	// To pack more than maxOnLoop bytes takes longer than to hand them to another thread.
	maxOnLoop = 256 << 10
)

// pack copies a batch's entries, as they are stored. The parcel has one reference.
func pack(b batch.Batch) (*Parcel, error) {
	p := &Parcel{Start: b.Start(), End: b.End(), Filler: b.Kind() == batch.Filler, size: len(b)}
	if p.Filler || p.End.Position == p.Start.Position {
		return p, nil
	}
	p.Tags = slices.Clone(b.Tags())
	p.size += len(p.Tags)
	var records iter.Seq[*batch.Record]
	if frame, compressed := b.Frame(); compressed {
		p.Frame, records = frame, b.Heads().Records()
		p.Frame.Data = append(p.room(len(frame.Data)), frame.Data...)
	} else {
		var err error
		if records, err = b.Open(); err != nil {
			return nil, err
		}
		p.Entries = p.room(len(b.Body()))
	}
	at, time := p.Start.Position, b.Time()
	for r := range records {
		if r.Count > 0 {
			p.Entries, p.Spans = append(p.Entries, r.Entries...), p.Spans.Add(at, r.Count, time, r.Attributes(at))
			at += batch.Position(r.Count)
		}
	}
	return p, nil
}

// room gives the parcel memory for so many bytes.
func (p *Parcel) room(size int) []byte {
	if size < minPooled {
		return make([]byte, 0, size)
	}
	p.Buffer = buffer.Get(size)
	return p.Buffer.B[:0]
}

// Compressed reports whether the entries are in Frame.
func (p *Parcel) Compressed() bool { return p.Frame.Count > 0 }

// PlainBytes is the size of the entries when they are not compressed.
func (p *Parcel) PlainBytes() int { return len(p.Entries) + p.Frame.Plain }

// StoredBytes is their size in their batch.
func (p *Parcel) StoredBytes() int { return len(p.Entries) - p.Saved + len(p.Frame.Data) }

// packAll checks and packs a segment's batches from an offset on, and releases the buffers that they lie in.
func packAll(t *loop.Task, s *chain.Segment, from loglet.Offset, raw [][]byte, refs buffer.Refs) ([]*Parcel, error) {
	all := func(context.Context) ([]*Parcel, error) {
		defer refs.Release() // The task cannot do this, because it may be cancelled while another thread is still packing.
		batches, err := CheckBatches(s, from, raw)
		parcels := make([]*Parcel, len(batches))
		tags := 0
		for i, b := range batches {
			if parcels[i], err = pack(b); err != nil {
				return nil, err
			}
			if tags += len(parcels[i].Tags); tags > spanBytes { // A frame of empty entries is far smaller than a tag for each.
				return parcels[:i+1], nil
			}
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
