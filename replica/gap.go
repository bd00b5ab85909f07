package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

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
//     state. They keep saying so, and the stuck replicas wait for them. Those that have
//     stopped apart first pass each other their [recent] commands.
//  3. After RecoveryDelay with nothing to wait for, the stuck replicas ask for a [Vouch].
//     The one that is chosen saves its state, and appends a correction that leaves out
//     what is lost after that.
//  4. Before any replica obeys that correction, it may have a [question] for the operator.
//
// No replica can prove that no other holds lost commands, so none appends a correction
// unless it is chosen. The first correction in the log binds every replica. If a snapshot
// reaches beyond the gap, the stuck replicas restore it, and need neither a vouch nor a correction.

// stuck is the message of step 1. A replica beyond the gap answers with one, as a report.
type stuck struct {
	report
	// Since is the log's tail when the replica came to the gap.
	Since uint64
	// Unusable is the furthest snapshot that the replica has tried in vain.
	Unusable uint64 `json:",omitempty"`
	// Asks says that it wants any commands that follow History.
	Asks    bool   `json:",omitempty"`
	History uint64 `json:",omitempty"`
	// Waits says that nothing is left to try but another replica, or a [Vouch].
	Waits bool `json:",omitempty"`
	// Elsewhere is the furthest snapshot that it knows of, if its store lacks that.
	Elsewhere uint64 `json:",omitempty"`
	// Unheard is [awaitedByAll]. A replica of 0.2.1 appends no correction unasked until it has heard those that are named here.
	Unheard []string `json:",omitempty"`
}

var awaitedByAll = []string{"(the operator)"}

// saved says that a replica has written a confirmed snapshot, or is writing it.
type saved struct {
	Position uint64
	// Size is the snapshot's, files included, once it is written.
	Size int64 `json:",omitempty"`
	// MarkedBy comes with the size. See [storedSnapshot].
	MarkedBy uint64 `json:",omitempty"`
	// versions are the writer's at that position, and come with the size.
	versions
	// Intended says that nobody has begun it, though there are replicas to confirm it.
	Intended bool `json:",omitempty"`
	// The rest come alone. They have no kinds of their own, on which an older version would stop.
	Part    *part  `json:",omitempty"`
	Vouched string `json:",omitempty"`
	// VouchedAt comes with Vouched, and is how far its author had read the log.
	VouchedAt uint64    `json:",omitempty"`
	Listing   *listing  `json:",omitempty"`
	Question  *question `json:",omitempty"`
	Consent   *consent  `json:",omitempty"`
	Halt      *halt     `json:",omitempty"`
}

type announcement struct {
	position uint64
	heard    time.Time
}

// hearSaved needs the lock held for writing.
func (r *Replica[R]) hearSaved(s saved) {
	if r.vouches.hear(r.Position-1, s) == r.config.Name && r.heardLive() {
		r.vouched.Store(true)
	}
	r.SnapshotSize = cmp.Or(max(s.Size, 0), r.SnapshotSize)
	if s.Size > 0 && s.Position == r.turn.began {
		r.noteStored(storedSnapshot{r.config.Cursor, s.Position, s.MarkedBy})
		if s.Commands < r.Commands && r.heardLive() { // An older replica may not read snapshots back.
			r.reviewDue.Store(true)
		}
	}
	if !s.Intended && s.Position > 0 && r.Position > r.startTail && s.Position >= r.announced.position {
		r.announced = announcement{s.Position, time.Now()}
	}
}

// heardLive reports whether the message that has just been passed is news. The replica may have waited at a gap for hours.
func (r *Replica[R]) heardLive() bool { return r.Position > max(r.startTail, r.crossedAt) }

// recoveryRounds divides RecoveryDelay. The delay is counted in round trips through
// the log, so time in which a replica could not have heard the others does not count.
const recoveryRounds = 10

// help answers a stuck replica from beyond the gap. The lock is held for writing.
func (r *Replica[R]) help(other stuck) {
	own := r.ownReport()
	r.tell(kindReport, stuck{report: own, Since: other.Since, Waits: other.Waits && !own.Outvoted && r.config.Snapshots != nil, Unheard: awaitedByAll})
	r.passOn(other, 0)
	if r.config.Snapshots == nil {
		return
	}
	useless := max(other.Position, other.Unusable)
	if position := r.saved.Load(); position > useless {
		r.tell(kindSaved, saved{Position: position})
		return
	}
	// A claim may have come to nothing: its replica died, or the store failed. So the stuck replica's
	// every word calls for another, unless one is being written, and it waits as long as two are here to try.
	written := r.announced.position > useless && time.Since(r.announced.heard) < r.config.RecoveryDelay/2
	if r.turn.began <= other.Since || !written && len(r.snapshotting) == 0 {
		r.turn.urgent = true
	}
	confirmed := func(c *check) bool { return c.Position > other.Since && (c.For > 1 || r.config.SingleReplica) }
	if slices.ContainsFunc(r.Checks[max(0, len(r.Checks)-recentChecks):], confirmed) && r.Checks.dispute() == nil {
		r.tell(kindSaved, saved{Position: r.Position, Intended: true})
	}
}

// recentChecks covers the claims whose reports may still be on their way.
const recentChecks = 4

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
	// parts has the commands that others have passed on so far, by sender.
	parts  map[uint64]*part
	others holders
	older  olderReplicas
	// written is the furthest snapshot that the log tells of. elsewhere is the furthest that is known, if it is beyond those in the store.
	written, elsewhere uint64
	// quiet counts the rounds since there was last anything to wait for.
	quiet    int
	unusable uint64
	// chosen says that an operator has vouched for the replica's state.
	chosen       bool
	heardVouches vouches
	// outdone counts down the rounds for which a vouch for this name is meant for another replica, which has the name too and is further on.
	outdone int
	// asked is when the replica last logged that it waits for that.
	asked time.Time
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
	c := &crossing[R]{
		Replica: r, gap: span{r.Position, next}, ahead: r.newLookahead(), agrees: map[string]bool{}, others: holders{},
		heardVouches: vouches{}, older: olderReplicas{}, parts: map[uint64]*part{},
	}
	if err := c.readToTail(); err != nil {
		return unlessTrimmed(err)
	}
	defer func() { r.crossedAt = c.ahead.next }()
	defer r.awaitsVouch.Store(false)
	c.since = c.ahead.next
	r.config.Logger.Warn("the log has lost entries that this replica needs", "from", c.gap.From, "to", c.gap.To)

	ctx, cancel := context.WithCancel(r.ctx)
	var writing sync.WaitGroup
	defer writing.Wait()
	defer cancel()
	for round := 1; ; round++ {
		if moved, err := r.adopt(c.ahead); moved {
			return err
		}
		if moved, err := c.applyPassed(); moved {
			return err
		}
		moved, err := c.lookAtStore()
		if moved || errors.Is(err, ErrNoSnapshot) {
			return unlessTrimmed(err)
		}
		// Half the delay passes first, so that replicas which disagree are heard.
		holding := (round > recoveryRounds/2 || r.config.SingleReplica) && c.holds() && c.confirmed()
		if holding && err == nil {
			c.save(ctx, &writing)
		}
		due := err == nil && (c.quiet >= recoveryRounds || c.quiet > 0 && r.config.SingleReplica)
		waits := due && !c.chosen
		r.awaitsVouch.Store(waits)
		if due && c.chosen && len(c.older) == 0 && c.newestPromised(holding) <= c.lost[0].From {
			err = c.giveUp()
		} else {
			err = cmp.Or(err, c.exchange(holding, waits))
		}
		c.quiet++
		switch {
		case errors.Is(err, client.ErrTrimmed), r.ctx.Err() != nil:
			return nil
		case err != nil:
			if _, err := r.config.Log.Tail(r.ctx); err != nil { // It is the log, not the store, that has failed.
				return err
			}
			c.quiet = 0
			r.config.Logger.Warn("cannot get past the lost entries yet; trying again", "error", err)
		case c.promised > c.lost[0].From && c.promised >= c.Position:
			c.quiet = 0
			r.config.Logger.Info("waiting for a snapshot that holds lost entries; if replicas do not share a store, copy it here",
				"snapshot", fmt.Sprintf(snapshotName, c.promised))
		case waits && time.Since(c.asked) >= r.config.RecoveryDelay:
			c.askOperator()
		case due && len(c.older) > 0 && c.quiet%recoveryRounds == 1:
			r.config.Logger.Error("a replica of an older release may judge the commands behind the lost entries again without asking you; upgrade or stop it, and the others go on",
				"older", slices.Sorted(maps.Keys(c.older)))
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
	bounds, err := c.bounds(c.ctx)
	if err != nil {
		return false, err
	}
	held, err := c.takeStock(c.ctx)
	if err != nil {
		return false, err
	}
	least := c.Position + 1
	if !c.confirmed() && slices.Contains(slices.Collect(maps.Values(c.agrees)), false) {
		least = c.Position // A snapshot of this very position is confirmed, and the replica's own state is contradicted.
	}
	c.unusable, err = c.restoreAmong(c.ctx, held, least, c.restoreIfIntact)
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
	base, err := c.intactBase(held)
	if err != nil {
		return false, err
	}
	if len(held.unreadable) > 0 && held.unreadable[0] > base { // It may hold what a correction would give up.
		return false, held.failure
	}
	if err := c.lookElsewhere(held); err != nil {
		return false, err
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

// intactBase returns the newest snapshot, at or before the replica's position, that a correction could send all replicas back to.
func (c *crossing[R]) intactBase(held holdings) (uint64, error) {
	for _, position := range held.usable() {
		if position > c.Position || !c.Plan.fits(position) {
			continue
		}
		if c.lost != nil && position == c.base { // It was read back in an earlier round.
			return position, nil
		}
		err := c.store().readBack(c.ctx, position)
		if !errors.Is(err, errDamaged) {
			return position, err
		}
		c.config.Logger.Warn("cannot use a snapshot", "error", err)
	}
	return 0, nil
}

// restoreIfIntact reads a snapshot through before a machine in memory drops its state for it,
// since that state may hold lost entries. It tries a damaged one only once.
func (c *crossing[R]) restoreIfIntact(ctx context.Context, name string) (err error) {
	if c.damaged[name] {
		return errDamaged
	}
	defer func() { c.damaged[name] = errors.Is(err, errDamaged) }()
	if _, durable := c.machine.(Durable); !durable && !c.misfits[name] {
		if err := c.store().readThrough(ctx, name); err != nil {
			return err
		}
	}
	return c.restoreFrom(ctx, name)
}

// holds reports whether the replica has lost entries that no snapshot has, in a state that it could save.
func (c *crossing[R]) holds() bool {
	return c.canSave() && c.Position > c.lost[0].From
}

func (c *crossing[R]) canSave() bool {
	return c.config.Snapshots != nil && c.lost != nil && len(c.Plan) == 0 && !c.Checks.dispute().outvoted()
}

func (c *crossing[R]) confirmed() bool {
	tally := check{For: 1}
	for _, agrees := range c.agrees {
		if agrees {
			tally.For++
		} else {
			tally.Against++
		}
	}
	return c.chosen || c.Checks.dispute() == nil && tally.For > tally.Against && (tally.For > 1 || c.config.SingleReplica)
}

// askOperator logs what the replica waits for. One with no store cannot save lost commands, but can pass them on to one that has a store.
func (c *crossing[R]) askOperator() {
	c.asked = time.Now()
	choice, advice := c.others.furthest(c.ownReport()), "start every replica that you can, and then choose the furthest"
	if c.config.Snapshots == nil {
		choice, advice = c.config.Name, "it has no store, so that gives up all lost commands; to keep those that a replica holds, first start one with a store"
	} else if c.elsewhere > c.Position {
		advice = fmt.Sprintf("its store lacks %s, so first mount or copy that, or start a replica that has it", fmt.Sprintf(snapshotName, c.elsewhere))
	}
	c.config.Logger.Error("the log has lost entries, so this replica answers nothing until you run 'switchyard db vouch'; "+advice,
		"position", c.Position, "others", c.others, "command", fmt.Sprintf("switchyard db vouch %s %s", c.config.Log.Name(), choice))
}

// giveUp appends the correction, or as many as the gaps take. It stops if another's has come first.
func (c *crossing[R]) giveUp() error {
	for {
		omit := slices.Concat(c.Plan, c.ahead.plan()).nextToOmit(c.lost)
		if len(omit) == 0 {
			return nil
		}
		entry := encodeMessage(kindCorrection, correction{Omit: omit, MadeAt: c.ahead.next, Dated: true, AsksFirst: true})
		position, err := c.messages.Append(c.ctx, client.Batch{Entries: [][]byte{entry}})
		if err == nil {
			err = c.listen()
		}
		if err != nil || len(c.lost) <= maxOmit || !c.ahead.plan().has(correction{Position: position}) {
			return err
		}
	}
}

// asks reports whether the replica wants the others' commands. One that has none to save gives a snapshot time to come first.
func (c *crossing[R]) asks() bool {
	return c.holds() || c.canSave() && c.quiet > recoveryRounds/2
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

// newestPromised is the furthest snapshot that the replica has, or means to write. The others wait even while the store fails.
func (c *crossing[R]) newestPromised(holding bool) uint64 {
	if holding {
		return c.Position
	}
	return max(c.base, c.saving.Load())
}

// exchange is one round trip through the log: the replica has its say, and hears the others.
func (c *crossing[R]) exchange(holding, waits bool) error {
	own := c.ownReport()
	word := stuck{
		report: own, Since: c.since, Unusable: c.unusable, Asks: c.asks(), History: c.History,
		Waits: waits && !own.Outvoted, Elsewhere: c.elsewhere, Unheard: awaitedByAll,
	}
	messages := [][]byte{encodeMessage(kindStuck, word), encodeMessage(kindSaved, saved{Position: c.newestPromised(holding)})}
	if len(c.older) > 0 {
		messages = append(messages, encodeMessage(kindSaved, holdBack))
	}
	if _, err := c.messages.Append(c.ctx, client.Batch{Entries: messages}); err != nil {
		return err
	}
	return c.listen()
}

// listen ends a round, by reading what has been said since the last.
func (c *crossing[R]) listen() error {
	own := c.ownReport()
	c.promised, c.outdone = 0, max(0, c.outdone-1)
	c.older.endRound()
	return c.ahead.extend(c.ctx, c.config.Log, func(position uint64, k kind, body []byte) {
		switch k {
		case kindSaved:
			if other, ok := parseMessage[saved](body); ok && other.Position != holdBack.Position {
				c.promised = max(c.promised, other.Position)
				c.chosen = c.chosen || c.heardVouches.hear(position, other) == own.Name && c.outdone == 0
				c.noteSaved(other)
				if other.Part != nil {
					c.hearPart(other.Part)
				}
			}
		case kindStuck, kindReport: // A report comes from beyond the gap.
			other, ok := parseMessage[stuck](body)
			if ok && other.Name == own.Name && other.Incarnation != own.Incarnation && other.Position > own.Position {
				c.chosen, c.outdone = false, recoveryRounds
			}
			if !ok || other.Name == own.Name {
				return
			}
			if other.Position == own.Position && other.Version == own.Version && !other.Outvoted {
				c.agrees[other.Name] = other.Checksum == own.Checksum
			}
			if k == kindStuck {
				c.older.hear(other.report)
			}
			c.passOn(other, c.others.before(own))
			c.note(k, other.report)
		}
	})
}
