package raftloglet

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"maps"
	"sync"

	"github.com/hashicorp/raft"

	"github.com/switchyard-log/switchyard/loglet"
)

type op uint8

const (
	opAppend op = iota + 1
	opCheck
	opSeal
	opFill
	opDelete
	opList
	opInspect
	// opRead is the only one that does not go through Raft's log: a committed batch never changes.
	opRead
)

type command struct {
	Op       op
	Segment  uint64
	From, To loglet.Offset
	Limit    int
	Batches  [][]byte
}

type result struct {
	Refusal      refusal
	Tail, Commit loglet.Offset
	Batches      [][]byte
	Segments     []uint64
}

// A refusal is an error that crosses the network.
type refusal string

const (
	sealed  refusal = "sealed"
	deleted refusal = "deleted"
	absent  refusal = "the segment has no batch at that offset"
)

func (r refusal) err() error {
	switch r {
	case "":
		return nil
	case sealed:
		return loglet.ErrSealed
	case deleted:
		return loglet.ErrCorrupt
	}
	return errors.New(string(r))
}

// A segment is open and empty until a command says otherwise. One that is deleted
// leaves a tombstone, or a late append would begin it again.
type segment struct {
	Batches [][]byte
	// Commit is where the last write began. The appender had reported everything before that.
	Commit          loglet.Offset
	Sealed, Deleted bool
}

func (s *segment) tail() loglet.Offset { return loglet.Offset(len(s.Batches)) }

// write adds the batches that the segment lacks. A write whose answer was lost comes again, and
// succeeds even after a seal, since the seal has counted it.
func (s *segment) write(c command) refusal {
	switch end := c.From + loglet.Offset(len(c.Batches)); {
	case end <= s.tail():
		return ""
	case s.Sealed && c.Op == opAppend:
		return sealed
	case s.Deleted:
		return deleted
	case c.From > s.tail():
		return absent
	}
	s.Batches, s.Commit = append(s.Batches, c.Batches[s.tail()-c.From:]...), c.From
	return ""
}

// segments is the state machine.
type segments struct {
	mu   sync.RWMutex
	byID map[uint64]segment
}

// Apply implements [raft.FSM].
func (m *segments) Apply(entry *raft.Log) any {
	var c command
	if err := gob.NewDecoder(bytes.NewReader(entry.Data)).Decode(&c); err != nil {
		return result{Refusal: refusal(err.Error())}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	var r result
	s := m.byID[c.Segment]
	switch c.Op {
	case opAppend, opFill:
		r.Refusal = s.write(c)
	case opCheck:
		if s.Sealed {
			r.Refusal = sealed
		}
	case opSeal:
		s.Sealed = true
	case opDelete:
		s = segment{Sealed: true, Deleted: true}
	case opList:
		for id, other := range m.byID {
			if other.tail() > 0 {
				r.Segments = append(r.Segments, id)
			}
		}
	}
	if s.Sealed || s.tail() > 0 {
		m.byID[c.Segment] = s
	}
	r.Tail, r.Commit = s.tail(), s.Commit
	return r
}

func (m *segments) read(c command) (r result) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	s := m.byID[c.Segment]
	for at, size := c.From, 0; at < min(c.To, s.tail()) && (at == c.From || size < c.Limit); at++ {
		r.Batches, size = append(r.Batches, s.Batches[at]), size+len(s.Batches[at])
	}
	if len(r.Batches) == 0 {
		r.Refusal = absent
	}
	return r
}

// Snapshot implements [raft.FSM]. A shallow copy will do, since batches are only ever added.
func (m *segments) Snapshot() (raft.FSMSnapshot, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return snapshot(maps.Clone(m.byID)), nil
}

// Restore implements [raft.FSM].
func (m *segments) Restore(from io.ReadCloser) error {
	restored := map[uint64]segment{}
	if err := gob.NewDecoder(from).Decode(&restored); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.byID = restored
	return nil
}

type snapshot map[uint64]segment

func (s snapshot) Persist(sink raft.SnapshotSink) error {
	if err := gob.NewEncoder(sink).Encode(s); err != nil {
		return errors.Join(err, sink.Cancel())
	}
	return sink.Close()
}

func (snapshot) Release() {}
