package dedup

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// What a writer and an answer count against [Limits.Bytes]: about their size in memory.
const (
	writerBytes = 160
	answerBytes = 16

	blockWriters = 32
)

// A writer is what the table remembers of one source of appends.
type writer struct {
	id    batch.WriterID
	named bool
	// pastEpoch is one more than the latest epoch that a repeat of one of its appends may rightly have.
	pastEpoch uint64
	lastUsed  time.Duration

	history
	// first is the sequence number at which the table met the writer.
	// Its client has the answers below settled. first <= settled < sequence.
	first, settled uint64
	// stoppedBelow is one more than the sequence number of its last failed
	// condition. Every pipeline that started below it is stopped for good.
	stoppedBelow uint64

	prev, next *writer
	room       [2]remembered // for its answer while it has only one, and for the one that replaces that
	longest    int           // the most answers that their present array has held
}

// A history is a writer's latest answers. They are consecutive and end just before sequence.
type history struct {
	sequence uint64
	answers  []remembered
}

type remembered struct {
	value   uint64
	digest  uint32
	verdict batch.Verdict
}

func (h *history) push(sequence uint64, answer remembered) {
	h.sequence, h.answers = sequence+1, append(h.answers, answer)
}

func (h *history) find(sequence uint64) (remembered, bool) {
	if back := h.sequence - sequence; sequence < h.sequence && back <= uint64(len(h.answers)) {
		return h.answers[len(h.answers)-int(back)], true
	}
	return remembered{}, false
}

// failedBetween reports whether a remembered answer in [from, to) is a failed condition.
func (h *history) failedBetween(from, to uint64) bool {
	oldest := h.sequence - uint64(len(h.answers))
	for sequence := max(from, oldest); sequence < min(to, h.sequence); sequence++ {
		if h.answers[sequence-oldest].verdict != batch.Landed {
			return true
		}
	}
	return false
}

// unsettled is how many of the answers the writer's client may still ask for.
func (w *writer) unsettled() int { return int(min(uint64(len(w.answers)), w.sequence-w.settled)) }

func (w *writer) bytes() int { return writerBytes + w.unsettled()*answerBytes }

// keep drops all but the latest n answers. A writer whose burst is over gives
// its array back, or its memory would be far more than [writer.bytes] says.
func (w *writer) keep(n int) {
	w.longest = max(w.longest, len(w.answers))
	switch latest := w.answers[max(len(w.answers)-n, 0):]; {
	case len(latest) <= 1:
		w.answers, w.longest = w.room[:copy(w.room[:], latest)], 0
	case w.longest > 8 && w.longest > 4*len(latest):
		w.answers, w.longest = slices.Clone(latest), 0
	case len(latest) <= 8:
		w.answers = w.answers[:copy(w.answers, latest)]
	default:
		w.answers = latest
	}
}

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
	list.settled += sign * (len(w.answers) - w.unsettled())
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

// add makes a writer, which is not linked yet.
func (t *Table) add(id batch.WriterID) *writer {
	if t.spare == nil {
		block := new([blockWriters]writer)
		for i := range block {
			block[i].next, t.spare = t.spare, &block[i]
		}
		t.blocks = append(t.blocks, block)
	}
	w := t.spare
	t.spare = w.next
	*w = writer{id: id}
	w.answers = w.room[:0]
	t.writers.put(w)
	return w
}

// drop forgets a writer. Whatever it sends from now on with an epoch that it has used, or with none, is expired.
func (t *Table) drop(w *writer) {
	if w.named {
		t.forgotten.add(w.id, w.sequence, within(maxFingerprintBytes, t.room.Fingerprints))
	}
	t.horizon = max(t.horizon, w.pastEpoch, 1)
	t.unlink(w)
	t.charge(w, -w.bytes())
	t.writers.remove(w)
	*w = writer{next: t.spare}
	t.spare = w
}
