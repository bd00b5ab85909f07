package gateway

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestACallThatOutlastsItsLogLeavesNothingBehind(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		g, log := &Gateway{endpoint: rpctest.New(task.Loop).Join("a"), logStates: map[*virtuallog.Log]*logState{}}, new(virtuallog.Log)
		g.logState(log)
		log.Deleted = true
		delete(g.logStates, log) // The gateway does this when it hears of the deletion.

		g.logState(log)
		require.Empty(t, slices.DeleteFunc(g.used, g.forgetLooks))
		require.Empty(t, g.logStates)
	})
}
