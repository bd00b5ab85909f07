package quorum

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
)

// A member that keeps up with the load, but answers every batch late, never drops out. Under the fast rule it still
// makes each commit wait for the witnesses. It is found by comparison with the majority on the same batch, so a load or
// a machine that slows all members blames none. Its distance is not held against it, since a far zone is somebody's choice.
// Nor is the queue on a busy link, as when it serves readers that are behind. Those would follow the log to the next node.
const (
	// An answer lags if it takes limpFactor times as long as the majority's, and minLag more.
	limpFactor = 2
	minLag     = 4 * time.Millisecond
	// A member limps once limpAnswers in a row have lagged, and limpFor has passed between the first and the last.
	// The answers that follow a pause come all at once, and so do not count.
	limpAnswers = 8
	limpFor     = 4 * timeouts.Silence
	// That verdict lapses limpLasts after the last answer, since an idle log would never learn that the member has recovered.
	limpLasts = time.Second
)

// A limp is a member's latest run of answers that lagged.
type limp struct {
	first, last time.Time
	answers     int
}

func (l limp) proven(now time.Time) bool {
	return l.answers >= limpAnswers && l.last.Sub(l.first) >= limpFor && now.Sub(l.last) < limpLasts
}

// noteLag compares a member's answer to a batch with the majority's. The member itself took so long over it.
func (a *appender) noteLag(s *stream, b *outgoing, took time.Duration) {
	now := a.endpoint.Now()
	if !a.peers.Get(s.member.Node).Hurried() {
		took = now.Sub(b.appended) - s.fastest
	}
	if b.offset >= a.onMajority || took < limpFactor*b.onMajority.Sub(b.appended)+minLag {
		s.limp = limp{}
		return
	}
	if s.limp.answers == 0 {
		s.limp.first = now
	}
	s.limp.last = now
	s.limp.answers++
}

// Limping serves [loglet.Limping].
func (a *appender) Limping() (nodes []string) {
	if !a.bare || !a.late {
		return nil
	}
	for _, s := range a.streams {
		if s.err == nil && !s.alone && s.limp.proven(a.endpoint.Now()) && !a.congested(s) {
			nodes = append(nodes, s.member.Node)
		}
	}
	return nodes
}
