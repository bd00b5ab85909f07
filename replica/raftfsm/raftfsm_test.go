package raftfsm_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/replica/raftfsm"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// A list is an FSM as they are often written: it keeps the commands' bytes, and
// discards its state before it reads a snapshot.
type list struct {
	items  [][]byte
	cancel bool
}

func (l *list) Apply(log *raft.Log) any {
	l.items = append(l.items, log.Data)
	return len(l.items)
}

func (l *list) Snapshot() (raft.FSMSnapshot, error) {
	return &list{slices.Clone(l.items), l.cancel}, nil
}

func (l *list) Persist(sink raft.SnapshotSink) error {
	if err := json.NewEncoder(sink).Encode(l.items); err != nil || l.cancel {
		return sink.Cancel()
	}
	return sink.Close()
}

func (*list) Release() {}

func (l *list) Restore(from io.ReadCloser) error {
	l.items = [][]byte{[]byte("half restored")}
	return json.NewDecoder(from).Decode(&l.items)
}

func (l *list) digest() replica.Digest { return replica.Digest{Sum: uint64(len(l.items))} }

type batchingList struct{ *list }

func (batchingList) Apply(*raft.Log) any { panic("a batching FSM gets batches") }

func (b batchingList) ApplyBatch(logs []*raft.Log) (responses []any) {
	for _, log := range logs {
		responses = append(responses, b.list.Apply(log))
	}
	return responses
}

func TestAnFSMIsReplicated(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster, dir := switchyardtest.Start(t).Client(), t.TempDir()
	require.NoError(t, cluster.CreateLog(ctx, "list", nil))
	log := cluster.Log("list")
	start := func(fsm raft.FSM, l *list) *replica.Replica[any] {
		machine, err := raftfsm.New(fsm, l.digest)
		require.NoError(t, err)
		r, err := replica.Start(ctx, machine, replica.Config{Log: log, Snapshots: blob.Directory(dir), ReportInterval: 100 * time.Millisecond})
		require.NoError(t, err)
		t.Cleanup(func() { r.Close() })
		return r
	}
	var want [][]byte
	requireItems := func(r *replica.Replica[any], l *list) {
		t.Helper()
		require.NoError(t, r.Read(ctx, func() { require.Equal(t, want, l.items) }))
	}
	plain, batching := new(list), new(list)
	replicas := []*replica.Replica[any]{start(plain, plain), start(batchingList{batching}, batching)}
	for i := range 100 {
		want = append(want, fmt.Append(make([]byte, 20_000), i))
		response, err := replicas[i%2].Propose(ctx, want[i])
		require.NoError(t, err)
		require.Equal(t, i+1, response)
	}
	requireItems(replicas[0], plain)
	requireItems(replicas[1], batching)

	batching.cancel = true
	_, err := replicas[1].Snapshot(ctx)
	require.ErrorContains(t, err, "canceled")
	_, err = replicas[0].Snapshot(ctx)
	require.NoError(t, err)
	restored := new(list)
	r := start(restored, restored)
	requireItems(r, restored)
	require.Equal(t, 1, r.Status().Restores)

	// Damage far into the snapshot must not leave the FSM half restored.
	paths, _ := filepath.Glob(filepath.Join(dir, "snapshot-*"))
	require.Len(t, paths, 1)
	require.NoError(t, os.Truncate(paths[0], 2<<20))
	replayed := new(list)
	requireItems(start(replayed, replayed), replayed)

	// With no snapshot to go back to, a skip takes the FSM back to its initial state.
	tail, err := log.Tail(ctx)
	require.NoError(t, err)
	_, err = replica.Skip(ctx, log, 0, tail)
	require.NoError(t, err)
	require.NoError(t, replicas[0].Read(ctx, func() { require.Empty(t, plain.items) }))
}

type conditionalList struct{ *list }

func (conditionalList) Condition(command []byte) string { return "add " + string(command) }

func TestAnFSMDescribesTheCommandsBehindASkip(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := switchyardtest.Start(t).Client()
	require.NoError(t, cluster.CreateLog(ctx, "list", nil))
	log, l := cluster.Log("list"), new(list)
	machine, err := raftfsm.New(conditionalList{l}, l.digest)
	require.NoError(t, err)
	r, err := replica.Start(ctx, machine, replica.Config{Log: log})
	require.NoError(t, err)
	defer r.Close()
	mistake, err := replica.Submit(ctx, log, []byte("mistake"))
	require.NoError(t, err)
	behind, err := replica.Submit(ctx, log, []byte("milk"))
	require.NoError(t, err)
	_, err = replica.Skip(ctx, log, mistake, mistake+1)
	require.NoError(t, err)

	q, err := replica.Asked(ctx, log)
	for errors.Is(err, replica.ErrNoQuestion) {
		q, err = replica.Asked(ctx, log)
	}
	require.NoError(t, err)
	require.Equal(t, []replica.ListedCommand{{Position: behind, Description: "add milk"}}, q.Commands)
	require.NoError(t, q.Accept(ctx))
	require.NoError(t, r.Read(ctx, func() { require.Equal(t, [][]byte{[]byte("milk")}, l.items) }))
}
