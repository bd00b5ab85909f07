package quorum

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// A path of relays adds a hop to each commit that waits for its last member. So a heavy load is relayed only until the appender's link
// has had no queue for a while, and again as soon as it has one. A link that fills each time that it is tried is tried ever more rarely.
const (
	// A batch has queued if it took linkQueue longer than it can to reach a member.
	linkQueue = 2 * time.Millisecond
	// A busy loop makes every acknowledgement look that late, so then busyLinkQueue takes its place.
	busyLinkQueue = 8 * time.Millisecond
	// A queue is growing once so many batches in a row have each taken longer. A pause delays its first batch the most, and so does not look like that.
	growingAfter = 3
	// A link is given every copy once it has carried a heavy load with no queue for its probation.
	minProbation, maxProbation = 250 * time.Millisecond, time.Minute
	// A batch of largeBatch was cut from a backlog.
	largeBatch = api.CoalesceBytes / 2
)

// An uplink is what a node's appenders know of the link that they share.
type uplink struct {
	// clear is since when it has carried a heavy load with no queue, and loaded when it last carried one.
	clear, loaded time.Time
	probation     time.Duration
	// full is when a commit of any appender last waited for a long queue on it.
	full time.Time
}

// needsRelays notes a batch of a heavy load, and reports whether the link may be too slow to carry every copy of it.
func (u *uplink) needsRelays(now time.Time, queues bool) bool {
	if now.Sub(u.loaded) > minProbation {
		u.clear = now // A load often begins with a backlog, as after a handover.
	}
	u.loaded, u.probation = now, max(u.probation, minProbation)
	if queues {
		if direct := now.Sub(u.clear) - u.probation; direct > minProbation {
			u.probation = max(u.probation/2, minProbation)
		} else if direct >= 0 {
			u.probation = min(4*u.probation, maxProbation)
		}
		u.clear = now
	}
	return now.Sub(u.clear) < u.probation
}

func (u *uplink) isFull(now time.Time) bool { return now.Sub(u.full).Abs() < saturationLasts }

// A trend is how long the last batch queued on its way to a member, and for how many batches that time has grown.
type trend struct {
	queued time.Duration
	grown  int
}

func (t *trend) note(queued time.Duration) {
	if t.grown++; queued <= t.queued {
		t.grown = 0
	}
	t.queued = queued
}

// linkQueues reports whether the way to each other member of the latest majority has a queue that grows or stands.
// The rest are left out, since a member that has stopped shows nothing of the present.
func (a *appender) linkQueues() (queues bool) {
	limit := linkQueue
	if a.endpoint.Busy() {
		limit = busyLinkQueue
	}
	for _, s := range a.streams {
		if s.member.Node == a.endpoint.Name || s.synced < a.onMajority {
			continue
		}
		if queues = s.trend.queued > limit && s.trend.grown >= growingAfter || s.queued > 2*limit; !queues {
			break
		}
	}
	return queues
}

// relays counts a batch towards the load, and reports whether it is to go down a path.
func (a *appender) relays(bytes int) bool {
	needed := a.heavy(bytes) && (a.RelayAbove == 0 || a.uplink.needsRelays(a.endpoint.Now(), a.linkQueues()))
	// A link that is full holds the load down, and most of all while it carries every copy. A new segment has not seen that yet,
	// and a stripe with no copy on this node is never saturated, so large batches go by what all the node's appenders have seen.
	return needed || a.Saturated() || bytes >= largeBatch && a.uplink.isFull(a.endpoint.Now())
}
