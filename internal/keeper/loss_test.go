package keeper_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/internal/keeper"
	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/loglet"
)

func TestAnAcceptedLossDoesNotCoverLaterAppends(t *testing.T) {
	story(t, keeper.Options{}, nodes(5), func(r *rig) {
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.append(3)
		r.isolated = "n1"
		_, _, err := r.home().AcceptLoss(r.Task, "log", 0, true)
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
	story(t, keeper.Options{}, nodes(5), func(r *rig) {
		for _, name := range []string{"n1", "n2", "n3"} {
			require.NoError(t, r.home().Store.UpdateNode(r.Task, name, func(n *metastore.Node) error { n.Metadata = true; return nil }))
		}
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(1, 3, "n2", "n3", "n4")
		r.isolated = "n1"
		_, _, err := r.home().AcceptLoss(r.Task, "log", 0, true)
		require.ErrorContains(t, err, "n1 may be cut off")
		r.isolated = ""
		r.Sleep(10 * time.Second)
		r.requireReadable()
	})
}
