package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// The store never went back. While b was down the log was deleted and made again, and then the disks of a and c were replaced in turn.
func TestALogWhoseDeletionWasOnlyOnReplacedDisksIsNoSecondHistory(t *testing.T) {
	if knownbug.Open(t, "namesake-stops-restore", "has two histories") {
		return
	}
	now := Manifest{Logs: []LogRecord{{ID: 2, Name: "log"}}, Nodes: []NodeRecord{{Name: "a", Disk: 3}, {Name: "b", Disk: 5}, {Name: "c", Disk: 9}}}
	e := &evidence{diskLost: []string{"a", "c"}, logs: map[uint64]*logEvidence{}, answered: map[string]*inventory{
		"a": {disk: 3, manifest: now},
		"b": {disk: 5, manifest: Manifest{Logs: []LogRecord{{ID: 1, Name: "log"}}, Nodes: []NodeRecord{{Name: "a", Disk: 1}, {Name: "c", Disk: 7}}}},
		"c": {disk: 9, manifest: now},
	}}
	for _, found := range e.answered {
		e.addManifest(found.manifest)
	}
	assert.Empty(t, e.namesakes())
}
