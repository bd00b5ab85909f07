package recovery_test

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/meta/metastore/metastoretest"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

// The simulator judges whole restores. These scenarios make up their segments, so as to reach what it
// cannot make or seldom does. One node rebuilds the log with the ID 1 from the shelves of an archive.

const (
	here, there = "file:///here", "file:///there"
	gap         = 2_000_000_000_000
	settle      = 12 * time.Second
)

// A shelf is one placement.
type shelf struct {
	location string
	batches  []batch.Batch
	commit   loglet.Offset
	// damaged, if set, is the offset of a batch that is listed and cannot be read.
	damaged loglet.Offset
	// failure, if set, is what every read gives.
	failure error
	// unindexed, if set, is what an inspection gives beside the extent.
	unindexed error
}

// An archive is a [loglet.Lister] in memory. It takes no appends, so a log that is rebuilt stays as it was rebuilt.
type archive struct {
	loglet.Store
	shelves map[uint64][]*shelf
	// down is a location that does not answer, and foreign one that a rehearsal owns.
	down, foreign string
	timelines     []lineage.Timeline
}

func (a *archive) find(p loglet.Placement) *shelf {
	for _, s := range a.shelves[p.ID] {
		if s.location == p.Location || s.location == chain.ArchivedOf(p).Mirror {
			return s
		}
	}
	return new(shelf)
}

func (a *archive) Foreign(_ *loop.Task, p loglet.Placement) (bool, error) {
	return p.Location == a.foreign, nil
}

func (a *archive) Locations() []string { return nil }

func (a *archive) List(_ *loop.Task, location string) (all []loglet.Placement, _ error) {
	if location == a.down {
		return nil, errors.New("it is down")
	}
	for _, id := range slices.Sorted(maps.Keys(a.shelves)) {
		if p := (loglet.Placement{ID: id, Location: location}); len(a.find(p).batches) > 0 {
			all = append(all, p)
		}
	}
	return all, nil
}

func (a *archive) Inspect(_ *loop.Task, p loglet.Placement) (loglet.Extent, error) {
	return loglet.Extent{Tail: loglet.Offset(len(a.find(p).batches)), Commit: a.find(p).commit}, a.find(p).unindexed
}

func (a *archive) Read(_ *loop.Task, p loglet.Placement, r loglet.Range) ([][]byte, error) {
	if err := a.find(p).failure; err != nil {
		return nil, err
	}
	if batches := a.find(p).batches; int(r.From) < len(batches) && (r.From == 0 || r.From != a.find(p).damaged) {
		return [][]byte{batches[r.From]}, nil
	}
	return nil, errors.New("no such batch")
}

func (a *archive) Fill(*loop.Task, loglet.Placement, loglet.Offset, loglet.Source) error {
	return errors.New("it takes no writes")
}

func (a *archive) Delete(_ *loop.Task, p loglet.Placement) error {
	delete(a.shelves, p.ID)
	return nil
}

type scenario struct {
	*loop.Task
	t        *testing.T
	archive  archive
	manifest recovery.Manifest
	engine   *engine.Engine
	// These are the archives and the histories that the operator names.
	urls, without, from, ignore []string
	// backedUp are the logs of the backup.
	backedUp []metastore.BackedUpLog
	// unheard is set while the node's witnesses have not answered.
	unheard bool
	// wrapStore, if set, stands between the node and its store, and save takes its manifests.
	wrapStore func(metastore.KV) metastore.KV
	save      func([]byte) error
}

func (s *scenario) Compared([]string) bool { return !s.unheard }

func (s *scenario) ProvenUpToRestore() bool { return false }

func (s *scenario) RequireVersion(*loop.Task, version.Version) error { return nil }

func (s *scenario) RequiredVersion() version.Version { return 0 }

func (s *scenario) Rival() string { return "" }

func (s *scenario) Intact([]string) bool { return !s.unheard }

// A segment is one that has been made up.
type segment struct {
	*shelf
	description chain.Description
}

func tell(t *testing.T, script func(*scenario)) {
	t.Parallel()
	looptest.Run(t, func(task *loop.Task) {
		script(&scenario{Task: task, t: t, archive: archive{shelves: map[uint64][]*shelf{}}, manifest: recovery.Manifest{
			Format: 2, Disk: 1, Complete: true, Nodes: []recovery.NodeRecord{{Name: "a"}},
			Logs: []recovery.LogRecord{{ID: 1, Name: "log", Archives: []chain.Destination{{Protocol: api.ArchiveProtocol, Location: here}}}},
		}})
	})
}

// write makes a segment of one batch for each entry, after its checkpoint. The last batch is not known to be committed.
func (s *scenario) write(d chain.Description, entries int) segment {
	d.Log, d.Name, d.Layout = max(d.Log, 1), cmp.Or(d.Name, "log"), chain.Layout{Protocol: "none", Replicas: 1}
	d.Segment.ID, d.Segment.Sequencer, d.Segment.Origin.Time = s.NewID(), "a", s.Now()
	d.Segment.Placement = loglet.Placement{Protocol: api.ArchiveProtocol, ID: d.Segment.ID, Location: here}
	batches := []batch.Batch{batch.Checkpoint(d.Segment.ID, d.Segment.Beginning(), s.Now(), d.Encode(), nil, true)}
	for range entries {
		record := batch.Record{Count: 1, Entries: batch.PackEntries([][]byte{[]byte("entry")})}
		batches = append(batches, batch.Encode(d.Segment.ID, batches[len(batches)-1].End(), s.Now(), []batch.Record{record}))
	}
	written := segment{&shelf{location: here, batches: batches, commit: loglet.Offset(entries)}, d}
	s.archive.shelves[d.Segment.ID] = []*shelf{written.shelf}
	return written
}

// next describes a successor of the segment that keeps so many of its entries.
func (s segment) next(entries int) chain.Description {
	own, end := s.description.Segment, s.batches[entries].End()
	return chain.Description{
		Segment:  chain.Segment{Number: own.Number + 1, Start: end.Position},
		Previous: &chain.Link{Number: own.Number, ID: own.ID, End: end}, LostTo: s.description.LostTo, Log: s.description.Log,
	}
}

func (s *scenario) restore() {
	kv := &metastoretest.Client{Store: new(metastoretest.Store)}
	backup := metastore.NoBackup()
	backup.Archives, backup.Without, backup.Logs = s.urls, s.without, s.backedUp
	require.NoError(s.t, metastore.Restore(s.Task, kv, "none", backup))
	require.NoError(s.t, metastore.JoinRestoration(s.Task, kv, lineage.Descent{From: s.from, Ignore: s.ignore}))
	copies, err := disk.Open(s.Loop, memfs.New(), memfs.SmallOptions())
	require.NoError(s.t, err)
	manifest, err := json.Marshal(s.manifest)
	require.NoError(s.t, err)
	var store metastore.KV = kv
	if s.wrapStore != nil {
		store = s.wrapStore(kv)
	}
	s.engine = engine.New(s, engine.Config{
		SaveUnproven: func(name string, _ []byte) (string, error) { return name, nil },
		Self:         metastore.Node{Name: "a", Disk: 1}, Endpoint: rpctest.New(s.Loop).Join("a"), KV: store, Disk: copies,
		Limits: dedup.DefaultLimits, Manifest: recovery.File{Found: manifest, Save: s.save}, Logger: slog.New(slog.DiscardHandler),
		Protocols: func(*engine.Engine) virtuallog.Protocols {
			return virtuallog.Protocols{api.ArchiveProtocol: &s.archive}
		},
	})
	require.NoError(s.t, s.engine.Join(s.Task))
}

// expect waits for the chain to settle, and compares its ranges, of which a missing one has a question mark, and why it is recovering.
func (s *scenario) expect(ranges, why string) *chain.Chain {
	s.t.Helper()
	s.Sleep(settle)
	c := s.engine.Store.Chain("log")
	require.NotNil(s.t, c)
	var got []string
	for segment := range c.Segments.All() {
		switch {
		case segment.End == nil:
			got = append(got, fmt.Sprint(segment.Start, "-", segment.Restored.Position))
		case segment.Unplaced():
			got = append(got, fmt.Sprint(segment.Start, "?", segment.End.Position))
		case !segment.Empty():
			got = append(got, fmt.Sprint(segment.Start, "-", segment.End.Position))
		}
	}
	require.Equal(s.t, ranges, strings.Join(got, " "))
	if why == "" {
		require.NoError(s.t, c.Refusal())
	} else {
		require.ErrorContains(s.t, c.Refusal(), why)
		require.Contains(s.t, s.engine.Problems(s.Task), c.Refusal().Error())
	}
	return c
}

func TestASegmentEndsWhereItsSuccessorSaysAndTheLastWhereItsBytesDo(t *testing.T) {
	tell(t, func(s *scenario) {
		first := s.write(chain.Description{}, 9)
		s.write(first.next(5), 4) // It was sealed as empty, so all of it is ghosts.
		third := first.next(5)
		third.Segment.Number++
		s.write(third, 3)
		s.restore()
		s.expect("0-5 5-8", "")
		require.Len(t, s.archive.shelves, 2, "the empty segment has been collected")
	})
}

func TestASuccessorThatWasDroppedIsIgnored(t *testing.T) {
	tell(t, func(s *scenario) {
		first := s.write(chain.Description{}, 9)
		for attempt, entries := range []int{9, 8, 6} {
			next := first.next(entries)
			next.Segment.Attempt = uint64(attempt + 1)
			s.write(next, 3-attempt)
		}
		s.restore()
		s.expect("0-6 6-7", "")
	})
}

// An earlier restore, by a version that recorded no choice, missed the machine with the later begin, and may have shown the other's boundary.
func TestABeginThatAnEarlierRestoreMayHavePassedOverDecidesNothing(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Epoch = 1
		first := s.write(chain.Description{}, 9)
		first.commit = 4
		for attempt, entries := range []int{9, 6} {
			next := first.next(entries)
			next.Segment.Attempt = uint64(attempt + 1)
			s.write(next, 0)
		}
		s.restore()
		s.expect("0-3", "two segments claim")
	})
}

// The same disks, but the earlier restore would have recorded a choice before it showed a boundary.
func TestALogGoesOnThoughAnEarlierRestoreMayHavePassedOverItsLastBegin(t *testing.T) {
	for want, chose := range map[string]bool{"0-6 6-6": false, "0-9 9-9": true} {
		t.Run(want, func(t *testing.T) {
			tell(t, func(s *scenario) {
				s.manifest.Epoch, s.manifest.ChoosingEpoch = 1, 1
				first := s.write(chain.Description{}, 9)
				for attempt, entries := range []int{9, 6} {
					next := first.next(entries)
					next.Segment.Attempt = uint64(attempt + 1)
					if begin := s.write(next, 0); chose && attempt == 0 {
						s.manifest.Choices = []chain.Choice{{Log: 1, Number: 1, ID: begin.description.Segment.ID, Epoch: 1}}
					}
				}
				s.restore()
				s.expect(want, "")
			})
		})
	}
}

func TestTwoSuccessorsOfWhichNeitherDropsTheOtherDecideNothing(t *testing.T) {
	tell(t, func(s *scenario) {
		first := s.write(chain.Description{}, 9)
		s.write(first.next(6), 0).commit = 1
		s.write(first.next(6), 0).commit = 1
		s.restore()
		s.expect("0-6 6-6", "two segments claim")
	})
}

func TestWhileANodeIsSilentTheLogEndsAtItsCommitPointAndNothingIsCollected(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
		s.manifest.Logs[0].Trim = 4
		s.write(s.write(chain.Description{}, 4).next(4), 5)
		s.restore()
		s.expect("4-8", "b may hold a later part")
		require.Len(t, s.archive.shelves, 2)

		require.NoError(t, s.engine.Repairer.Retire(s.Task, "b"))
		s.expect("4-8", "b may hold a later part") // Retiring a node is not its answer.
	})
}

func TestSegmentsThatDidNotFitInOneRoundAreNotTakenForGivenUp(t *testing.T) {
	tell(t, func(s *scenario) {
		afterGap := s.write(chain.Description{}, 6).next(6)
		afterGap.Segment.Start = 8
		next := s.write(afterGap, 2).next(2)
		next.LostTo = 8 // Only this segment says that the gap was accepted.
		s.write(next, 2).location, s.archive.down = there, there
		s.manifest.Logs[0].Archives = append(s.manifest.Logs[0].Archives, chain.Destination{Protocol: api.ArchiveProtocol, Location: there})
		s.restore()
		s.expect("8-9", "do not fit together")
		s.archive.down = ""
		s.expect("0-6 8-10 10-12", "")
	})
}

// rehearse writes a live log, and the segment with which a rehearsal went on after giving up all of it.
func (s *scenario) rehearse(restore uint64) {
	live := s.write(chain.Description{}, 6)
	s.manifest.Logs[0].Open = chain.Link{ID: live.description.Segment.ID, End: live.batches[3].End()}
	s.write(chain.Description{Segment: chain.Segment{Number: 1, Start: gap}, LostTo: gap, Restore: restore}, 2)
}

func TestARehearsalsSegmentInTheArchiveIsNoPartOfTheLog(t *testing.T) {
	tell(t, func(s *scenario) {
		s.rehearse(7)
		s.expectQuestion(seventh)
		s.ignore = []string{seventh}
		s.restore()
		c := s.expect("0-6", "")
		require.Equal(t, s.engine.Store.Restoration().ID, c.Describe(c.Open()).Restore)
	})
}

func TestTheSegmentsThatFollowedAnEarlierRestoreAreTheLogsOwn(t *testing.T) {
	tell(t, func(s *scenario) {
		next := s.write(chain.Description{}, 6).next(6)
		next.Restore, s.manifest.Logs[0].Restores = 7, []uint64{7, 8}
		s.write(next, 2)
		s.restore()
		require.Contains(t, s.expect("0-6 6-8", "").Restores, uint64(7))
	})
}

func TestARehearsalByAnOlderVersionIsNoPartOfTheLog(t *testing.T) {
	tell(t, func(s *scenario) {
		s.rehearse(0)
		s.expectQuestion(lineage.Unnamed)
		s.ignore = []string{lineage.Unnamed}
		s.restore()
		s.expect("0-6", "")
		require.Len(t, s.archive.shelves, 2)
	})
}

// This one ran on copies of the disks, and so gave nothing up.
func TestARehearsalThatWentOnFromTheLiveLogsEndIsNoPartOfIt(t *testing.T) {
	tell(t, func(s *scenario) {
		live := s.write(chain.Description{}, 6)
		s.manifest.Logs[0].Open = chain.Link{ID: live.description.Segment.ID, End: live.batches[3].End()}
		next := live.next(4)
		next.Trim = 2
		s.write(next, 5)
		s.expectQuestion(lineage.Unnamed)
		s.ignore = []string{lineage.Unnamed}
		s.restore()
		require.Zero(t, s.expect("0-6", "").Trim)
		require.Len(t, s.archive.shelves, 2)
	})
}

// The only node that is left had been away, and those that archived the later segments are gone.
func TestArchivedSegmentsThatNoNodeRemembersAreTheLogsOwnIfAnOperatorSaysSo(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
		first := s.write(chain.Description{}, 6)
		s.manifest.Logs[0].Open = chain.Link{ID: first.description.Segment.ID, End: first.batches[3].End()}
		s.write(first.next(6), 5).commit = 6
		s.expectQuestion(lineage.Unnamed)
		s.from = []string{lineage.Unnamed}
		s.restore()
		require.True(t, s.expect("0-6 6-11", "b may hold a later part").TrimPaused)
	})
}

// archiveBeyondTheNodes makes a log whose second segment no node remembers, and which says that it followed no restore.
func (s *scenario) archiveBeyondTheNodes() {
	s.archiveBeyond(func(d *chain.Description) { d.Lineage = true })
}

// Every disk is last night's copy, so none refutes another.
func TestARestoreOfOlderDisksKeepsWhatWasArchivedSince(t *testing.T) {
	tell(t, func(s *scenario) {
		s.archiveBeyondTheNodes()
		s.expectQuestion(lineage.Detached)
		s.from = detached
		s.expectAfterRestore("0-6 6-11", "is read-only")

		lost, err := s.engine.AcceptLoss(s.Task, engine.Ref{Name: "log"}, 1, nil)
		require.NoError(t, err)
		require.EqualValues(t, 11, lost.From)
		require.Greater(t, lost.To, batch.Position(gap))
	})
}

func TestASegmentThatFollowedNoRestoreIsNoPartOfALogThatHasHadOne(t *testing.T) {
	tell(t, func(s *scenario) {
		s.archiveBeyondTheNodes()
		s.manifest.Logs[0].Restores = []uint64{7}
		s.restore()
		s.expect("0-6", "")
	})
}

func TestNoSettingOfARecoveringLogIsChangedOrConfirmedBeforeItIsKnown(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"}, recovery.NodeRecord{Name: "c"})
		first := s.write(chain.Description{}, 6)
		next := first.next(6)
		next.Policy.Retain.Age = time.Minute
		s.write(next, 2).location, s.archive.down = there, there
		s.manifest.Logs[0].Archives = append(s.manifest.Logs[0].Archives, chain.Destination{Protocol: api.ArchiveProtocol, Location: there})
		s.restore()
		s.expect("0-5", "may hold a later part")

		ref := engine.Ref{Name: "log"}
		require.ErrorContains(t, s.engine.SetPolicy(s.Task, ref, chain.Policy{}), "read-only")
		require.ErrorContains(t, s.engine.DeleteCursor(s.Task, ref, "reader"), "read-only")
		_, err := s.engine.MoveSegments(s.Task, "log", chain.Destination{}, nil, "")
		require.ErrorContains(t, err, "read-only")

		require.NoError(t, s.engine.ConfirmLog(s.Task, ref))
		s.archive.down = ""
		c := s.expect("0-6 6-7", "may hold a later part")
		require.Equal(t, next.Policy, c.Policy)
		require.True(t, c.TrimPaused, "the operator has not seen this policy")
	})
}

func TestADamagedObjectInTheArchiveStopsNoOtherLog(t *testing.T) {
	for why, failure := range map[string]error{"": chain.ErrDamagedObject, "may hold a later part": errors.New("it is slow")} {
		t.Run(failure.Error(), func(t *testing.T) {
			tell(t, func(s *scenario) {
				s.write(chain.Description{}, 6).commit = 7
				s.write(chain.Description{Log: 2}, 3).failure = failure
				s.restore()
				s.expect("0-6", why)
			})
		})
	}
}

func TestADamagedBatchAtTheCommitPointCostsOnlyItself(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
		last := s.write(chain.Description{}, 9)
		last.commit, last.damaged = 7, 6
		s.restore()
		s.expect("0-5", "b may hold a later part")
	})
}

func TestADiskIsNoAnswerUntilItsWitnessesHaveHadTheirSay(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(chain.Description{}, 9)
		s.unheard = true
		s.restore()
		s.Sleep(time.Minute)
		s.expect("0-8", "a may be on an older copy of its disk")
		s.unheard = false
		s.expect("0-9", "")
	})
}

func TestWhileANodeIsSilentABeginThatMayNotHaveCommittedEndsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		entries  int
		recorded bool
		ranges   string
	}{
		"it may have been dropped":   {ranges: "0-3"},
		"it has committed":           {entries: 1, ranges: "0-8 8-8"},
		"a node saw it in the chain": {recorded: true, ranges: "0-8 8-8"},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s *scenario) {
				s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
				first := s.write(chain.Description{}, 9)
				first.commit = 4
				if last := s.write(first.next(8), c.entries).description.Segment; c.recorded {
					s.manifest.Logs[0].Open = chain.Link{Number: last.Number, ID: last.ID, End: last.Beginning()}
				}
				s.restore()
				s.expect(c.ranges, "b may hold a later part")
			})
		})
	}
}

func TestAnEarlierRoundsGuessDoesNotProveABegin(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
		first := s.write(chain.Description{}, 9)
		first.commit, first.location = 4, "not mounted"
		s.write(first.next(8), 0)
		s.restore()
		s.expect("0?8 8-8", "b may hold a later part")

		first.location = here
		s.expect("0-3", "b may hold a later part")
	})
}

func TestALogGoesOnBeyondABeginThatWasSetAside(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
		first := s.write(chain.Description{}, 9)
		first.commit = 4
		resumed := first.next(8)
		resumed.Segment.Start = gap
		s.write(resumed, 0)
		s.restore()
		c := s.expect("0-3", "b may hold a later part")
		require.Greater(t, c.Resumption(*c.Open().Restored, true), batch.Position(gap))
	})
}

func TestADiskThatWasReplacedIsNoAnswer(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Disk = 2
		s.write(chain.Description{}, 5)
		s.restore()
		s.expect("0-4", "on a disk that was lost")
	})
}

func TestALogDoesNotGoOnBelowWhatANodeSawCommitted(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(chain.Description{}, 5)
		s.manifest.Logs[0].Open = chain.Link{Number: 1, ID: 77, End: batch.Boundary{Offset: 3, Position: 7}}
		s.restore()
		s.expect("0-4", "it had reached position 7")
	})
}

func TestMissingSegmentsAreNotTakenForTrimmedOnesAndAreFoundLater(t *testing.T) {
	tell(t, func(s *scenario) {
		first := s.write(chain.Description{}, 9)
		first.commit = 4
		second := s.write(first.next(6), 4)
		s.write(second.next(4), 2)
		second.location = "not mounted"
		s.restore()
		s.expect("0-3 3?10 10-12", "from position 3")

		second.location = here
		s.expect("0-6 6-10 10-12", "")
	})
}

func TestACommitPointIsNotTakenForAnEndAfterARoundThatSawLess(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
		first := s.write(chain.Description{}, 2) // While it is missing, the archive is listed again.
		second := s.write(first.next(2), 2)
		second.commit = 3 // Beyond that it has one batch, with no entries.
		second.batches = append(second.batches, batch.Encode(second.description.Segment.ID, second.batches[2].End(), s.Now(), nil))
		third := s.write(second.next(3), 0)
		last := s.write(third.next(0), 2)
		first.location, third.location = "not mounted", "not mounted"
		s.restore()
		s.expect("0?2 2-4 4-5", "b may hold a later part")
		last.location = "not mounted"
		s.expect("0?2 2-4 4-5", "b may hold a later part")

		first.location, third.location, last.location = here, here, here
		c := s.expect("0-2 2-4 4-4 4-5", "b may hold a later part")
		require.EqualValues(t, 4, c.Segment(1).End.Offset)
	})
}

func TestAcceptingTheLossOfMissingSegmentsLeavesNoGapAtTheTail(t *testing.T) {
	tell(t, func(s *scenario) {
		first := s.write(chain.Description{}, 6)
		s.write(first.next(6), 2)
		first.location = "gone"
		s.restore()
		s.expect("0?6 6-8", "from position 0")

		for number, want := range map[uint64]batch.Position{0: 6, 1: 0} {
			lost, err := s.engine.AcceptLoss(s.Task, engine.Ref{Name: "log"}, number, new(batch.Position))
			require.NoError(t, err)
			require.Equal(t, want, lost.To)
		}
		require.EqualValues(t, 6, s.expect("6-8", "").LostTo)
	})
}

func TestACutBringsBackNoTrimmedSegmentThatCannotBeRead(t *testing.T) {
	tell(t, func(s *scenario) {
		first := s.write(chain.Description{}, 4)
		// The second segment's checkpoint has two parts. The last one's is unfinished, so the next sequencer needs the former.
		unfinished := func(of segment) batch.Batch {
			return batch.Checkpoint(of.description.Segment.ID, of.description.Segment.Beginning(), s.Now(), of.description.Encode(), nil, false)
		}
		second := s.write(first.next(4), 0)
		id, record := second.description.Segment.ID, batch.Record{Count: 1, Entries: batch.PackEntries([][]byte{[]byte("entry")})}
		second.batches[0] = unfinished(second)
		second.batches = append(second.batches, batch.Checkpoint(id, second.batches[0].End(), s.Now(), nil, nil, true))
		second.batches = append(second.batches, batch.Encode(id, second.batches[1].End(), s.Now(), []batch.Record{record}))
		last := s.write(second.next(2), 0)
		last.batches[0], last.commit = unfinished(last), 1
		// The archive is gone. Another has the later segments, and the start of the first, which is trimmed.
		s.manifest.Logs[0].Trim, s.archive.down, second.location, last.location = 4, here, there, there
		s.manifest.Logs[0].Archives = append(s.manifest.Logs[0].Archives, chain.Destination{Protocol: api.ArchiveProtocol, Location: there})
		s.archive.shelves[s.NewID()], first.location = []*shelf{{location: there, batches: first.batches[:2], commit: 1}}, "gone"
		s.restore()
		s.expect("4-5 5-5", "may hold a later part")

		second.batches = second.batches[:1]
		_, err := s.engine.AcceptLoss(s.Task, engine.Ref{Name: "log"}, 1, new(batch.Position))
		require.NoError(t, err)
		s.expect("4-4 5-5", "may hold a later part")
	})
}

func TestATrimmedSegmentThatWasGivenUpStaysSo(t *testing.T) {
	tell(t, func(s *scenario) {
		first := s.write(chain.Description{}, 4)
		last := s.write(first.next(4), 0)
		begin := last.description.Segment // Its checkpoint is unfinished, so the next sequencer needs the first segment's.
		last.batches[0], last.commit = batch.Checkpoint(begin.ID, begin.Beginning(), s.Now(), last.description.Encode(), nil, false), 1
		s.manifest.Logs[0].Trim, s.archive.down, last.location = 4, here, there
		s.manifest.Logs[0].Archives = append(s.manifest.Logs[0].Archives, chain.Destination{Protocol: api.ArchiveProtocol, Location: there})
		s.archive.shelves[s.NewID()], first.location = []*shelf{{location: there, batches: first.batches[:2], commit: 1}}, "gone"
		s.restore()
		s.expect("0-4 4-4", "may hold a later part")

		_, err := s.engine.AcceptLoss(s.Task, engine.Ref{Name: "log"}, 0, new(batch.Position))
		require.NoError(t, err)
		s.expect("4-4", "may hold a later part")
	})
}

func TestSegmentsThatWereGivenUpDoNotComeBackAsTheTail(t *testing.T) {
	tell(t, func(s *scenario) {
		first := s.write(chain.Description{}, 6)
		s.write(s.write(first.next(6), 2).next(2), 2) // Their machines were away when the loss was accepted.
		resumed := first.next(5)
		resumed.Segment.Start, resumed.LostTo = gap, gap
		s.write(resumed, 1)
		s.restore()
		s.expect(fmt.Sprint("0-5 ", gap, "-", gap+1), "")
	})
}

func TestALogWhoseDeletionWasOnlyAskedForIsNotGoneWhileItsSegmentsAreOutOfReach(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(chain.Description{}, 6)
		s.manifest.Deletions, s.archive.down = []recovery.Deletion{{Log: 1}}, here
		s.restore()
		s.expect("0-0", "its deletion had been asked for")
	})
}

func TestAMirrorAnswersForAnArchiveThatIsDown(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Logs[0].Archives[0].Mirror, s.archive.down = there, here
		first := s.write(chain.Description{}, 6)
		second := s.write(first.next(6), 1)
		first.location, second.location = there, there
		s.restore()
		sealed := s.expect("0-6 6-7", "").Segment(0)
		require.Equal(t, []any{here, there, false}, []any{sealed.Placement.Location, chain.ArchivedOf(sealed.Placement).Mirror, sealed.Whole})
	})
}

// The mirror was added later, so the log may have segments without it too.
func TestASegmentKeepsItsMirror(t *testing.T) {
	for _, kind := range []string{"that is down", "that is not mounted", "if the archive is spelled in another way"} {
		t.Run(kind, func(t *testing.T) {
			tell(t, func(s *scenario) {
				log := &s.manifest.Logs[0]
				log.Archives = append(log.Archives, chain.Destination{Protocol: api.ArchiveProtocol, Location: here, Mirror: there})
				first := s.write(chain.Description{}, 6)
				s.write(first.next(6), 1)
				if id := first.description.Segment.ID; kind == "that is down" {
					s.archive.down = there
				} else if kind != "that is not mounted" {
					s.urls = []string{here + "/"}
					s.archive.shelves[id] = append(s.archive.shelves[id], &shelf{location: here + "/", batches: first.batches}, &shelf{location: there, batches: first.batches})
				}
				s.restore()
				require.Equal(t, log.Archives[1], chain.DestinationOf(s.expect("0-6 6-7", "").Segment(0).Placement))
			})
		})
	}
}

func TestARestoreFromAnArchiveAloneWaitsUntilThatIsMounted(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest, s.urls = recovery.Manifest{Format: 2}, []string{here}
		only := s.write(chain.Description{}, 6)
		only.location = there
		s.restore()
		s.Sleep(12 * time.Second)
		require.Contains(t, fmt.Sprint(s.engine.Problems(s.Task)), "no segment was found in the archive")
		only.location = here
		s.expect("0-5", "only an archive has it")
	})
}

func TestAnotherClustersLogInTheSameArchiveIsLeftAlone(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(chain.Description{}, 3)
		s.Sleep(time.Second)
		s.write(s.write(chain.Description{Log: 2}, 8).next(8), 1)
		s.restore()
		s.expect("0-3", "")
		require.Len(t, s.archive.shelves, 3)
	})
}

func TestADeletionCountsUnlessTheLogWentOn(t *testing.T) {
	for number, why := range map[uint64]string{0: "", 1: "is disabled"} {
		t.Run(fmt.Sprint("at segment ", number), func(t *testing.T) {
			tell(t, func(s *scenario) {
				s.write(s.write(chain.Description{}, 3).next(3), 0).commit = 1
				s.manifest.Deletions = []recovery.Deletion{{Log: 1, Number: number}}
				s.restore()
				s.expect("0-3 3-3", why)
			})
		})
	}
}

// salvage adds a copy of a segment, under a placement with some ID, that has a filler for the batch at an offset.
func (s *scenario) salvage(of segment, id uint64, lost loglet.Offset, restore uint64) {
	d, batches := of.description, slices.Clone(of.batches)
	d.Restore, d.Salvages = restore, 1
	batches[0] = batches[0].Relabelled(d.Encode())
	batches[lost] = batch.Hole{From: batches[lost].Start(), To: batches[lost].End()}.Filler(d.Segment.ID, lost, d.Encode())
	s.archive.shelves[id] = []*shelf{{location: here, batches: batches, commit: loglet.Offset(len(batches))}}
}

func TestARehearsalsFillersDoNotTakeThePlaceOfEntries(t *testing.T) {
	for _, lost := range []loglet.Offset{0, 3} {
		for _, liveCopy := range []string{"first", "last", "gone"} {
			t.Run(fmt.Sprint(lost, liveCopy), func(t *testing.T) {
				tell(t, func(s *scenario) {
					first := s.write(chain.Description{}, 6)
					s.write(first.next(6), 2)
					s.salvage(first, 2, lost, 7)
					s.ignore = []string{seventh}
					delete(s.archive.shelves, first.description.Segment.ID)
					id := map[string]uint64{"first": 1, "last": 3}[liveCopy]
					if id == 0 {
						s.restore()
						require.NotEqualValues(t, 2, s.expect("0-6 6-8", "from position 0").Segment(0).Placement.ID)
						return
					}
					s.archive.shelves[id] = []*shelf{first.shelf}
					s.restore()
					require.Equal(t, id, s.expect("0-6 6-8", "").Segment(0).Placement.ID)
				})
			})
		}
	}
}

// The rehearsal has moved a live segment to an archive that the live cluster lists too. It may delete its copy at any time.
func TestARehearsalsCopyOfASealedSegmentIsNotPreferredToTheLiveOne(t *testing.T) {
	for live, rehearsals := range map[string]string{here: there, there: here} {
		t.Run(live, func(t *testing.T) {
			tell(t, func(s *scenario) {
				s.manifest.Logs[0].Archives = append(s.manifest.Logs[0].Archives, chain.Destination{Protocol: api.ArchiveProtocol, Location: there})
				first := s.write(chain.Description{}, 6)
				s.write(first.next(6), 2).location, s.archive.foreign = live, rehearsals
				delete(s.archive.shelves, first.description.Segment.ID)
				for id, location := range []string{live, rehearsals} {
					s.archive.shelves[uint64(1+id)] = []*shelf{{location: location, batches: first.batches, commit: 7}}
				}
				s.restore()
				require.Equal(t, live, s.expect("0-6 6-8", "").Segment(0).Placement.Location)
			})
		})
	}
}

func TestACopyWithFillersCountsOnlyIfItsLossWasAccepted(t *testing.T) {
	for _, kind := range []string{"accepted", "accepted, and only the old copy is found", "the attempt failed"} {
		t.Run(kind, func(t *testing.T) {
			tell(t, func(s *scenario) {
				first := s.write(chain.Description{}, 6)
				s.write(first.next(6), 2)
				want := first.description.Segment.ID
				if kind != "the attempt failed" {
					s.manifest.Logs[0].Salvages, want = map[uint64]int{want: 1}, 1
				}
				if kind == "accepted, and only the old copy is found" {
					s.restore()
					s.expect("0?6 6-8", "from position 0")
				} else {
					s.salvage(first, 1, 3, 0)
					s.restore()
					require.Equal(t, want, s.expect("0-6 6-8", "").Segment(0).Placement.ID)
				}
			})
		})
	}
}

// The second of four segments was missing, and the third had lost its description. Its copy begins at the first one's commit point. Now all are found.
func TestASegmentHasTheStartOfTheCopiesThatCount(t *testing.T) {
	for want, accepted := range map[string]bool{"0-3 3-12 12-14": true, "0-6 6-8 8-12 12-14": false} {
		for _, id := range []uint64{1, math.MaxUint64} {
			t.Run(fmt.Sprint(accepted, id), func(t *testing.T) {
				tell(t, func(s *scenario) {
					first := s.write(chain.Description{}, 6)
					third := s.write(s.write(first.next(6), 2).next(2), 4)
					s.write(third.next(4), 2)

					standIn, own := first.next(3), third.description.Segment
					standIn.Name, standIn.Salvages, standIn.Segment.Number, standIn.Segment.ID = "log", 1, own.Number, own.ID
					batches := slices.Clone(third.batches)
					batches[0] = batch.Hole{From: standIn.Segment.Beginning(), To: batches[0].End()}.Filler(own.ID, 0, standIn.Encode())
					s.archive.shelves[id] = []*shelf{{location: here, batches: batches, commit: 5}}
					if accepted {
						s.manifest.Logs[0].Salvages = map[uint64]int{own.ID: 1}
					}
					s.restore()
					s.expect(want, "")
				})
			})
		}
	}
}

func TestAnArchiveThatIsMountedLateIsListedAgain(t *testing.T) {
	for _, operator := range []string{"waits", "accepts the loss at once"} {
		t.Run(operator, func(t *testing.T) {
			tell(t, func(s *scenario) {
				s.manifest.Nodes = append(s.manifest.Nodes, recovery.NodeRecord{Name: "b"})
				first := s.write(chain.Description{}, 6)
				second := s.write(first.next(6), 3)
				second.location = "not mounted"
				s.restore()
				s.expect("0-5", "b may hold a later part")

				second.location = here
				if operator != "waits" {
					lost, err := s.engine.AcceptLoss(s.Task, engine.Ref{Name: "log"}, 0, new(batch.Position))
					require.NoError(t, err)
					require.False(t, lost.Any())
				}
				s.expect("0-6 6-8", "b may hold a later part")
			})
		})
	}
}

// The last segment's begin was written from a mirror that did not have the new policy yet.
func TestADescriptionDoesNotBringBackAnOlderPolicyThanTheNodesHaveRecorded(t *testing.T) {
	tell(t, func(s *scenario) {
		s.manifest.Logs[0].Policy.Retain.Age = time.Hour
		s.write(s.write(chain.Description{}, 6).next(6), 2)
		s.restore()
		require.Equal(t, time.Hour, s.expect("0-6 6-8", "").Policy.Retain.Age)
	})
}

func TestAConfirmationThatIsRepeatedOnlyEnablesTheLog(t *testing.T) {
	tell(t, func(s *scenario) {
		s.write(s.write(chain.Description{}, 3).next(3), 0).commit = 1
		s.manifest.Deletions = []recovery.Deletion{{Log: 1, Number: 1}}
		s.restore()
		s.expect("0-3 3-3", "is disabled")
		revision, err := s.engine.Store.Revision(s.Task)
		require.NoError(t, err)
		confirm := func() error { return s.engine.ConfirmLog(s.Task, engine.Ref{Name: "log"}) }
		attempt := metastore.Attempt{Kind: metastore.Confirmation, Name: "log", Since: revision}
		require.NoError(t, s.engine.Store.Attempt(s.Task, attempt, confirm))
		require.NoError(t, confirm())
		require.True(t, s.expect("0-3 3-3", "").TrimPaused)

		// The log has gone on, so a retry would now mean something else.
		require.Equal(t, api.Error_STALE, api.AsError(s.engine.Store.Attempt(s.Task, attempt, confirm)).GetCode())
		require.NoError(t, confirm())
		require.False(t, s.expect("0-3 3-3", "").TrimPaused)
	})
}
