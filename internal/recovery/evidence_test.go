package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestACopyThatAnAcceptedLossWritesDuringARestoreIsNoEvidenceForIt(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		e := &evidence{restore: 2, logs: map[uint64]*logEvidence{}, segments: map[uint64]*traces{}}
		for restore, copies := range map[uint64]int{1: 1, 2: 0} {
			d := chain.Description{Log: 1, Segment: chain.Segment{ID: restore}, Restore: restore, Salvages: 1}
			e.addCopies(task, "a", []copyReport{{Segment: restore, Description: d.Encode(), Salvages: 1}})
			require.Len(t, e.segment(restore).copies, copies, "of restore %d", restore)
		}
	})
}
