package chain

import "github.com/switchyard-log/switchyard/api"

// A Stop is the record that an admin has stopped a log, and of the one log that may take its place.
// It needs cluster version 5.
//
// A reset to [api.StopFence] orders the stop among the appends, and sequencers keep to that without
// the store. The record is written once the reset has committed, and before the admin is told. So
// it outlives the loss of the segment that has the reset. The next other reset clears it.
type Stop struct {
	// Changes counts the record's writes. A restore takes the record with the most.
	Changes uint64 `json:"changes"`
	// Generation is the one that the stop began. It is zero unless the log is stopped.
	Generation uint64 `json:"generation,omitempty"`
	Heir       Heir   `json:"heir,omitzero"`
}

// An Heir is the standby that takes a stopped log's place. A restore gives a cluster a new ID, so a
// standby and its copy in a rehearsal are two.
type Heir struct {
	Cluster string `json:"cluster"`
	Log     string `json:"log"`
	// ID is zero if an operator has given only the name.
	ID uint64 `json:"id,omitempty"`
}

// HeirOf returns the heir that a message names, or none for nil.
func HeirOf(h *api.Heir) Heir { return Heir{h.GetClusterId(), h.GetLog(), h.GetLogId()} }

// InForce reports whether the log is stopped.
func (s Stop) InForce() bool { return s.Generation != 0 }

// Later returns the more recent of two records of one log.
func (s Stop) Later(other Stop) Stop {
	if other.Changes > s.Changes || other.Changes == s.Changes && other.Generation > s.Generation {
		return other
	}
	return s
}

// Admits fails if the log has an heir, and a different one is proposed.
func (s Stop) Admits(h Heir) error {
	if s.Heir == (Heir{}) || h == (Heir{}) || s.Heir.Cluster == h.Cluster && s.Heir.Log == h.Log && (h.ID == 0 || h.ID == s.Heir.ID) {
		return nil
	}
	return api.Errorf(api.Error_SUPERSEDED, "its heir is %q in cluster %s", s.Heir.Log, s.Heir.Cluster)
}

// SetStop replaces the record of the stop.
func (c *Chain) SetStop(s Stop) *Change {
	change := &Change{Head: c.Head}
	s.Changes = c.Stop.Changes + 1
	change.Head.Stop = s
	return change
}

// passStop has the segment after a lost end begin stopped, since the reset may be among the lost.
func (c *Chain) passStop(next *Segment) {
	if c.Stop.InForce() {
		next.Fence, next.Generation = api.StopFence, c.Stop.Generation
	}
}
