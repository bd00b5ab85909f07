package embedded_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

func TestTheBacklogIsMeasuredWhileANewLeaderShortensTheLog(t *testing.T) {
	log := raft.NewMemoryStorage()
	write := func(term, from, to uint64) {
		for index := from; index <= to; index++ {
			require.NoError(t, log.Append([]*raftpb.Entry{{Term: &term, Index: &index}}))
		}
	}
	write(1, 1, 10)
	committed := func() uint64 {
		write(2, 4, 5)
		return 8 // The next output has these, and has yet to be written.
	}
	require.Len(t, embedded.CommittedEntries(log, committed, 0, math.MaxUint64), 5)
}

func TestAScrubThatEndsAsDamageArrivesDoesNotLetTheMemberAnswer(t *testing.T) {
	t.Parallel()
	member := startLocal(t, alone(t, etcd.Metadata))
	member.Withhold(true)
	member.Pass()
	require.False(t, member.Withheld())

	member.ReceiveDamage()
	member.Pass()
	require.True(t, member.Withheld())
	member.Withhold(false) // as when no sound member is left
	require.False(t, member.Withheld())
}
