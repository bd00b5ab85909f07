// Package memo lets a process that restarts without a reboot vouch for its own disk.
//
// A node that was only paused needs nobody's word for its disk, because its memory says how far it
// has got. A memo keeps that much of its memory beyond the life of the process, in a file on a
// tmpfs. It is never copied with the disk, and it is gone after a reboot or a power cut. A disk that
// has reached its memo is as good as that of a paused node, under four rules:
//
//  1. A position is noted after it has been synced, and before anything is said on the strength of it.
//  2. A memo speaks only for the incarnations that kept it, and for a member of etcd only once that
//     member is known to have forgotten nothing. Otherwise an older disk could start, write a fresh
//     memo, restart, and vouch for itself.
//  3. The disk's last incarnation must be the memo's. A later one ran without this memo, and may
//     have gone back.
//  4. A memo replaces the word of a node that is down, never that of one which answers. A majority
//     must still answer, and a member that starts without a memo first has its partners save its
//     count. They then refute a machine whose memo is older.
//
// This package keeps the first three. Packages vouch and members keep the fourth, and spec/memo.pml
// is a model of all four.
package memo

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// A memo is an array of words. The process may be killed between any two stores, so each change is
// one store, or a sequence in which every prefix is true.
//
//	key | run | count | next | version | appended | earlier runs ... | members ... | copy, extent, tail | ...
const (
	// keyWord says whose memo this is. Zero makes it void.
	keyWord = iota
	// runWord and countWord have the last counter that is on the disk.
	runWord
	countWord
	// nextWord has an incarnation that is about to save its first counter, and has said nothing.
	nextWord
	// versionWord has the last version of the directory's identity that is on the disk.
	versionWord
	// appendedWord is set once the latest incarnation has acknowledged an append.
	appendedWord
	// From runsWord come the incarnations that have kept the memo, latest first.
	runsWord

	keptRuns    = 64
	membersWord = runsWord + keptRuns
	extentsWord = membersWord + Members*memberWords
	copyWords   = 3
)

// Space is where a memo's words are.
type Space interface {
	// Words returns at least n of them, of which any new ones are zero. Earlier results are then void.
	Words(n int) ([]uint64, error)
}

// A Memo is safe for concurrent use. A nil one notes nothing and recalls nothing.
type Memo struct {
	mu    sync.Mutex
	space Space
	words []uint64 // nil once it is closed
	// slots has the word at which each copy is, and free has those at which none is.
	slots map[uint64]int
	free  []int
}

// New returns the memo in a space, which may be empty.
func New(space Space) (*Memo, error) {
	words, err := space.Words(extentsWord)
	if err != nil {
		return nil, err
	}
	m := &Memo{space: space, words: words}
	m.index()
	return m, nil
}

func (m *Memo) index() {
	m.slots, m.free = map[uint64]int{}, nil
	for i := extentsWord; i+copyWords <= len(m.words); i += copyWords {
		if m.words[i+1] == 0 {
			m.free = append(m.free, i)
		} else {
			m.slots[m.words[i]] = i
		}
	}
}

// with runs f under the lock, unless there is no memo.
func (m *Memo) with(f func()) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.words != nil {
		f()
	}
}

// set is atomic, so that neither the compiler nor the processor reorders it with another.
func (m *Memo) set(word int, value uint64) { atomic.StoreUint64(&m.words[word], value) }

// A Start is what an incarnation has found on its disk.
type Start struct {
	// Key stands for the machine's boot, the cluster, the node, its address and its disk's identity.
	Key uint64
	// Last and Count are the disk's last counter, and Incarnation is the one that begins.
	Last, Count, Incarnation uint64
}

// Recalled is what a memo says of the copies on a disk.
type Recalled struct {
	// Runs are the earlier incarnations that acknowledged nothing beyond Extents.
	Runs []uint64
	// Extents say how far each copy has been synced.
	Extents map[uint64]uint64
}

// Expected returns how far each copy must reach, given the extents that the disk itself has on record.
func (r Recalled) Expected(recorded map[uint64]uint64) map[uint64]uint64 {
	all := map[uint64]uint64{}
	maps.Copy(all, recorded)
	for id, end := range r.Extents {
		all[id] = max(all[id], end)
	}
	return all
}

// Begin hands the memo to a new incarnation, before that writes anything. If the memo is another
// directory's, or the disk has not reached it, it is emptied and recalls nothing.
func (m *Memo) Begin(s Start) (r Recalled) {
	m.with(func() {
		w := m.words
		reached := s.Last == w[runWord] && s.Count >= w[countWord] || s.Last == w[nextWord]
		if key := s.Key | 1; w[keyWord] != key || s.Last == 0 || !reached {
			m.empty(key)
		} else {
			m.set(runWord, s.Last)
			m.set(countWord, s.Count)
			r.Runs = slices.DeleteFunc(slices.Clone(w[runsWord:membersWord]), func(run uint64) bool { return run == 0 })
			r.Extents = map[uint64]uint64{}
			for id, i := range m.slots {
				r.Extents[id] = w[i+1]
			}
		}
		// If there is no room, the latest run goes unless it has acknowledged an append. A node that
		// keeps failing to start would otherwise push out the run that its open segments name.
		if w[membersWord-1] == 0 || w[appendedWord] != 0 {
			for i := membersWord - 1; i > runsWord; i-- {
				m.set(i, w[i-1])
			}
		}
		m.set(runsWord, s.Incarnation)
		m.set(appendedWord, 0)
		m.set(nextWord, s.Incarnation)
	})
	return r
}

func (m *Memo) empty(key uint64) {
	for i := range m.words {
		if i != versionWord {
			m.set(i, 0)
		}
	}
	m.index()
	m.set(keyWord, key)
}

// NoteCount is called once a counter of the present incarnation is on the disk.
func (m *Memo) NoteCount(incarnation, count uint64) {
	m.with(func() {
		m.set(runWord, incarnation)
		m.set(countWord, count)
		m.set(nextWord, 0)
	})
}

// NoteVersion is called with the version of the directory's identity, as it is found and whenever it
// has been saved. A version that has gone back makes the memo void.
func (m *Memo) NoteVersion(version uint64) {
	m.with(func() {
		if version < m.words[versionWord] {
			m.set(keyWord, 0)
		}
		m.set(versionWord, version)
	})
}

// NoteExtent is called once a copy has been synced up to end, or with zero once something else says
// what the copy must hold. It makes no system call, except to double the space. If that fails, the
// memo is void until the next incarnation.
func (m *Memo) NoteExtent(id, end uint64) {
	m.with(func() {
		i, has := m.slots[id]
		switch {
		case has && end == 0:
			delete(m.slots, id)
			m.free = append(m.free, i)
		case has:
		case end == 0 || m.words[keyWord] == 0:
			return
		case len(m.free) == 0 && m.grow() != nil:
			m.set(keyWord, 0)
			return
		default:
			i, m.free = m.free[len(m.free)-1], m.free[:len(m.free)-1]
			m.slots[id] = i
			m.set(i, id)
			m.set(i+2, 0)
		}
		m.set(i+1, end)
	})
}

// NoteTail is called after [Memo.NoteExtent], and before a copy's appends below a tail are acknowledged.
func (m *Memo) NoteTail(id, tail uint64) {
	m.with(func() {
		if i, has := m.slots[id]; has {
			m.set(i+2, tail)
		}
		if m.words[appendedWord] == 0 {
			m.set(appendedWord, 1)
		}
	})
}

// Tail returns the offset from which an earlier incarnation acknowledged no append to a copy, or
// zero if that is not known.
func (m *Memo) Tail(incarnation, id uint64) (tail uint64) {
	m.with(func() {
		i, has := m.slots[id]
		if has && incarnation != 0 && m.words[keyWord] != 0 && slices.Contains(m.words[runsWord+1:membersWord], incarnation) {
			tail = m.words[i+2]
		}
	})
	return tail
}

func (m *Memo) grow() error {
	words, err := m.space.Words(2 * len(m.words))
	if err == nil {
		m.words = words
		m.index()
	}
	return err
}

// Close ends the notes. Nothing may be acknowledged afterwards.
func (m *Memo) Close() { m.with(func() { m.words = nil }) }

// Slice is a [Space] in the memory of this process, for a simulated machine.
type Slice []uint64

// Words implements [Space].
func (s *Slice) Words(n int) ([]uint64, error) {
	*s = append(*s, make([]uint64, max(0, n-len(*s)))...)
	return *s, nil
}
