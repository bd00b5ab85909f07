package quorum

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
)

// Under load the appender's link may be the limit (uplink.go). It then sends each batch once, down a path:
//
//	appender ──batch──▶ first member ──batch──▶ second member ...
//	    ▲                    │                       │
//	    └────────────────────┴───acknowledgements────┘
//
// A relay passes a batch on before it writes it, and says nothing for anyone else. So the way
// that a batch takes decides only when it arrives, and nothing in this file bears on safety.

// DefaultRelayAbove is the usual [Loglet.RelayAbove]: an eighth of a gigabit link.
const DefaultRelayAbove = 16 << 20

const (
	// loadMemory is how long a burst counts towards the load.
	loadMemory = 30 * time.Millisecond
	// Relays are looked at this often, and given at least minSlack more than a majority usually takes.
	relayTick = time.Millisecond
	minSlack  = 2 * time.Millisecond
	// Batches are queueing somewhere if a majority takes this much more than twice the quickest.
	queueing = 20 * time.Millisecond
	// A member stays at the end of the path for at least demotedFor, and out of it for directFor.
	demotedFor = 100 * time.Millisecond
	directFor  = time.Second
)

// A router is what an appender knows of its load and its latency.
type router struct {
	// backlog is the bytes that a link of RelayAbove would still have to send, as of loaded.
	backlog float64
	loaded  time.Time
	// How long a majority takes to acknowledge a batch: the least, a moving mean, and the mean deviation from that.
	quickest, usual, deviation time.Duration
	watching                   bool
}

// A relayState is a member's place on the path.
type relayState struct {
	// heard is when it last acknowledged anything, or was sent the oldest batch that it lacks.
	heard time.Time
	// demoted, if set, is when it was last sent to the end of the path.
	demoted time.Time
	// Until directUntil it is left out of the path, and gets its batches from the appender.
	directUntil time.Time
}

// route sends a batch to the members whose next it is.
//
// Only the first of a path needs room on this node's link. If a member that is far behind left the path,
// it would be sent its batches directly just when that link is fullest, and would never catch up.
func (a *appender) route(b *outgoing) {
	var path []*stream
	for _, s := range a.streams {
		switch {
		case s.err != nil || s.sent != b.offset:
		case b.fanout < toAll && s.member.Node != a.endpoint.Name && !b.appended.Before(s.directUntil):
			path = append(path, s)
			if a.peers.Get(s.member.Node).Absent() {
				s.demoted = a.endpoint.Now()
			}
		case s.hasRoom():
			a.send(b, s)
		}
	}
	// With nobody demoted the order is the placement's. Readers are fed from its end, which relays nothing.
	slices.SortStableFunc(path, func(x, y *stream) int { return x.demoted.Compare(y.demoted) })
	if first := slices.IndexFunc(path, (*stream).hasRoom); first >= 0 {
		a.send(b, slices.Concat(path[first:], path[:first])...)
	}
	a.offer(b)
}

// heavy counts a batch towards the load, and reports whether that is now worth relaying. At a light
// load the link has room for every copy, and a commit then waits only for the quickest members.
func (a *appender) heavy(bytes int) bool {
	now, rate := a.endpoint.Now(), float64(a.RelayAbove)
	burst := rate * loadMemory.Seconds()
	a.backlog = min(max(a.backlog-rate*now.Sub(a.loaded).Seconds(), 0), 2*burst) + float64(bytes)
	a.loaded = now
	return a.backlog > burst
}

// relayTimeout is how long a member may be silent before those behind it are sent their batches again.
// It is TCP's rule and not package health's, since a false alarm costs only one more copy of what is in
// flight. That takes about as long to send as the silence has already cost, so alarms cannot feed each other.
func (a *appender) relayTimeout() time.Duration {
	if a.onMajority == 0 {
		return timeouts.Silence
	}
	return a.usual + max(4*a.deviation, minSlack)
}

// reachedMajority takes note of a batch's latency. If batches are queueing, either this node's link is full or the first
// relay's is. Only trying another relay can tell, and that costs nothing. If both are at their
// limit they take turns, which shares the relaying and keeps either from falling far behind.
func (a *appender) reachedMajority(b *outgoing) {
	took := a.endpoint.Since(b.appended)
	if b.offset == 0 {
		a.quickest, a.usual = took, took
	}
	a.quickest = min(a.quickest, took)
	a.deviation += ((took - a.usual).Abs() - a.deviation) / 4
	a.usual += (took - a.usual) / 8
	if a.usual > 2*a.quickest+queueing {
		a.saturated = a.endpoint.Now()
	}
	if len(b.paths) > 0 && took > 2*a.quickest+queueing {
		if first := b.paths[0][0]; first.demoted.Before(b.appended) {
			first.demoted = a.endpoint.Now()
		}
	}
}

// acknowledged gives a member its place back once it keeps up again.
func (a *appender) acknowledged(s *stream, appended time.Time) {
	s.heard = a.endpoint.Now()
	if s.heard.Sub(s.demoted) > demotedFor && s.heard.Sub(appended) < a.relayTimeout() {
		s.demoted = time.Time{}
	}
}

// travelled takes note of how long a batch and its acknowledgement were on the network.
func (s *stream) travelled(took time.Duration) {
	s.fastest = min(s.fastest, took)
	s.queued += (took - s.fastest - s.queued) / 8
}

// queuedAt returns how long batches have lately queued on the link of a path's ith member, as far as that can be told. See package headroom.
func (a *appender) queuedAt(path []*stream, i int) time.Duration {
	if i > 0 {
		return path[i].queued - path[i-1].queued
	}
	if path[0].member.Node != a.endpoint.Name {
		return path[0].queued
	}
	// If this node's own link is full, every other member is late.
	var others []time.Duration
	for _, s := range a.streams {
		if s != path[0] && s.err == nil {
			others = append(others, s.queued)
		}
	}
	if len(others) == 0 {
		return 0
	}
	return slices.Min(others)
}

// watchRelays looks for silent members, for as long as any waits for a relay.
func (a *appender) watchRelays() {
	if a.watching {
		return
	}
	a.watching = true
	a.endpoint.After(relayTick, func() {
		a.watching = false
		if a.closed || a.err != nil {
			return
		}
		for _, s := range a.streams {
			if s.err == nil && s.synced < s.sent {
				a.checkOn(s)
			}
		}
		if slices.ContainsFunc(a.kept, (*outgoing).awaitsRelay) {
			a.watchRelays()
		}
	})
}

// checkOn acts if a member has been silent about the oldest batch that it lacks. If a relay before it has not
// acknowledged that batch either, the relay is to blame. Otherwise the member itself is, or the link to it. Sending
// directly then cures only the link, and a majority is seldom waiting, so that case is given longer.
func (a *appender) checkOn(s *stream) {
	b, silent := a.from(s.synced)[0], a.endpoint.Since(s.heard)-a.relayTimeout()
	if silent <= 0 {
		return
	}
	relays := b.before(s)
	// A segment that begins on a full link sends a whole window before it has any latency to go by, and would send all that twice.
	absent := func(relay *stream) bool { return a.peers.Get(relay.member.Node).Absent() }
	if a.uplink.isFull(a.endpoint.Now()) && a.endpoint.Since(s.heard) < timeouts.Queueing && !slices.ContainsFunc(relays, absent) {
		return
	}
	if i := slices.IndexFunc(relays, b.lackedBy); i >= 0 {
		relays[i].demoted = a.endpoint.Now()
		a.bypass(relays[i])
	} else if len(relays) > 0 && silent > timeouts.Silence {
		s.directUntil = a.endpoint.Now().Add(directFor)
		a.resend(s, 0)
	}
}

// bypass sends again whatever was to reach others through a member.
func (a *appender) bypass(s *stream) { a.resend(s, 1) }

// resend cuts each path so many places after a member, and sends its batch to those beyond the cut that lack it.
func (a *appender) resend(s *stream, after int) {
	if a.closed {
		return
	}
	for _, b := range a.kept {
		for i, path := range b.paths {
			if at := slices.Index(path, s); at >= 0 && at+after > 0 {
				b.paths[i] = path[:at+after]
				if rest := slices.DeleteFunc(slices.Clone(path[at+after:]), func(s *stream) bool { return !b.lackedBy(s) }); len(rest) > 0 {
					a.send(b, rest...)
				}
				break
			}
		}
	}
}

func (b *outgoing) lackedBy(s *stream) bool { return s.err == nil && s.synced <= b.offset }

// before returns the relays through which the batch is to reach a member.
func (b *outgoing) before(s *stream) []*stream {
	for _, path := range b.paths {
		if i := slices.Index(path, s); i >= 0 {
			return path[:i]
		}
	}
	return nil
}

func (b *outgoing) awaitsRelay() bool {
	return slices.ContainsFunc(b.paths, func(path []*stream) bool { return slices.ContainsFunc(path[1:], b.lackedBy) })
}
