package repair

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// A segment's successor may be on machines that are gone. What lies beyond the segment's commit point is then intact, and was
// probably acknowledged, but the successor may have given the same positions to other entries. The log cannot keep such
// entries. An operator may know better, so they go into a file before their loss is accepted.

// An UnprovenEntry is one line of that file, in JSON.
type UnprovenEntry struct {
	// Segment is the number of the segment that held it. Two segments may have an entry at one position.
	Segment  uint64         `json:"segment"`
	Position batch.Position `json:"position"`
	Data     []byte         `json:"base64"`
}

// saveUnproven writes the entries that would be given up with a segment to a new file. It
// returns how many there were and, if any, the file's path.
func (k *Repairer) saveUnproven(t *loop.Task, c *chain.Chain, s *chain.Segment) (entries uint64, path string, err error) {
	name := fmt.Sprintf("%s-%016x.jsonl", c.Name, t.NewID())
	for _, u := range s.Unproven {
		for batches := range k.readable(t, &chain.Segment{ID: u.ID, Placement: u.Placement}, u.From, u.To) {
			lines, count := encodeEntries(u.Number, batches, c.Trim)
			if count == 0 {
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
			entries += count
		}
	}
	return entries, path, nil
}

func encodeEntries(segment uint64, batches []batch.Batch, trim batch.Position) (_ []byte, count uint64) {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for _, b := range batches {
		position := b.Start().Position
		for record := range b.Records() {
			for data := range record.Entries.All() {
				if position >= trim {
					_ = encoder.Encode(UnprovenEntry{segment, position, data}) // It has only numbers and bytes.
					count++
				}
				position++
			}
		}
	}
	return lines.Bytes(), count
}
