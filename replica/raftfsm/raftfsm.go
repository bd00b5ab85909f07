// Package raftfsm runs a state machine that was written for hashicorp/raft on a
// Switchyard log.
//
//	machine, err := raftfsm.New(fsm, fsm.Digest)
//	r, err := replica.Start(ctx, machine, replica.Config{Log: log, Snapshots: store})
//	response, err := r.Propose(ctx, command) // in place of raft.Apply, on any replica
//	err = r.Read(ctx, func() { ... })        // in place of VerifyLeader or Barrier
//
// It is a module of its own, so that only its users depend on hashicorp/raft.
package raftfsm

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/hashicorp/raft"

	"github.com/switchyard-log/switchyard/replica"
)

type machine struct {
	fsm    raft.FSM
	digest func() replica.Digest
	// initial is a snapshot of the FSM as it was given.
	initial []byte
	// broken is why the last Restore failed, after which raft promises nothing of the state.
	broken error
}

// New adapts an FSM, which must be in its initial state. The FSM gets each command
// as a [raft.LogCommand] in term 1, whose index is its position plus one. Indexes rise,
// with gaps. A [raft.BatchingFSM] gets batches. To stop the replica, an FSM panics.
// An FSM may also be a [replica.Conditional].
//
// An FSM has no digest, so the caller gives one: see [replica.StateMachine]. With a nil
// digest the replicas confirm only that they have applied the same commands, and a
// replica whose state has gone wrong goes unnoticed.
func New(fsm raft.FSM, digest func() replica.Digest) (replica.StateMachine[any], error) {
	m := &machine{fsm: fsm, digest: digest}
	var initial bytes.Buffer
	image, err := m.Snapshot()
	if err == nil {
		defer image.Release()
		err = image.Write(&initial)
	}
	if err != nil {
		return nil, fmt.Errorf("take a snapshot of the initial state: %w", err)
	}
	m.initial = initial.Bytes()
	if conditional, ok := fsm.(replica.Conditional); ok {
		return conditionalMachine{m, conditional}, nil
	}
	return m, nil
}

type conditionalMachine struct {
	*machine
	replica.Conditional
}

// logOf copies the data, which an FSM is free to keep.
func logOf(c *replica.Command[any]) *raft.Log {
	return &raft.Log{Index: c.Position + 1, Term: 1, Type: raft.LogCommand, Data: bytes.Clone(c.Data), AppendedAt: c.Time}
}

func (m *machine) Apply(batch *replica.Batch[any]) error {
	if m.broken != nil {
		return m.broken
	}
	batching, ok := m.fsm.(raft.BatchingFSM)
	if !ok {
		for c := range batch.Commands() {
			c.Result = m.fsm.Apply(logOf(c))
		}
		return nil
	}
	var (
		commands []*replica.Command[any]
		logs     []*raft.Log
	)
	for c := range batch.Commands() {
		commands, logs = append(commands, c), append(logs, logOf(c))
	}
	if len(logs) == 0 {
		return nil
	}
	responses := batching.ApplyBatch(logs)
	if len(responses) != len(logs) {
		return fmt.Errorf("the FSM gave %d responses to %d commands", len(responses), len(logs))
	}
	for i, c := range commands {
		c.Result = responses[i]
	}
	return nil
}

func (m *machine) Digest() replica.Digest {
	if m.digest == nil {
		return replica.Digest{}
	}
	return m.digest()
}

func (m *machine) Snapshot() (replica.Image, error) {
	if m.broken != nil {
		return replica.Image{}, m.broken
	}
	snapshot, err := m.fsm.Snapshot()
	if err != nil {
		return replica.Image{}, err
	}
	write := func(w io.Writer) error {
		to := &sink{to: w}
		return cmp.Or(snapshot.Persist(to), to.err)
	}
	return replica.Image{Write: write, Release: snapshot.Release}, nil
}

// Restore reads the whole snapshot into a temporary file first. An FSM may discard
// its state before it reads, so it must not be the one to find the damage.
func (m *machine) Restore(from *replica.Source) error {
	spool, err := os.CreateTemp("", "raftfsm")
	if err != nil {
		return err
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil { // A crash then leaves nothing behind.
		return err
	}
	size, err := io.Copy(spool, from)
	if err != nil {
		return err
	}
	m.broken = m.fsm.Restore(io.NopCloser(io.NewSectionReader(spool, 0, size)))
	return m.broken
}

func (m *machine) Reset() error {
	m.broken = m.fsm.Restore(io.NopCloser(bytes.NewReader(m.initial)))
	return m.broken
}

// A sink remembers its first failure, since some FSMs cancel it and then return nil.
type sink struct {
	to  io.Writer
	err error
}

func (s *sink) Write(p []byte) (int, error) {
	n, err := s.to.Write(p)
	s.err = cmp.Or(s.err, err)
	return n, err
}

func (s *sink) Cancel() error {
	s.err = cmp.Or(s.err, errors.New("the FSM canceled its snapshot"))
	return nil
}

func (*sink) Close() error { return nil }
func (*sink) ID() string   { return "switchyard" }
