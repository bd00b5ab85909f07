// Package replica turns a state machine into a replicated database.
//
// Every replica applies the same log to its own copy of the state. There is no
// leader and no membership: any replica takes writes and answers linearizable
// reads, and one joins or leaves by starting or stopping.
//
// A replica keeps nothing on its own disk. It starts from the newest snapshot,
// and from then on holds the log's trim point behind the snapshots that it and
// the others write.
package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
)

// A StateMachine is a database whose commands have results of type R. The replica
// never calls one of its methods during another, or during a read.
type StateMachine[R any] interface {
	// Apply runs one command. What it does to the state must depend only on that
	// state, and on the command's position and data: no clock, no randomness and no
	// order of a map. A command that makes no sense must fail alike everywhere.
	Apply(Command) R

	// Snapshot captures the state, quickly, for no command is applied meanwhile.
	// The function that it returns is called once, while commands go on, to write
	// out what was captured.
	Snapshot() func(io.Writer) error

	// Restore replaces the whole state with a snapshot's, or fails and changes
	// nothing. Damage to the snapshot shows as an error from the reader.
	Restore(io.Reader) error

	// Digest summarizes the state. It is called after every command, so keep it up
	// to date rather than work it out: a sum of the rows' hashes does well.
	// Replicas are found to diverge only in what their digests cover.
	Digest() uint64
}

// A Command is one proposal, as it comes out of the log.
type Command struct {
	Position uint64
	// Data is valid only until Apply returns.
	Data []byte
	// Awaited says that a caller of Propose on this replica wants the result.
	// Otherwise Apply need not build one.
	Awaited bool
}

// Config configures a replica. Only Log must be set.
type Config struct {
	// Log must exist, and belong to this database alone.
	Log *client.Log
	// Name is what other replicas call this one if it diverges.
	Name string

	// Snapshots is where snapshots are kept, apart from any other database's.
	// Replicas that share a store take turns to write them. Without one, a replica
	// replays the whole log when it starts.
	Snapshots blob.Store
	// Cursor names the cursor that guards those snapshots, by default "snapshots".
	// Replicas must have the same one if they share a store, and only then.
	Cursor string
	// A snapshot is due after SnapshotBytes of commands, by default 1 GiB, or after
	// SnapshotInterval if there were any, by default five minutes.
	SnapshotBytes    int64
	SnapshotInterval time.Duration
	// Trim trims the log behind the snapshots. A new replica then needs them to start.
	Trim bool

	// ReportInterval is how often the replica shows the others its checksum, while
	// commands come. The default is five seconds.
	ReportInterval time.Duration
	// Logger is by default [slog.Default].
	Logger *slog.Logger
}

// ErrStopped means that the replica has been closed, or has failed.
var ErrStopped = errors.New("the replica has stopped")

// A Replica is one copy of a database. It is safe for concurrent use.
type Replica[R any] struct {
	config    Config
	machine   StateMachine[R]
	writer    *client.Writer
	proposals proposals[R]
	progress  progress

	ctx     context.Context // ends, with the reason, when the replica stops
	stop    context.CancelCauseFunc
	running sync.WaitGroup

	// mu is held for writing to apply and restore, and for reading to read.
	mu sync.RWMutex
	point
	checks   checks
	turn     turn
	restores int
}

// A point says how far a state has come.
type point struct {
	// Position is the first that has not been applied.
	Position uint64
	// Checksum covers every command before it, and the digest after each.
	Checksum uint64
	// LastEntry is the hash of the entry before it.
	LastEntry uint64
}

// Start brings machine, which must be in its initial state, up to the log's tail,
// and then keeps it there. The context bounds only the catching up.
func Start[R any](ctx context.Context, machine StateMachine[R], config Config) (*Replica[R], error) {
	config.Name = cmp.Or(config.Name, rand.Text()[:8])
	config.Cursor = cmp.Or(config.Cursor, "snapshots")
	config.SnapshotBytes = cmp.Or(config.SnapshotBytes, 1<<30)
	config.SnapshotInterval = cmp.Or(config.SnapshotInterval, 5*time.Minute)
	config.ReportInterval = cmp.Or(config.ReportInterval, 5*time.Second)
	config.Logger = cmp.Or(config.Logger, slog.Default()).With("log", config.Log.Name(), "replica", config.Name)

	r := &Replica[R]{config: config, machine: machine, writer: config.Log.NewWriter()}
	r.proposals.init()
	r.turn.since = time.Now()
	r.ctx, r.stop = context.WithCancelCause(context.Background())
	if err := r.catchUp(ctx); err != nil {
		r.Close()
		return nil, err
	}
	r.running.Go(r.report)
	if config.Snapshots != nil {
		r.running.Go(r.takeTurns)
	}
	return r, nil
}

func (r *Replica[R]) catchUp(ctx context.Context) error {
	if r.config.Snapshots != nil {
		if err := r.resume(ctx); err != nil {
			return err
		}
	}
	r.running.Go(func() { r.stop(errors.Join(ErrStopped, r.follow())) })
	return r.Sync(ctx)
}

// Close stops the replica. What it has proposed may still be applied by the others.
func (r *Replica[R]) Close() error {
	r.stop(ErrStopped)
	r.running.Wait()
	return r.writer.Close()
}

// Done is closed once the replica has stopped, by Close or because it cannot go on.
func (r *Replica[R]) Done() <-chan struct{} { return r.ctx.Done() }

// Err is nil until Done is closed, and then matches [ErrStopped] and says why.
func (r *Replica[R]) Err() error { return context.Cause(r.ctx) }

// Status describes a replica at one moment.
type Status struct {
	// Position is the first that has not been applied.
	Position uint64
	// Checksum is the same on all replicas that have applied the same commands,
	// unless their states have differed at any time.
	Checksum uint64
	// Diverged names the replicas that have reported another checksum than this
	// one's, each with the first position at which it did.
	Diverged map[string]uint64
	// Restores counts the snapshots that the replica has restored.
	Restores int
}

// Status describes the replica.
func (r *Replica[R]) Status() Status {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return Status{Position: r.Position, Checksum: r.Checksum, Diverged: maps.Clone(r.checks.diverged), Restores: r.restores}
}
