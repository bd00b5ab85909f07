package repair_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// These tests ask for the loss of a stand-in while something that may have its entries has not been searched.

func (m mounts) List(t *loop.Task, location string) ([]loglet.Placement, error) {
	if m.node.listingFails {
		return nil, syscall.EIO
	} else if m.node.listingTakes > 0 {
		t.Sleep(m.node.listingTakes)
	}
	return m.Store.List(t, location)
}

func TestNothingIsGivenUpUntilALateArchiveHasBeenListed(t *testing.T) {
	for refusal, hinder := range map[string]func(*node){
		"is still being listed": func(n *node) { n.listingTakes = 10 * time.Second },
		"cannot be listed":      func(n *node) { n.listingFails = true },
	} {
		t.Run(refusal, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(7), func(r *rig) {
				dir, away := filepath.Join(t.TempDir(), "archive"), filepath.Join(t.TempDir(), "away")
				require.NoError(t, os.Mkdir(dir, 0o700))
				r.writeOn(chain.Layout{}, early, early, early)
				r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + dir})
				r.awaitTidy()
				require.NoError(t, os.Rename(dir, away))
				require.NoError(t, os.Mkdir(dir, 0o700))
				r.goOnWithout(metastore.NoBackup(), "n6", "n7")

				for _, n := range r.nodes {
					hinder(n)
				}
				require.NoError(t, os.RemoveAll(dir))
				require.NoError(t, os.Rename(away, dir))
				_, err := r.home().AcceptLoss(r.Task, theLog, r.chain().First, new(batch.Position))
				require.ErrorContains(t, err, refusal)

				r.home().listingFails = false
				r.Sleep(time.Minute)
				require.NoError(t, r.readRange(0, 30))
			})
		})
	}
}

func TestNothingIsGivenUpIfALateNodeComesDuringTheLoss(t *testing.T) {
	for name, c := range map[string]struct {
		during     string
		recovering bool
	}{
		"as the etcd protocol is asked":  {during: "repair.unopened"},
		"as the kept copies are written": {during: "rebuild.flush"},
		"before the log has gone on":     {during: "rebuild.flush", recovering: true},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(7), func(r *rig) {
				r.writeOn(chain.Layout{}, early, late, early)
				if c.recovering {
					r.restoreWithout(metastore.NoBackup(), late...)
				} else {
					r.goOnWithout(metastore.NoBackup(), late...)
				}
				r.delayed, r.delay, r.meanwhile = c.during, 400*time.Millisecond, func() {
					r.lost = "rebuild.copies" // A large disk takes long to list.
					r.Go(func(t *loop.Task) {
						r.boot("n5")
						require.NoError(r.t, r.nodes["n5"].Join(t))
					})
				}
				_, err := r.home().AcceptLoss(r.Task, theLog, 1, new(batch.Position))
				require.Regexp(t, "n5 has come back meanwhile|n5 is up, and has not yet listed", err)

				r.delayed, r.lost = "", ""
				r.Sleep(time.Minute)
				require.NoError(t, r.readRange(0, 30))
			})
		})
	}
}

func TestNoStandInIsGivenUpWhileAMemberOfTheEtcdProtocolIsHeldBack(t *testing.T) {
	scenario(t, repair.Options{}, nodes(7), func(r *rig) {
		r.writeOn(chain.Layout{}, early, late, early)
		r.goOnWithout(metastore.NoBackup(), late...)
		r.nodes["n4"].Repairer.UnopenedEtcd = func() string { return "its member is held back" }
		_, err := r.home().AcceptLoss(r.Task, theLog, 1, new(batch.Position))
		require.ErrorContains(t, err, "n4 may still have it")
		require.Zero(t, r.chain().Segment(1).Shortened)
	})
}

func TestANodeThatDiesBeforeItsCopiesAreListedDoesNotRetire(t *testing.T) {
	scenario(t, repair.Options{}, nodes(7), func(r *rig) {
		r.writeOn(chain.Layout{}, early, late, early)
		r.goOnWithout(metastore.NoBackup(), late...)
		r.lost = "rebuild.copies"
		r.start("n5")
		r.soleWriter = "n1" // It can still list its own copies.
		r.Sleep(5 * time.Second)
		r.kill("n5")
		r.lost, r.soleWriter = "", ""
		require.NoError(t, r.home().Repairer.Retire(r.Task, "n5"))
		r.Sleep(time.Minute)
		n, _ := r.home().Store.Node("n5")
		require.Equal(t, metastore.Retiring, n.State)

		r.start("n5")
		r.Sleep(time.Minute)
		require.NoError(t, r.readRange(0, 30))
	})
}
