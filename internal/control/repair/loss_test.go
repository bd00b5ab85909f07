package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

func TestAnAcceptedLossDoesNotCoverLaterAppends(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.append(3)
		r.isolated = "n1"
		_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.NoError(t, err)
		r.isolated = ""
		r.Sleep(time.Minute)
		r.append(3)

		// For a while no seal can succeed, and there are nodes enough for a new segment.
		open := r.chain().Open()
		away := open.Placement.Filter(func(m loglet.Member) bool { return m.Node != "n1" }).Nodes()[:2]
		for _, name := range away {
			r.kill(name)
		}
		r.Sleep(10 * time.Second)
		for _, name := range away {
			r.start(name)
		}
		r.Sleep(10 * time.Second)
		r.requireReadable()
	})
}

func TestANodeThatIsCutOffAcceptsNoLoss(t *testing.T) {
	scenario(t, repair.Options{}, nodes(5), func(r *rig) {
		for _, name := range []string{"n1", "n2", "n3"} {
			require.NoError(t, r.home().Store.UpdateNode(r.Task, name, func(n *metastore.Node) error { n.Metadata = true; return nil }))
		}
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(1, 3, "n2", "n3", "n4")
		r.isolated = "n1"
		_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
		require.ErrorContains(t, err, "n1 may be cut off")
		r.isolated = ""
		r.Sleep(10 * time.Second)
		r.requireReadable()
	})
}

func TestNoMoreIsGivenUpThanTheOperatorWasShown(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{Replicas: 1}, "n2")
		r.grow(1, 30, "n1")
		r.awaitRepaired()
		r.nodes["n2"].damage(25)
		lost, err := r.home().AcceptLoss(r.Task, theLog, 0, nil)
		require.NoError(t, err)
		shown := lost.From
		require.NotZero(t, shown)

		r.kill("n2")
		r.Sleep(2 * time.Second)
		_, err = r.home().AcceptLoss(r.Task, theLog, 0, &shown)
		require.ErrorContains(t, err, "cannot be read either")
		require.EqualValues(t, 30, r.sealed()[0].End.Position)

		r.start("n2")
		r.Sleep(2 * time.Second)
		_, err = r.home().AcceptLoss(r.Task, theLog, 0, &shown)
		require.NoError(t, err)
		require.Equal(t, shown, r.sealed()[0].End.Position)
	})
}
