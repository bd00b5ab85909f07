package node

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loop"
)

// startWitness has the others judge this node's data directory, and this node theirs.
func (r *incarnation) startWitness(t *loop.Task, store *disk.Store) (err error) {
	self := r.dataDir.get()
	found, save := r.dataDir.counter()
	recorded, err := vouch.Parse(found)
	if err != nil {
		return err
	}
	recalled := r.beginMemo(recorded)
	store.OnExtent(r.dataDir.memo.NoteExtent)
	store.Expect(recalled.Expected(recorded.Parts[vouch.SegmentsPart]))
	var restore uint64
	if self.Backup != "" {
		restore = self.Ticket
	}
	r.witness, err = vouch.Start(t, r.engine.Endpoint, vouch.Config{
		Disk: self.Disk, Incarnation: r.engine.Incarnation, Restore: restore, Found: found, Save: save, Timer: r.timeCount,
		Writes: func() uint64 {
			return store.Writes() + r.ring.Writes() + r.members.Writes() + r.etcdCluster.Host().Writes()
		},
		Witnesses: func() vouch.Witnesses {
			if r.members.MayPair() {
				return nil // Two nodes may have to serve alone.
			}
			return r.engine.Witnesses()
		},
		Recalled:    recalled.Runs,
		Counted:     r.dataDir.memo.NoteCount,
		Moved:       r.hasMoved(),
		Address:     r.config.Advertise,
		Moves:       self.Moves,
		Addresses:   func() map[string]string { return r.dataDir.get().Nodes },
		ByHand:      r.vouchedBefore,
		Away:        r.engine.Away,
		Informed:    r.engine.Store.Loaded,
		SealExposed: func() []uint64 { return r.replica.SealOwn(r.engine.ExposedCopies()) },
		Stranded: func() {
			r.config.Logger.Warn("most of this node's witnesses were replaced while it was out of touch, so it starts again")
			r.cancel(errRenewed)
		},
		Refuted: func(why string) {
			r.config.Logger.Warn("this data directory is an older copy, and starts again under a new identity", "why", why)
			r.loop.Offload(func(context.Context) { r.cancel(cmp.Or(r.dataDir.renew(true), errRenewed)) }, func() {})
		},
	})
	if err != nil {
		return err
	}
	r.loop.Go(func(t *loop.Task) {
		for r.witness.Rival() == "" {
			r.witness.Changed.Wait(t)
		}
		r.config.Logger.Error(r.rivalry().String())
	})
	r.loop.Go(r.forgetMoves)
	r.witness.TrackChanges(vouch.SegmentsPart, store.ChangedExtents)
	store.BeforeRemove(func(t *loop.Task) { _ = r.witness.Flush(t) }) // A full disk is freed only by deleting.
	r.witness.Track(memoryFile, r.dataDir.extents)
	r.witness.SetNodes(slices.Collect(maps.Keys(r.dataDir.get().Nodes)))
	r.engine.AddPassingFindings(func() []finding.Finding {
		if r.witness.Settled() {
			return nil
		}
		return finding.WitnessesChanging.Only(r.config.Name)
	})
	r.engine.AddFindings(r.witnessProblems)
	return nil
}

// hasMoved is for [vouch.Config.Moved]. A directory records a move only as it registers.
func (r *incarnation) hasMoved() bool {
	self := r.dataDir.get()
	return len(self.FormerAddresses) > 0 || self.Address != r.config.Advertise
}

func (r *incarnation) witnessProblems() (problems []finding.Finding) {
	if r.witness.Rival() != "" {
		problems = append(problems, r.rivalry())
	} else if err := r.witness.Err(); err != nil {
		problems = append(problems, finding.CountUnsaved.With(r.config.Name, err))
	}
	if held := r.witness.Unwitnessed(); held > 4*vouch.Tick {
		problems = append(problems, finding.WitnessesMissing.With(r.config.Name, held.Round(time.Second)))
	}
	return problems
}

func (r *incarnation) rivalry() finding.Finding {
	return finding.DiskOfOtherHistory.With(r.config.Name, r.witness.Verdict(vouch.Group{}).Why)
}

// Vouched and the other methods of [quorum.Witness] pass the replica's questions on, once the witness has started.
func (r *incarnation) Vouched(incarnation, copyID uint64) bool {
	return r.witness != nil && r.witness.Vouched(incarnation, copyID)
}

func (r *incarnation) Complete(incarnation, copyID uint64) bool {
	return r.witness != nil && r.witness.Complete(incarnation, copyID)
}

func (r *incarnation) Unrefuted(incarnation uint64, nodes []string, majority int) bool {
	return r.witness != nil && r.witness.Unrefuted(incarnation, nodes, majority)
}

// Compared, Intact, ProvenUpToRestore and Rival implement [recovery.Witness]. The engine starts before the witness does.
func (r *incarnation) Compared(nodes []string) bool {
	return r.witness != nil && r.witness.Compared(nodes)
}

func (r *incarnation) Intact(nodes []string) bool { return r.witness != nil && r.witness.Intact(nodes) }

func (r *incarnation) ProvenUpToRestore() bool {
	return r.witness != nil && r.witness.ProvenUpToRestore()
}

func (r *incarnation) Rival() string {
	if r.witness == nil {
		return ""
	}
	return r.witness.Rival()
}

func (r *incarnation) Wake() {
	if r.witness != nil {
		r.witness.Wake()
	}
}

// WhenWitnessed and the next three need no guard, since the node takes no message until its witness has started.
func (r *incarnation) WhenWitnessed(acknowledge func()) { r.witness.WhenWitnessed(acknowledge) }

func (r *incarnation) HasWitnesses() bool { return r.witness.HasWitnesses() }

func (r *incarnation) NextCount() uint64 { return r.witness.NextCount() }

func (r *incarnation) Covers(count uint64) bool { return r.witness.Covers(count) }

// timeCount also keeps the last fsync's length, since the engine's measure of a slowdown takes three.
func (r *incarnation) timeCount(watch *loop.Stopwatch) func(time.Duration, error) {
	done := r.engine.TimeFsync(watch)
	return func(took time.Duration, err error) {
		r.lastCount = took
		done(took, err)
	}
}

// LatestBoot may be asked by this node's own engine before the witness has started, if the metadata store is an operator's etcd.
func (r *incarnation) LatestBoot(node string, disk uint64) uint64 {
	if r.witness == nil {
		return 0
	}
	return r.witness.LatestBoot(node, disk)
}

// Machines may be asked as early as [incarnation.LatestBoot].
func (r *incarnation) Machines() (own uint32, relied []uint32) {
	if r.witness == nil {
		return 0, nil
	}
	return r.witness.Machines()
}
