package engine

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loop"
)

// A machine whose disk hangs, fails or limps still answers every ping. So each node judges its
// own disk, by the fsync that it makes for its count: that one is small, it comes at least once
// a second whatever the load, and so it can be compared between busy and idle machines.
// The verdict travels with the pings, and decides placement, metadata membership and repair.
const (
	// A disk is hung once an fsync has taken hungAfter.
	hungAfter = time.Second
	// A disk is slow if the median of its last fsyncWindow fsyncs is above slowFloor, and
	// slowFactor times that of two other nodes. It has recovered at half of that limit. The others
	// slow down as they take over its work, so a limit that has risen since clears it only within alikeFactor of them.
	fsyncWindow = 5
	slowFloor   = 40 * time.Millisecond
	slowFactor  = 10
	alikeFactor = 2
	// That must have lasted for slowFor. When storage that all nodes share slows down, a busy node
	// notices first, and the idle ones' medians take three seconds and a ping to follow.
	// It also bounds how far a verdict is backdated: a process that was frozen in the middle
	// of an fsync must not blame its disk for all of that time.
	slowFor = 4 * time.Second
)

// An fsync is one that the node has made for its count.
type fsync struct {
	began time.Time
	took  time.Duration
}

// A diskJudge turns those fsyncs into a verdict.
type diskJudge struct {
	// recent are the last that succeeded, oldest first.
	recent []fsync
	// pending times the one in flight, if there is one, and err is the failure of the last.
	pending *loop.Stopwatch
	err     error

	// slowSince is when the fsyncs that are now above the limit began to be, or zero.
	slowSince time.Time
	// exceeded is the limit by which the disk was found slow.
	exceeded time.Duration

	// hungAfter, if longer, replaces the constant: a disk that is as slow as most is not hung.
	hungAfter time.Duration

	state health.DiskState
	// failedAt is when the disk became slow, hung or dead, or zero if it is none of those.
	failedAt time.Time
}

// TimeFsync is told when the node begins the fsync for its count, and returns what to tell of the outcome.
func (e *Engine) TimeFsync(watch *loop.Stopwatch) (done func(took time.Duration, err error)) {
	j := &e.disk
	j.pending = watch
	began := e.Now()
	return func(took time.Duration, err error) {
		if err == nil {
			j.recent = append(j.recent[max(0, len(j.recent)+1-fsyncWindow):], fsync{began, took})
			e.Peers.TimeSync(0, took)
		}
		if e.OnFsync != nil {
			e.OnFsync(took)
		}
		j.pending, j.err = nil, err
	}
}

// latency is the median of the recent fsyncs, or zero until there are enough of them.
func (j *diskJudge) latency() time.Duration {
	if len(j.recent) <= fsyncWindow/2 {
		return 0
	}
	var took []time.Duration
	for _, f := range j.recent {
		took = append(took, f.took)
	}
	slices.Sort(took)
	return took[len(took)-1-fsyncWindow/2]
}

// judge fills in what a report says of the disk. The nodes are all that this one knows, itself among them.
func (j *diskJudge) judge(r *health.Report, now time.Time, status disk.Health, nodes []*health.Peer) {
	stalled, limit := status.Stalled, slowLimit(r.Incarnation, nodes)
	if j.pending != nil {
		stalled = max(stalled, j.pending.Blocked())
	}
	if j.state == health.DiskSlow {
		limit = min(limit/2, max(j.exceeded/2, limit*alikeFactor/slowFactor))
	} else {
		j.exceeded = limit
	}
	r.Fsync = j.latency()
	if limit == 0 || r.Fsync <= limit {
		j.slowSince = time.Time{}
	} else if j.slowSince.IsZero() {
		j.slowSince = j.recent[slices.IndexFunc(j.recent, func(f fsync) bool { return f.took > limit })].began
	}

	var noticedAfter time.Duration
	switch {
	case stalled > max(hungAfter, j.hungAfter):
		r.DiskState, r.Degraded, noticedAfter = health.DiskFailed, "an fsync has hung", stalled
	case j.err != nil && !noSpace(j.err):
		r.DiskState, r.Degraded = health.DiskFailed, j.err.Error()
	case j.err != nil || noSpace(status.Err):
		r.DiskState, r.Degraded = health.DiskFull, disk.ErrFull.Error()
	case !j.slowSince.IsZero() && now.Sub(j.slowSince) > slowFor:
		r.DiskState, r.Degraded, noticedAfter = health.DiskSlow, "its fsyncs are far slower than those of other nodes", slowFor
	case status.Err != nil:
		// One failed write corrupts one copy. That is no reason to move all the others.
		r.Degraded = status.Err.Error()
	}

	j.state = r.DiskState
	if j.state != health.DiskFailed && j.state != health.DiskSlow {
		j.failedAt = time.Time{}
		return
	}
	if j.failedAt.IsZero() {
		j.failedAt = now.Add(-min(noticedAfter, slowFor))
	}
	r.FailedFor = now.Sub(j.failedAt)
}

// slowLimit is the latency above which the disk of an incarnation is slow, or zero if none would be.
// It takes two faster disks to make a faster majority. With only one, or where all are alike,
// there is nowhere better to go.
func slowLimit(incarnation uint64, nodes []*health.Peer) time.Duration {
	var others []time.Duration
	for _, p := range nodes {
		if p.Up && p.Incarnation != incarnation && p.Degraded == "" && !p.Draining && p.Fsync > 0 {
			others = append(others, p.Fsync)
		}
	}
	if len(others) < 2 {
		return 0
	}
	slices.Sort(others)
	return max(slowFloor, slowFactor*others[1])
}

func noSpace(err error) bool {
	return errors.Is(err, disk.ErrFull) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
