package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

func TestTheOldNodesAreAdmittedThoughTheFirstToJoinARestoreIsLost(t *testing.T) {
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(size), func(r *rig) {
				r.keepManifests()
				r.create(chain.Layout{})
				names := r.replaceStore(metastore.NoBackup())
				r.start("n2")
				others := slices.Delete(names, 1, 2)
				for _, name := range others { // That is their record if they join before a rebuild has enrolled them.
					require.NoError(t, r.nodes["n2"].Store.UpdateNode(r.Task, name, func(n *metastore.Node) error {
						n.Name, n.Joining = name, true
						return nil
					}))
				}
				r.kill("n2")
				for _, name := range others {
					r.start(name)
				}
				r.Sleep(30 * time.Second)
				for _, name := range others {
					n, _ := r.home().Store.Node(name)
					require.False(t, n.Joining, "%s takes no copies", name)
				}
			})
		})
	}
}
