package metastore

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	deadPrefix    = "dead/"
	deadLogPrefix = deadPrefix + "logs/"

	// maxWrites keeps a transaction within etcd's limit of 128 operations.
	maxWrites = 120
)

// A Bin is a list of garbage. What cannot be deleted now, however much of it
// there is, waits in a bin that nobody has to look into meanwhile.
type Bin string

const (
	// Unsorted is where a change to a chain leaves its garbage.
	Unsorted Bin = deadPrefix + "placements/"
	// Shared is for placements without members, which any node can delete.
	Shared Bin = deadPrefix + "shared/"
)

// NodeBin is for the copies that one node holds.
func NodeBin(name string) Bin { return Bin(deadPrefix + "nodes/" + name + "/") }

func binOf(key string) Bin {
	if strings.HasPrefix(key, deadLogPrefix) {
		return Unsorted
	}
	return Bin(key[:strings.LastIndex(key, "/")+1])
}

// Garbage is a placement that a change to a chain has marked dead. Only that
// mark allows data to be deleted: that no chain mentions it is not enough.
type Garbage struct {
	Placement loglet.Placement
	key       string
}

// Condemned is when it became garbage, by the clock of the node that made it so. That is 1970 if its key does not say.
func (g Garbage) Condemned() time.Time {
	seconds, _ := strconv.ParseInt(strings.TrimPrefix(path.Ext(g.key), "."), 10, 64)
	return time.Unix(seconds, 0)
}

// Segment returns the ID of the segment that the garbage was a copy of, or zero if the segment left its chain together with the copy.
// That is not known of what an earlier version, a restore or [Store.CondemnAgain] has condemned.
func (g Garbage) Segment() (id uint64, known bool) {
	_, text, _ := strings.Cut(strings.TrimSuffix(path.Base(g.key), path.Ext(g.key)), "-")
	id, err := strconv.ParseUint(text, 16, 64)
	return id, err == nil
}

// OnGarbage calls f when a bin may have more in it. Of the nodes' bins, that can
// be relied on only for this node's own.
func (s *Store) OnGarbage(f func(Bin)) { s.onGarbage = append(s.onGarbage, f) }

func (s *Store) announceGarbage(bins ...Bin) {
	for _, f := range s.onGarbage {
		for _, bin := range bins {
			f(bin)
		}
	}
}

func (s *Store) condemn(p loglet.Placement) Pair {
	return Pair{Key: fmt.Sprintf("%s%016x.%d", Unsorted, s.endpoint.NewID(), s.endpoint.Now().Unix()), Value: encode(p)}
}

// condemnUnchecked is [Store.condemn] for a caller that has not read the placement which takes this one's place. The
// garbage has no date, so the collector takes it for old, and deletes it only once its segment can be read without it.
func (s *Store) condemnUnchecked(p loglet.Placement) Pair {
	return Pair{Key: fmt.Sprintf("%s%016x.0", Unsorted, s.endpoint.NewID()), Value: encode(p)}
}

// condemnOf is [Store.condemn] for a caller that knows what [Garbage.Segment] is to say.
func (s *Store) condemnOf(segment uint64, p loglet.Placement) Pair {
	pair := s.condemn(p)
	pair.Key = strings.Replace(pair.Key, ".", fmt.Sprintf("-%x.", segment), 1)
	return pair
}

// condemnChanged marks the garbage of a change to a chain.
func (s *Store) condemnChanged(c *chain.Chain, change *chain.Change) (pairs []Pair) {
	if len(change.Garbage) == 0 {
		return nil
	}
	staying := map[uint64]uint64{} // the IDs of the segments that the change rewrites, by those of their placements before it
	for _, next := range change.Segments {
		if was := c.Segment(next.Number); was != nil {
			for _, p := range was.Placements() {
				staying[p.ID] = next.ID
			}
		}
	}
	for _, p := range change.Garbage {
		pairs = append(pairs, s.condemnOf(staying[p.ID], p))
	}
	return pairs
}

// CondemnAgain is for a placement that is dead already, and may have been written to since.
func (s *Store) CondemnAgain(t *loop.Task, p loglet.Placement) error { return s.write(t, s.condemn(p)) }

// CondemnUnchecked is for placements that an earlier store had marked dead. Each is deleted only once its segment can be read without it.
func (s *Store) CondemnUnchecked(t *loop.Task, placements []loglet.Placement) error {
	var pairs []Pair
	for _, p := range placements {
		pairs = append(pairs, s.condemnUnchecked(p))
	}
	return s.write(t, pairs...)
}

// LastSharedGarbage returns what this node last found in the bin [Shared], and whether it has looked.
func (s *Store) LastSharedGarbage() ([]Garbage, bool) { return s.lastShared, s.lastShared != nil }

// Garbage lists what is in a bin. The mirror then has the changes that put it there.
func (s *Store) Garbage(t *loop.Task, bin Bin) ([]Garbage, error) {
	pairs, _, err := s.kv.Range(t, string(bin), 0)
	if err != nil {
		return nil, unreachable(err)
	}
	if slices.ContainsFunc(pairs, func(p Pair) bool { return p.Revision > s.seen }) {
		if err := s.Sync(t); err != nil {
			return nil, err
		}
	}
	garbage := make([]Garbage, len(pairs))
	for i, pair := range pairs {
		garbage[i].key = pair.Key
		if err := decode(pair, &garbage[i].Placement); err != nil {
			return nil, err
		}
		t.Breathe(i)
	}
	if bin == Shared {
		s.lastShared = slices.Clone(garbage)
	}
	return garbage, nil
}

// Collected forgets garbage that has been deleted.
func (s *Store) Collected(t *loop.Task, garbage []Garbage) error {
	pairs := make([]Pair, len(garbage))
	for i, g := range garbage {
		pairs[i].Key = g.key
	}
	return s.write(t, pairs...)
}

// SortGarbage deals what is unsorted, and the segments of deleted logs, into the
// other bins. A retired node's copies went with it.
func (s *Store) SortGarbage(t *loop.Task) error {
	logs, _, err := s.kv.Range(t, deadLogPrefix, 0)
	if err != nil {
		return unreachable(err)
	}
	for _, log := range logs {
		if err := s.bury(t, log); err != nil {
			return err
		}
	}
	garbage, err := s.Garbage(t, Unsorted)
	if err != nil {
		return err
	}
	var pairs []Pair
	for i, g := range garbage {
		deal := func(bin Bin, p loglet.Placement) {
			pairs = append(pairs, Pair{Key: string(bin) + path.Base(g.key), Value: encode(p)})
		}
		nodes := g.Placement.Nodes()
		if len(nodes) == 0 {
			deal(Shared, g.Placement)
		}
		for _, name := range nodes {
			if s.nodes[name].State != Retired {
				deal(NodeBin(name), g.Placement.On(name))
			}
		}
		pairs = append(pairs, Pair{Key: g.key})
		t.Breathe(i)
	}
	return s.write(t, pairs...)
}

// bury turns a deleted log's segments into garbage.
func (s *Store) bury(t *loop.Task, log Pair) error {
	var prefix string
	if err := decode(log, &prefix); err != nil {
		return err
	}
	segments, _, err := s.kv.Range(t, prefix, 0)
	if err != nil {
		return unreachable(err)
	}
	var pairs []Pair
	for i, pair := range segments {
		var segment chain.Segment
		if err := decode(pair, &segment); err != nil {
			return err
		}
		for _, p := range segment.Placements() {
			pairs = append(pairs, s.condemnOf(0, p))
		}
		pairs = append(pairs, Pair{Key: pair.Key})
		t.Breathe(i)
	}
	return s.write(t, append(pairs, Pair{Key: log.Key})...)
}

// write writes pairs in order, in as many transactions as it takes.
func (s *Store) write(t *loop.Task, pairs ...Pair) error {
	for some := range slices.Chunk(pairs, maxWrites) {
		if _, err := s.kv.Commit(t, Txn{Then: some}); err != nil {
			return unreachable(err)
		}
	}
	return nil
}
