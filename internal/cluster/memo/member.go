package memo

// Members is how many clusters of etcd a node may be a member of.
const Members = 2

// A member has these words. A position takes three, so it is written to the side that is not in use.
//
//	ID | side | term, last term, last index | term, last term, last index
const (
	idWord = iota
	sideWord
	positionsWord

	positionWords = 3
	memberWords   = positionsWord + 2*positionWords
)

// A Position is the last term in which a member may have voted, and the last entry of its log.
type Position struct{ Term, LastTerm, LastIndex uint64 }

// A Member is the part of a memo that is about one member of etcd. The zero value keeps nothing.
type Member struct {
	memo *Memo
	at   int
}

// Member returns one of the [Members] parts.
func (m *Memo) Member(i int) Member { return Member{m, membersWord + i*memberWords} }

// Recall returns the member's position, and its ID if it is known to have promised nothing beyond that.
// It is called after [Memo.Begin].
func (m Member) Recall() (id uint64, p Position) {
	m.memo.with(func() {
		if m.memo.words[keyWord] != 0 {
			id, p = m.memo.words[m.at+idWord], m.position()
		}
	})
	return id, p
}

func (m Member) position() Position {
	w := m.memo.words[m.side(0):]
	return Position{w[0], w[1], w[2]}
}

// side returns the first word of the position in use, or with 1 that of the other.
func (m Member) side(other uint64) int {
	return m.at + positionsWord + positionWords*int(m.memo.words[m.at+sideWord]&1^other)
}

// Move edits the position, in one step.
func (m Member) Move(edit func(*Position)) {
	m.memo.with(func() {
		p, to := m.position(), m.side(1)
		edit(&p)
		m.memo.set(to, p.Term)
		m.memo.set(to+1, p.LastTerm)
		m.memo.set(to+2, p.LastIndex)
		m.memo.set(m.at+sideWord, m.memo.words[m.at+sideWord]^1)
	})
}

// NoteWhole says that the member with an ID has forgotten nothing, or with zero that this is not known.
func (m Member) NoteWhole(id uint64) { m.memo.with(func() { m.memo.set(m.at+idWord, id) }) }
