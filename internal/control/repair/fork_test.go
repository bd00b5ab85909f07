package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// resume reads to the tail from a position, for a reader whose last entry was from the segment with that ID.
func (r *rig) resume(from batch.Position, after uint64) error {
	for _, err := range r.home().Gateway.Read(r.Task, r.log(), gateway.Range{From: &from, After: &after}) {
		if err != nil {
			return err
		}
	}
	return nil
}

func TestAReaderAtTheTrimPointIsNotBeyondAFork(t *testing.T) {
	for idle := range 4 {
		t.Run(fmt.Sprint("after ", idle, " segments without entries"), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(3), func(r *rig) {
				r.create(chain.Layout{})
				r.grow(1, 3)
				last := r.sealed()[0].ID
				r.grow(idle, 0)
				r.grow(1, 1)
				r.trim(3)
				r.await("the segments are dropped", func() bool { return r.chain().First > uint64(idle) })
				require.NoError(t, r.resume(3, last))
				require.Equal(t, api.Error_FORKED, api.AsError(r.resume(3, last+1)).GetCode())
			})
		})
	}
}

// The reader has had positions 3 to 7 from the first segment, as if the disks had been copied when that had three entries.
func TestAReaderIsToldOfAForkThoughItsPositionIsLostOrTrimmed(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		requireCode := func(code api.Error_Code, value uint64, err error) {
			t.Helper()
			require.Equal(t, code, api.AsError(err).GetCode(), "%v", err)
			require.Equal(t, value, api.AsError(err).GetValue())
		}
		r.create(chain.Layout{Replicas: 1}, "n1")
		r.grow(1, 3, "n1")
		r.grow(1, 3, "n2")
		r.grow(1, 3, "n1")
		r.append(3)
		r.awaitRepaired()
		first, lost, open := r.sealed()[0].ID, r.sealed()[2].ID, r.chain().Open().ID
		r.kill("n2")
		r.Sleep(2 * time.Second)
		_, err := r.home().AcceptLoss(r.Task, theLog, 2, new(batch.Position))
		require.NoError(t, err)

		requireCode(api.Error_LOST, 9, r.resume(7, lost))
		require.NoError(t, r.resume(9, lost))
		require.NoError(t, r.resume(9, r.sealed()[1].ID), "a reader may skip the gap, and keep its ID")
		requireCode(api.Error_FORKED, 3, r.resume(7, first))
		requireCode(api.Error_FORKED, 3, r.resume(9, first))

		r.trim(11)
		requireCode(api.Error_TRIMMED, 11, r.resume(10, open))
		requireCode(api.Error_FORKED, 0, r.resume(10, open+1))
	})
}
