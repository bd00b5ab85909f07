package metastore

import (
	"slices"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
)

// A disk that joins a restored cluster late cannot always tell a rehearsal from the real restore. If it deleted all that the cluster has
// trimmed or deleted meanwhile, a live disk might delete the only copy of some entries. So it sets such copies aside.

// Unheard returns a record for each segment below a number whose entries may be only on nodes that have not started since the restore.
// Whoever trims or deletes those segments first passes the records to [Store.Keep].
func (s *Store) Unheard(c *chain.Chain, below uint64) (records []Kept) {
	if s.restoration.ID == 0 {
		return nil
	}
	for segment := range c.Segments.All() {
		if segment.Number >= below {
			break
		}
		if !segment.Empty() && s.mostlyUnheard(segment.Placement) {
			records = append(records, Kept{Log: c.Name, Number: segment.Number, ID: segment.ID, Placement: segment.Placement})
		}
	}
	return records
}

// mostlyUnheard reports whether such nodes are a majority of a placement, or of one of its stripes.
func (s *Store) mostlyUnheard(p loglet.Placement) bool {
	unheard := 0
	for _, m := range p.Members {
		if n := s.nodes[m.Node]; n.Swept == 0 && n.State != Retired {
			unheard++
		}
	}
	return 2*unheard > len(p.Members) || slices.ContainsFunc(p.Children, s.mostlyUnheard)
}
