package writers

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/batch"
)

// A decision is a record that used up its token, and what it was told.
type decision struct {
	batch.Record
	answer Answer
	at     time.Time // when it committed
}

// A model keeps every decision for ever, and finds each answer by searching them.
type model struct {
	limits    Limits
	decisions []decision
	committed int
	// remembered has the last committed decision of each writer that is not forgotten, oldest first.
	remembered []decision
	horizon    batch.Position
}

func tailAndFence(decisions []decision) (tail batch.Position, fence uint64) {
	for _, d := range decisions {
		if d.answer.Code == 0 {
			tail, fence = tail+batch.Position(d.Count), max(fence, d.Fence)
		}
	}
	return tail, fence
}

func of(w batch.WriterID) func(decision) bool { return func(d decision) bool { return d.Writer == w } }

// history returns a writer's decisions since it was last a stranger.
func (m *model) history(w batch.WriterID) (history []decision) {
	if slices.ContainsFunc(m.remembered, of(w)) || slices.ContainsFunc(m.decisions[m.committed:], of(w)) {
		for _, d := range m.decisions {
			if d.Writer == w {
				history = append(history[:d.Sequence], d)
			}
		}
	}
	return history
}

func (m *model) decide(r batch.Record) (answer Answer, fresh bool) {
	history := m.history(r.Writer)
	next := uint64(len(history))
	tail, fence := tailAndFence(m.decisions)
	switch {
	case next == 0 && r.Born && r.Birth < m.horizon:
		return Answer{Code: api.Error_EXPIRED}, false
	case next == 0 && r.Born && r.Birth > tail:
		return Answer{Code: api.Error_INVALID, Value: uint64(tail)}, false
	case r.Sequence > next:
		return Answer{Code: api.Error_OUT_OF_SEQUENCE, Value: next}, false
	case r.Sequence < next && history[r.Sequence].Digest != r.Digest:
		return Answer{Code: api.Error_TOKEN_REUSED, Value: next}, false
	case r.Sequence < next:
		return history[r.Sequence].answer, false
	case r.Fence < fence:
		answer = Answer{Code: api.Error_FENCED, Value: fence}
	case r.Conditional && r.ExpectTail != tail:
		answer = Answer{Code: api.Error_WRONG_TAIL, Value: uint64(tail)}
	default:
		answer = Answer{Value: uint64(tail)}
	}
	m.decisions = append(m.decisions, decision{Record: r, answer: answer})
	return answer, true
}

// mayForget reports whether a retry may be told only that its token was used.
func (m *model) mayForget(r batch.Record) bool {
	history := m.history(r.Writer)
	back := len(history) - int(r.Sequence)
	if back <= 0 {
		return false
	}
	if slices.ContainsFunc(m.decisions[m.committed:], func(d decision) bool { return d.Writer == r.Writer && d.Sequence == r.Sequence }) {
		return false
	}
	// A writer that is forgotten while it has decisions in flight comes back with only those.
	if slices.ContainsFunc(history[r.Sequence:], func(d decision) bool { return d.at.Equal(forgotten) }) {
		return true
	}
	settled := slices.ContainsFunc(history[r.Sequence+1:], func(d decision) bool { return d.Settled > r.Sequence })
	return settled || back > m.limits.Answers || back > 1 && m.committed > m.limits.Spare
}

// forgotten marks the last decision that a writer had committed when it was forgotten.
var forgotten = time.Unix(1, 0)

func (m *model) commit(n int, now time.Time) {
	for _, d := range m.decisions[m.committed:][:n] {
		d.at = now
		m.remembered = append(slices.DeleteFunc(m.remembered, of(d.Writer)), d)
	}
	m.committed += n
	tail, _ := tailAndFence(m.decisions[:m.committed])
	for _, born := range []bool{true, false} {
		kind := slices.DeleteFunc(slices.Clone(m.remembered), func(d decision) bool { return d.Born != born })
		for i, d := range kind {
			left := len(kind) - i
			if born && (d.Birth >= tail || left <= m.limits.Born && now.Sub(d.at) <= m.limits.Idle) || !born && left <= m.limits.Unborn {
				break
			}
			if m.remembered = slices.DeleteFunc(m.remembered, of(d.Writer)); born {
				m.horizon = max(m.horizon, d.Birth+1)
			}
			for j := m.committed - 1; ; j-- {
				if m.decisions[j].Writer == d.Writer {
					m.decisions[j].at = forgotten
					break
				}
			}
		}
	}
}

// A machine is a sequencer with batches in flight, a standby that takes over
// from it, and a follower that has replayed the log from its beginning.
type machine struct {
	model           model
	table, follower *Table
	draft           *Draft
	uncommitted     []batch.Record
	writers         []batch.Record // each with only its identity
	now             time.Time
}

func (m *machine) Append(t *rapid.T) {
	which := rapid.IntRange(max(0, len(m.writers)-6), len(m.writers)).Draw(t, "writer")
	if which == len(m.writers) {
		w := batch.Record{Writer: batch.WriterID{byte(which), byte(which >> 8)}, Born: rapid.Bool().Draw(t, "born")}
		if w.Born {
			w.Birth = m.table.Tail + rapid.SampledFrom([]batch.Position{0, 0, 0, 0, 2}).Draw(t, "too late by")
		}
		m.writers = append(m.writers, w)
	}
	r := m.writers[which]
	next := uint64(len(m.model.history(r.Writer)))
	if r.Sequence = next; rapid.IntRange(0, 2).Draw(t, "stray") == 2 {
		r.Sequence = rapid.Uint64Range(0, next+1).Draw(t, "sequence")
	}
	tail, fence := tailAndFence(m.model.decisions)
	r.Settled = rapid.Uint64Range(0, next+2).Draw(t, "settled")
	r.Fence = uint64(max(0, int(fence)+rapid.SampledFrom([]int{0, 0, 0, 1, -1}).Draw(t, "fence")))
	r.Conditional, r.ExpectTail = rapid.Bool().Draw(t, "conditional"), tail+batch.Position(rapid.IntRange(0, 1).Draw(t, "wrong by"))
	r.Count, r.Digest = rapid.IntRange(0, 2).Draw(t, "entries"), rapid.SampledFrom([]uint32{1, 1, 1, 2}).Draw(t, "digest")
	r.Entries = batch.PackEntries(make([][]byte, r.Count))

	mayForget := m.model.mayForget(r)
	want, wantFresh := m.model.decide(r)
	got, fresh := m.draft.Decide(&r)
	if fresh != wantFresh || got != want && (!mayForget || got != Answer{Code: api.Error_ALREADY_LANDED, Value: next}) {
		t.Fatalf("%+v was answered %v (fresh: %v), want %v (%v)", r, got, fresh, want, wantFresh)
	}
	if fresh {
		m.uncommitted = append(m.uncommitted, r)
	}
}

func (m *machine) Commit(t *rapid.T) {
	n := len(m.uncommitted) - rapid.IntRange(0, len(m.uncommitted)).Draw(t, "left in flight")
	m.now = m.now.Add(time.Duration(rapid.IntRange(0, 3).Draw(t, "seconds")) * time.Second)
	b := batch.Encode(1, batch.Edge{Position: m.table.Tail}, m.now, m.uncommitted[:n])
	m.uncommitted = m.uncommitted[n:]
	m.draft.Commit(b)
	m.follower.Apply(b)
	m.model.commit(n, m.now)
}

func (m *machine) TakeOver(t *rapid.T) {
	table, err := Restore(m.table.Checkpoint())
	if err != nil {
		t.Fatal(err)
	}
	m.table, m.draft, m.uncommitted = table, NewDraft(table), nil
	m.model.decisions = m.model.decisions[:m.model.committed]
}

func (m *machine) check(t *rapid.T) {
	if !bytes.Equal(m.table.Checkpoint(), m.follower.Checkpoint()) {
		t.Fatal("the table depends on more than the committed log")
	}
	committed := m.model.decisions[:m.model.committed]
	if tail, fence := tailAndFence(committed); m.table.Tail != tail || m.table.Fence != fence || m.table.Len() != len(m.model.remembered) {
		t.Fatalf("the table has tail %d, fence %d and %d writers; want %d, %d and %d",
			m.table.Tail, m.table.Fence, m.table.Len(), tail, fence, len(m.model.remembered))
	}
	if m.table.horizon > m.table.Tail {
		t.Fatal("a writer born now would be expired")
	}
	for i, d := range committed {
		if d.Born && slices.ContainsFunc(committed[:i], func(e decision) bool { return e.Writer == d.Writer && e.Sequence == d.Sequence }) {
			t.Fatalf("%+v was committed twice", d.Record)
		}
	}
	spare := map[*roll]int{}
	for _, w := range m.table.writers {
		if spare[w.roll] += len(w.answers) - 1; len(w.answers) > m.model.limits.Answers || spare[w.roll] > m.model.limits.Spare {
			t.Fatalf("a writer has %d answers, and its kind %d spare ones", len(w.answers), spare[w.roll])
		}
	}
	if len(m.draft.pending) > len(m.uncommitted) {
		t.Fatalf("the draft has %d writers for %d records", len(m.draft.pending), len(m.uncommitted))
	}
}

func TestAgainstAModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		limits := Limits{
			Born: rapid.IntRange(1, 3).Draw(t, "born"), Idle: 8 * time.Second, Unborn: rapid.IntRange(1, 3).Draw(t, "unborn"),
			Answers: rapid.SampledFrom([]int{1, 3, 12}).Draw(t, "answers"), Spare: rapid.SampledFrom([]int{1000, 4, 1}).Draw(t, "spare"),
		}
		m := &machine{model: model{limits: limits}, table: NewTable(limits), follower: NewTable(limits), now: time.Unix(1000, 0)}
		m.draft = NewDraft(m.table)
		steps := []func(*rapid.T){m.Append, m.Append, m.Append, m.Append, m.Append, m.Commit, m.Commit, m.TakeOver}
		for range 200 {
			steps[rapid.IntRange(0, len(steps)-1).Draw(t, "step")](t)
			m.check(t)
		}
	})
}

func FuzzRestore(f *testing.F) {
	table := NewTable(DefaultLimits)
	next := batch.Encode(1, batch.Edge{}, time.Unix(1000, 0), []batch.Record{{Born: true}, {Sequence: 1}, {Writer: batch.WriterID{1}}})
	table.Apply(next)
	f.Add(table.Checkpoint())
	f.Fuzz(func(t *testing.T, checkpoint []byte) {
		table, err := Restore(checkpoint)
		if err != nil {
			return
		}
		if again, err := Restore(table.Checkpoint()); err != nil || !bytes.Equal(again.Checkpoint(), table.Checkpoint()) {
			t.Fatalf("the table does not survive another checkpoint: %v", err)
		}
		draft, record := NewDraft(table), batch.Record{Fence: table.Fence}
		draft.Decide(&record)
		draft.Commit(batch.Encode(1, batch.Edge{Position: table.Tail}, time.Unix(1000, 0), []batch.Record{record}))
	})
}
