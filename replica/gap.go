package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Once an operator has accepted a loss, the log has a gap, and the replicas may be
// anywhere: before the gap, inside it with entries that the log no longer has, or
// beyond it. They go on from the furthest state that is confirmed:
//
//  1. A replica that comes to the gap says that it is stuck, and gives its checksum.
//  2. Replicas that hold lost entries write a snapshot, if another confirms their
//     state. They keep saying so, and the stuck replicas wait for them.
//  3. After RecoveryDelay with nothing to wait for, a stuck replica appends a
//     correction that leaves out what is lost after the newest snapshot.
//
// The delay decides only how much is saved. The first correction in the log binds
// every replica, whoever was slow. If a snapshot reaches beyond the gap, the stuck
// replicas restore it, and the database has lost nothing.

// stuck is the message of step 1.
type stuck struct {
	report
	// Since is the log's tail when the replica came to the gap.
	Since uint64
}

// saved says that a replica has written a confirmed snapshot, or is writing it.
type saved struct {
	Position uint64
	// Size is the snapshot's, files included, once it is written.
	Size int64 `json:",omitempty"`
}

// recoveryRounds divides RecoveryDelay. The delay is counted in round trips through
// the log, so time in which a replica could not have heard the others does not count.
const recoveryRounds = 10

// help answers a stuck replica from beyond the gap. The lock is held for writing.
func (r *Replica[R]) help(other stuck) {
	if position := r.saved.Load(); position > other.Position {
		r.tell(kindSaved, saved{Position: position})
	} else if r.turn.began <= other.Since {
		r.turn.urgent = true
	}
}

// A crossing is one replica's attempt to get past a gap.
type crossing[R any] struct {
	*Replica[R]
	gap   span
	ahead *lookahead
	since uint64

	// base is the snapshot that the replica would choose, and lost is what the log
	// lacks from there on. Both are unknown while lost is nil.
	base uint64
	lost []span
	// agrees says, by name, whether each stuck replica at this position has this checksum.
	agrees map[string]bool
	// promised is the furthest snapshot that was announced in this round.
	promised uint64
	// saving is the replica's position from when it begins a snapshot, unless that fails.
	saving atomic.Uint64
}

// crossGap returns once the replay has something new to go on with.
func (r *Replica[R]) crossGap() error {
	next, err := r.endOfGap()
	if err != nil || next == r.Position {
		return unlessTrimmed(err)
	}
	if omitted, ok := r.Plan.omitted(r.Position); ok {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.Position = min(omitted.To, next)
		return nil
	}
	c := &crossing[R]{Replica: r, gap: span{r.Position, next}, ahead: r.newLookahead(), agrees: map[string]bool{}}
	if err := c.ahead.extend(r.ctx, r.config.Log, nil); err != nil {
		return unlessTrimmed(err)
	}
	c.since = c.ahead.next
	r.config.Logger.Warn("the log has lost entries that this replica needs", "from", c.gap.From, "to", c.gap.To)

	ctx, cancel := context.WithCancel(r.ctx)
	var writing sync.WaitGroup
	defer writing.Wait()
	defer cancel()
	for round, quiet := 1, 0; ; round++ {
		if moved, err := r.adopt(c.ahead.plan()); moved {
			return err
		}
		moved, err := c.lookAtStore()
		if moved || errors.Is(err, ErrNoSnapshot) || errors.Is(err, ErrWrongSnapshot) {
			return unlessTrimmed(err)
		}
		if err == nil {
			// Half the delay passes first, so that replicas which disagree are heard.
			if (round > recoveryRounds/2 || r.config.SingleReplica) && c.worthSaving() {
				c.save(ctx, &writing)
			}
			err = c.exchange(quiet >= recoveryRounds || quiet > 0 && r.config.SingleReplica)
		}
		quiet++
		switch {
		case errors.Is(err, client.ErrTrimmed), r.ctx.Err() != nil:
			return nil
		case err != nil:
			if _, err := r.config.Log.Tail(r.ctx); err != nil { // It is the log, not the store, that has failed.
				return err
			}
			quiet = 0
			r.config.Logger.Warn("cannot get past the lost entries yet; trying again", "error", err)
		case c.promised > c.lost[0].From:
			quiet = 0
			r.config.Logger.Info("waiting for a snapshot that holds lost entries; if replicas do not share a store, copy it here",
				"snapshot", fmt.Sprintf(snapshotName, c.promised))
		}
		if len(c.ahead.plan().without(r.Plan)) == 0 {
			sleep.For(r.ctx, r.config.RecoveryDelay/recoveryRounds)
		}
	}
}

// endOfGap returns the first position, from the replica's own on, that the log has not lost. What a replica
// skips is skipped by all and for good, so it asks about exactly its position, whatever ended the replay.
func (r *Replica[R]) endOfGap() (uint64, error) {
	for _, err := range r.config.Log.ReadChunks(r.ctx, client.From(r.Position), client.Limit(1)) {
		if lost, _ := errors.AsType[*api.Error](err); errors.Is(err, client.ErrLost) {
			return lost.Value, nil
		}
		return r.Position, err
	}
	return r.Position, nil
}

// lookAtStore restores a snapshot that is further on than the replica, if there is
// one. Otherwise it works out what would be lost if the replica decided now.
func (c *crossing[R]) lookAtStore() (moved bool, err error) {
	err = c.restore(c.ctx, c.Position+1)
	switch {
	case err == nil:
		return true, nil
	case c.corrupt != nil:
		return true, c.rebuild(0)
	case !errors.Is(err, ErrNoSnapshot) && !errors.Is(err, errDamaged) && !errors.Is(err, errWrongDigest):
		return false, err
	}
	if chosen, ok := c.Plan.omitted(c.gap.To - 1); ok {
		return false, fmt.Errorf("%w: after a loss the other replicas went on from %s; give this replica that snapshot or a later one",
			ErrNoSnapshot, fmt.Sprintf(snapshotName, chosen.From))
	}
	positions, err := c.snapshots(c.ctx)
	if err != nil {
		return false, err
	}
	bounds, err := c.config.Log.Bounds(c.ctx)
	if err != nil {
		return false, err
	}
	base := uint64(0)
	if i := slices.IndexFunc(positions, func(p uint64) bool { return p <= c.Position && c.Plan.fits(p) }); i >= 0 {
		base = positions[i]
	}
	if base < bounds.TrimPoint { // Nobody could rebuild any other state than this replica's.
		base = c.Position
	}
	if c.lost == nil || base != c.base {
		fromBase := lookahead{next: base}
		if err := fromBase.extend(c.ctx, c.config.Log, nil); err != nil {
			return false, err
		}
		// The lookahead may have asked a node that had not heard of the loss.
		c.base, c.lost = base, fromBase.gaps
		if !(plan{{Omit: c.lost}}).omits(c.gap.From) {
			c.lost = append(c.lost, c.gap)
		}
	}
	return false, nil
}

// worthSaving reports whether the replica holds lost entries that no snapshot has,
// in a state that is confirmed.
func (c *crossing[R]) worthSaving() bool {
	tally := check{For: 1}
	for _, agrees := range c.agrees {
		if agrees {
			tally.For++
		} else {
			tally.Against++
		}
	}
	confirmed := tally.For > tally.Against && (tally.For > 1 || c.config.SingleReplica)
	return c.config.Snapshots != nil && c.Position > c.lost[0].From && confirmed && len(c.Plan) == 0 && c.Checks.dispute() == nil
}

// save starts to write a snapshot of the state, unless that is under way.
func (c *crossing[R]) save(ctx context.Context, writing *sync.WaitGroup) {
	if c.saving.Load() != 0 {
		return
	}
	c.mu.Lock()
	taken := c.capture()
	c.mu.Unlock()
	c.saving.Store(c.Position)
	writing.Go(func() {
		defer taken.image.Release()
		if err := c.write(ctx, taken, ctx.Err); err != nil && ctx.Err() == nil {
			c.saving.Store(0)
			c.config.Logger.Error("cannot save the entries that the log has lost", "error", err)
		}
	})
}

// exchange is one round trip through the log: the replica has its say, and hears the others.
func (c *crossing[R]) exchange(decide bool) error {
	own, newest := c.ownReport(), max(c.base, c.saving.Load())
	messages := [][]byte{encodeMessage(kindStuck, stuck{own, c.since}), encodeMessage(kindSaved, saved{Position: newest})}
	if decide && newest <= c.lost[0].From {
		messages = [][]byte{encodeMessage(kindCorrection, correction{Omit: c.lost, MadeAt: c.ahead.next})}
	}
	if _, err := c.messages.Append(c.ctx, client.Batch{Entries: messages}); err != nil {
		return err
	}
	c.promised = 0
	return c.ahead.extend(c.ctx, c.config.Log, func(_ uint64, k kind, body []byte) {
		switch k {
		case kindSaved:
			if other, ok := parseMessage[saved](body); ok {
				c.promised = max(c.promised, other.Position)
			}
		case kindStuck:
			other, ok := parseMessage[stuck](body)
			if ok && other.Position == own.Position && other.Version == own.Version && other.Name != own.Name && !other.Outvoted {
				c.agrees[other.Name] = other.Checksum == own.Checksum
			}
		}
	})
}
