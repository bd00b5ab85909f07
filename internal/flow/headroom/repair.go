package headroom

import (
	"math"
	"time"
)

// A copy loads the disks and links of three nodes, and the appends that it delays may wait at a fourth that shares their storage.
// So the node that copies goes by the worst [Pressure] of any. It waits between its chunks, where no call can time out.
//
// The slowdown grows with the square of the wait, so a device that is only a little uneven costs repair little.
const (
	// A machine that appends alone saturate must be repaired too, and operators plan by this bound.
	MaxSlowdown = 2
	// Repair is slowed by syncs that wait for over repairDiskTarget.
	repairDiskTarget = 3 * time.Millisecond
	// A slowdown halves in each slowdownHalfLife, so that repair does not come back in one burst.
	slowdownHalfLife = time.Second
)

// A Slowdown is how many times as slowly as it could a node is to copy.
type Slowdown struct {
	factor float64
	asOf   time.Time
}

// Under takes the cluster's pressure, and returns the slowdown, which is from 1 to [MaxSlowdown].
func (s *Slowdown) Under(p Pressure, now time.Time) float64 {
	excess := max(float64(p.Disk)/float64(repairDiskTarget), float64(max(p.onLink(p.Link), p.Processor))/float64(target), 1)
	s.factor *= math.Exp2(-float64(now.Sub(s.asOf).Abs()) / float64(slowdownHalfLife))
	s.factor, s.asOf = max(s.factor, min(excess*excess, MaxSlowdown)), now
	return s.factor
}
