package cursors

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A Table is what the records say. The zero value is empty. It is safe for concurrent
// use, and its methods take time in proportion to its size, so keep them off the loop.
type Table struct {
	mu sync.RWMutex
	state
}

type state struct {
	// revision is that of the last transaction that has been applied.
	revision int64
	records  []stored // oldest first
	// logs has the last op on each of a log's cursors, for as long as a record has that op.
	// So a deleted cursor is remembered for a while. The op with no name is the floor.
	logs map[uint64]map[string]entry

	// These count the cursors that exist.
	total  int
	ofLog  map[uint64]int
	owners map[string]int
	// storedBytes is the size of the records, and liveBytes that of the ops which they must keep.
	storedBytes, liveBytes int
}

type stored struct {
	Record
	planned int64
}

type entry struct {
	Op
	record uint64
}

// Owner is the principal who may change a cursor without being the log's admin.
func Owner(name string) string {
	owner, _, _ := strings.Cut(name, ".")
	return owner
}

// Apply takes in records in the order in which they were written or deleted, up to a
// revision. If they are whole, they replace all others. After an error nothing has changed.
func (t *Table) Apply(records []Record, revision int64, whole bool) error {
	planned, ops := make([]int64, len(records)), make([][]Op, len(records))
	for i, r := range records {
		var err error
		if planned[i], ops[i], err = r.unpack(); err != nil && r.Data != nil {
			return err
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if whole || t.logs == nil {
		t.state = state{logs: map[uint64]map[string]entry{}, ofLog: map[uint64]int{}, owners: map[string]int{}}
	}
	for i, r := range records {
		if r.Data == nil {
			t.dropThrough(r.Number)
			continue
		}
		t.records, t.storedBytes = append(t.records, stored{r, planned[i]}), t.storedBytes+len(r.Data)
		for _, op := range ops[i] {
			t.apply(entry{op, r.Number})
		}
	}
	t.revision = revision
	return nil
}

func (t *state) apply(e entry) {
	if e.Kind == Forget {
		for _, old := range t.logs[e.Log] {
			t.count(old.Op, -1)
		}
		delete(t.logs, e.Log)
		return
	}
	if t.logs[e.Log] == nil {
		t.logs[e.Log] = map[string]entry{}
	}
	t.count(t.logs[e.Log][e.Name].Op, -1)
	t.count(e.Op, +1)
	t.logs[e.Log][e.Name] = e
}

func (t *state) count(op Op, sign int) {
	const overhead = 24 // about what an op takes beside its name
	if op.Kind == Set || op.Kind == Release {
		t.liveBytes += sign * (overhead + len(op.Name))
	}
	if op.Kind == Set {
		t.total += sign
		add(t.ofLog, op.Log, sign)
		add(t.owners, Owner(op.Name), sign)
	}
}

func add[K comparable](counts map[K]int, key K, n int) {
	if counts[key] += n; counts[key] == 0 {
		delete(counts, key)
	}
}

// dropThrough forgets the oldest records. Later ones have taken over all that was in them but deletions.
func (t *state) dropThrough(number uint64) {
	for len(t.records) > 0 && t.records[0].Number <= number {
		for _, op := range t.lastIn(t.records[0]) {
			t.count(op, -1)
			if delete(t.logs[op.Log], op.Name); len(t.logs[op.Log]) == 0 {
				delete(t.logs, op.Log)
			}
		}
		t.storedBytes -= len(t.records[0].Data)
		t.records[0], t.records = stored{}, t.records[1:]
	}
}

// lastIn returns those of a record's ops that no later one has replaced.
func (t *state) lastIn(r stored) []Op {
	_, ops, _ := r.unpack() // It has been parsed before.
	return slices.DeleteFunc(ops, func(op Op) bool {
		e, ok := t.logs[op.Log][op.Name]
		return !ok || e.record != r.Number || e.Op != op
	})
}

// A Cursor is a name and the first position that its owner still needs.
type Cursor struct {
	Name     string
	Position batch.Position
}

// Of returns a log's cursors whose names have a prefix, slowest first.
func (t *Table) Of(log uint64, prefix string) (cursors []Cursor) {
	t.mu.RLock()
	for name, e := range t.logs[log] {
		if e.Kind == Set && strings.HasPrefix(name, prefix) {
			cursors = append(cursors, Cursor{name, e.Position})
		}
	}
	t.mu.RUnlock()
	slices.SortFunc(cursors, func(a, b Cursor) int {
		return cmp.Or(cmp.Compare(a.Position, b.Position), strings.Compare(a.Name, b.Name))
	})
	return cursors
}

// Slowest returns the lowest position of a log's cursors, if it has any.
func (t *Table) Slowest(log uint64) (_ batch.Position, ok bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.draft().slowest(log)
}

// Reach returns the floor that a Release would leave.
func (t *Table) Reach(release Op) batch.Position {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.draft().reach(release)
}

// Logs returns the IDs of the logs of which something is kept, in order.
func (t *Table) Logs() []uint64 {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Sorted(maps.Keys(t.logs))
}

// Restored returns the records of a store that begins with the given cursors.
func Restored(sets []Op) []Record { return pack(sets, 0, 0) }
