package loglet_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// A holed store has no optional method. It holds some spans, and fails any other read.
type holed struct {
	loglet.Store
	spans   []loglet.Span
	failure error
}

func (h holed) Read(_ *loop.Task, _ loglet.Placement, r loglet.Range) ([][]byte, error) {
	if slices.ContainsFunc(h.spans, func(s loglet.Span) bool { return s.From <= r.From && r.From < s.To }) {
		return [][]byte{{1}}, nil
	}
	return nil, h.failure
}

func TestAStoreWithoutHeldIsSearchedBehindItsHoles(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		spans := []loglet.Span{{To: 5}, {From: 6, To: 7}, {From: 30, To: 40}, {From: 100, To: 101}, {From: 1000, To: 2000}}
		held, err := loglet.Held(task, holed{spans: spans, failure: loglet.ErrCorrupt}, loglet.Placement{}, 0)
		require.NoError(t, err)
		require.Equal(t, spans, held)

		_, err = loglet.Held(task, holed{spans: spans, failure: loglet.ErrOverloaded}, loglet.Placement{}, 0)
		require.ErrorIs(t, err, loglet.ErrOverloaded, "a full queue is no hole")
	})
}

func TestAStoreWithoutFillUncommittedIsGivenOnlyWhatIsCommitted(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		require.ErrorIs(t, loglet.FillUncommitted(task, holed{}, loglet.Placement{}, 3, 4, nil), errors.ErrUnsupported)
	})
}
