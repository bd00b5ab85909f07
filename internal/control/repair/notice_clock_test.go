package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/control/repair"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

func TestAClockThatIsBehindShortensNoNotice(t *testing.T) {
	for _, wrong := range []string{"n1", "n2"} {
		t.Run(wrong, func(t *testing.T) {
			scenario(t, repair.Options{ArchiveDeleteAfter: 4 * time.Minute}, nodes(3), func(r *rig) {
				dir := t.TempDir()
				r.restartWithClock(wrong, -month)
				r.archive(chain.Destination{Protocol: "archive", Location: "file://" + dir})
				r.kill("n3")
				r.Sleep(time.Second)
				r.trim(r.tail)
				r.Sleep(20 * time.Second)
				r.start("n3")
				r.Sleep(3 * time.Minute)
				require.NotEmpty(t, objectFiles(t, dir))
				r.await("the segment is deleted", func() bool { return len(objectFiles(t, dir)) == 0 })
			})
		})
	}
}
