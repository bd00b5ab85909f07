package replica_test

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/replica"
)

// A chaosMachine is the state machine of [TestChaos]. It lists the commands that it has
// applied, and knows what the replica cannot: whether its state is really wrong.
type chaosMachine struct {
	books
	witness *witness
	// faults is the slot's, and outlives the machine.
	faults *machineFaults
	// broken says that Apply has failed half way.
	broken bool
}

type books struct {
	answer
	IDs []uint64
}

// An answer is what a proposal or a read learns of a state.
type answer struct {
	// Epoch is the position of the last correction.
	Epoch, Count, Sum uint64
	// Position is the last command's.
	Position uint64
	// Wrong is not part of the digest, and follows the state into snapshots.
	Wrong bool
}

func (a answer) before(b answer) bool {
	return a.Epoch < b.Epoch || a.Epoch == b.Epoch && a.Count < b.Count
}

// machineFaults each befall the next command.
type machineFaults struct {
	drop, fail, panic atomic.Bool
	// count shows the test how many commands the state has, even while its replica waits at a gap.
	count atomic.Uint64
}

var (
	errInjected = errors.New("injected failure")
	errPoison   = errors.New("poison")
)

func (l *chaosMachine) Apply(batch *replica.Batch[answer]) error {
	if batch.Correction != 0 {
		l.Epoch = batch.Correction
	}
	for c := range batch.Commands() {
		l.broken = true
		switch {
		case bytes.Equal(c.Data, []byte("poison")):
			return errPoison
		case l.faults.fail.Swap(false):
			return errInjected
		case l.faults.panic.Swap(false):
			panic(errInjected)
		case l.faults.drop.Swap(false):
			l.Wrong = true
		default:
			id := binary.LittleEndian.Uint64(c.Data)
			l.IDs, l.Count, l.Sum, l.Position = append(l.IDs, id), l.Count+1, l.Sum*1_000_003+id, c.Position
		}
		l.broken, c.Result = false, l.answer
		l.faults.count.Store(l.Count)
	}
	return nil
}

// Condition is empty, since every command is recorded whatever the state.
func (l *chaosMachine) Condition([]byte) string { return "" }

func (l *chaosMachine) Digest() replica.Digest { return replica.Digest{Sum: l.Sum + l.Epoch} }

func (l *chaosMachine) Snapshot() (replica.Image, error) {
	captured, broken := l.books, l.broken
	return replica.Image{Write: func(w io.Writer) error {
		if captured.Wrong || broken {
			l.witness.violation("confirmed snapshots", "a wrong state, of %d commands, is written", captured.Count)
		}
		return gob.NewEncoder(w).Encode([]any{captured.answer, captured.IDs})
	}}, nil
}

func (l *chaosMachine) Restore(from *replica.Source) error {
	var parts []any
	if err := gob.NewDecoder(from).Decode(&parts); err != nil {
		return err
	}
	l.books, l.broken = books{parts[0].(answer), parts[1].([]uint64)}, false
	l.faults.count.Store(l.Count)
	return nil
}

func init() { gob.Register(answer{}) }

func (l *chaosMachine) Reset() error {
	l.books, l.broken = books{}, false
	l.faults.count.Store(0)
	return nil
}

// A storedChaosMachine is a chaosMachine on disk, which it fsyncs only now and then.
type storedChaosMachine struct {
	*chaosMachine
	appliedPosition []byte
	// crossing is set while the replicas find their way past a loss, which must take nothing from this one.
	crossing atomic.Bool
	synced   struct {
		books
		appliedPosition []byte
	}
}

func (s *storedChaosMachine) Apply(batch *replica.Batch[answer]) error {
	before, committed := s.books, false
	defer func() {
		if !committed {
			s.books, s.broken = before, false
		}
	}()
	if err := s.chaosMachine.Apply(batch); err != nil {
		return err
	}
	if s.appliedPosition, committed = batch.AppliedPosition(), true; randtest.N(50) == 0 {
		s.sync()
	}
	return nil
}

func (s *storedChaosMachine) Restore(from *replica.Source) error {
	defer s.checkKept(s.Count)
	return s.chaosMachine.Restore(from)
}

func (s *storedChaosMachine) checkKept(had uint64) {
	if s.Count < had && s.crossing.Load() {
		s.witness.violation("nothing lost", "a replica had %d commands, and a loss takes it back to %d", had, s.Count)
	}
}

func (s *storedChaosMachine) Reset() error {
	defer s.checkKept(s.Count)
	s.appliedPosition = nil
	defer s.sync()
	return s.chaosMachine.Reset()
}

func (s *storedChaosMachine) AppliedPosition() ([]byte, error) { return s.appliedPosition, nil }

func (s *storedChaosMachine) sync() {
	s.synced.books, s.synced.appliedPosition = s.books, s.appliedPosition
}

func (s *storedChaosMachine) losePower() {
	s.books, s.appliedPosition = s.synced.books, s.synced.appliedPosition
	s.IDs = slices.Clip(s.IDs)
}

// A witness checks what the replicas' callers are told. A replica can be wrong until
// the next check finds it out, so its answers count only once it has been.
type witness struct {
	t *testing.T

	mu      sync.Mutex
	latest  answer
	sums    map[[2]uint64]uint64 // by epoch and count
	results map[[2]uint64]bool
	// acknowledged has the position of each command whose proposer got a result.
	acknowledged map[uint64]uint64
	refused      map[uint64]bool
	lost         [][2]uint64
}

func newWitness(t *testing.T) *witness {
	return &witness{t: t, sums: map[[2]uint64]uint64{}, results: map[[2]uint64]bool{}, acknowledged: map[uint64]uint64{}, refused: map[uint64]bool{}}
}

func (w *witness) violation(promise, format string, args ...any) {
	w.t.Helper()
	w.t.Errorf("broken promise: "+promise+": "+format, args...)
}

// floor is the latest state that anyone has been told of.
func (w *witness) floor() answer {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.latest
}

// saw takes an answer to a call that began when the floor was as given.
func (w *witness) saw(a, floor answer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if a.before(floor) {
		w.violation("linearizable", "%+v was shown after %+v", a, floor)
	}
	key := [2]uint64{a.Epoch, a.Count}
	if sum, known := w.sums[key]; known && sum != a.Sum {
		w.violation("replicas agree", "%+v was also shown with the sum %d", a, sum)
	}
	if w.sums[key] = a.Sum; w.latest.before(a) {
		w.latest = a
	}
}

func (w *witness) proposed(id uint64, result, floor answer) {
	w.saw(result, floor)
	w.mu.Lock()
	defer w.mu.Unlock()
	key := [2]uint64{result.Epoch, result.Count}
	if w.results[key] {
		w.violation("applied once", "two proposals had the result %+v", result)
	}
	w.results[key], w.acknowledged[id] = true, result.Position
}

func (w *witness) wasRefused(id uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.refused[id] = true
}

// audit checks the commands of the final state. An ID is a caller's number, and
// then a number that rises with each of its calls.
func (w *witness) audit(ids []uint64) {
	last := map[uint64]uint64{}
	for _, id := range ids {
		if id <= last[id>>32] || w.refused[id] {
			w.violation("applied once", "command %x is repeated, out of order, or was refused", id)
		}
		last[id>>32] = id
		delete(w.acknowledged, id)
	}
	for id, position := range w.acknowledged {
		if !slices.ContainsFunc(w.lost, func(l [2]uint64) bool { return l[0] <= position && position < l[1] }) {
			w.violation("nothing lost", "command %x, at %d, was acknowledged and is gone", id, position)
			return
		}
	}
}
