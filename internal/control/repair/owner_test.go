package repair_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestTakingTheArchivesCoversThoseThatHoldNoSegment(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		emptied, lastTarget, neverWritten, closed := "file://"+t.TempDir(), "file://"+t.TempDir(), "file://"+t.TempDir(), filepath.Join(t.TempDir(), "closed")
		require.NoError(t, os.WriteFile(closed, nil, 0o600))
		site := chain.Archived{Log: r.chain().ID}
		for _, location := range []string{emptied, lastTarget} {
			require.NoError(t, archive.New(r.Loop, "old", archivetest.Cluster{}).Claim(r.Task, site.At(0, location), ""))
		}
		r.home().inherits = true
		require.NoError(t, r.log().Update(r.Task, func(c *chain.Chain) (*chain.Change, error) {
			change := c.SetMigration(chain.MigrationTarget{Destination: chain.Destination{Protocol: "archive", Location: lastTarget}})
			if change != nil {
				change.Head.Inherited = []string{emptied, neverWritten, "file://" + closed}
			}
			return change, nil
		}))

		claims, err := r.home().Repairer.ClaimArchives(r.Task, "")
		require.NoError(t, err)
		require.Equal(t, []repair.Claim{{Log: "log", Location: emptied, Owner: "old"}, {Log: "log", Location: lastTarget, Owner: "old"}}, claims)
		_, err = r.home().Repairer.ClaimArchives(r.Task, "old")
		require.NoError(t, err)
		for _, location := range []string{emptied, lastTarget, neverWritten} {
			require.Equal(t, &chain.NotOwnerError{Location: location, Owner: "cluster"}, archive.New(r.Loop, "other", archivetest.Cluster{}).Claim(r.Task, site.At(0, location), ""))
		}
	})
}

// The old cluster ended between its claims of the two locations.
func TestAMirrorThatNobodyHasClaimedOrUsedIsNoSecondOwner(t *testing.T) {
	scenario(t, repair.Options{}, nodes(3), func(r *rig) {
		r.create(chain.Layout{})
		to := chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir(), Mirror: "file://" + t.TempDir()}
		site := chain.Archived{Log: r.chain().ID}
		require.NoError(t, archive.New(r.Loop, "old", archivetest.Cluster{}).Claim(r.Task, site.At(0, to.Location), ""))
		r.home().inherits = true
		require.NoError(t, r.log().Update(r.Task, func(c *chain.Chain) (*chain.Change, error) {
			if c.Policy.Archive == to {
				return nil, nil
			}
			change := &chain.Change{Head: c.Head}
			change.Head.Policy.Archive = to
			return change, nil
		}))

		claims, err := r.home().Repairer.ClaimArchives(r.Task, "")
		require.NoError(t, err)
		require.Equal(t, []repair.Claim{{Log: "log", Location: to.Location, Owner: "old"}}, claims)
		_, err = r.home().Repairer.ClaimArchives(r.Task, "old")
		require.NoError(t, err)
		require.Equal(t, &chain.NotOwnerError{Location: to.Mirror, Owner: "cluster"}, archive.New(r.Loop, "other", archivetest.Cluster{}).Claim(r.Task, site.At(0, to.Mirror), ""))
	})
}
