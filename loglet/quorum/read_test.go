package quorum

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/peers"
	"github.com/switchyard-log/switchyard/internal/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestReadersOfCrowdedDisksAskTheSameMember(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		var (
			network, names = rpctest.New(task.Loop), []string{"a", "b", "c"}
			placement      loglet.Placement
			rank           = int64(1)
			readers        []*Loglet
			diskTakes      time.Duration
		)
		for _, name := range names {
			e := network.Join(name)
			table := peers.New(e, func() peers.Report { return peers.Report{} })
			table.SetNodes(names)
			readMethod.Handle(e, func(_ string, _ *readRequest, reply func(*readReply, error)) {
				answer := &readReply{Took: diskTakes}
				answer.Blobs = [][]byte{[]byte(name)}
				reply(answer, nil)
			})
			placement.Members = append(placement.Members, loglet.Member{Node: name, Copy: task.NewID()})
			readers = append(readers, New(e, table))
		}
		task.Sleep(time.Second)
		asked := func(offset loglet.Offset) (members []string) {
			for _, q := range readers {
				batches, err := q.Read(task, placement, loglet.Range{From: offset, To: offset + 1, Limit: 1, Rank: rank})
				require.NoError(t, err)
				members = append(members, string(batches[0]))
			}
			return members
		}
		require.Equal(t, names, asked(0))

		outsider, sources := network.Join("d"), map[string]bool{}
		q := New(outsider, peers.New(outsider, func() peers.Report { return peers.Report{} }))
		for range 50 {
			batches, err := q.Read(task, placement, loglet.Range{To: 1, Limit: 1, Rank: rank})
			require.NoError(t, err)
			sources[string(batches[0])] = true
		}
		require.Len(t, sources, 3, "a retry must be able to find another copy")

		diskTakes = 100 * time.Millisecond
		for range 100 {
			asked(0)
		}
		used := map[string]bool{}
		for offset := range loglet.Offset(40 * stretch) {
			members := asked(offset)
			require.Equal(t, []string{members[0], members[0], members[0]}, members)
			used[members[0]] = true
		}
		require.Len(t, used, 3)

		rank = 0
		require.Equal(t, names, asked(0), "the tail is in memory, and is best read at home")
	})
}
