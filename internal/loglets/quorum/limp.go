package quorum

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/loglet"
)

// A member or a holder that keeps up with the load, but answers every batch late, never drops out. Under the fast rule it still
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
	// Under heavy traffic a sound copy may lag for longer, while it works off a backlog or waits for a processor, and a handover would
	// only give the backlog to another. So a busy node is replaced only once it has lagged for busyLimpFor. The witnesses stand in meanwhile.
	busyLimpFor = 3 * time.Second
)

// A limp is a member's latest run of answers that lagged.
type limp struct {
	first, last time.Time
	answers     int
	// since is before first if the node was lagging in another segment already, since a heavy log may roll within busyLimpFor.
	since time.Time
}

func (l limp) proven(now time.Time) bool {
	return l.answers >= limpAnswers && l.last.Sub(l.first) >= limpFor && now.Sub(l.last) < limpLasts
}

// noteLag compares a copy's answer to a batch with the majority's, if that has come. The copy itself took so long over it.
func (a *appender) noteLag(s *stream, offset loglet.Offset, appended time.Time, majorityTook, took time.Duration) {
	now, node := a.endpoint.Now(), s.member.Node
	if !a.peers.Get(node).Hurried() {
		took = now.Sub(appended) - s.fastest
	}
	if offset >= a.onMajority || took < limpFactor*majorityTook+minLag {
		if s.limp.answers > 0 {
			delete(a.lagging, node)
		}
		s.limp = limp{}
		return
	}
	if s.limp.answers == 0 {
		s.limp.first, s.limp.since = now, now
		if earlier, ok := a.lagging[node]; ok && now.Sub(earlier.last) < limpLasts {
			s.limp.since = earlier.since
		}
	}
	s.limp.last = now
	s.limp.answers++
	a.lagging[node] = s.limp
}

func (a *appender) limps(s *stream) bool {
	return s != nil && s.err == nil && !s.alone && s.limp.proven(a.endpoint.Now())
}

// mayCatchUp reports whether a copy that limps may only be busy.
func (a *appender) mayCatchUp(s *stream) bool {
	return a.peers.Get(s.member.Node).Hurried() && s.limp.last.Sub(s.limp.since) < busyLimpFor
}

// Limping serves [loglet.Limping].
func (a *appender) Limping() (nodes []string) {
	if !a.bare || !a.late {
		return nil
	}
	for _, s := range append(slices.Clip(a.streams), a.holder) {
		if a.limps(s) && !a.congested(s) && !a.mayCatchUp(s) {
			nodes = append(nodes, s.member.Node)
		}
	}
	return nodes
}
