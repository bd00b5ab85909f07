package repair_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

// archiveWithoutN4 archives a segment while n4, which has a copy, is down. It then cuts the archive's part in half, and repair cannot write it again.
func (r *rig) archiveWithoutN4() (replaced string, mend func()) {
	dir := r.t.TempDir()
	r.create(chain.Layout{}, "n2", "n3", "n4")
	r.grow(1, 10, "n1", "n2", "n3")
	r.awaitRepaired()
	replaced = r.named("n4")[0]
	r.kill("n4")
	r.Sleep(2 * time.Second)
	r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + dir})
	r.Sleep(time.Minute)
	r.setArchivesFull(true)
	return replaced, r.halve(r.archivedPart(dir, 0))
}

// setArchivesFull says whether repair is kept from writing an archived segment again.
func (r *rig) setArchivesFull(full bool) {
	for _, n := range r.nodes {
		n.archivesFull = full
	}
}

// halve cuts a file in half, until mend is called.
func (r *rig) halve(file string) (mend func()) {
	intact, err := os.ReadFile(file)
	require.NoError(r.t, err)
	require.NoError(r.t, os.Truncate(file, int64(len(intact)/2)))
	return func() { require.NoError(r.t, os.WriteFile(file, intact, 0o600)) }
}

func TestAReplacedCopyThatReturnsStaysUntilItsSegmentCanBeRead(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		replaced, mend := r.archiveWithoutN4()
		r.start("n4")
		r.Sleep(2 * time.Minute)
		require.Contains(t, r.nodes["n4"].copies(), replaced)
		mend()
		r.awaitTidy()
		require.False(t, r.nodes["n4"].hasSetAside())
	})
}

func TestAReplacedCopyThatReturnsBeforeTheLossIsAcceptedIsSetAside(t *testing.T) {
	for _, newIdentity := range []bool{false, true} {
		t.Run(fmt.Sprint("after an empty disk has stood in: ", newIdentity), func(t *testing.T) {
			scenario(t, repair.Options{}, nodes(4), func(r *rig) {
				r.archiveWithoutN4()
				away := r.nodes["n4"]
				if old := away.fs; newIdentity {
					away.fs, away.identity = memfs.New(), r.NewID()
					r.start("n4")
					r.Sleep(3 * time.Second)
					r.kill("n4")
					away.fs, away.identity = old, r.NewID()
				}
				r.start("n4")
				r.Sleep(time.Minute)
				_, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.NoError(t, err)
				r.setArchivesFull(false)
				r.awaitTidy()
				require.True(t, away.hasSetAside())
			})
		})
	}
}

func TestAnArchiveThatASegmentHasLeftKeepsItUntilTheNewOneCanBeRead(t *testing.T) {
	scenario(t, minutesNotice, nodes(3), func(r *rig) {
		first, second := t.TempDir(), t.TempDir()
		r.create(chain.Layout{})
		r.append(5)
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + first})
		part := r.archivedPart(first, 0)
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + second})
		r.setArchivesFull(true)
		mend := r.halve(r.archivedPart(second, 0))
		r.Sleep(3 * time.Minute)
		require.FileExists(t, part)
		mend()
		r.Sleep(3 * time.Minute)
		require.NoFileExists(t, part)
	})
}

// The segment keeps its first entries, and so its placement. The part then returns whole, and is written again since its index has not.
func TestMendingAnArchiveOverwritesNothingThatWasGivenUp(t *testing.T) {
	for _, format4 := range []bool{false, true} {
		t.Run(fmt.Sprint("in format 4: ", format4), func(t *testing.T) {
			scenario(t, scrubbing, nodes(3), func(r *rig) {
				dir := t.TempDir()
				r.format4 = format4
				r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
				part := r.archivedPart(dir, 0)
				index := strings.Replace(part[:len(part)-len("000000")], ".f7.", ".v5.", 1) + "index"
				mend := r.halve(part)
				lost, err := r.home().AcceptLoss(r.Task, theLog, 0, new(batch.Position))
				require.NoError(t, err)
				require.True(t, 0 < lost.From && lost.To == r.tail)

				mend()
				require.NoError(t, os.Remove(index))
				r.Sleep(2 * time.Minute)
				require.FileExists(t, index)
				listed, _, err := r.home().Repairer.ListGivenUp(r.Task)
				require.NoError(t, err)
				r.givenUp = nil
				_, err = r.home().Repairer.SaveGivenUp(r.Task, listed[0].Name)
				require.NoError(t, err)
				require.EqualValues(t, r.tail, bytes.Count(r.givenUp, []byte("\n")))
			})
		})
	}
}

// The collector reads at the rate of repair, so one round through a bin may take hours.
func TestAReplacedCopyIsSetAsideIfTheLossIsAcceptedWhileTheCollectorReads(t *testing.T) {
	scenario(t, repair.Options{Rate: 10 << 10}, nodes(4), func(r *rig) {
		dir := t.TempDir()
		r.entryBytes = 100 << 10
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(1, 1, "n2", "n3", "n4")
		r.grow(1, 1, "n1", "n2", "n3")
		r.awaitRepaired()
		r.kill("n4")
		r.Sleep(2 * time.Second)
		r.moveTo(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		r.Sleep(2 * time.Minute)
		r.start("n4")
		r.Sleep(3 * time.Second)
		require.NotEmpty(t, r.nodes["n4"].copies())
		r.loseArchived(dir, 0)
		r.loseArchived(dir, 1)
		r.awaitTidy()
		require.True(t, r.nodes["n4"].hasSetAside())
	})
}

func TestANodeDoesNotRetireWithTheOnlyIntactCopyInItsBin(t *testing.T) {
	scenario(t, repair.Options{}, nodes(4), func(r *rig) {
		_, mend := r.archiveWithoutN4()
		r.start("n4")
		retirement := func() repair.Progress {
			p, err := r.home().Retirement(r.Task, "n4")
			require.NoError(t, err)
			return p
		}
		require.NoError(t, r.home().Repairer.Retire(r.Task, "n4"))
		r.Sleep(time.Minute)
		require.False(t, retirement().Done, "the machine was said to be safe to remove")
		require.Contains(t, fmt.Sprint(retirement().Stuck), "n4 keeps an earlier copy")
		mend()
		r.await("n4 has retired", func() bool { return retirement().Done })
	})
}

func TestARetirementIsNotStuckWhileItsSegmentsAreReadBack(t *testing.T) {
	scenario(t, repair.Options{Rate: 10 << 10}, nodes(4), func(r *rig) {
		r.entryBytes = 100 << 10
		r.create(chain.Layout{}, "n2", "n3", "n4")
		r.grow(10, 2, "n2", "n3", "n4")
		r.grow(1, 1, "n1", "n2", "n3")
		r.awaitRepaired()
		r.kill("n4")
		require.NoError(t, r.home().Repairer.Retire(r.Task, "n4"))
		for range 1000 {
			r.Sleep(time.Second)
			p, err := r.home().Retirement(r.Task, "n4")
			require.NoError(t, err)
			require.NotContains(t, fmt.Sprint(p.Stuck), "keeps an earlier copy")
			if p.Done {
				return
			}
		}
		t.Fatal("n4 has not retired")
	})
}

func TestARestartDoesNotRetireANodeWithTheOnlyIntactCopyInItsBin(t *testing.T) {
	scenario(t, repair.Options{RepairAfter: 15 * time.Second}, nodes(4), func(r *rig) {
		_, mend := r.archiveWithoutN4()
		r.start("n4")
		retired := func() bool {
			p, err := r.home().Retirement(r.Task, "n4")
			require.NoError(t, err)
			return p.Done
		}
		require.NoError(t, r.home().Repairer.Retire(r.Task, "n4"))
		r.Sleep(time.Minute)
		r.kill("n4")
		r.Sleep(5 * time.Second)
		require.False(t, retired(), "the machine was said to be safe to remove")
		r.start("n4")
		r.Sleep(time.Minute)
		require.False(t, retired())
		r.kill("n4")
		r.Sleep(2 * time.Minute)
		require.False(t, retired(), "the machine was said to be safe to remove, because it stayed down")
		mend()
		r.await("n4 has retired, though it stays down", retired)
	})
}
