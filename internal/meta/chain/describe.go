package chain

import (
	"encoding/json"
	"fmt"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// A Description is what a segment says about itself in its first batch. Every copy
// has that batch, under every protocol and in the archive, so a chain can be
// rebuilt from the copies when the metadata store is lost. No loglet looks inside it.
type Description struct {
	// Log and Name are the log's ID and name.
	Log  uint64 `json:"log"`
	Name string `json:"name"`
	// Segment is as the chain had it when it opened.
	Segment Segment `json:"segment"`
	// Previous is the last segment before this one that is not empty, if there is one.
	// Empty segments are deleted at once, so a link to one would lead nowhere.
	Previous *Link `json:"previous,omitempty"`
	// Restore is the last of [Head.Restores], if there is one. It tells the segments of a rehearsal from those of the live cluster.
	// In a copy with fillers it is that of the cluster which wrote those.
	Restore uint64 `json:"restore,omitempty"`
	// Lineage is set by every version after 0.1.0, which left Restore out even if there had been one.
	Lineage bool `json:"lineage,omitempty"`
	// Salvages is the [Segment.Salvages] of this copy.
	Salvages int `json:"salvages,omitempty"`

	// The rest is the head as it was then. See [Head].
	First     uint64          `json:"first"`
	Layout    Layout          `json:"layout"`
	Trim      batch.Position  `json:"trim"`
	Policy    Policy          `json:"policy,omitzero"`
	Migration MigrationTarget `json:"migration,omitzero"`
	LostTo    batch.Position  `json:"lost_to,omitempty"`
	Stop      Stop            `json:"stop,omitzero"`
}

// A Link names a sealed segment, and says where the chain ended it.
type Link struct {
	Number uint64         `json:"number"`
	ID     uint64         `json:"id"`
	End    batch.Boundary `json:"end"`
}

// Describe returns the description of one of the chain's segments.
func (c *Chain) Describe(s *Segment) *Description {
	d := &Description{
		Log: c.ID, Name: c.Name, Segment: *s, Lineage: true,
		First: c.First, Layout: c.Layout, Trim: c.Trim, Policy: c.Policy, Migration: c.Migration, LostTo: c.LostTo, Stop: c.Stop,
	}
	if n := len(c.Restores); n > 0 {
		d.Restore = c.Restores[n-1]
	}
	for before := c.Segment(s.Number - 1); before != nil; before = c.Segment(before.Number - 1) {
		if !before.Empty() {
			d.Previous = &Link{before.Number, before.ID, *before.End}
			break
		}
	}
	return d
}

// Encode returns the description as a batch holds it.
func (d *Description) Encode() []byte {
	text, err := json.Marshal(d)
	if err != nil {
		panic(fmt.Sprintf("chain: encoding the description of a segment of log %q: %v", d.Name, err))
	}
	return text
}

// ReadDescription returns the description in a segment's first batch.
func ReadDescription(b batch.Batch) (*Description, error) {
	d := new(Description)
	if err := json.Unmarshal(b.Description(), d); err != nil {
		return nil, fmt.Errorf("the description of segment %x: %w", b.Segment(), err)
	}
	if d.Segment.ID != b.Segment() || d.Segment.Beginning() != b.Start() {
		return nil, fmt.Errorf("segment %x has the description of segment %x", b.Segment(), d.Segment.ID)
	}
	return d, nil
}
