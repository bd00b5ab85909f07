package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

func TestALogThatFillsTheDisksStopsNoOther(t *testing.T) {
	if knownbug.Open(t, "appender-fills-disks") {
		return
	}
	tell(t, setting{busy: true, large: true}, func(s *scenario) {
		appended := func(c *client, bytes int) bool {
			w := c.newWriter(true)
			w.add(checker.Batch{Entries: 1}, bytes)
			for began := s.now; s.now-began < 5*time.Second; s.wait(50 * time.Millisecond) {
				if w.flush(s.task, s.n1, time.Second) {
					return true
				}
			}
			return false
		}
		neighbour := s.newClient("neighbour")
		s.succeed(neighbour.create(s.task, s.n1, chain.SwapRequest{ID: 2, Layout: chain.Layout{Replicas: 3}}))
		s.leaveFree(memfs.SmallOptions().Reserve + 1<<20)
		s.expect(appended(neighbour, 10), "the other log takes no append while there is room")
		for appended(s.client, 32<<10) {
			s.wait(50 * time.Millisecond)
		}
		s.expect(appended(neighbour, 10), "the other log takes no append once the first has been refused")
		s.over = true
	})
}
