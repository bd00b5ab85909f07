package replica

import (
	"maps"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A large state can take longer to fetch than the others take to write two snapshots. They
// would delete the one that is being fetched, or trim the log past it, and the new replica
// would start again for ever. So a replica that is slow to catch up says so through the log,
// and the others put their snapshots off. They go on with commands, and the log grows.
type behind struct {
	Name, Cursor string
	// CaughtUp takes the request back.
	CaughtUp bool `json:",omitempty"`
}

const (
	// slowStart is how long a replica catches up before it asks, and how often it asks again. Were it
	// less, replicas that merely restart in turn would have the snapshots put off all the time.
	slowStart = 5 * time.Second
	// behindFor is how long a request lasts unless it is repeated, since its replica may die.
	behindFor = time.Minute
	// mostPutOff bounds the log for a replica that never catches up: a snapshot is due
	// all the same after this many times the commands that would usually make it so.
	mostPutOff = 4
)

// askForTime repeats the request while the replica starts or restores, and then
// until it has applied the log as far as its own last request.
func (r *Replica[R]) askForTime() {
	var asked uint64 // the position after that request, or zero
	for sleep.For(r.ctx, slowStart) {
		caughtUp := r.catchingUp.Load() == 0 && r.progress.position.Load() >= asked
		if caughtUp && asked == 0 {
			continue
		}
		message := encodeMessage(kindBehind, behind{r.config.Name, r.config.Cursor, caughtUp})
		if position, err := r.messages.Append(r.ctx, client.Batch{Entries: [][]byte{message}}); err == nil && caughtUp {
			asked = 0
		} else if err == nil {
			asked = position + 1
		}
	}
}

// hearBehind takes note of a request. The lock is held for writing.
func (r *Replica[R]) hearBehind(b behind) {
	if b.Cursor != r.config.Cursor || r.Position <= r.startTail {
		return
	}
	maps.DeleteFunc(r.behind, func(name string, heard time.Time) bool { return time.Since(heard) > behindFor })
	if _, known := r.behind[b.Name]; b.CaughtUp {
		delete(r.behind, b.Name)
	} else if r.behind[b.Name] = time.Now(); !known && b.Name != r.config.Name {
		r.config.Logger.Info("snapshots wait for a replica that is catching up", "other", b.Name)
	}
}

// anyBehind reports whether some replica has asked for time. The lock is held.
func (r *Replica[R]) anyBehind() bool {
	for _, heard := range r.behind {
		if time.Since(heard) < behindFor {
			return true
		}
	}
	return false
}
