package logcopy

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// pieceBytes is the size at which a piece ends. With one more atomic batch it still fits a message.
const pieceBytes = 512 << 10

// extent returns the positions that a piece covers. A report covers none.
func extent(p *Piece) (from uint64, to Place, ok bool) {
	if p.Gap != nil {
		return p.Gap.From, Place{Position: p.Gap.To}, true
	} else if len(p.Runs) == 0 {
		return 0, Place{}, false
	}
	last := p.Runs[len(p.Runs)-1]
	return p.Runs[0].Position, Place{endOf(last), last.SegmentId}, true
}

func hasTags(p *Piece) bool {
	return slices.ContainsFunc(p.Runs, func(r *api.Run) bool { return len(r.Tags) > 0 })
}

func endOf(r *api.Run) uint64 {
	_, count, _ := batch.LeadingEntries(r.Entries)
	return r.Position + uint64(count)
}

func size(p *Piece) (bytes int) {
	for _, r := range p.Runs {
		bytes += len(r.Entries) + len(r.Tags)*batch.TagSize
	}
	return bytes
}

// clip cuts a piece down to the positions from the start of one atomic batch to the last end of one that is not beyond to.
// It reports whether any are left.
func clip(p *Piece, from, to uint64) bool {
	if gap := p.Gap; gap != nil {
		gap.From, gap.To = max(gap.From, from), min(gap.To, to)
		return gap.From < gap.To
	}
	kept := p.Runs[:0]
	for _, r := range p.Runs {
		first, end := max(r.Position, from), endOf(r)
		if first < to && to < end {
			end = to - (to-r.BatchStart)%r.EntriesEach()
			r.Entries, _ = batch.Entries(r.Entries).Cut(int(max(end, r.Position) - r.Position))
		}
		if first >= min(end, to) {
			continue
		}
		if len(r.Tags) > 0 {
			r.Tags = r.Tags[first-r.Position : end-r.Position]
		}
		if first > r.Position {
			_, r.Entries = batch.Entries(r.Entries).Cut(int(first - r.Position))
			r.Position, r.BatchStart, r.AfterSegmentId = first, first-(first-r.BatchStart)%r.EntriesEach(), r.SegmentId
		}
		kept = append(kept, r)
	}
	p.Runs = kept
	return len(kept) > 0
}

// A packer turns a reader's chunks, which end anywhere, into pieces that end with whole atomic batches.
type packer struct {
	// at is the end of the last whole batch, and partial has the encoded entries from there on. Tags has one for each of those.
	at      Place
	partial []byte
	tags    []uint64
}

// pack emits every atomic batch that a chunk completes. It keeps none of the chunk's memory.
func (k *packer) pack(chunk client.Chunk, emit func(*Piece) error) error {
	const entriesField = 1
	room := len(k.partial)
	for _, entry := range chunk.Entries {
		room += protowire.SizeTag(entriesField) + protowire.SizeBytes(len(entry))
	}
	// The runs point into this buffer, one behind another, and it never moves.
	buffer := append(make([]byte, 0, room), k.partial...)
	piece, bytes := new(Piece), 0
	var run *api.Run
	for e := range chunk.All() {
		buffer = protowire.AppendBytes(protowire.AppendTag(buffer, entriesField, protowire.BytesType), e.Data)
		if k.tags = append(k.tags, e.Tag); e.Position+1 < e.BatchEnd {
			continue
		}
		time, batchSize := e.Time.UnixMicro(), e.BatchEnd-e.BatchStart
		if run != nil && run.Time == time && run.Fence == e.Fence && run.Generation == e.Generation && run.EntriesEach() == batchSize &&
			len(run.Entries)+len(buffer) <= api.CoalesceBytes && e.BatchEnd-run.Position <= api.MaxBatchEntries {
			run.Entries = run.Entries[:len(run.Entries)+len(buffer)]
		} else {
			run = &api.Run{
				Entries: buffer, Position: k.at.Position, Time: time, Fence: e.Fence, Generation: e.Generation,
				BatchStart: e.BatchStart, BatchSize: uint32(batchSize), SegmentId: e.SegmentID, AfterSegmentId: k.at.Segment,
			}
			piece.Runs = append(piece.Runs, run)
		}
		tagsBefore := len(run.Tags)
		if tagsBefore > 0 || slices.ContainsFunc(k.tags, func(tag uint64) bool { return tag != 0 }) {
			untagged := make([]uint64, int(k.at.Position-run.Position)-tagsBefore)
			run.Tags, run.BatchSize = append(append(run.Tags, untagged...), k.tags...), run.BatchSize|api.HasTags
		}
		bytes += len(buffer) + (len(run.Tags)-tagsBefore)*batch.TagSize
		k.at, k.tags, buffer = Place{e.BatchEnd, e.SegmentID}, k.tags[:0], buffer[len(buffer):]
		if bytes >= pieceBytes || len(piece.Runs) == api.MaxImportRuns {
			if err := emit(piece); err != nil {
				return err
			}
			piece, bytes, run = new(Piece), 0, nil
		}
	}
	if k.partial = buffer; len(piece.Runs) == 0 {
		return nil
	}
	return emit(piece)
}
