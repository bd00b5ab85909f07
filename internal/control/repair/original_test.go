package repair_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func (r *rig) warnsOfWithheldDeletions() bool {
	return strings.Contains(fmt.Sprint(r.home().ClusterStatus(r.Task).Warnings), "copies of another's disks")
}

// A cluster whose nodes all start anew is just what a clone is, and here the live cluster never objects.
func TestAClusterThatMayBeACloneDeletesNothingFromAnArchiveUnasked(t *testing.T) {
	for name, consent := range map[string]func(*rig){
		"until it is vouched for": func(r *rig) {
			r.nodes["n2"].Repairer.VouchOriginal(r.Task)
			r.kill("n2")
		},
		"until a purge": func(r *rig) {
			garbage, err := r.home().Repairer.ArchivedGarbage(r.Task)
			require.NoError(r.t, err)
			require.NoError(r.t, r.home().Repairer.Purge(r.Task, garbage))
		},
	} {
		for _, trimmedBefore := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", trimmed before the start: ", trimmedBefore), func(t *testing.T) {
				scenario(t, minutesNotice, nodes(3), func(r *rig) {
					dir, mirror := t.TempDir(), t.TempDir()
					r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir, Mirror: "file://" + mirror})
					objects := objectsIn(t, dir)
					if trimmedBefore {
						r.trim(r.tail)
						r.Sleep(10 * time.Second)
					}
					r.restartAll(func() {})
					r.trim(r.tail)
					r.Sleep(3 * time.Minute)
					require.True(t, maps.Equal(objects, objectsIn(t, dir)) && maps.Equal(objects, objectsIn(t, mirror)), "the segment has been deleted")
					require.True(t, r.warnsOfWithheldDeletions())

					consent(r)
					r.await("the segment is deleted", func() bool { return len(objectFiles(t, dir))+len(objectFiles(t, mirror)) == 0 })
					r.await("the warning has gone", func() bool { return !r.warnsOfWithheldDeletions() })
				})
			})
		}
	}
}

func TestARollingRestartLeavesAClusterFreeToDeleteFromItsArchives(t *testing.T) {
	scenario(t, minutesNotice, nodes(3), func(r *rig) {
		dir := t.TempDir()
		r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
		for _, name := range []string{"n1", "n2", "n3"} {
			r.kill(name)
			r.start(name)
			r.Sleep(time.Second)
		}
		r.trim(r.tail)
		r.await("the segment is deleted", func() bool { return len(objectFiles(t, dir)) == 0 })
	})
}
