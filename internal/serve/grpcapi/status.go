package grpcapi

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/loop"
)

// statusGap is the rest between one status report and the next.
const statusGap = 50 * time.Millisecond

// A status report asks every node about every log, and anyone may ask for /healthz. So a node makes one at a time, and callers share it.
type statusRounds struct {
	begun, ended uint64
	latest       *engine.ClusterStatus
	running      bool
	changed      loop.Signal
}

// ClusterStatus returns one that began after the call did. It is called on the loop, and the result must not be modified.
func (s *Server) ClusterStatus(t *loop.Task) *engine.ClusterStatus {
	all := &s.statusRounds
	for needed := all.begun + 1; all.ended < needed; all.changed.Wait(t) {
		if !all.running {
			all.running = true
			all.begun++
			t.Go(s.makeStatus)
		}
	}
	return all.latest
}

func (s *Server) makeStatus(t *loop.Task) {
	all := &s.statusRounds
	all.latest, all.ended = s.Engine.ClusterStatus(t), all.begun
	all.changed.Broadcast()
	t.Sleep(statusGap)
	all.running = false
	all.changed.Broadcast()
}
