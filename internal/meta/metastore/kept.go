package metastore

import (
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const keptPrefix = "kept/"

// Kept records a placement that may hold entries which were given up. Its data is never deleted while
// the record lasts, however it becomes garbage: by the loss itself, a repair, a trim or the log's deletion.
type Kept struct {
	Log string `json:"log"`
	// Number and ID are those of the segment. The ID is zero if the segment is not known.
	Number    uint64           `json:"number"`
	ID        uint64           `json:"id"`
	Placement loglet.Placement `json:"placement"`
	// Earlier are the IDs of the segment's earlier placements that have been given records of their own, which may have been purged since.
	Earlier []uint64 `json:"earlier,omitempty"`
}

// Name is the record's key, and what an operator calls it. Repair may give a placement other members, so they count too.
func (k Kept) Name() string {
	name := k.Placement.ID
	for _, m := range k.Placement.AllMembers() {
		name += m.Copy
	}
	return fmt.Sprintf("%016x", name)
}

// AllKept are all the records.
type AllKept []Kept

// HasCopy reports whether a node's copy is kept.
func (all AllKept) HasCopy(id uint64) bool {
	return slices.ContainsFunc(all, func(k Kept) bool {
		return slices.ContainsFunc(k.Placement.AllMembers(), func(m loglet.Member) bool { return m.Copy == id })
	})
}

// Has reports whether a placement without members is kept.
func (all AllKept) Has(p loglet.Placement) bool {
	return slices.ContainsFunc(all, func(k Kept) bool { return k.Placement.ID == p.ID })
}

// Of returns the records of the segment with an ID.
func (all AllKept) Of(segment uint64) AllKept {
	return slices.DeleteFunc(slices.Clone(all), func(k Kept) bool { return k.ID != segment })
}

// Keep writes records. It must come before the change that may condemn their placements.
func (s *Store) Keep(t *loop.Task, records ...Kept) error {
	return s.write(t, keptPairs(records)...)
}

func keptPairs(records []Kept) (pairs []Pair) {
	for _, k := range records {
		key := keptPrefix + k.Name()
		if !slices.ContainsFunc(pairs, func(p Pair) bool { return p.Key == key }) { // etcd refuses two writes of one key.
			pairs = append(pairs, Pair{Key: key, Value: encode(k)})
		}
	}
	return pairs
}

// Kept reads the records. Whoever deletes garbage calls it after reading the garbage, and so misses none that matters.
func (s *Store) Kept(t *loop.Task) (AllKept, error) {
	if err := s.RestoreKept(t); err != nil {
		return nil, err
	}
	pairs, revision, err := s.kv.Range(t, keptPrefix, 0)
	if err != nil {
		return nil, unreachable(err)
	}
	all := make(AllKept, len(pairs))
	for i, pair := range pairs {
		if err := decode(pair, &all[i]); err != nil {
			return nil, err
		}
	}
	s.noteKept(slices.Clone(all), revision)
	return all, nil
}

// Release removes the record with a name, if there is one. What is garbage of its placement is then deleted.
func (s *Store) Release(t *loop.Task, name string) error {
	return s.write(t, Pair{Key: keptPrefix + name})
}

// keptAfterRebuild makes up for the records that were lost with the store. If the log has ever given something
// up, that may be in any copy which the rebuilt chain does not name, or beyond the end of a segment before a gap.
func keptAfterRebuild(c *chain.Chain, leftovers []loglet.Placement) (records []Kept) {
	if c.LostTo == 0 && c.Open().AcceptedEnd == nil {
		return nil
	}
	for _, p := range leftovers {
		records = append(records, Kept{Log: c.Name, Placement: p})
	}
	for s := range c.Segments.All() {
		if s.End != nil && s.End.Position < c.Segment(s.Number+1).Start && len(s.Placements()) > 0 {
			records = append(records, Kept{Log: c.Name, Number: s.Number, ID: s.ID, Placement: s.Placement})
		}
	}
	return records
}
