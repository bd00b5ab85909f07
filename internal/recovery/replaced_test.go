package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// Node a has a new disk, and b remembers the old one. Either b was away meanwhile, or the store has gone back.
func TestANodeThatWasOnlyAwayDoesNotMakeARepairedDiskCountAsLost(t *testing.T) {
	record := func(log, number, segment uint64, p batch.Position) LogRecord {
		return LogRecord{ID: log, Open: chain.Link{Number: number, ID: segment, End: batch.Boundary{Position: p}}}
	}
	for name, c := range map[string]struct {
		seen LogRecord
		lost bool
	}{
		"an earlier segment":          {record(1, 4, 40, 7), false},
		"the same one":                {record(1, 5, 50, 12), false},
		"a log that has been deleted": {record(2, 0, 20, 0), false},
		"a later segment":             {record(1, 6, 60, 10), true},
		"a rival one":                 {record(1, 5, 51, 10), true},
		"one that had got further":    {record(1, 4, 41, 11), true},
		"another log":                 {record(3, 0, 30, 0), true},
	} {
		e := &evidence{logs: map[uint64]*logEvidence{}, answered: map[string]*inventory{
			"a": {disk: 3, manifest: Manifest{Logs: []LogRecord{record(1, 5, 50, 10)}}},
			"b": {disk: 5, manifest: Manifest{Nodes: []NodeRecord{{Name: "a", Disk: 1}, {Name: "c", Disk: 7}}, Logs: []LogRecord{c.seen}}},
			"c": {disk: 7, manifest: Manifest{Nodes: []NodeRecord{{Name: "a", Disk: 3}}, Deletions: []Deletion{{Log: 2, Number: always}}}},
		}}
		for _, found := range e.answered {
			e.addManifest(found.manifest)
		}
		assert.Equal(t, c.lost, e.replaced("a"), name)

		e.answered["c"].disk = 9 // A manifest may be ten seconds old, so the one that b has proves nothing by itself.
		assert.True(t, e.replaced("a"), "%s, and only new disks know each other", name)
	}
}

// Node a answers with disk 1, which last served after the restore 10. The restore under way is 30.
func TestAWordFromALaterStoreCountsAgainstAFormerDisk(t *testing.T) {
	for name, c := range map[string]struct {
		disk uint64
		seen []Sighting
		line []uint64
		lost bool
	}{
		"b joined after a later restore":       {2, nil, []uint64{10, 20}, true},
		"it had another disk there":            {1, []Sighting{{Store: 20, Disk: 2}}, nil, true},
		"the disk had rejoined there":          {1, []Sighting{{Store: 20, Disk: 1, Changes: 1}}, []uint64{10, 20}, true},
		"that restore was cut short":           {1, []Sighting{{Store: 20, Disk: 1}}, nil, false},
		"it was only away":                     {1, []Sighting{{Store: 10, Disk: 1}}, []uint64{10, 20}, false},
		"b is from before its restore":         {2, []Sighting{{Disk: 2, Changes: 4}}, nil, false},
		"it has changed disks in this restore": {1, []Sighting{{Store: 30, Disk: 1, Changes: 1}}, nil, false},
	} {
		own := Manifest{Nodes: []NodeRecord{{Name: "a", Sightings: []Sighting{{Store: 10, Disk: 1}}}}, Logs: []LogRecord{{ID: 1, Store: 10}}}
		e := &evidence{restore: 30, logs: map[uint64]*logEvidence{}, answered: map[string]*inventory{
			"a": {disk: 1, manifest: own},
			"b": {disk: 5, manifest: Manifest{Nodes: []NodeRecord{{Name: "a", Disk: c.disk, Sightings: c.seen}}, Line: lineage.IDs(c.line)}},
		}}
		assert.Equal(t, c.lost, e.replaced("a"), name)
	}
}

func TestALogThatWasMadeAgainOnAStoreThatHadGoneBackIsAnotherHistory(t *testing.T) {
	for name, c := range map[string]struct {
		disk      uint64
		deletions []Deletion
		forked    bool
	}{
		"a has joined it on a new disk": {disk: 3, forked: true},
		"the first was deleted":         {disk: 3, deletions: []Deletion{{Log: 1, Number: always}}},
		"its deletion is forgotten":     {disk: 1},
	} {
		e := &evidence{diskLost: []string{"a"}, logs: map[uint64]*logEvidence{}, answered: map[string]*inventory{
			"a": {disk: c.disk, manifest: Manifest{Logs: []LogRecord{{ID: 2, Name: "log"}}, Deletions: c.deletions}},
			"b": {disk: 5, manifest: Manifest{Logs: []LogRecord{{ID: 1, Name: "log"}}, Nodes: []NodeRecord{{Name: "a", Disk: 1}}}},
		}}
		for _, found := range e.answered {
			e.addManifest(found.manifest)
		}
		assert.Equal(t, c.forked, e.namesakes() != "", name)
		if c.forked {
			assert.Contains(t, e.namesakes(), "known to b, and another to a")
		}
	}
}

// The store never went back. While b was down, a's disk was replaced, the log was deleted and made again, and later deletions pushed that one out of the manifests.
func TestALogWhoseDeletionIsForgottenIsNoSecondHistory(t *testing.T) {
	if knownbug.Open(t, "namesake-stops-restore", "has two histories") {
		return
	}
	var later []Deletion
	for id := range uint64(maxDeletions) {
		later = append(later, Deletion{Log: 100 + id, Number: always})
	}
	e := &evidence{diskLost: []string{"a"}, logs: map[uint64]*logEvidence{}, answered: map[string]*inventory{
		"a": {disk: 3, manifest: Manifest{Logs: []LogRecord{{ID: 2, Name: "log"}}, Deletions: later}},
		"b": {disk: 5, manifest: Manifest{Logs: []LogRecord{{ID: 1, Name: "log"}}, Nodes: []NodeRecord{{Name: "a", Disk: 1}, {Name: "c", Disk: 7}}}},
		"c": {disk: 7, manifest: Manifest{Logs: []LogRecord{{ID: 2, Name: "log"}}, Nodes: []NodeRecord{{Name: "a", Disk: 3}}, Deletions: later}},
	}}
	for _, found := range e.answered {
		e.addManifest(found.manifest)
	}
	assert.Empty(t, e.namesakes())
}

// As above, but no manifest has any deletion, and the new log names its forerunners.
func TestALogNamesTheOneThatItHasReplaced(t *testing.T) {
	for forerunner, forked := range map[uint64]bool{1: false, 9: true} {
		now := []LogRecord{{ID: 2, Name: "log", Forerunners: []uint64{forerunner}}}
		e := &evidence{diskLost: []string{"a"}, logs: map[uint64]*logEvidence{}, answered: map[string]*inventory{
			"a": {disk: 3, manifest: Manifest{Logs: now}},
			"b": {disk: 5, manifest: Manifest{Logs: []LogRecord{{ID: 1, Name: "log"}}, Nodes: []NodeRecord{{Name: "a", Disk: 1}, {Name: "c", Disk: 7}}}},
			"c": {disk: 7, manifest: Manifest{Logs: now, Nodes: []NodeRecord{{Name: "a", Disk: 3}}}},
		}}
		for _, found := range e.answered {
			e.addManifest(found.manifest)
		}
		assert.Equal(t, forked, e.namesakes() != "")
		assert.Equal(t, forked, e.replaced("a"))
	}
}

// Only b knows the first log, and a has a new disk. The second is no other history if it was made in a restore that b missed.
func TestALogThatWasMadeInARestoreWhichItsNamesakeMissedIsNoSecondHistory(t *testing.T) {
	for name, c := range map[string]struct {
		first, second LogRecord
		forked        bool
	}{
		"it was made in the restored store":      {second: LogRecord{Store: 8}},
		"it was made in a later restored store":  {first: LogRecord{Store: 7, Restores: []uint64{7}}, second: LogRecord{Store: 8}},
		"it was only rebuilt there":              {second: LogRecord{Store: 8, Restores: []uint64{8}}, forked: true},
		"the first was made there too":           {first: LogRecord{Store: 8}, second: LogRecord{Store: 8}, forked: true},
		"the first was rebuilt there":            {first: LogRecord{Store: 8, Restores: []uint64{8}}, second: LogRecord{Store: 8}, forked: true},
		"the first has been through it and more": {first: LogRecord{Store: 9, Restores: []uint64{8, 9}}, second: LogRecord{Store: 8}, forked: true},
	} {
		for _, ids := range [][2]uint64{{1, 2}, {2, 1}} {
			c.first.ID, c.first.Name, c.second.ID, c.second.Name = ids[0], "log", ids[1], "log"
			e := &evidence{diskLost: []string{"a"}, logs: map[uint64]*logEvidence{}, answered: map[string]*inventory{
				"a": {disk: 3, manifest: Manifest{Logs: []LogRecord{c.second}}},
				"b": {disk: 5, manifest: Manifest{Logs: []LogRecord{c.first}}},
				"c": {disk: 7, manifest: Manifest{Line: lineage.IDs([]uint64{8}), Nodes: []NodeRecord{{Name: "a", Disk: 1}}}},
			}}
			for _, found := range e.answered {
				e.addManifest(found.manifest)
			}
			assert.True(t, e.replaced("a"), name)
			assert.Equal(t, c.forked, e.namesakes() != "", name)
		}
	}
}
