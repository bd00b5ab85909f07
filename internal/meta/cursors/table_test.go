package cursors

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A store is the records, and a table that has followed every transaction on them.
type store struct {
	t        require.TestingT
	table    Table
	records  map[uint64][]byte
	revision int64
	written  int
}

func newStore(t require.TestingT) *store { return &store{t: t, records: map[uint64][]byte{}} }

// do makes one request that has just been asked for.
func (s *store) do(ops ...Op) []Result { return s.commit(Request{s.revision, ops})[0] }

func (s *store) commit(requests ...Request) [][]Result {
	plan := s.table.Plan(requests)
	require.Equal(s.t, s.revision, plan.Revision)
	require.Less(s.t, len(plan.Records), 100, "etcd takes 128 operations in a transaction")
	for _, r := range plan.Records {
		if s.records[r.Number] = r.Data; r.Data == nil {
			delete(s.records, r.Number)
		}
		s.written += len(r.Data)
	}
	s.revision++
	require.NoError(s.t, s.table.Apply(plan.Records, s.revision, false))
	return plan.Results
}

// reread returns the table of a node that starts now.
func (s *store) reread() *Table {
	var records []Record
	for _, number := range slices.Sorted(maps.Keys(s.records)) {
		records = append(records, Record{number, s.records[number]})
	}
	table := new(Table)
	require.NoError(s.t, table.Apply(records, s.revision, true))
	return table
}

func (s *store) bytes() (n int) {
	for _, data := range s.records {
		n += len(data)
	}
	return n
}

// churn writes enough for every older record to be compacted.
func (s *store) churn() {
	for first := s.table.records[len(s.table.records)-1].Number; s.table.records[0].Number <= first; {
		s.do(slices.Repeat([]Op{{Kind: Delete, Log: 99, Name: strings.Repeat("x", 200)}}, 500)...)
	}
}

func set(name string, p batch.Position) Op { return Op{Kind: Set, Log: 1, Name: name, Position: p} }

func TestATableBehavesAsAMapThroughCompactionsAndRestarts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := newStore(t)
		positions, floors := map[uint64]map[string]batch.Position{1: {}, 2: {}}, map[uint64]batch.Position{}
		position := rapid.Map(rapid.IntRange(0, 30), func(p int) batch.Position { return batch.Position(p) })
		for range rapid.IntRange(1, 20).Draw(t, "transactions") {
			var (
				ops  []Op
				want []Result
			)
			for i := range rapid.IntRange(1, 5).Draw(t, "ops") {
				op := Op{Kind: rapid.SampledFrom([]Kind{Set, Set, Set, Delete, Release}).Draw(t, "kind"), Log: rapid.Uint64Range(1, 2).Draw(t, "log")}
				switch op.Name = rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "name"); op.Kind {
				case Set:
					if op.Position = position.Draw(t, "position"); op.Position < floors[op.Log] {
						want = append(want, Result{i, Trimmed, floors[op.Log]})
					} else {
						positions[op.Log][op.Name] = op.Position
					}
				case Delete:
					delete(positions[op.Log], op.Name)
				case Release:
					op.Name, op.Position, op.Overrule = "", position.Draw(t, "wish"), position.Draw(t, "overrule")/4
					allowed := op.Position
					for _, p := range positions[op.Log] {
						allowed = min(allowed, max(p, op.Overrule))
					}
					floors[op.Log] = max(floors[op.Log], allowed)
					want = append(want, Result{i, Done, floors[op.Log]})
				}
				ops = append(ops, op)
			}
			require.Equal(t, want, s.do(ops...))
			switch rapid.IntRange(0, 19).Draw(t, "then") {
			case 0:
				s.churn()
			case 1:
				s.do(Op{Kind: Forget, Log: 2})
				positions[2], floors[2] = map[string]batch.Position{}, 0
			}
		}
		for _, table := range []*Table{&s.table, s.reread()} {
			for log, want := range positions {
				got := map[string]batch.Position{}
				for _, c := range table.Of(log, "") {
					got[c.Name] = c.Position
				}
				require.Equal(t, want, got)
				require.Equal(t, floors[log], table.Reach(Op{Kind: Release, Log: log}))
			}
			require.Equal(t, len(positions[1])+len(positions[2]), table.total)
		}
	})
}

func TestTheRecordsStayWithinTwiceWhatIsLive(t *testing.T) {
	for _, moving := range []int{1, 200, 10_000} {
		s := newStore(t)
		var all []Op
		for i := range 10_000 {
			all = append(all, set(fmt.Sprint("reader.", i), 1<<30))
		}
		for some := range slices.Chunk(all, 1000) {
			s.do(some...)
		}
		live, moved := s.bytes(), 0
		s.written = 0
		for i := range 1000 {
			from := i * 200 % moving
			s.do(all[from:min(moving, from+200)]...)
			moved += min(moving, 200) * live / len(all)
			require.Less(t, s.bytes(), 3*live+slackBytes)
			require.Less(t, len(s.records), 2*slackRecords)
		}
		t.Logf("with %d of 10,000 cursors moving, %d KiB of moves wrote %d KiB", moving, moved>>10, s.written>>10)
		require.Less(t, s.written, 2*moved+5*live)
		require.Len(t, s.reread().Of(1, ""), len(all))
	}
}

func TestAChangeThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	s := newStore(t)
	s.do(set("a", 1), set("b", 1))
	late := Request{s.revision, []Op{{Kind: Delete, Log: 1, Name: "a"}, set("b", 2)}}
	require.Empty(t, s.commit(late)[0])
	require.Empty(t, s.commit(late)[0], "a retry failed")

	s.do(set("a", 5), Op{Kind: Delete, Log: 1, Name: "b"})
	for range 2 {
		require.Equal(t, []Result{{0, TooLate, 0}, {1, TooLate, 0}}, s.commit(late)[0])
		require.Equal(t, []Cursor{{"a", 5}}, s.table.Of(1, ""))
		s.churn()
	}

	// A cursor that was merely carried over has not been changed.
	waiting := Request{s.revision, []Op{set("a", 6)}}
	s.churn()
	require.Empty(t, s.commit(Request{s.revision, []Op{set("a", 7)}}, waiting)[1])
	require.Equal(t, []Cursor{{"a", 7}}, s.table.Of(1, ""))
}

func TestNoOwnerAndNoLogTakesAllTheCursors(t *testing.T) {
	s := newStore(t)
	fill := func(log uint64, owner string) (refused int) {
		for base := 0; base <= MaxOfOwner; base += 8192 {
			var ops []Op
			for i := range 8192 {
				ops = append(ops, Op{Kind: Set, Log: log, Name: fmt.Sprint(owner, ".", base+i)})
			}
			refused += len(s.do(ops...))
		}
		return refused - 8192
	}
	for log := range uint64(MaxTotal / MaxOfLog) {
		for owner := range MaxOfLog / MaxOfOwner {
			require.Zero(t, fill(log, fmt.Sprint(log, "-", owner)))
		}
		require.Equal(t, []Result{{0, TooMany, 0}}, s.do(Op{Kind: Set, Log: log, Name: "another"}))
	}
	require.Equal(t, []Result{{0, TooMany, 0}}, s.do(Op{Kind: Set, Log: 9, Name: "another"}))
	require.Empty(t, s.do(set("1-0.0", 5)), "a cursor that exists could not be moved")
}

func FuzzRecord(f *testing.F) {
	f.Add(Restored([]Op{set("a", 1), {Kind: Release, Log: 1, Position: 1}})[0].Data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var table Table
		if table.Apply([]Record{{0, data}}, 1, true) == nil {
			table.Plan([]Request{{1, []Op{set("a", 2), {Kind: Release, Log: 1, Position: 9}}}})
		}
	})
}
