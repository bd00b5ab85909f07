// Package replica turns a state machine into a replicated database.
//
// Every replica applies the same log to its own copy of the state. There is no
// leader and no membership: any replica takes writes and answers linearizable
// reads, and one joins or leaves by starting or stopping.
//
// A replica starts from its own state if that is [Durable], and otherwise from the
// newest snapshot. It holds the log's trim point behind the snapshots that it and
// the others write.
//
// Replicas compare checksums through the log. One that may be wrong says nothing,
// and no snapshot is written of a state that no other replica has confirmed.
package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
)

// Config configures a replica. Only Log must be set.
type Config struct {
	// Log must exist, and belong to this database alone.
	Log *client.Log
	// Name is what other replicas call this one. It should differ from theirs, and
	// stay the same across restarts. The default is random, which will not do for a
	// [Durable] machine.
	Name string
	// SingleReplica says that the database has no other replica, so that this one
	// writes snapshots and trims with nobody to confirm its state.
	//
	// It is off because a state that has gone wrong would then be saved with nobody to contradict it. Set it only if there will be
	// no second replica. No gain in speed was measured. See journal/outvoting.md.
	SingleReplica bool
	// CommandVersion is raised when the machine learns a new command. See [Replica.AllUpgraded].
	CommandVersion uint64

	// Snapshots is where snapshots are kept, apart from any other database's.
	// Replicas that share a store take turns to write them. Without one, a replica
	// replays the whole log when it starts.
	Snapshots blob.Store
	// Cursor names the cursor that guards those snapshots, by default "snapshots".
	// Replicas must have the same one if they share a store, and only then. Begin any
	// other name with "snapshots.", or a policy that limits cursors will overrule it.
	Cursor string
	// A snapshot is due after SnapshotBytes of commands, or after SnapshotInterval if
	// there were any, by default five minutes. Without SnapshotBytes both go by the
	// size of the last snapshot: it takes twice that in commands, and at least 1 GiB,
	// or the interval and a sixteenth of that size.
	SnapshotBytes    int64
	SnapshotInterval time.Duration
	// Trim trims the log behind the snapshots. A new replica then needs them to start.
	//
	// That bounds the log's size; nothing was measured. It is off because the snapshots become the only copy of what is trimmed.
	// Set it once they are in a durable store that every replica reaches. See journal/replica.md.
	Trim bool

	// ReportInterval is how often the replicas compare their checksums, while
	// commands come. The default is five seconds.
	ReportInterval time.Duration
	// RecoveryDelay is how long a replica that comes to lost entries listens for
	// others that still hold them, before it asks for a [Vouch]. The default is ten seconds.
	RecoveryDelay time.Duration
	// Logger is by default [slog.Default].
	Logger *slog.Logger
}

// The defaults of a [Config].
const (
	DefaultReportInterval = 5 * time.Second
	DefaultRecoveryDelay  = 10 * time.Second
)

// pollInterval is how often a replica looks whether a check or a snapshot is due.
const pollInterval = 50 * time.Millisecond

// ErrStopped means that the replica has been closed, or has failed.
var ErrStopped = errors.New("the replica has stopped")

// A Replica is one copy of a database. It is safe for concurrent use.
type Replica[R any] struct {
	config  Config
	machine StateMachine[R]
	// Messages have a writer of their own, so that a backlog of commands cannot hold them up.
	writer, messages *client.Writer
	proposals        proposals[R]
	progress         progress
	// trust is for answers. snapshotTrust outlasts a tie, since a snapshot can wait for the reports that break one.
	trust, snapshotTrust trust
	// startTail is the log's tail when the replica started.
	startTail   uint64
	forkedAt    *uint64 // See [ForkDoubter].
	machineType string  // See [report].
	logID       uint64
	lineage     atomic.Pointer[lineage]
	lastRead    atomic.Pointer[readPoint]
	// saved is the position of the newest snapshot that the replica knows its store to
	// have, or that it is writing.
	saved  atomic.Uint64
	volume volume
	// awaitsVouch is [Status.AwaitsVouch].
	awaitsVouch atomic.Bool
	// snapshotting holds a value while the replica tries to take a snapshot.
	snapshotting chan struct{}
	// attempt is set while the replica waits to come to its own claim. Whoever takes it out decides its fate.
	attempt atomic.Pointer[attempt]
	// ownTurn is where the last turn began in which this replica wrote the snapshot.
	ownTurn atomic.Uint64
	hashed  hashedFiles
	// afresh says that the next snapshot is to reuse no pieces. reviewDue calls for [Replica.review].
	afresh, reviewDue atomic.Bool
	// vouched says that an operator's word confirms the next snapshot.
	vouched atomic.Bool
	// oldest is the lowest [Config.CommandVersion] that a replica may have.
	oldest atomic.Uint64
	// catchingUp counts the start and the restore, while they are under way.
	catchingUp atomic.Int32
	// beforeRestore is the status while a restore holds the lock, which may be for hours.
	beforeRestore atomic.Pointer[Status]

	ctx     context.Context // ends, with the reason, when the replica stops
	stop    context.CancelCauseFunc
	running sync.WaitGroup

	// mu is held for writing to apply and restore, and for reading to read. The
	// goroutine that follows the log reads what only it changes without the lock.
	mu sync.RWMutex
	appliedPosition
	digest Digest
	batch  Batch[R]
	// corrupt says why the machine's state is not the one that the applied position describes.
	corrupt    error
	recovering bool
	// unchecked says that the state has changed since the last check, which was at checked.
	unchecked bool
	checked   time.Time
	diverged  map[string]uint64
	turn      turn
	vouches   vouches
	askers    askers
	// behind has when each replica that is catching up last said so.
	behind   map[string]time.Time
	restores int
	// misfits names the snapshots that have restored to the wrong digest.
	misfits map[string]bool
	// damaged names those that have failed their checksums since the last correction.
	damaged map[string]bool
	// announced is the last that another replica has said it has written, or is writing.
	announced announcement
	// singly is the entries of a batch that has failed as a whole, which are applied one at a time.
	singly span
	// crossedAt is how far the replica had read the log when it last left a gap.
	crossedAt uint64
	// doubtsSettled is the position after the last correction about which the machine has had a doubt that is now answered.
	doubtsSettled uint64
	// silentUntil is the position of that answer. The commands that came with it lie just before.
	silentUntil uint64
}

// Start brings machine up to the log's tail, and then keeps it there. Unless it is
// [Durable], the machine must be in its initial state. The context bounds only the
// catching up. On a copy of a log it may fail with [ErrStandby] or [ErrUnforked],
// and on the source of one with [ErrLogStopped].
//
// Start succeeds even if the other replicas contradict this one, since more
// replicas may yet come and side with it. See [Replica.Trust].
func Start[R any](ctx context.Context, machine StateMachine[R], config Config) (*Replica[R], error) {
	if config.SingleReplica {
		config.Name = cmp.Or(config.Name, "single")
	}
	if _, durable := machine.(Durable); durable && config.Name == "" {
		return nil, errors.New("a durable replica needs a name, or it would take its own earlier reports for another's")
	}
	config.Name = cmp.Or(config.Name, rand.Text()[:8])
	config.Cursor = cmp.Or(config.Cursor, api.SnapshotsCursor)
	config.SnapshotInterval = cmp.Or(config.SnapshotInterval, 5*time.Minute)
	config.ReportInterval = cmp.Or(config.ReportInterval, DefaultReportInterval)
	config.RecoveryDelay = cmp.Or(config.RecoveryDelay, DefaultRecoveryDelay)
	config.Logger = cmp.Or(config.Logger, slog.Default()).With("log", config.Log.Name(), "replica", config.Name)

	bounds, err := config.Log.Bounds(ctx)
	if err != nil {
		return nil, err
	}
	config.Log = config.Log.Only(bounds.LogId) // A later log of the same name is another database.
	if err := admitCopy(ctx, machine, config.Log, bounds); err != nil {
		return nil, err
	}
	r := &Replica[R]{
		config: config, machine: machine, writer: config.Log.NewWriter(client.Independent()), messages: config.Log.NewWriter(client.Independent()),
		snapshotting: make(chan struct{}, 1),
		digest:       machine.Digest(), unchecked: true, diverged: map[string]uint64{}, misfits: map[string]bool{},
		behind: map[string]time.Time{}, damaged: map[string]bool{}, vouches: vouches{}, askers: askers{}, machineType: typeOf(machine),
	}
	r.volume.newest.Store(new(storedSnapshot))
	r.resetVersions(versions{})
	r.proposals.init()
	r.judge()
	r.turn.since = time.Now()
	r.ctx, r.stop = context.WithCancelCause(context.Background())
	if err := r.catchUp(ctx, bounds); err != nil {
		r.Close()
		return nil, err
	}
	r.running.Go(r.callChecks)
	if config.Snapshots != nil {
		// This must wait until the replica has caught up, and so knows whether its store has had snapshots.
		if err := r.markStore(blob.WithPatience(ctx, restartPatience), 0); err != nil {
			r.config.Logger.Warn("cannot write to the store of snapshots", "error", err)
		}
		r.running.Go(r.takeTurns)
		r.running.Go(r.watchSnapshots)
	}
	return r, nil
}

func (r *Replica[R]) catchUp(ctx context.Context, bounds *api.TailResponse) error {
	r.startTail, r.logID, r.LogID = bounds.Tail, bounds.LogId, bounds.LogId
	if bounds.Copy != nil {
		r.forkedAt = bounds.Copy.PromotedAt
	}
	r.learnLineage(bounds)
	r.catchingUp.Add(1)
	defer r.catchingUp.Add(-1)
	if r.config.Snapshots != nil {
		r.running.Go(r.askForTime)
	}
	if err := r.resume(ctx, bounds.TrimPoint); err != nil {
		return err
	}
	r.running.Go(func() {
		if err := r.follow(); err != nil {
			r.stop(fmt.Errorf("%w: %w", ErrStopped, err))
		}
	})
	if err := r.reachTail(ctx); err != nil {
		return err
	}
	return r.checkForked(ctx, bounds)
}

// Close stops the replica. What it has proposed may still be applied by the others.
func (r *Replica[R]) Close() error {
	r.stop(ErrStopped)
	r.running.Wait()
	return errors.Join(r.writer.Close(), r.messages.Close())
}

// Done is closed once the replica has stopped, by Close or because it cannot go on.
func (r *Replica[R]) Done() <-chan struct{} { return r.ctx.Done() }

// Err is nil until Done is closed, and then matches [ErrStopped] and says why.
func (r *Replica[R]) Err() error { return context.Cause(r.ctx) }

// Status describes a replica at one moment.
type Status struct {
	// Position is the first that has not been applied.
	Position uint64
	// Checksum covers the commands and the digest. It is the same on all replicas
	// that have applied the same commands, unless their states differ.
	Checksum uint64
	// Diverged names the replicas that report another checksum than this one's, each
	// with the first position at which it did.
	Diverged map[string]uint64
	// Disputed says that at least as many replicas have contradicted this one as have
	// agreed with it. It then answers nothing, writes no snapshot and trims nothing.
	Disputed bool
	// Restores counts the snapshots that the replica has restored.
	Restores int
	// AwaitsVouch says that the replica has come to lost entries, and answers nothing until an operator calls [Vouch].
	AwaitsVouch bool
}

// Status describes the replica.
func (r *Replica[R]) Status() Status {
	if status := r.beforeRestore.Load(); status != nil {
		return *status
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	status := Status{Position: r.Position, Checksum: r.checksum(), Disputed: r.Checks.dispute() != nil, Restores: r.restores, AwaitsVouch: r.awaitsVouch.Load()}
	if len(r.diverged) > 0 {
		status.Diverged = maps.Clone(r.diverged)
	}
	return status
}
