package lineage

import (
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A Timeline is what one history leaves in the archives of a log. A restore that has none of that history's machines, and no backup
// of it, learns from this that there was such a history, and which positions it may have given out.
type Timeline struct {
	Log uint64 `json:"log"`
	// History has no source. Parent is the history that it was restored from, if any.
	History Input  `json:"history"`
	Parent  string `json:"parent,omitempty"`
	// Original is set if the log was made in this history, which is then an ancestor of every other that has the log.
	Original bool `json:"original,omitempty"`
	// Resumed is where the log went on after its end was last lost, or zero.
	Resumed uint64 `json:"resumed,omitempty"`
}

// An Archive is a protocol that keeps timelines at each of its locations.
type Archive interface {
	// PutTimeline records one of this cluster, whose ID it fills in. It reports false, and writes nothing, unless this cluster owns the log there.
	PutTimeline(t *loop.Task, location string, timeline Timeline) (written bool, _ error)
	// Timelines returns those of every log and every history.
	Timelines(t *loop.Task, location string) ([]Timeline, error)
	// Foreign reports whether a log's part of a location belongs to a cluster that is neither this one nor an ancestor, such as a rehearsal.
	Foreign(t *loop.Task, site loglet.Placement) (bool, error)
}
