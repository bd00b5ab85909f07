package raftfsm_test

// A BatchingFSM that panics does not say on which command. The replica must find that out, or the skip
// that its error asks for would take acknowledged commands away.

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/replica/raftfsm"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

type squeamishList struct{ batchingList }

func (s squeamishList) ApplyBatch(logs []*raft.Log) []any {
	for _, log := range logs {
		if string(log.Data) == "poison" {
			panic("cannot apply that")
		}
	}
	return s.batchingList.ApplyBatch(logs)
}

func TestSkippingWhatABatchingFSMFailsOnKeepsAcknowledgedCommands(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cluster := switchyardtest.Start(t).Client()
	require.NoError(t, cluster.CreateLog(ctx, "list", nil))
	log := cluster.Log("list")
	start := func() (*replica.Replica[any], *list, error) {
		l := new(list)
		machine, err := raftfsm.New(squeamishList{batchingList{l}}, l.digest)
		require.NoError(t, err)
		r, err := replica.Start(ctx, machine, replica.Config{Log: log, ReportInterval: time.Hour, Logger: slog.New(slog.DiscardHandler)})
		if err == nil {
			t.Cleanup(func() { r.Close() })
		}
		return r, l, err
	}
	r, _, err := start()
	require.NoError(t, err)
	require.Eventually(t, func() bool { return r.Status().Position >= 2 }, time.Minute, time.Millisecond, "the first check and its report")
	const acknowledged = 10
	for range acknowledged {
		_, err := r.Propose(ctx, []byte("item"))
		require.NoError(t, err)
	}
	_, err = r.Propose(ctx, []byte("poison"))
	require.ErrorIs(t, err, replica.ErrStopped)

	// The process is restarted, as any supervisor does, and the operator does what its error says, as 'switchyard db skip' would.
	_, _, err = start()
	failure, named := errors.AsType[*replica.EntryError](err)
	require.True(t, named, "%v", err)
	applied, err := replica.AppliedBy(ctx, log, failure.From)
	require.NoError(t, err)
	require.Empty(t, applied, "the command would refuse the skip")
	_, err = replica.Skip(ctx, log, failure.From, failure.To)
	require.NoError(t, err)

	r, l, err := start()
	require.NoError(t, err)
	var kept int
	require.NoError(t, r.Read(ctx, func() { kept = len(l.items) }))
	require.Equal(t, acknowledged, kept, "the acknowledged commands, after a skip of what this named: %v", failure)
}
