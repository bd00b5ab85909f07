package recovery

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// A disk is taken out of a machine, another serves in its place, and the first is put back. Its manifest still says that it lacks
// no copy, and no witness can refute it. So the other manifests must show that there has been a later disk.
//
// A new disk takes no copies until a majority has saved its manifests (admit.go), and so some node of a restore has sighted it.

// A Sighting is what one metadata store has said of a node's disk.
type Sighting struct {
	// Store is the ID of the restore that made it, or zero for a cluster's first.
	Store uint64 `json:"store,omitempty"`
	Disk  uint64 `json:"disk"`
	// Changes is [metastore.Node.DiskChanges].
	Changes uint64 `json:"changes,omitempty"`
}

// disksMayTakeCopies is false while a restore lets no log go on. A blank disk that is tried then says nothing against the real one.
func (b *Recorder) disksMayTakeCopies() bool {
	store := b.logs.Store
	return b.openedEpoch || !store.Holding() || slices.ContainsFunc(store.Chains(), func(c *chain.Chain) bool { return c.Recovery == nil })
}

// withSighting adds what the store says of a node. Of itself a node keeps only the sighting at which it last looked for copies that it lacks.
func (b *Recorder) withSighting(known []Sighting, n metastore.Node) []Sighting {
	now := Sighting{b.logs.Store.Restoration().ID, n.Disk, n.DiskChanges}
	switch {
	case n.Name != b.Name:
		return append(slices.DeleteFunc(slices.Clone(known), func(s Sighting) bool { return s.Store == now.Store }), now)
	case b.logs.Store.AccountedFor(b.Name):
		return []Sighting{now}
	}
	return known
}

// changedSince reports whether some sighting shows that a node has had another disk since the one that has answered last looked.
func (e *evidence) changedSince(name string, sightings []Sighting) bool {
	found := e.answered[name]
	var looked Sighting
	if own := found.manifest.node(name).Sightings; len(own) > 0 {
		looked = own[0]
	}
	return slices.ContainsFunc(sightings, func(s Sighting) bool {
		if s.Store == looked.Store {
			return s.Changes > looked.Changes
		}
		earlier := s.Store == 0 || slices.Contains(found.manifest.Line, lineage.ID(s.Store))
		return !earlier && s.Store != e.restore && (s.Changes > 0 || s.Disk != found.disk)
	})
}
