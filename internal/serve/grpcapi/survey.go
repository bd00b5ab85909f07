package grpcapi

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/loop"
)

// surveyGap is the rest between one survey and the next.
const surveyGap = 50 * time.Millisecond

// A survey asks every node about every log, and anyone may ask for /healthz. So a node makes one at a time, and callers share it.
type surveys struct {
	begun, ended uint64
	latest       *engine.Survey
	running      bool
	changed      loop.Signal
}

// Survey returns one that began after the call did. It is called on the loop, and the result must not be modified.
func (s *Server) Survey(t *loop.Task) *engine.Survey {
	all := &s.surveys
	for needed := all.begun + 1; all.ended < needed; all.changed.Wait(t) {
		if !all.running {
			all.running = true
			all.begun++
			t.Go(s.makeSurvey)
		}
	}
	return all.latest
}

func (s *Server) makeSurvey(t *loop.Task) {
	all := &s.surveys
	all.latest, all.ended = s.Engine.Survey(t), all.begun
	all.changed.Broadcast()
	t.Sleep(surveyGap)
	all.running = false
	all.changed.Broadcast()
}
