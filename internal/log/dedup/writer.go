package dedup

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// What a writer and an answer count against [Limits.Bytes]: about their size in memory.
const (
	writerBytes = 160
	answerBytes = 16
)

// A writer is what the table remembers of one source of appends.
type writer struct {
	id    batch.WriterID
	named bool
	// pastEpoch is one more than the latest epoch that a repeat of one of its appends may rightly have.
	pastEpoch uint64
	lastUsed  time.Duration

	history
	dropped *dropped // nil until it has a batch
	// first is the sequence number at which the table met the writer.
	// Its client has the answers below settled. first <= settled < sequence.
	first, settled uint64
	// stoppedBelow is one more than the sequence number of its last failed
	// condition. Every pipeline that started below it is stopped for good.
	stoppedBelow uint64

	// pending belongs to the table's draft, and is nil unless that has uncommitted decisions of this writer.
	pending    *pending
	prev, next *writer
}

// unsettled is how many of the answers the writer's client may still ask for.
func (w *writer) unsettled() int { return int(min(uint64(w.len()), w.sequence-w.settled)) }

func (w *writer) bytes() int { return writerBytes + w.unsettled()*answerBytes }

// An account is the writers that share a quota. A principal has two, so that a
// flood of idempotency keys cannot crowd out its own client library's writers.
type account struct {
	principal batch.PrincipalID
	named     bool
}

func (w *writer) account() account { return account{w.id.Principal(), w.named} }

// An lru lists one kind of writer, least recently used first, and sums what they hold.
type lru struct {
	oldest, newest        *writer
	count, bytes, settled int
}

func (t *Table) listOf(w *writer) *lru {
	if w.named {
		return &t.named
	}
	return &t.unnamed
}

// link makes a writer the most recently used, and adds it to its list's sums. The writer
// must not change until [Table.unlink].
func (t *Table) link(w *writer) {
	list := t.listOf(w)
	w.prev, w.next = list.newest, nil
	if list.newest == nil {
		list.oldest = w
	} else {
		list.newest.next = w
	}
	list.newest = w
	t.count(w, +1)
}

func (t *Table) unlink(w *writer) {
	list := t.listOf(w)
	if w.prev == nil {
		list.oldest = w.next
	} else {
		w.prev.next = w.next
	}
	if w.next == nil {
		list.newest = w.prev
	} else {
		w.next.prev = w.prev
	}
	t.count(w, -1)
}

func (t *Table) count(w *writer, sign int) {
	list := t.listOf(w)
	list.count += sign
	list.bytes += sign * w.bytes()
	list.settled += sign * (w.len() - w.unsettled())
}

// charge adds to what a writer's account holds. Most appends only replace an answer, and add nothing.
func (t *Table) charge(w *writer, bytes int) {
	if bytes == 0 {
		return
	}
	t.used[w.account()] += bytes
	if t.used[w.account()] == 0 {
		delete(t.used, w.account())
	}
}

// drop forgets a writer. Whatever it sends from now on with an epoch that it has used, or with none, is expired.
func (t *Table) drop(w *writer) {
	if w.named && (!t.forgotten.lost || t.room.AfterLapse) {
		t.forgotten.add(w.id, w.sequence, within(maxFingerprintBytes, t.room.Fingerprints))
	}
	t.horizon = max(t.horizon, w.pastEpoch, 1)
	t.unlink(w)
	t.charge(w, -w.bytes())
	if w.pending != nil {
		t.draft.attach(w.pending, nil)
	}
	t.writers.free(w)
}
