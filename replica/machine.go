package replica

import (
	"context"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/switchyard-log/switchyard/blob"
)

// A StateMachine is a database whose commands have results of type R. The replica
// never calls one of its methods during another, or during a read.
type StateMachine[R any] interface {
	// Apply runs all the commands of a batch, in order. What it does to the state
	// must depend only on that state, and on each command's position, time and data: no
	// other clock, no randomness, no order of a map, and not on where the batch ends.
	//
	// A command that is wrong on every replica, such as a transfer from an empty
	// account, says so in its result. Apply returns an error when this replica cannot
	// do what the others may have done: its disk is full, or the command needs a newer
	// version. An error or a panic stops the replica with an [EntryError].
	Apply(*Batch[R]) error

	// Digest summarizes the state. It is called after every batch, so keep it up
	// to date rather than work it out: a sum of the rows' hashes does well.
	// Replicas are found to diverge only in what their digests cover.
	Digest() Digest

	// Snapshot captures the state, quickly, for no command is applied meanwhile.
	Snapshot() (Image, error)

	// Restore replaces the whole state with a snapshot's, or fails and changes
	// nothing. Damage to the snapshot shows as an error from the source.
	Restore(*Source) error

	// Reset returns to the state before the first command. The replica calls it when
	// it has to apply the log again and has no snapshot that is old enough, and, unless
	// the machine is [Durable], to free its memory before a Restore.
	Reset() error
}

// A Durable state machine keeps its state across restarts, and the replica resumes
// where it stopped. Its Apply saves [Batch.AppliedPosition] in the same transaction as
// the batch, and leaves nothing of a batch that fails. It need not fsync: after a
// power cut, the replica applies again whatever came after the applied position.
type Durable interface {
	// AppliedPosition returns the applied position that was saved last, or nothing if the machine
	// is in its initial state.
	AppliedPosition() ([]byte, error)
}

// A Conditional state machine says which of its commands have a verdict that depends on the state, such as a
// compare-and-swap or a transfer. If earlier entries are lost or skipped, the replicas list those commands and wait for the
// operator: see [Question]. For any other machine they list every command.
type Conditional interface {
	// Condition describes a command in one line, for the operator. It returns "" if the command has the same effect
	// in every state, as a plain put does. It must not use the state, and must bear any bytes.
	Condition(command []byte) string
}

// A Doubter is a state machine that may need something from the operator before it can go on after a correction.
type Doubter interface {
	// Doubt is called before each batch that has a [Batch.Correction]. Unless it returns "", the replica puts
	// those words in a [Question], and waits for the answer.
	Doubt() string
}

// A ForkDoubter is a [Doubter] that has more to ask in a forked, restored or promoted log.
type ForkDoubter interface {
	// DoubtInFork takes the place of Doubt for a correction that is the log's own. The entries before forkedAt are its source's.
	DoubtInFork(forkedAt uint64) string
}

// A Digest summarizes a state.
type Digest struct {
	// Version names the way in which Sum is computed. Only sums of one version are
	// compared, so a release that changes the computation raises the version.
	Version uint64
	Sum     uint64
}

// A Batch is consecutive commands, which one transaction may cover. It may be
// empty, and is valid only until Apply returns.
type Batch[R any] struct {
	// Correction, if not zero, is the position of an entry that has left earlier
	// entries out of the database, after a loss or by [Skip]. Clients may have seen
	// states that no longer lead to this one, so a machine that gives out numbers,
	// such as revisions, moves them beyond any that earlier positions can have given.
	Correction uint64
	// CorrectionTime is that entry's, for numbers that positions do not bound. It is zero if the correction's author did not ask for it.
	CorrectionTime time.Time
	// Displaced says that a correction is yet to come which leaves out an entry before this batch. So the numbers that
	// the commands take may have been given out for others, and the machine should replace them at the correction.
	// No client sees the state until then, and no snapshot is taken.
	Displaced bool
	// Withdrawn, if not zero, is the position of a correction that a later one leaves out. The commands that follow may have been applied behind it at first.
	Withdrawn uint64

	commands []Command[R]
	// finished counts the commands that the machine has moved on from.
	finished int
	started  bool
	applied  *appliedPosition
}

// A Command is one proposal, as it comes out of the log.
type Command[R any] struct {
	Position uint64
	// Time is the log's, which is the same on every replica and never falls. It is the only clock that Apply may use.
	Time time.Time
	// Data is valid only until Apply returns.
	Data []byte
	// Awaited says that a caller of Propose on this replica wants the result.
	// Otherwise Apply need not set one.
	Awaited bool
	// Result goes to that caller once Apply has returned nil.
	Result R

	sequence uint64
}

// Commands yields the commands in order. If Apply fails inside the loop, the
// replica's error names the command that it had come to.
func (b *Batch[R]) Commands() iter.Seq[*Command[R]] {
	return func(yield func(*Command[R]) bool) {
		b.started = true
		for b.finished = 0; b.finished < len(b.commands) && yield(&b.commands[b.finished]); {
			b.finished++
		}
	}
}

// AppliedPosition says how far the state has come once the batch is applied, with the
// checksum of the commands so far and the last few of them. It is about 3 KiB, for a [Durable]
// machine to save.
func (b *Batch[R]) AppliedPosition() []byte { return b.applied.encode() }

// An Image is a captured state, which is written out while commands go on.
type Image struct {
	// Write, unless nil, writes what [Source.Read] will return. It is called at most
	// once, and not at all if no other replica confirms the state.
	Write func(io.Writer) error
	// Dir, unless empty, is a directory whose files belong to the snapshot, such as a
	// checkpoint of hard links. They must not change until Release. Only those parts
	// that the store lacks are written, and [Source.Fetch] brings them back.
	Dir string
	// Release, unless nil, is called once, when the image is no longer needed. Neither it
	// nor Write waits for the machine's methods, so those may wait for the release.
	Release func()
}

// A Source is a snapshot that is being restored.
type Source struct {
	// Position is the first that the snapshot's state has not applied.
	Position uint64

	ctx    context.Context
	store  blob.Store
	body   io.Closer
	stream io.Reader
	files  []file
}

// Read reads what [Image.Write] wrote.
func (s *Source) Read(p []byte) (int, error) { return s.stream.Read(p) }

// An EntryError says that the replica could not apply the entries in [From, To).
// If no replica can, see [Skip].
type EntryError struct {
	From, To uint64
	Err      error
}

func (e *EntryError) Error() string {
	if e.To == e.From+1 {
		return fmt.Sprintf("cannot apply the entry at %d: %v", e.From, e.Err)
	}
	return fmt.Sprintf("cannot apply the entries from %d to before %d: %v", e.From, e.To, e.Err)
}

func (e *EntryError) Unwrap() error { return e.Err }
