package configdb_test

// This judges what recorder_test.go has recorded. One watch gives every revision. Each answer must be what that
// history had at the answer's revision, and the revisions must keep to real time. Porcupine then checks the registers by itself.

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

type record struct {
	calls   []recordedCall
	changes []recordedChange
	watches []recordedWatch
	leases  []recordedLease
	holds   map[string][][2]time.Duration // by the name of the lock
	// compacted is the furthest revision that anyone has asked to compact to.
	compacted int64
	faults    map[string]int
}

// A recordedRow is a version of a key. A deletion has only key and modified.
type recordedRow struct {
	key, value                 string
	created, modified, version int64
}

func rowOf(kv *mvccpb.KeyValue) recordedRow {
	value, _, _ := strings.Cut(string(kv.GetValue()), "|")
	return recordedRow{string(kv.GetKey()), strings.Clone(value), kv.GetCreateRevision(), kv.GetModRevision(), kv.GetVersion()}
}

func rowsOf(kvs []*mvccpb.KeyValue) (rows []recordedRow) {
	for _, kv := range kvs {
		if kv != nil {
			rows = append(rows, rowOf(kv))
		}
	}
	return rows
}

type recordedChange struct {
	recordedRow
	heard time.Duration
}

// A recordedCall reads some keys, and then, if its guard holds, puts a value that no other call has, and deletes.
type recordedCall struct {
	client               int
	pinned, serializable bool
	read, readEnd        string
	at                   int64
	guard                string
	guardRevision        int64
	puts                 []string
	value, del, delEnd   string

	began, ended              time.Duration
	answered, compacted, held bool
	revision                  int64
	saw                       []recordedRow
}

type recordedWatch struct {
	key, end         string
	start, compacted int64
	news             []recordedNews
	overtaken        bool
}

type recordedNews struct {
	at             time.Duration
	rows, previous []recordedRow
	progress       int64
}

type recordedLease struct {
	key string
	// sent is when the last grant or renewal that succeeded was sent.
	ttl, sent time.Duration
}

func inSpan(key, from, end string) bool { return key == from && end == "" || key >= from && key < end }

// A timeline is the database at every revision.
type timeline struct {
	keys       []string
	byKey      map[string][]recordedRow
	byRevision map[int64][]recordedRow
}

func (h *timeline) row(key string, revision int64) recordedRow {
	rows := h.byKey[key]
	if i := sort.Search(len(rows), func(i int) bool { return rows[i].modified > revision }); i > 0 && rows[i-1].version > 0 {
		return rows[i-1]
	}
	return recordedRow{}
}

func (h *timeline) rows(from, end string, revision int64) (rows []recordedRow) {
	for i, _ := slices.BinarySearch(h.keys, from); i < len(h.keys) && inSpan(h.keys[i], from, end); i++ {
		if row := h.row(h.keys[i], revision); row.version > 0 {
			rows = append(rows, row)
		}
	}
	return rows
}

// effect is what a call changes if it runs on the state at a revision.
func (h *timeline) effect(c recordedCall, on int64) (held bool, changes []recordedRow) {
	if c.guard != "" && h.row(c.guard, on).modified != c.guardRevision {
		return false, nil
	}
	for _, key := range c.puts {
		old := h.row(key, on)
		changes = append(changes, recordedRow{key, c.value, cmp.Or(old.created, on+1), on + 1, old.version + 1})
	}
	if c.del != "" {
		for _, row := range h.rows(c.del, c.delEnd, on) {
			changes = append(changes, recordedRow{key: row.key, modified: on + 1})
		}
	}
	return true, changes
}

func (r *record) check(t *testing.T) {
	h, last := &timeline{byKey: map[string][]recordedRow{}, byRevision: map[int64][]recordedRow{}}, int64(1)
	for _, c := range r.changes {
		require.Contains(t, []int64{last, last + 1}, c.modified, "the watch of everything skips or repeats a revision")
		last, h.byKey[c.key], h.byRevision[c.modified] = c.modified, append(h.byKey[c.key], c.recordedRow), append(h.byRevision[c.modified], c.recordedRow)
	}
	h.keys = slices.Sorted(maps.Keys(h.byKey))
	unanswered := r.checkCalls(t, h)
	events := r.checkWatches(t, h)
	r.checkRegisters(t, h)

	ended := 0
	for _, l := range r.leases {
		if i := slices.IndexFunc(r.changes, func(c recordedChange) bool { return c.version == 0 && c.key == l.key }); i >= 0 {
			require.GreaterOrEqual(t, r.changes[i].heard-l.sent, l.ttl, "the lease of %s ended early", l.key)
			ended++
		}
	}
	var held int
	for name, holds := range r.holds {
		held += len(holds)
		slices.SortFunc(holds, func(a, b [2]time.Duration) int { return cmp.Compare(a[0], b[0]) })
		for i := 1; i < len(holds); i++ {
			require.GreaterOrEqual(t, holds[i][0], holds[i-1][1], "the lock %s had two holders", name)
		}
	}
	t.Logf("%d revisions; %d calls, of which %d had no answer; %d watches with %d events; %d leases; %d holds of locks; faults: %v",
		last, len(r.calls), unanswered, len(r.watches), events, ended, held, r.faults)
	require.True(t, last > 100 && events > 0 && ended > 0 && held > 0, "too little has happened")
}

func (r *record) checkCalls(t *testing.T, h *timeline) (unanswered int) {
	// known is the highest revision that any client had been shown by each time.
	type shown struct {
		at       time.Duration
		revision int64
	}
	known := []shown{{-1, 1}}
	for _, c := range r.calls {
		known = append(known, shown{c.ended, c.revision})
	}
	for _, c := range r.changes {
		known = append(known, shown{c.heard, c.modified})
	}
	for _, w := range r.watches {
		for _, news := range w.news {
			known = append(known, shown{news.at, news.progress})
			for _, row := range news.rows {
				known = append(known, shown{news.at, row.modified})
			}
		}
	}
	slices.SortFunc(known, func(a, b shown) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(known); i++ {
		known[i].revision = max(known[i].revision, known[i-1].revision)
	}
	knownBy := func(at time.Duration) int64 {
		return known[sort.Search(len(known), func(i int) bool { return known[i].at >= at })-1].revision
	}

	landed := map[string]int64{}
	for _, c := range r.changes {
		if c.value != "" {
			require.Contains(t, []int64{0, c.modified}, landed[c.value], "the write of %s was applied twice", c.value)
			landed[c.value] = c.modified
		}
	}
	authors, deletes, newest := map[int64]bool{}, map[string]int{}, map[int]int64{}
	for _, c := range r.calls {
		on, wrote := c.revision, c.held && (len(c.puts) > 0 || c.del != "" && len(c.saw) > 0)
		switch {
		case c.compacted:
			require.Less(t, c.at, r.compacted, "%+v", c)
			continue
		case !c.answered:
			unanswered++
			if len(c.puts) == 0 && c.del != "" {
				deletes[c.del]++
			}
			on, wrote = landed[c.value], true
			if on == 0 {
				continue
			}
		case !wrote:
			require.Zero(t, landed[c.value], "a call that was told it wrote nothing did: %+v", c)
		}
		if wrote {
			require.False(t, authors[on], "two calls have revision %d", on)
			authors[on] = true
			on--
		}
		held, changes := h.effect(c, on)
		if wrote {
			require.Equal(t, changes, h.byRevision[on+1], "a write is lost, or is not what was asked: %+v", c)
		}
		if !c.serializable {
			require.GreaterOrEqual(t, on, knownBy(c.began), "a call ran on a state that was out of date when it began: %+v", c)
		}
		if c.answered {
			require.Equal(t, held, c.held, "%+v", c)
			require.Equal(t, h.rows(c.read, c.readEnd, cmp.Or(c.at, on)), c.saw, "%+v", c)
			require.False(t, c.pinned && c.revision < newest[c.client], "one replica has gone back in time: %+v", c)
			newest[c.client] = c.revision
		}
	}
	for revision, rows := range h.byRevision {
		if row := rows[0]; !authors[revision] && inSpan(row.key, "m/", "r0") {
			deletes[row.key]--
			require.True(t, row.version == 0 && len(rows) == 1 && deletes[row.key] >= 0, "nobody asked for %+v", rows)
		}
	}
	return unanswered
}

func (r *record) checkWatches(t *testing.T, h *timeline) (events int) {
	for _, w := range r.watches {
		reached, what := w.start-1, fmt.Sprintf("the watch of [%s, %s) from %d", w.key, w.end, w.start)
		for _, news := range w.news {
			to := news.progress
			if n := len(news.rows); n > 0 {
				to = news.rows[n-1].modified
			} else if to == 0 {
				continue
			}
			require.GreaterOrEqual(t, to, reached, "%s goes back", what)
			var want []recordedRow
			for ; reached < to; reached++ {
				for _, row := range h.byRevision[reached+1] {
					if inSpan(row.key, w.key, w.end) {
						want = append(want, row)
					}
				}
			}
			require.Equal(t, want, news.rows, "%s, up to %d", what, to)
			for i, row := range news.rows {
				if news.previous[i].version > 0 || row.modified > w.compacted {
					require.Equal(t, h.row(row.key, row.modified-1), news.previous[i], "%s: the value before %+v", what, row)
				}
			}
			events += len(want)
		}
		require.False(t, w.overtaken && reached+1 >= w.compacted, "%s was told that revision %d is compacted", what, reached+1)
	}
	return events
}

// checkRegisters uses no revision but those in guards, and the history only to learn which unanswered puts landed.
func (r *record) checkRegisters(t *testing.T, h *timeline) {
	byKey := map[string][]porcupine.Operation{}
	for _, c := range r.calls {
		if !strings.HasPrefix(c.read, "r/") {
			continue
		}
		op := porcupine.Operation{Input: c, Call: int64(c.began), Return: int64(c.ended)}
		if !c.answered {
			i := slices.IndexFunc(r.changes, func(change recordedChange) bool { return change.value == c.value })
			if i < 0 && c.del == "" {
				continue
			}
			op.Return, c.held = math.MaxInt64, true
			if op.Input = c; i >= 0 {
				op.Return = int64(r.changes[i].heard)
			} else {
				continue // An unanswered delete is stood in for below, if it landed.
			}
		}
		byKey[c.read] = append(byKey[c.read], op)
	}
	answered := map[int64]bool{}
	for _, c := range r.calls {
		answered[c.revision] = answered[c.revision] || c.del != "" && len(c.saw) > 0 && c.guard == ""
	}
	for _, change := range r.changes {
		if strings.HasPrefix(change.key, "r/") && change.version == 0 && !answered[change.modified] {
			began := time.Duration(0) // It came after the put that it undid began.
			undone := h.row(change.key, change.modified-1).value
			if i := slices.IndexFunc(r.calls, func(c recordedCall) bool { return c.value == undone }); i >= 0 {
				began = r.calls[i].began
			}
			byKey[change.key] = append(byKey[change.key], porcupine.Operation{Input: recordedCall{del: change.key, held: true}, Call: int64(began), Return: int64(change.heard)})
		}
	}
	revisions := map[string]int64{}
	for _, change := range r.changes {
		if change.value != "" {
			revisions[change.value] = change.modified
		}
	}
	model := porcupine.Model{
		Init: func() any { return "" },
		Step: func(state, input, _ any) (bool, any) {
			c, value, saw := input.(recordedCall), state.(string), ""
			if len(c.saw) > 0 {
				saw = c.saw[0].value
			}
			held := c.guard == "" || revisions[value] == c.guardRevision
			legal := held == c.held && (!c.answered || saw == value)
			switch {
			case held && len(c.puts) > 0:
				return legal, c.value
			case c.del != "":
				return legal, ""
			}
			return legal, value
		},
	}
	for key, operations := range byKey {
		require.Equal(t, porcupine.Ok, porcupine.CheckOperationsTimeout(model, operations, testTimeout), "whether the calls on %s are linearizable", key)
	}
}
