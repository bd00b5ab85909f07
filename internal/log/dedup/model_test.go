package dedup

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A decision is a record that used up its token, and what it was told.
type decision struct {
	batch.Record
	answer Answer
	age    uint64        // the log's, just before it
	at     time.Duration // when it committed
	// forgotten is set once the table has dropped its writer.
	forgotten bool
}

// A model keeps every decision for ever, and finds each answer by searching them. It lets the
// table choose when to forget a writer and when to refuse an append, and checks that it may.
type model struct {
	limits    Limits
	decisions []decision
	committed int
	now       time.Duration
}

func stateAfter(decisions []decision) (s State) {
	for _, d := range decisions {
		s.Age++
		if d.answer.Code == 0 {
			s.Tail, s.Fence, s.Age = s.Tail+batch.Position(d.Count), d.Fence, s.Age+uint64(max(d.Count-1, 0))
			if d.EndsGeneration {
				s.Generation++
			}
		}
	}
	return s
}

// history returns a writer's decisions since it was last forgotten.
func (m *model) history(w batch.WriterID) []decision {
	return slices.DeleteFunc(slices.Clone(m.decisions), func(d decision) bool { return d.Writer != w || d.forgotten })
}

func (m *model) any(f func(decision) bool) bool { return slices.ContainsFunc(m.decisions, f) }

// decide returns the right answer, and whether it is that of a fresh decision.
func (m *model) decide(r batch.Record) (answer Answer, fresh bool) {
	history, state := m.history(r.Writer), stateAfter(m.decisions)
	var first, next uint64
	if len(history) > 0 {
		first, next = history[0].Sequence, history[len(history)-1].Sequence+1
	} else {
		for _, d := range m.decisions {
			if d.Writer == r.Writer && d.Named {
				first, next = d.Sequence+1, d.Sequence+1
			}
		}
		if !r.Named && r.Settled >= r.Sequence && m.any(func(d decision) bool { return d.forgotten }) {
			next = r.Sequence
		}
	}
	stopped := slices.ContainsFunc(history, func(d decision) bool {
		return d.answer.Code != 0 && r.PipelineStart <= d.Sequence && d.Sequence < r.Sequence
	})
	switch {
	case r.HasEpoch && r.Epoch > state.Age:
		return Answer{Code: api.Error_INVALID, Value: state.Age}, false
	case r.Sequence < first, len(history) == 0 && r.HasEpoch && m.expires(r.Epoch),
		len(history) == 0 && !r.HasEpoch && m.any(func(d decision) bool { return d.Writer == r.Writer }):
		return Answer{Code: api.Error_EXPIRED}, false
	case stopped:
		return Answer{Code: api.Error_STOPPED}, false
	case r.Sequence > next:
		return Answer{Code: api.Error_OUT_OF_SEQUENCE, Value: next}, false
	case r.Sequence < next && history[r.Sequence-first].Digest != r.FullDigest() && history[r.Sequence-first].Digest != r.WideDigest():
		return Answer{Code: api.Error_TOKEN_REUSED, Value: next}, false
	case r.Sequence < next:
		return history[r.Sequence-first].answer, false
	case r.HasGeneration && r.Generation != state.Generation, r.Fence < state.Fence && !r.EndsGeneration:
		return Answer{Code: api.Error_FENCED, Value: state.Fence}, true
	case r.Fence > state.Fence && r.MayNotRaise && !r.EndsGeneration:
		return Answer{Code: api.Error_FORBIDDEN, Value: state.Fence}, true
	case r.Conditional && r.ExpectTail != state.Tail && !r.EndsGeneration:
		return Answer{Code: api.Error_WRONG_TAIL, Value: uint64(state.Tail)}, true
	}
	return Answer{Value: uint64(state.Tail)}, true
}

func (m *model) expires(epoch uint64) bool {
	return m.any(func(d decision) bool {
		return d.forgotten && epoch <= d.age
	})
}

// mayLack reports whether the table may have dropped the answer to a sequence number.
func (m *model) mayLack(w batch.WriterID, sequence uint64) bool {
	later := slices.DeleteFunc(slices.Clone(m.decisions[:m.committed]), func(d decision) bool {
		return d.Writer != w || d.forgotten || d.Sequence <= sequence
	})
	if len(later) >= m.limits.Answers {
		return true
	}
	settled := slices.ContainsFunc(later, func(d decision) bool { return d.Settled > sequence })
	return settled && (!later[0].Named || m.committed > m.limits.Settled)
}

// allows reports whether the table may give another answer than the model's.
func (m *model) allows(r batch.Record, got, want Answer, fresh bool) bool {
	history := m.history(r.Writer)
	if got.Code == api.Error_REFUSED {
		tooDeep := r.Settled > 0 && r.Sequence >= r.Settled+uint64(m.limits.Answers)
		crowded := 2*(len(m.decisions)+1)*(writerBytes+answerBytes) > m.limits.Bytes
		return fresh && (len(history) == 0 || r.Settled < r.Sequence) && (tooDeep || crowded)
	}
	if got.Code == api.Error_STOPPED && len(history) > 0 && r.Sequence > history[len(history)-1].Sequence {
		return r.PipelineStart < history[0].PipelineStart // It may have failed before the writer was forgotten.
	}
	if len(history) == 0 || r.Sequence < history[0].Sequence || r.Sequence > history[len(history)-1].Sequence {
		return false
	}
	failedSince := slices.ContainsFunc(history, func(d decision) bool { return d.answer.Code != 0 && d.Sequence >= r.PipelineStart })
	switch got.Code {
	case api.Error_ALREADY_LANDED:
		return m.mayLack(r.Writer, r.Sequence) && !failedSince && got.Value == history[len(history)-1].Sequence+1
	case api.Error_EXPIRED:
		return m.mayLack(r.Writer, r.Sequence) && (failedSince || r.PipelineStart < history[0].PipelineStart)
	}
	// A used token's pipeline is known to have stopped only while the failure's answer is kept.
	r.PipelineStart = r.Sequence
	unstopped, _ := m.decide(r)
	return want.Code == api.Error_STOPPED && got == unstopped && slices.ContainsFunc(history, func(d decision) bool {
		return d.answer.Code != 0 && d.Sequence < r.Sequence && m.mayLack(r.Writer, d.Sequence)
	})
}

// A machine is a sequencer with batches in flight, a standby that takes over
// from it, and a follower that has replayed the log from its beginning.
type machine struct {
	model           model
	table, follower *Table
	draft           *Draft
	uncommitted     []batch.Record
	writers         []batch.Record // each with only its identity
}

func (m *machine) Append(t *rapid.T) {
	oneIn := func(n int, label string) bool { return rapid.IntRange(1, n).Draw(t, label) == n }
	which := rapid.IntRange(max(0, len(m.writers)-6), len(m.writers)).Draw(t, "writer")
	if which == len(m.writers) {
		w := batch.Record{Writer: batch.WriterID{byte(which % 2), 4: byte(which), byte(which >> 8)}, HasEpoch: rapid.Bool().Draw(t, "has epoch")}
		if w.Named = !w.HasEpoch || rapid.Bool().Draw(t, "named"); w.HasEpoch {
			w.Epoch = m.table.Age + rapid.SampledFrom([]uint64{0, 0, 0, 0, 2}).Draw(t, "too late by")
		}
		m.writers = append(m.writers, w)
	}
	r := m.writers[which]
	if r.Named && oneIn(4, "renews its epoch") {
		r.HasEpoch, r.Epoch = true, m.table.Age
	}
	var next uint64
	if history := m.model.history(r.Writer); len(history) > 0 {
		next = history[len(history)-1].Sequence + 1
	}
	if r.Sequence = next; oneIn(3, "stray") {
		r.Sequence = rapid.Uint64Range(0, next+1).Draw(t, "sequence")
	}
	if r.PipelineStart = r.Sequence; oneIn(2, "pipelined") {
		r.PipelineStart = rapid.Uint64Range(0, r.Sequence).Draw(t, "pipeline start")
	}
	state := stateAfter(m.model.decisions)
	r.Settled = rapid.Uint64Range(0, next+2).Draw(t, "settled")
	r.Fence = uint64(max(0, int(state.Fence)+rapid.SampledFrom([]int{0, 0, 0, 1, -1}).Draw(t, "fence")))
	r.MayNotRaise, r.HasGeneration, r.EndsGeneration = oneIn(3, "may not raise"), oneIn(2, "has generation"), oneIn(20, "ends generation")
	r.Generation = uint64(max(0, int(state.Generation)+rapid.SampledFrom([]int{0, 0, 0, 0, 1, -1}).Draw(t, "generation")))
	r.Conditional, r.ExpectTail = oneIn(3, "conditional"), state.Tail+batch.Position(rapid.IntRange(0, 1).Draw(t, "wrong by"))
	r.Digest = rapid.SampledFrom([]batch.Digest{1, 1, 1, 2}).Draw(t, "digest")
	r.Count = int((r.Sequence + uint64(r.Digest)) % 3) // so that a repeat with the same digest has the same entries
	r.Entries = batch.PackEntries(make([][]byte, r.Count))
	r.Digest += batch.Digest(r.Fence) << 8 // A signed record's digest covers its fence.

	sent := r
	want, wantFresh := m.model.decide(r)
	got, fresh := m.draft.Decide(&r)
	if (got != want || fresh != wantFresh) && (fresh || !m.model.allows(sent, got, want, wantFresh)) {
		t.Fatalf("%+v was answered %v (fresh: %v), want %v (%v)", sent, got, fresh, want, wantFresh)
	}
	if fresh {
		made := decision{Record: r, answer: got, age: state.Age}
		if oneIn(4, "at version 2") {
			r.Digest = sent.FullDigest() // It is stored as that version did.
		}
		m.uncommitted, m.model.decisions = append(m.uncommitted, r), append(m.model.decisions, made)
	}
}

func (m *machine) Commit(t *rapid.T) {
	n := len(m.uncommitted) - rapid.IntRange(0, len(m.uncommitted)).Draw(t, "left in flight")
	elapsed := time.Duration(rapid.IntRange(0, 3).Draw(t, "seconds")) * time.Second
	anyTimeOfDay := time.Unix(rapid.Int64Range(0, 1<<32).Draw(t, "time of day"), 0)
	records := append([]batch.Record{Tick(elapsed, 0, m.model.limits)}, m.uncommitted[:n]...)
	b := batch.Encode(1, batch.Boundary{Position: m.table.Tail}, anyTimeOfDay, records).Heads()
	m.uncommitted = m.uncommitted[n:]
	m.draft.Commit(b)
	m.follower.Apply(b)

	m.model.now += elapsed
	for _, stored := range records[1:] {
		m.model.decisions[m.model.committed].at = m.model.now
		m.model.decisions[m.model.committed].Digest = stored.Digest
		m.model.committed++
	}
	lastUse := map[batch.WriterID]time.Duration{}
	for _, d := range m.model.decisions[:m.model.committed] {
		lastUse[d.Writer] = d.at
	}
	crowded := m.table.unnamed.bytes > (m.model.limits.Bytes-tinyTable)/2 || m.table.Bytes() > m.model.limits.Bytes/2
	for i, d := range m.model.decisions[:m.model.committed] {
		idle, kept := m.model.now-lastUse[d.Writer] > m.model.limits.Window, m.table.writers.get(d.Writer) != nil
		if !kept && !idle || kept && idle && !d.Named && crowded {
			t.Fatalf("%+v has been idle for %v, and is kept: %v", d.Record, m.model.now-lastUse[d.Writer], kept)
		}
		m.model.decisions[i].forgotten = d.forgotten || !kept
	}
}

func (m *machine) TakeOver(t *rapid.T) {
	table, err := Restore(m.table.Checkpoint())
	if err != nil {
		t.Fatal(err)
	}
	m.follower.Apply(batch.Checkpoint(1, batch.Boundary{}, time.Time{}, nil, table.Checkpoint(), true).Heads())
	if rapid.Bool().Draw(t, "on the same node") {
		table = m.table
	}
	m.table, m.draft, m.uncommitted = table, NewDraft(table), nil
	m.model.decisions = m.model.decisions[:m.model.committed]
}

func (m *machine) check(t *rapid.T) {
	if !bytes.Equal(m.table.Checkpoint(), m.follower.Checkpoint()) {
		t.Fatal("the table depends on more than the committed log")
	}
	committed, limits := m.model.decisions[:m.model.committed], m.model.limits
	if want := stateAfter(committed); m.table.State != want {
		t.Fatalf("the table is at %+v, want %+v", m.table.State, want)
	}
	if m.table.horizon > m.table.Age {
		t.Fatal("a writer that began now would be expired")
	}
	for i, d := range committed {
		if slices.ContainsFunc(committed[:i], func(e decision) bool { return e.Writer == d.Writer && e.Sequence == d.Sequence }) {
			t.Fatalf("%+v was committed twice", d.Record)
		}
	}
	size, settled, charged := 0, 0, 0
	var slots []slot
	for _, shard := range m.table.writers.shards {
		slots = append(slots, shard.slots...)
	}
	for _, s := range slots {
		w := s.writer
		if w == nil {
			continue
		}
		if size, settled = size+w.bytes(), settled+w.len()-w.unsettled(); w.len() > limits.Answers {
			t.Fatalf("a writer has %d answers", w.len())
		}
	}
	for _, used := range m.table.used {
		charged += used
	}
	if size > limits.Bytes || settled > limits.Settled || size != m.table.Bytes() || size != charged || settled != m.table.named.settled {
		t.Fatalf("the table holds %d bytes and %d settled answers, and counts %d, %d and %d", size, settled, m.table.Bytes(), charged, m.table.named.settled)
	}
	m.checkPending(t)
}

// checkPending finds each uncommitted record where the draft would look for it, and nothing else there.
func (m *machine) checkPending(t *rapid.T) {
	ofWriter, ofPrincipal := map[batch.WriterID]int{}, map[batch.PrincipalID]int{}
	for _, r := range m.uncommitted {
		ofWriter[r.Writer]++
		ofPrincipal[r.Writer.Principal()]++
	}
	strangers := 0
	for _, r := range m.writers {
		w, p := m.draft.find(r.Writer)
		if p == nil && ofWriter[r.Writer] > 0 || p != nil && (p.len() != ofWriter[r.Writer] || p.len() == 0 || p.writer != w) {
			t.Fatalf("the draft has %+v for %d records", p, ofWriter[r.Writer])
		} else if p != nil && w == nil {
			strangers++
		}
	}
	if len(m.draft.strangers) != strangers || m.draft.uncommitted.Len() != len(m.uncommitted) {
		t.Fatalf("the draft has %d strangers and %d records", len(m.draft.strangers), m.draft.uncommitted.Len())
	}
	if m.draft.reserved != nil && !maps.Equal(m.draft.reserved, ofPrincipal) {
		t.Fatalf("the draft has reserved %v, want %v", m.draft.reserved, ofPrincipal)
	}
}

func TestAgainstAModel(t *testing.T) {
	randtest.SeedRapid()
	rapid.Check(t, func(t *rapid.T) {
		limits := Limits{
			Window: 8 * time.Second, Bytes: rapid.SampledFrom([]int{1000, 2500, 1 << 20}).Draw(t, "bytes"),
			Answers: rapid.SampledFrom([]int{1, 3, 12}).Draw(t, "answers"), Settled: rapid.SampledFrom([]int{1000, 4, 1}).Draw(t, "settled"),
		}
		m := &machine{model: model{limits: limits}, table: NewTable(limits), follower: NewTable(limits)}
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
	records := []batch.Record{{HasEpoch: true}, {Sequence: 1}, {Writer: batch.WriterID{1}, Named: true}}
	table.Apply(batch.Encode(1, batch.Boundary{}, time.Unix(1000, 0), records).Heads())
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
		if _, fresh := draft.Decide(&record); fresh {
			draft.Commit(batch.Encode(1, batch.Boundary{Position: table.Tail}, time.Unix(1000, 0), []batch.Record{record}).Heads())
		}
	})
}
