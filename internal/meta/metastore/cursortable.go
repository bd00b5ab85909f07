package metastore

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

const (
	// One reader cannot use up a log's cursors, and nothing that is done to one log takes cursors from another.
	maxCursorsOfLog   = 1024
	maxCursorsOfOwner = 1000
	// Someone who may create logs could still fill the store. So once the cluster
	// has manyCursors, which take 40 MB with the longest names, a log may have only fewCursors.
	manyCursors = 1 << 18
	fewCursors  = 4
	// maxDeleted is how many deletions of a log's cursors the mirror remembers by name.
	maxDeleted = 256
)

// Cursors is the mirror of all logs' cursors. The zero value is empty. It is safe for concurrent use.
type Cursors struct {
	mu      sync.RWMutex
	logs    map[uint64]*logCursors // by ID, and none is empty
	total   int
	history history // see cursorattempts.go
}

type logCursors struct {
	floor storedPosition
	named map[string]storedPosition
	// deleted has the revisions of the latest deletions, so that a late request does not make a cursor again. Any other was by forgotten.
	deleted   map[string]Revision
	forgotten Revision
}

// deletedAt returns a revision after which a cursor has not been deleted. The lock is held.
func (log *logCursors) deletedAt(name string) Revision {
	return max(log.forgotten, log.deleted[name])
}

// noteVersion takes the version key. See [cursorsVersion].
func (m *Cursors) noteVersion(version Pair) error {
	var keys []string
	if len(version.Value) > 1 {
		if err := decode(version, &keys); err != nil {
			return err
		}
	}
	for _, key := range m.noteChanges(keys, version.Revision) {
		hex, name, _ := strings.Cut(strings.TrimPrefix(key, cursorPrefix), "/")
		id, _ := strconv.ParseUint(hex, 16, 64)
		log := m.logs[id] // A deletion writes the floor, so there is one unless the log is gone.
		if log == nil {
			continue
		} else if len(log.deleted) == maxDeleted {
			log.deleted, log.forgotten = nil, version.Revision
		}
		if log.deleted == nil {
			log.deleted = map[string]Revision{}
		}
		log.deleted[name] = version.Revision
	}
	return nil
}

// A storedPosition is the value of a key. Its revision is zero if there is no such key.
type storedPosition struct {
	position batch.Position
	revision Revision
}

// A Cursor is a name and the first position that its owner still needs.
type Cursor struct {
	Name     string
	Position batch.Position
}

// CursorOwner is the principal who may change a cursor without being the log's admin.
func CursorOwner(name string) string {
	owner, _, _ := strings.Cut(name, ".")
	return owner
}

func (m *Cursors) apply(pairs []Pair, revision Revision, whole bool) error {
	if whole { // That can take long, and the loop must not wait for the lock meanwhile.
		fresh := new(Cursors)
		if err := fresh.apply(pairs, 0, false); err != nil {
			return err
		}
		for _, log := range fresh.logs {
			log.forgotten = log.floor.revision // The mirror may have missed deletions, but each wrote the floor.
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.logs, m.total, m.history.From = fresh.logs, fresh.total, revision
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, pair := range pairs {
		if err := m.put(pair); err != nil {
			return err
		}
	}
	return nil
}

func (m *Cursors) put(pair Pair) error {
	hex, name, ok := strings.Cut(strings.TrimPrefix(pair.Key, cursorPrefix), "/")
	if !ok {
		return m.noteVersion(pair)
	}
	id, err := strconv.ParseUint(hex, 16, 64)
	if err != nil {
		return fmt.Errorf("%s: %w", pair.Key, err)
	}
	var value storedPosition
	if pair.Value != nil {
		value.revision = pair.Revision
		if err := decode(pair, &value.position); err != nil {
			return err
		}
	}
	if m.logs == nil {
		m.logs = map[uint64]*logCursors{}
	}
	log := m.logs[id]
	if log == nil {
		log = &logCursors{named: map[string]storedPosition{}}
		m.logs[id] = log
	}
	m.total -= len(log.named)
	switch {
	case name == "":
		log.floor = value
	case pair.Value == nil:
		delete(log.named, name)
	default:
		log.named[name] = value
	}
	m.total += len(log.named)
	if len(log.named) == 0 && log.floor.revision == 0 {
		delete(m.logs, id)
	}
	return nil
}

// view calls f with a log's cursors, and with the lock held.
func (m *Cursors) view(id uint64, f func(*logCursors)) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	f(cmp.Or(m.logs[id], new(logCursors)))
}

// draft returns a copy in which to try out changes to one log. Of the other logs it has only the number of their cursors.
func (m *Cursors) draft(id uint64) *Cursors {
	own := &logCursors{named: map[string]storedPosition{}}
	draft := &Cursors{logs: map[uint64]*logCursors{id: own}}
	m.view(id, func(log *logCursors) {
		draft.total, own.floor = m.total, log.floor
		own.deleted, own.forgotten = maps.Clone(log.deleted), log.forgotten
		maps.Copy(own.named, log.named)
	})
	return draft
}

// checkRoom fails if a log may not have one more cursor. The lock is held.
func (m *Cursors) checkRoom(log *logCursors, name string) error {
	owner, owned := CursorOwner(name), 0
	if len(log.named) >= maxCursorsOfOwner { // A group commit asks a hundred times in one step of the loop.
		for other := range log.named {
			if CursorOwner(other) == owner {
				owned++
			}
		}
	}
	if owned >= maxCursorsOfOwner || len(log.named) >= maxCursorsOfLog || m.total >= manyCursors && len(log.named) >= fewCursors {
		return api.Errorf(api.Error_INVALID, "there are too many cursors, so delete one: a log may have %d, of which %d may be named %s.SOMETHING, and only %d once all logs have %d",
			maxCursorsOfLog, maxCursorsOfOwner, owner, fewCursors, manyCursors)
	}
	return nil
}

func (log *logCursors) slowest() batch.Position {
	slowest := batch.Position(math.MaxUint64)
	for _, c := range log.named {
		slowest = min(slowest, c.position)
	}
	return slowest
}

func (log *logCursors) reach(c *chain.Chain) batch.Position {
	reach := c.TrimTarget
	for name, cursor := range log.named {
		if api.GuardsSnapshots(name) {
			reach = min(reach, cursor.position)
		} else {
			reach = min(reach, max(cursor.position, c.Overrule))
		}
	}
	return max(log.floor.position, reach)
}

// Reach returns the floor that [Store.RaiseFloor] would leave, if the mirror were up to date.
func (m *Cursors) Reach(c *chain.Chain) (floor batch.Position) {
	m.view(c.ID, func(log *logCursors) { floor = log.reach(c) })
	return floor
}

// Slowest returns the lowest position of a log's cursors, if it has any.
func (m *Cursors) Slowest(id uint64) (p batch.Position, ok bool) {
	m.view(id, func(log *logCursors) { p, ok = log.slowest(), len(log.named) > 0 })
	return p, ok
}

// Of returns a log's cursors whose names have a prefix, in order of name.
func (m *Cursors) Of(id uint64, prefix string) (cursors []Cursor) {
	m.view(id, func(log *logCursors) {
		for name, c := range log.named {
			if strings.HasPrefix(name, prefix) {
				cursors = append(cursors, Cursor{name, c.position})
			}
		}
	})
	slices.SortFunc(cursors, func(a, b Cursor) int { return strings.Compare(a.Name, b.Name) })
	return cursors
}

// OnlyForwardsSince returns a revision after which no cursor of a log has been made, deleted or moved back, since each of those writes the floor.
func (m *Cursors) OnlyForwardsSince(id uint64) (revision Revision) {
	m.view(id, func(log *logCursors) { revision = log.floor.revision })
	return revision
}

// Positions returns the cursors of every log that has any, by its ID. If there are more than limit in all, it has only the slowest few of each.
func (m *Cursors) Positions(limit int) map[uint64]map[string]batch.Position {
	m.mu.RLock()
	few := m.total > limit
	m.mu.RUnlock()
	all := map[uint64]map[string]batch.Position{}
	for _, id := range m.Logs() {
		cursors := m.Of(id, "")
		if few {
			slices.SortStableFunc(cursors, func(a, b Cursor) int { return cmp.Compare(a.Position, b.Position) })
			cursors = cursors[:min(len(cursors), fewCursors)]
		}
		for _, c := range cursors {
			if all[id] == nil {
				all[id] = map[string]batch.Position{}
			}
			all[id][c.Name] = c.Position
		}
	}
	return all
}

// Logs returns the IDs of the logs that have a cursor or a floor, in order.
func (m *Cursors) Logs() []uint64 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return slices.Sorted(maps.Keys(m.logs))
}
