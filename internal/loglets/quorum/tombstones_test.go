package quorum

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch/vouchtest"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestAReplicaForgetsOldCopiesAndReopensNone(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		store, err := disk.Open(task.Loop, memfs.New(), opaque())
		require.NoError(t, err)
		e, r := rpctest.New(task.Loop).Join("a"), &Replica{Incarnation: 1, Store: store}
		r.Serve(e, vouchtest.Trusting{})
		member := func(id uint64) loglet.Member { return loglet.Member{Node: "a", Incarnation: 1, Copy: id} }
		check := func(id uint64, members ...loglet.Member) (sealed bool) {
			reply, err := checkMethod.Call(task, e, "a", &memberRequest{Member: member(id), Members: members}, askTimeout)
			require.NoError(t, err)
			return reply.Sealed
		}
		takesAppend := func(id uint64, offset loglet.Offset) bool {
			reply, err := appendMethod.Call(task, e, "a", &writeRequest{Member: member(id), From: offset, Payload: rpc.Payload{Blobs: [][]byte{{1}}}}, askTimeout)
			require.NoError(t, err)
			return !reply.Sealed
		}
		const quiet, waiting, checked, appendedTo, fresh, many = 1, 2, 3, 4, 5, 4 * maxTombstones
		require.True(t, takesAppend(quiet, 0))
		require.False(t, check(waiting)) // That prepares it for later.
		r.SealOwn([]loglet.Member{member(checked), member(appendedTo)})
		for i := range uint64(many) {
			r.SealOwn([]loglet.Member{member(100 + 2*i)})
			r.state(member(101 + 2*i)) // as for a holder
			require.Less(t, len(r.copies.states), 8*sweepEvery)
		}
		require.Less(t, len(r.copies.newer)+len(r.copies.older), 3*maxTombstones)

		require.True(t, check(checked, member(checked)), "a forgotten copy passes a tail check")
		require.False(t, takesAppend(appendedTo, 0), "a forgotten copy takes an append")
		require.True(t, check(100+2*(many-maxTombstones/2)), "a tombstone gives way to a prepare")
		require.False(t, check(fresh))
		require.True(t, takesAppend(fresh, 0) && takesAppend(waiting, 0) && takesAppend(quiet, 1))
	})
}
