package quorum

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// A path of relays adds a hop to each commit, and without its fourth copy a batch waits for the witnesses. So a heavy load gives those up
// only while the appender's link needs it. A link that has had no queue for a while is tried with the next wider fanout, and one that has a
// queue goes back to the narrowest. A fanout that fills the link each time that it is tried is tried ever more rarely.

// A fanout is how many copies of a batch the appender's link carries.
type fanout int

const (
	// toPath sends one, down a path of the members.
	toPath fanout = iota
	// toPathAndHolder sends the holder one too. At the end of the path it would load the link that feeds the readers.
	toPathAndHolder
	// toAll relays nothing.
	toAll
)

const (
	// A link has a queue if batches wait on it for longer than linkQueue.
	linkQueue = 2 * time.Millisecond
	// A link is given a wider fanout once it has carried a heavy load with no queue for that fanout's probation.
	minProbation, maxProbation = 16 * time.Millisecond, time.Minute
	// A fanout has passed its trial once it has lasted that long. A load has ended after a gap that long.
	trial = 250 * time.Millisecond
	// A batch of largeBatch was cut from a backlog.
	largeBatch = api.CoalesceBytes / 2
)

// An uplink is what a node's appenders know of the link that they share.
type uplink struct {
	// It has carried a heavy load at this fanout and with no queue since clear, and last carried one at loaded.
	fanout        fanout
	clear, loaded time.Time
	probation     [toAll + 1]time.Duration
	// full is when a commit of any appender last waited for a long queue on it.
	full time.Time
}

// carry notes a batch of a heavy load, and returns the widest fanout for which the link may have room.
func (u *uplink) carry(now time.Time, queues bool) fanout {
	if now.Sub(u.loaded) > trial {
		u.fanout, u.clear = toPath, now // A load often begins with a backlog, as after a handover.
	}
	u.loaded = now
	if probation := &u.probation[u.fanout]; queues {
		if now.Sub(u.clear) > trial {
			*probation /= 2
		} else {
			*probation = min(4*max(*probation, minProbation), maxProbation)
		}
		u.fanout, u.clear = toPath, now
	}
	if u.fanout < toAll && now.Sub(u.clear) >= max(u.probation[u.fanout+1], minProbation) {
		u.fanout, u.clear = u.fanout+1, now
	}
	return u.fanout
}

func (u *uplink) isFull(now time.Time) bool { return now.Sub(u.full).Abs() < saturationLasts }

// linkWait returns how long batches wait on this node's link: the least that they last waited on the way to any other member of the
// latest majority. So one slow member is not taken for a full link, and one that has stopped, and shows nothing of the present, is left out.
//
// It asks the transport, and does not go by how late the answers are. On a busy machine those wait for processors, to which a relay would only add.
func (a *appender) linkWait() time.Duration {
	waits := make([]time.Duration, 0, 8)
	for _, s := range a.streams {
		if s.member.Node != a.endpoint.Name && s.synced >= a.onMajority {
			waits = append(waits, a.endpoint.Queued(s.member.Node))
		}
	}
	if len(waits) == 0 {
		return 0
	}
	return slices.Min(waits)
}

// chooseFanout counts a batch towards the load, and returns how it is to be sent.
func (a *appender) chooseFanout(bytes int) fanout {
	now, chosen := a.endpoint.Now(), toAll
	if a.heavy(bytes) {
		if chosen = toPath; a.RelayAbove > 0 {
			chosen = a.uplink.carry(now, a.linkWait() > linkQueue)
		}
	}
	// A link that is full holds the load down, so that it may not look heavy, and most of all while the link carries every copy.
	if a.uplink.isFull(now) && (bytes >= largeBatch || a.Saturated()) {
		return toPath
	}
	return chosen
}
