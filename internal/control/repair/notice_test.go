package repair_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

var minutesNotice = repair.Options{ArchiveDeleteAfter: time.Minute}

func (r *rig) reportsDispute() bool {
	return strings.Contains(strings.Join(finding.Lines(r.home().Repairer.Problems()), ""), "take-archives")
}

func TestATrimmedSegmentLeavesTheArchiveOnlyAfterItsNoticeWhateverRestarts(t *testing.T) {
	scenario(t, minutesNotice, nodes(3), func(r *rig) {
		dir := t.TempDir()
		r.kill("n3")
		r.nodes["n3"].clockError = 48 * time.Hour
		r.start("n3")
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.trim(r.tail)
		trimmed := r.Now()
		r.Sleep(30 * time.Second)
		r.restartAll(func() {})
		r.home().Repairer.VouchOriginal(r.Task)
		r.await("the segment is deleted", func() bool {
			require.False(t, r.reportsDispute(), "the cluster has objected to its own trim")
			return len(objectsIn(t, dir)) == 0
		})
		require.InDelta(t, 70, r.Since(trimmed).Seconds(), 10)
		r.await("only the owner's records are left", func() bool {
			left, err := os.ReadDir(filepath.Join(dir, "owners"))
			return err == nil && len(left) == 2 && len(r.garbage()) == 0
		})
	})
}

func TestAClusterObjectsToTheDeletionOfASegmentThatItStillHas(t *testing.T) {
	scenario(t, minutesNotice, nodes(3), func(r *rig) {
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + t.TempDir(), Mirror: "file://" + t.TempDir()})
		clone := archive.New(r.Loop, "cluster", archivetest.Cluster{})
		for _, site := range chain.Sites(r.sealed()[0].Placement) {
			given, err := clone.GiveNotice(r.Task, site, r.Now())
			require.NoError(t, err)
			r.Sleep(15 * time.Second)
			require.True(t, r.reportsDispute())
			require.ErrorContains(t, clone.Delete(r.Task, site), "copies of the same disks")

			// The clone has the ID that gets the log back, so its notice must not count any longer.
			_, err = r.home().Repairer.ClaimArchives(r.Task, "cluster"+chain.DisputedSuffix)
			require.NoError(t, err)
			r.Sleep(3 * time.Second)
			require.False(t, r.reportsDispute())
			notices, err := clone.Notices(r.Task, site.Location)
			require.NoError(t, err)
			require.Empty(t, notices, "the notice of %v stands", given)
		}
		r.requireReadable()
	})
}

func TestAnObjectionStopsADeletionAndAPurgeUntilAnOperatorDecides(t *testing.T) {
	scenario(t, minutesNotice, nodes(3), func(r *rig) {
		dir := t.TempDir()
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		site, repairer := r.sealed()[0].Placement, r.home().Repairer
		purge := func() error {
			garbage, err := repairer.ArchivedGarbage(r.Task)
			require.NoError(t, err)
			return repairer.Purge(r.Task, garbage)
		}
		r.trim(r.tail)
		r.Sleep(30 * time.Second)
		require.NoError(t, archive.New(r.Loop, "rehearsal", archivetest.Cluster{}).Object(r.Task, site))
		require.NoError(t, archive.New(r.Loop, "cluster", archivetest.Cluster{}).Claim(r.Task, site, ""), "a rehearsal has stopped the live cluster")
		require.ErrorContains(t, archive.New(r.Loop, "cluster", archivetest.Cluster{}).Object(r.Task, site), "copies of the same disks")
		r.Sleep(time.Minute)
		require.ErrorContains(t, purge(), "take-archives")
		require.Contains(t, strings.Join(finding.Lines(repairer.Warnings()), ""), "take-archives")

		_, err := repairer.ClaimArchives(r.Task, "cluster"+chain.DisputedSuffix)
		require.NoError(t, err)
		r.Sleep(55 * time.Second)
		require.Len(t, objectsIn(t, dir), 2, "the other cluster had no time to object again")
		require.NoError(t, purge())
		require.Empty(t, objectsIn(t, dir))
	})
}

func TestAPurgeEmptiesEachLocationThatWasCondemnedByItself(t *testing.T) {
	scenario(t, minutesNotice, nodes(3), func(r *rig) {
		dir, strays := t.TempDir(), make([]string, 20) // That is more than are deleted at once.
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		site := r.sealed()[0].Placement
		for i := range strays {
			strays[i] = t.TempDir()
			require.NoError(t, os.CopyFS(strays[i], os.DirFS(dir)))
		}
		r.trim(r.tail)
		r.Sleep(10 * time.Second)
		for _, stray := range strays { // A restore condemns what it finds in this way.
			site.Location = "file://" + stray
			require.NoError(t, r.home().Store.CondemnAgain(r.Task, site))
		}

		garbage, err := r.home().Repairer.ArchivedGarbage(r.Task)
		require.NoError(t, err)
		require.NoError(t, r.home().Repairer.Purge(r.Task, garbage))
		for _, location := range append(strays, dir) {
			require.Empty(t, objectsIn(t, location))
		}
	})
}
