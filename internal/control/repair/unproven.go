package repair

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"math"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A segment's successor may be on machines that are gone. What lies beyond the segment's commit point is then intact, and was probably
// acknowledged, but the successor may have given the same positions to other entries. The log cannot keep them, so they go into a file
// before their loss is accepted.

// An UnprovenEntry is one line of that file, in JSON.
type UnprovenEntry struct {
	// Segment is the number of the segment that held it. Two segments may have an entry at one position.
	Segment  uint64         `json:"segment"`
	Position batch.Position `json:"position"`
	Data     []byte         `json:"base64"`
	// Log is left out, and Segment is zero, for a copy that has lost its first batch.
	Log string    `json:"log,omitempty"`
	Tag batch.Tag `json:"tag,omitempty"`
	// ExactTag is the same as a string, which jq does not round.
	ExactTag batch.Tag `json:"tag_str,omitempty,string"`
}

// leftOut lists the batches that may be given up if a segment keeps only its remains.
func leftOut(s *chain.Segment, left remains) (all []chain.Unproven) {
	// Behind damage to an archive in format 4 there may be batches that look intact, but that a writer could have made up inside an entry.
	if s.Placement.Protocol == api.ArchiveProtocol && !s.Unplaced() && !chain.ArchivedOf(s.Placement).Stamped {
		for _, h := range left.holes {
			all = append(all, chain.Unproven{Number: s.Number, ID: s.ID, Placement: s.Placement, From: h.From.Offset, To: h.To.Offset})
		}
	}
	return append(all, outsideRemains(s, left)...)
}

// outsideRemains lists the batches that lie before or behind all that a segment keeps.
func outsideRemains(s *chain.Segment, left remains) []chain.Unproven {
	if s.Remnant != nil {
		skipped := chain.Unproven{Number: s.Number, ID: s.ID, Placement: *s.Remnant, To: cmp.Or(s.End, s.AcceptedEnd, s.Restored).Offset}
		if len(left.holes) > 0 {
			skipped.To = left.holes[0].To.Offset
		}
		return append([]chain.Unproven{skipped}, s.Unproven...)
	}
	end, to := left.end.Offset, loglet.Offset(math.MaxInt64)
	if limit := cmp.Or(s.End, s.AcceptedEnd); limit != nil {
		to = limit.Offset
	}
	for _, u := range s.Unproven {
		if u.ID == s.ID {
			to = min(to, u.From)
		}
	}
	if end >= to || s.Unplaced() {
		return s.Unproven
	}
	return append([]chain.Unproven{{Number: s.Number, ID: s.ID, Placement: s.Placement, From: end, To: to}}, s.Unproven...)
}

// saveIntact counts the entries of those batches that can be read. If write is set, it
// writes them to a new file, and returns its path unless there were none.
func (k *Repairer) saveIntact(t *loop.Task, c *chain.Chain, left []chain.Unproven, write bool) (entries uint64, path string, err error) {
	name := fmt.Sprintf("%s-%016x.jsonl", c.Name, t.NewID())
	for _, u := range left {
		u.Placement.Unproven = true
		for batches, unsure := range inPortions(t, k.intact(t, &chain.Segment{ID: u.ID, Placement: u.Placement}, u.From, u.To)) {
			if unsure != nil {
				return 0, "", k.mayBeIntact(u.Number, unsure)
			}
			lines, count, err := encodeEntries(c.Name, u.Number, batches, c.Trim)
			if err != nil {
				return 0, "", fmt.Errorf("%s cannot read entries of segment %d that pass their checksum, so nothing was given up: %w", k.Name, u.Number, err)
			}
			if entries += count; count == 0 || !write {
				continue
			}
			path, err = loop.Await(t, func(done func(string, error)) {
				var (
					path string
					err  error
				)
				t.Offload(func(context.Context) { path, err = k.SaveUnproven(name, lines) }, func() { done(path, err) })
			})
			if err != nil {
				return 0, "", fmt.Errorf("%s cannot save the entries that are intact, so nothing was given up (ask another node): %w", k.Name, err)
			}
		}
	}
	return entries, path, nil
}

func (k *Repairer) mayBeIntact(segment uint64, why error) error {
	return api.Errorf(api.Error_REFUSED, "more of segment %d may be intact than %s can read now, so nothing was given up: %v", segment, k.Name, why)
}

// intact yields all the batches of a range that can be read, in order. It ends with an error if one may only be out of reach for now.
func (k *Repairer) intact(t *loop.Task, s *chain.Segment, from, to loglet.Offset) iter.Seq2[[]batch.Batch, error] {
	return func(yield func([]batch.Batch, error) bool) {
		store, err := k.logs.Protocols.Store(s.Placement.Protocol)
		if err != nil {
			return
		}
		// A read that fails may have found more damage, so the copies are then asked again what they hold.
	asking:
		for failed := false; from < to; failed = true {
			held, err := loglet.Held(t, store, s.Placement.Of(s.ID), from)
			if err == nil && failed && len(held) > 0 && held[0].From == from {
				// It is passed over only if its bytes can be had, and fail their checksum.
				var raw [][]byte
				raw, err = store.Read(t, s.Placement.Of(s.ID), loglet.Range{From: from, To: from + 1, Limit: 1, Priority: loglet.Priority{Class: loglet.Repair}})
				if batches, damaged := virtuallog.CheckBatches(s, from, raw); len(raw) > 0 && damaged == nil && !yield(batches, nil) {
					return
				}
				held[0].From++
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, span := range held {
				from, span.To = span.From, min(span.To, to)
				for batches := range k.readable(t, s, from, span.To) {
					if from = batches[len(batches)-1].End().Offset; !yield(batches, nil) {
						return
					}
				}
				if from < span.To {
					continue asking
				}
			}
			return
		}
	}
}

// inPortions divides each read by its plain size, since a megabyte of compressed batches may hold a gigabyte.
func inPortions(t *loop.Task, reads iter.Seq2[[]batch.Batch, error]) iter.Seq2[[]batch.Batch, error] {
	return func(yield func([]batch.Batch, error) bool) {
		for batches, err := range reads {
			for n, bytes := 0, 0; n < len(batches)-1; n++ {
				if bytes += batches[n].PlainSize(); bytes >= maxChunkBytes {
					if !yield(batches[:n+1], nil) {
						return
					}
					batches, n, bytes = batches[n+1:], -1, 0
					t.Sleep(0)
				}
			}
			if !yield(batches, err) {
				return
			}
		}
	}
}

func encodeEntries(log string, segment uint64, batches []batch.Batch, trim batch.Position) (_ []byte, count uint64, _ error) {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, b := range batches {
		position := b.Start().Position
		records, err := b.Open()
		if err != nil {
			return nil, 0, err
		}
		for record := range records {
			for tag, data := range record.Tagged() {
				if position >= trim {
					_ = encoder.Encode(UnprovenEntry{segment, position, data, log, tag, tag}) // It has only numbers, text and bytes.
					count++
				}
				position++
			}
		}
	}
	return lines.Bytes(), count, nil
}
