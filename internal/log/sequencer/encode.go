package sequencer

import (
	"context"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/stamps"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

type content struct {
	time             time.Time
	description      []byte
	records          []batch.Record
	checkpoint, last bool
	part             []byte
	encoded          batch.Pooled
}

func (c *content) encode(segment uint64, at batch.Boundary) batch.Boundary {
	if c.checkpoint {
		c.encoded.Batch = batch.Checkpoint(segment, at, c.time, c.description, c.part, c.last)
	} else {
		c.encoded = batch.EncodePooled(segment, at, c.time, c.description, c.records)
		clear(c.records)
	}
	return c.encoded.Batch.End()
}

type encoder struct {
	waiting, busy []content
	spare         [][]batch.Record
}

func (s *Sequencer) encodeWaiting() {
	e := &s.encoder
	if len(e.busy) > 0 || len(e.waiting) == 0 {
		return
	}
	e.busy, e.waiting = e.waiting, e.busy
	all, segment, at := e.busy, s.Segment.ID, s.next
	s.host.Offload(func(context.Context) {
		for i := range all {
			at = all[i].encode(segment, at)
		}
	}, func() {
		for i := range all {
			if s.Err != nil {
				return
			}
			s.lend(&s.flights.Items()[s.flights.Len()-len(e.waiting)-len(all)+i], &all[i])
		}
		clear(all)
		e.busy = all[:0]
		s.encodeWaiting()
	})
}

func (s *Sequencer) lend(f *flight, c *content) {
	b, offset := c.encoded, s.next.Offset
	stamps.In(stamps.Cut, b.Batch)
	f.Pooled, s.next = b, b.Batch.End()
	if !c.checkpoint {
		s.encoder.spare = append(s.encoder.spare, c.records[:0])
	}
	batch.Lend(s.appender, b.Batch, b.Holder, func(err error) { s.appended(offset, err) })
}
