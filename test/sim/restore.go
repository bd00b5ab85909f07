package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/recovery"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// rebuildLimit is how long a healed cluster may take to rebuild its logs. It outlasts a question that was lost.
	rebuildLimit = 40 * time.Second
	// excusedLimit is how long an operator waits for logs that need not go on by themselves.
	excusedLimit = 10 * time.Second
)

func (m *machine) manifestFile() recovery.File {
	return recovery.File{Found: m.manifest, Save: func(manifest []byte) error {
		if m.manifestFails {
			return syscall.EIO
		}
		m.manifest = manifest
		m.w.reachIf(BroughtCopies, bytes.Contains(manifest, []byte(`"brought"`)))
		return nil
	}}
}

func (w *world) saveUnproven(name string, lines []byte) (string, error) {
	w.unproven[name] = append(w.unproven[name], lines...)
	return name, nil
}

// loseMetadata loses and restores the store as often as the plan says, in the middle of
// whatever the clients and the nemesis are doing. It returns the nemesis that is then at
// work, or nil if a loss had to be accepted, which is the end of the run.
func (w *world) loseMetadata(t *loop.Task, n *nemesis, loads []*workload) *nemesis {
	var (
		backup *metastore.Backup
		lost   = forever
	)
	for left := w.plan.Restores; left > 0; left-- {
		if w.chance(0.5) { // Or else there is none, or one from before the last restore.
			backup = w.backUpMetadata(t)
			t.Sleep(w.between(10*time.Millisecond, w.plan.Length))
		}
		restored := w.fillStore(t, backup)
		pair := w.leaveToAPair(t)
		if w.chance(0.5) && w.audit.handingOver.WaitFor(t, 300*time.Millisecond) {
			t.Sleep(w.around(4 * (w.plan.Latency + w.plan.DiskLatency)))
		}
		lost = min(lost, w.now) // A restore that was cut short ends with the next.
		late := w.restoreMetadata(restored, pair)
		t.Sleep(w.between(50*time.Millisecond, 3*time.Second))
		for _, l := range loads {
			l.readRecovering(t)
		}
		wentOn, awaited := true, false
		if left == 1 || w.chance(0.7) { // Or else the store is lost again before the logs have gone on.
			n.relent()
			if w.chance(0.6) {
				w.bringBack(late)
			} else if len(late) > 1 && w.chance(0.5) {
				w.bringBack(late[1:])
			}
			wentOn, awaited = w.awaitRebuild(t), true
			w.reachIf(RebuiltFromBackup, wentOn && backup != nil)
			w.reachIf(RebuiltFromCopies, wentOn && backup == nil)
			if wentOn {
				w.bringBack(late)
				if w.chance(0.7) { // Or else the store may be lost again before a machine that was missing has been heard.
					w.awaitRebuild(t)
				}
				n = w.startNemesis()
			}
		} else {
			w.bringBack(late)
		}
		if !wentOn {
			for _, l := range loads {
				l.record.Restored(lost, forever)
			}
			w.acceptLosses(t, loads, late)
			return nil
		}
		if awaited || w.rebuilt() {
			for _, l := range loads {
				l.record.Restored(lost, w.now)
			}
			lost = forever
		}
		t.Sleep(w.between(10*time.Millisecond, w.plan.Length))
	}
	return n
}

// leaveToAPair sometimes keeps one of three machines down for a while, so that only
// the other two have the logs' latest segments. The first of those may lose data.
func (w *world) leaveToAPair(t *loop.Task) (pair []*machine) {
	if len(w.machines) != 3 || !w.plan.Vouching || !w.chance(0.5) {
		return nil
	}
	i := 1 + w.IntN(2)
	third := w.machines[3-i]
	wasAbsent := third.absent
	third.absent = true
	third.kill()
	t.Sleep(w.between(time.Second, 4*time.Second))
	third.absent = wasAbsent
	return []*machine{w.machines[0], w.machines[i]}
}

// backUpMetadata returns a backup that has been through its file, or nil if the node that was asked fails.
func (w *world) backUpMetadata(t *loop.Task) *metastore.Backup {
	backup, err := ask(t, pick(w.dice, w.machines...), 3*time.Second, func(t *loop.Task, n *node) (*metastore.Backup, error) { return n.engine.Backup(t, false) })
	if err != nil {
		return nil
	}
	if backup.Cluster = w.store.history; w.store.descent != nil {
		backup.Ancestors = w.store.descent.Ancestors()
	}
	var file bytes.Buffer
	must(backup.Write(&file))
	backup, err = metastore.ReadBackup(&file)
	must(err)
	w.tracef(Outline, "operator", "has a backup")
	return backup
}

// restoreMetadata stops every node, replaces the store, and starts the nodes again. It returns those that it leaves off for now.
func (w *world) restoreMetadata(restored *store, pair []*machine) (late []*machine) {
	w.replaceStore(restored)
	if w.plan.Vouching && slices.Contains(w.plan.Faults, "older-disk") && w.chance(0.4) {
		// The operator has brought one machine back from a snapshot too.
		m := w.goesBack()
		m.restore(m.earlier())
	}
	if pair != nil { // The operator has put back the segments of one alone, and the other comes late.
		w.reachIf(VanishedRestored, pair[0].loseRecordedCopies())
	}
	w.audit.findOlderDisks()
	share, victim := pick(w.dice, 0, 0, 0.3, 0.6), w.IntN(2*len(w.machines))
	for i, m := range w.machines {
		if !m.absent && (pair == nil && (w.chance(share) || i == victim) || pair != nil && m == pair[1]) {
			m.absent, late = true, append(late, m)
		}
		w.after(w.between(time.Millisecond, 300*time.Millisecond), m.start)
	}
	return late
}

// fillStore returns a new store that holds a backup, which may be nil. It is filled
// beforehand, because package node shows a node nothing of a store until it is whole.
func (w *world) fillStore(t *loop.Task, backup *metastore.Backup) *store {
	restored := &store{w: w, observe: func([]metastore.Pair) {}}
	staged := *cmp.Or(backup, metastore.NoBackup())
	staged.Into = lineage.ID(w.Uint64() | 2)
	restored.charter, restored.backup = charter{staged.Into, new(lineage.Descent)}, staged.History()
	must(metastore.Restore(t, omniscient{restored}, "backup", &staged))
	return restored
}

// replaceStore stops every node, and has the next start of each find another store.
func (w *world) replaceStore(restored *store) {
	restored.current = slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !w.isCurrent(m) })
	w.tracef(Outline, "phase", "the metadata store is lost, and its successor begins with %d keys", len(restored.Keys()))
	for _, m := range w.machines {
		pick(w.dice, m.kill, m.cutPower)()
		if n, _ := w.audit.truth.Node(m.name); n.State == metastore.Retired {
			m.absent = true
		}
	}
	for _, m := range w.machines {
		unaware := func(other *machine) bool {
			manifest, _ := recovery.ReadManifest(other.manifest)
			return !slices.Contains(manifest.Retired, m.name)
		}
		m.retiredForGood = m.retiredForGood || m.leaving && !slices.ContainsFunc(w.staying(), unaware)
	}
	w.chooseParent(restored)
	w.audit.loseStore()
	w.audit.older = nil
	w.store, restored.began = restored, w.now
	w.audit.watchStore()
	for _, m := range w.machines {
		if m.leaving && !m.absent { // The new store does not know.
			w.outside.loop.Go(func(t *loop.Task) { w.retire(t, m) })
		}
	}
}

func (w *world) retire(t *loop.Task, m *machine) {
	w.retry(t, func() error {
		return w.command(t, func(t *loop.Task, e *engine.Engine) error { return e.Repairer.Retire(t, m.name) })
	})
}

func (w *world) bringBack(machines []*machine) {
	for _, m := range machines {
		m.absent = false
		m.start()
	}
}

// command runs an operator's command through any machine.
func (w *world) command(t *loop.Task, f func(*loop.Task, *engine.Engine) error) error {
	_, err := ask(t, pick(w.dice, w.machines...), 10*time.Second, func(t *loop.Task, n *node) (any, error) { return nil, f(t, n.engine) })
	w.tracef(Calls, "operator", "a command ends with error %v", err)
	return err
}

// awaitRebuild heals the machines that are not absent, and reports whether the logs went on by themselves.
// They must, unless two machines are absent or may lack what they had, or one is and another is not vouched for.
func (w *world) awaitRebuild(t *loop.Task) (wentOn bool) {
	for _, m := range w.machines {
		m.start()
	}
	if present := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m.absent }); len(present) > 0 && w.plan.Vouching &&
		len(present) < len(w.machines) && w.chance(0.7) {
		defer w.keepVouching(present).Cancel() // Or else the operator knows nothing of the disks, and may have to accept a loss.
	}
	truth, missing := w.audit.truth, slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !w.mayBeMissing(m) && !m.deletedUnrecorded() })
	for began := w.now; !w.rebuilt(); t.Sleep(20 * time.Millisecond) {
		for _, c := range truth.Chains() {
			if c.Recovery != nil && c.Recovery.Disabled != "" && w.audit.mayBeDeleted(c) {
				w.reach(Disabled)
				_ = w.command(t, func(t *loop.Task, e *engine.Engine) error { return e.DeleteLog(t, c.Name, t.NewID()) })
			}
		}
		if w.now-began < excusedLimit {
			continue
		}
		if len(missing) > 1 || len(missing) == 1 && !w.canRestoreWithout(missing[0]) {
			return false
		}
		if w.now-began > rebuildLimit {
			var reasons []error
			for _, c := range truth.Chains() {
				reasons = append(reasons, c.Refusal())
			}
			w.violate("%s: %d machines are missing, and the logs are not rebuilt: %v", checker.ServiceResumes, len(missing), reasons)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(w.audit.lost)) {
		if lost := w.audit.lost[name]; !w.audit.mayBeDeleted(lost) && (truth.Chain(name) == nil || truth.Chain(name).ID != lost.ID) {
			w.violate("a restore has forgotten log %s", name)
		}
	}
	for _, c := range truth.Chains() {
		for c.TrimPaused && truth.Chain(c.Name) != nil && truth.Chain(c.Name).TrimPaused {
			_ = w.command(t, func(t *loop.Task, e *engine.Engine) error { return e.ConfirmLog(t, engine.Ref{Name: c.Name}) })
		}
	}
	return true
}

// rebuilt reports whether the restore is over, or has only an absent machine left to hear from.
func (w *world) rebuilt() bool {
	truth := w.audit.truth
	for name, lost := range w.audit.lost {
		if truth.Restoring() && truth.Chain(name) == nil && !w.audit.mayBeDeleted(lost) {
			return false
		}
	}
	return !truth.Restoring() || !truth.Holding() && slices.ContainsFunc(w.machines, func(m *machine) bool { return m.absent && w.mayBeMissing(m) })
}

// canRestoreWithout reports whether the logs must go on although one machine is missing. Every other must be vouched
// for, and a majority of each log's last segment must be on the disks that it names. A log that was never written
// must keep its copies on the nodes, and a log with one replica must not have gone on to the missing machine.
// And some machine that is present must have each of the log's older batches.
func (w *world) canRestoreWithout(missing *machine) bool {
	var names []string
	for _, m := range w.machines {
		if m == missing || !m.absent && w.listed(m.name) {
			names = append(names, m.name)
		}
	}
	for _, name := range names {
		if m := w.machine(name); m != missing && (m.node == nil || !m.node.Intact(names) && !m.node.ProvenUpToRestore()) {
			return false
		}
	}
	manifest, _ := recovery.ReadManifest(missing.manifest)
	putBack := !missing.absent && manifest.Disk == missing.disk
	return len(names) >= 3 && !slices.ContainsFunc(w.audit.truth.Chains(), func(c *chain.Chain) bool {
		if c.Recovery == nil {
			return false
		}
		d := w.audit.bySegment[c.Open().ID]
		for _, u := range c.Open().Unproven {
			if other := w.audit.bySegment[u.ID]; d == nil || other.segment.Attempt > d.segment.Attempt {
				d = other // Its begin has been set aside.
			}
		}
		if d == nil || len(d.batches) == 0 {
			return c.Open().Number > 0 || c.Layout.Replicas == 1 || c.Layout.Protocol != "quorum" && c.Layout.Protocol != "striped"
		}
		return w.lacksOlderEntries(c, d.segment.Number) || c.Layout.Replicas == 1 && w.wentOnTo(missing, d) ||
			slices.ContainsFunc(stripes(d.placement), func(p loglet.Placement) bool {
				present := p.Filter(func(m loglet.Member) bool { return w.machine(m.Node).disk == m.Disk })
				sound := present.Filter(func(m loglet.Member) bool { return m.Node != missing.name })
				// A machine whose files were put back answers like one that never had them. Then only a majority of files shows that none is lost.
				files := present.Filter(func(m loglet.Member) bool { return w.machine(m.Node).hasFile(m.Copy) })
				return len(sound.Members) <= len(p.Members)/2 || putBack && len(files.Members) <= len(p.Members)/2
			})
	})
}

// wentOnTo reports whether a machine has been sent the begin of a later segment of the same log.
func (w *world) wentOnTo(m *machine, d *dossier) bool {
	return slices.ContainsFunc(w.audit.proposals, func(later *dossier) bool {
		return later.logID == d.logID && later.segment.Number > d.segment.Number && len(later.batches) > 0 && slices.Contains(later.placement.Nodes(), m.name)
	})
}

// lacksOlderEntries reports whether a log has a segment below some number, and above its trim point,
// with a batch that no machine which is present has in any file.
func (w *world) lacksOlderEntries(c *chain.Chain, below uint64) bool {
	type place struct {
		segment uint64
		offset  loglet.Offset
	}
	found := map[place]bool{}
	for _, m := range w.machines {
		if m.absent {
			continue
		}
		reports, err := disk.CheckFS(m.fs.Crash(nil), disk.CheckOptions{Visit: func(_ loglet.Offset, raw []byte) {
			found[place{batch.Batch(raw).Segment(), batch.Batch(raw).Start().Offset}] = true
		}})
		must(err)
		for range reports { // Each is read as it is asked for.
		}
	}
	lost := w.audit.lost[c.Name]
	if lost == nil || lost.ID != c.ID {
		return false
	}
	for s := range lost.Segments.All() {
		if s.Number >= below || s.End == nil || s.End.Position <= c.Trim || len(s.Placement.AllMembers()) == 0 {
			continue
		}
		for offset := range s.End.Offset {
			if !found[place{s.ID, offset}] {
				return true
			}
		}
	}
	return false
}

func (m *machine) hasFile(copyID uint64) bool {
	files, _ := m.fs.List()
	return slices.ContainsFunc(files, func(f disk.Entry) bool { return strings.HasPrefix(f.Name, fmt.Sprintf("%016x-", copyID)) })
}

// mayBeMissing reports whether a machine is absent from a restore, or may lack what it had.
func (w *world) mayBeMissing(m *machine) bool {
	manifest, _ := recovery.ReadManifest(m.manifest)
	if !m.absent {
		return m.lossy || manifest.Disk != m.disk && (m.node == nil || w.listed(m.name))
	}
	return !slices.ContainsFunc(w.machines, func(other *machine) bool {
		manifest, _ := recovery.ReadManifest(other.manifest)
		return !other.absent && slices.Contains(manifest.Retired, m.name)
	})
}

// listed reports whether some machine's manifest has one with a name from before the last restore.
func (w *world) listed(name string) bool {
	return slices.ContainsFunc(w.machines, func(other *machine) bool {
		manifest, _ := recovery.ReadManifest(other.manifest)
		return slices.ContainsFunc(manifest.Nodes, func(n recovery.NodeRecord) bool { return n.Name == name && n.Since != w.audit.truth.Restoration().ID })
	})
}

// readRecovering reads all that a recovering log offers, so that the history shows any ghost in it.
func (c *client) readRecovering(t *loop.Task) {
	held := c.audit.truth.Chain(c.name)
	if held == nil || !held.Recovering() {
		return
	}
	_, _ = ask(t, pick(c.dice, c.machines...), time.Second, func(t *loop.Task, n *node) (any, error) {
		problems := n.engine.Problems(t)
		if now := n.engine.Store.Chain(c.name); now != nil && now.Version == held.Version && len(problems) == 0 {
			c.violate("log %s is recovering, and the status at %s is healthy", c.name, n.name)
		}
		return nil, nil
	})
	if held.Readable() != nil {
		return
	}
	open := held.Open()
	c.reachIf(ReadOnly, open.Restored.Position < c.tail)
	for _, from := range []batch.Position{held.Trim, max(held.Trim, open.Start)} {
		if from < open.Restored.Position {
			_ = c.read(t, pick(c.dice, c.machines...), gateway.Range{From: &from, To: &open.Restored.Position}, time.Second, new(batch.Position))
		}
	}
}

// acceptLosses is the end of a run whose logs cannot go on by themselves. The operator accepts
// the loss, and each log must go on beyond every position that it has given out. It must do so
// again when the absent machines are back, with their copies, and the store is lost once more.
func (w *world) acceptLosses(t *loop.Task, loads []*workload, absent []*machine) {
	w.tracef(Outline, "phase", "the loss is accepted")
	// The requests that the gateways still hold would land beyond the gap, where the history cannot follow.
	for _, m := range w.machines {
		m.kill()
		m.powered = true // So that reading what is lost does not take a timeout for each segment.
	}
	for _, l := range loads {
		l.stopping = true
	}
	t.Sleep(100 * time.Millisecond) // Each append has had an answer by now, if only an error.
	for _, l := range loads {
		for _, task := range l.tasks {
			task.Cancel()
		}
		for _, f := range l.followers {
			f.task.Cancel()
		}
	}
	remnants := map[string][]*remnant{}
	for _, l := range loads {
		remnants[l.name] = w.audit.remnants(l.name)
	}
	for range 5 {
		w.addMachine()
	}
	given := map[string]batch.Position{}
	for round := range 2 {
		for _, m := range w.machines {
			m.start()
		}
		if !slices.ContainsFunc(w.machines[:w.plan.Nodes], func(m *machine) bool { return !m.absent && !m.lossy }) {
			for _, l := range loads {
				if round == 0 {
					l.record.GaveUp(0) // No sound disk is left that remembers it.
				}
			}
			return
		}
		if round == 0 {
			absent = w.answerQuestions(t, absent)
		}
		for _, l := range loads {
			if round == 0 {
				given[l.name] = w.audit.highestPosition(l.name)
				l.readRecovering(t)
			}
			kept := l.acceptLoss(t)
			if round == 0 {
				w.audit.checkLoss(l.name, remnants[l.name])
				l.readKept(t, kept)
			}
			landed := l.goOnAfterLoss(t)
			if landed < given[l.name] {
				w.violate("log %s had given out the positions below %d, and after its restore gave out %d", l.name, given[l.name], landed)
			}
			given[l.name] = landed + 1
			w.reach(LossAccepted)
		}
		if round == 0 {
			t.Sleep(100 * time.Millisecond)
			w.replaceStore(w.fillStore(t, nil))
			for _, m := range w.machines {
				m.powered = true // As above, for those that have retired meanwhile.
			}
			w.bringBack(absent)
		}
	}
}

// acceptLoss does what status would tell an operator to. It returns the position below which the
// operator has given up nothing, or the highest tail that a client has heard of if that is lower.
func (c *client) acceptLoss(t *loop.Task) (kept batch.Position) {
	defer t.After(3*rebuildLimit, func() {
		c.violate("%s: the loss of log %s cannot be accepted: %v", checker.ServiceResumes, c.name, c.chain().Refusal())
	})()
	ref, truth, kept := engine.Ref{Name: c.name}, c.audit.truth, c.tail
	for ; truth.Chain(c.name) == nil || truth.Chain(c.name).Recovering(); t.Sleep(200 * time.Millisecond) {
		held := truth.Chain(c.name)
		if held == nil || truth.Inventoried() != nil {
			continue
		}
		_ = c.command(t, func(t *loop.Task, e *engine.Engine) error {
			if err := e.ConfirmLog(t, ref); err != nil {
				return err
			}
			giveUp := func(s *chain.Segment) error {
				lost, err := e.AcceptLoss(t, ref, s.Number, nil)
				if lost.From < lost.To {
					kept = min(kept, lost.From)
				}
				if err == nil && lost.Any() { // As the command does.
					first := c.audit.givenUpFrom[s.ID] == nil
					if first {
						c.audit.givenUpFrom[s.ID] = &lost.From
					}
					_, err = e.AcceptLoss(t, ref, s.Number, &lost.From)
					c.tracef(Outline, "operator", "gives up segment %d from position %d: error %v", s.Number, lost.From, err)
					if first && api.AsError(err).GetCode() == api.Error_INVALID {
						delete(c.audit.givenUpFrom, s.ID) // It has said that nothing was given up.
					}
				}
				return err
			}
			for s := range held.Segments.All() {
				err := giveUp(s)
				if next := held.StandInAfter(s); err != nil && next != nil && strings.Contains(err.Error(), "first bring back what follows it") {
					if err = giveUp(next); err == nil {
						err = giveUp(s)
					}
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return kept
}

// readKept requires all that lies below an accepted loss to be readable. The history excuses only the rest.
func (c *client) readKept(t *loop.Task, kept batch.Position) {
	c.record.GaveUp(uint64(kept))
	c.within(t, "read what is left of "+c.name, func(t *loop.Task) {
		c.readThrough(t, func() *machine { return pick(c.dice, c.machines...) }, &kept)
	})
}

// appendWithEpochIfAsked gives a token an epoch only if the log asks for one, as it does of a new name after a loss.
func appendWithEpochIfAsked(t *loop.Task, n *node, log *virtuallog.Log, record batch.Record) ([]dedup.Answer, error) {
	send := func(done func([]dedup.Answer, error)) { n.engine.Gateway.Append(log, []batch.Record{record}, done) }
	if answers, err := loop.Await(t, send); err != nil || answers[0].Code != api.Error_EXPIRED {
		return answers, err
	}
	tail, err := n.engine.Gateway.Tail(t, log)
	if err != nil {
		return nil, err
	}
	record.HasEpoch, record.Epoch = true, tail.Epoch
	return loop.Await(t, send)
}

// goOnAfterLoss returns the position of one more entry.
func (c *client) goOnAfterLoss(t *loop.Task) batch.Position {
	defer t.After(3*rebuildLimit, func() {
		c.violate("%s: log %s does not go on after its loss was accepted: %v", checker.ServiceResumes, c.name, c.chain().Refusal())
	})()
	record := batch.Record{Writer: batch.NameWriter("", fmt.Sprint(t.NewID())), Count: 1, Entries: batch.PackEntries([][]byte{[]byte("after the loss")})}
	record.Sign()
	for ; ; t.Sleep(20 * time.Millisecond) {
		answers, err := askLog(t, c, pick(c.dice, c.machines...), time.Second, func(t *loop.Task, n *node, log *virtuallog.Log) ([]dedup.Answer, error) {
			return appendWithEpochIfAsked(t, n, log, record)
		})
		if err == nil && answers[0].Err() == nil {
			return batch.Position(answers[0].Value)
		}
		record.Fence++ // It may have been fenced.
		record.Writer = batch.NameWriter("", fmt.Sprint(t.NewID()))
		record.Sign()
	}
}
