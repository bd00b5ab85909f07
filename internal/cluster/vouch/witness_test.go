package vouch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A question to a peer's old address is still out when the peer moves. That question fails before the new machine has answered.
func TestSaveCountOfWaitsForTheAnswerToItsOwnQuestion(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		network := rpctest.New(task.Loop)
		count, moved := Counter{Disk: 2, Boot: 1, Incarnation: 2, Count: 7}, false
		askMethod.Handle(network.Join("b"), func(_ string, _ *Message, reply func(*Message, error)) {
			if moved {
				task.After(20*time.Millisecond, func() { reply(&Message{Counters: map[string]reports{"b": {count}}}, nil) })
			} else {
				task.After(2*time.Millisecond, func() { reply(nil, rpc.ErrBroken) })
			}
		})
		var saved []byte
		w, err := Start(task, network.Join("a"), Config{Disk: 1, Incarnation: 1, Save: func(record []byte) error { saved = record; return nil }})
		require.NoError(t, err)
		w.SetNodes([]string{"a", "b"})
		task.Sleep(time.Millisecond)

		moved = true
		w.SaveCountOf(task, "b")
		record, err := Parse(saved)
		require.NoError(t, err)
		require.Equal(t, []Counter{count}, record.Counters()["b"])
	})
}
