package verify

import (
	"context"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A nemesis injects faults in rounds, and undoes each round before the next. It
// runs in one goroutine.
type nemesis struct {
	*run
	workload *workload
	kinds    []faultKind
	killed   map[*localcluster.Process]bool
	// guest is the node that has joined in this round, to be retired, and guests counts them.
	guest  *localcluster.Process
	guests int
	// injected counts the faults that have found something to hit.
	injected int
	// inForce counts the faults that are yet to be undone, and diskLost is set if this round has cost a disk.
	inForce  int
	diskLost bool
	// wiped is set if that disk is now empty. No other has then gone back.
	wiped bool
	// copiesDamaged is set if its segments alone have gone back, so that they fall short of its counter.
	copiesDamaged bool
	// backup is the file of the last backup of the metadata, and lost is when this round lost the store, if it did.
	backup string
	lost   time.Duration
	// skewed is set while some node's clock is wrong.
	skewed bool
	// badDisk is the node whose disk was last harmed, until that is undone.
	badDisk *localcluster.Process
	// diskDied has the nodes whose disks have died since they last started.
	diskDied map[*localcluster.Process]bool
}

// torment returns with every fault undone, when the time is up or the cluster is stuck.
func (n *nemesis) torment(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, n.Duration)
	defer cancel()
	if len(n.kinds) == 0 {
		<-ctx.Done()
	}
	rounds := n.random(1)
	for sleep.For(ctx, between(rounds, 100*time.Millisecond, time.Second)) {
		rng := fork(rounds)
		if kind := n.draw(rng); kind.survivable && oneIn(rng, 3) {
			if !n.outlast(kind, rng) {
				return
			}
		} else {
			n.pileUp(ctx, kind, rng)
		}
		if !n.endRound(rng) {
			return
		}
		// Some rounds hit a cluster that is still recovering, but if all did it
		// would seldom have appends in flight to lose.
		if !oneIn(rng, 3) && !n.workload.probe(checker.ServiceResumes, "with every fault undone") {
			return
		}
	}
}

// takeTurns is torment with one round for each kind. A kind that finds nothing to hit is tried again.
func (n *nemesis) takeTurns(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, n.Duration)
	defer cancel()
	rounds := n.random(1)
	for _, kind := range n.kinds {
		for before := n.injected; n.injected == before && ctx.Err() == nil; {
			rng, began := fork(rounds), n.now()
			if !kind.survivable {
				undo := n.inject(kind, fork(rng))
				sleep.For(ctx, between(rng, time.Second, 3*time.Second))
				undo()
			} else if !n.outlast(kind, rng) {
				return
			}
			stuck := n.injected == before && n.now()-began > n.Timeout // It waited in vain for a cluster that is whole.
			if stuck || !n.endRound(rng) || !n.workload.probe(checker.ServiceResumes, "with every fault undone") {
				return
			}
		}
	}
}

// endRound sees through what a round's faults have begun, and reports whether it finished.
func (n *nemesis) endRound(rng *rand.Rand) bool {
	n.reviveCrashed()
	if n.wiped && len(n.cluster.Nodes()) < manyNodes { // One of three voters that restarts beside an emptied one waits for an operator.
		defer n.keepVouchingAsTold(rng, "has lost")()
	} else if n.copiesDamaged && len(n.cluster.Nodes()) < manyNodes { // So does a replica beside a damaged one.
		defer n.keepVouchingAsTold(rand.New(rand.NewPCG(0, 0)), "has lost data")()
	}
	n.wiped, n.copiesDamaged = false, false
	return n.admitNodes() && n.finishRestore() && n.dismissGuest(fork(rng)) && n.mend()
}

func (n *nemesis) draw(rng *rand.Rand) faultKind {
	var lots []faultKind
	for _, kind := range n.kinds {
		lots = append(lots, slices.Repeat([]faultKind{kind}, kind.weight)...)
	}
	return oneOf(rng, lots)
}

// pileUp overlaps up to three faults, which may be more than the cluster can work through.
func (n *nemesis) pileUp(ctx context.Context, first faultKind, rng *rand.Rand) {
	undos := []func(){n.inject(first, fork(rng))}
	for range rng.IntN(3) {
		sleep.For(ctx, between(rng, 5*time.Millisecond, 500*time.Millisecond))
		undos = append(undos, n.inject(n.draw(rng), fork(rng)))
	}
	hold := between(rng, 100*time.Millisecond, 3*time.Second)
	if oneIn(rng, 16) {
		hold = between(rng, 5*time.Second, 15*time.Second) // long enough for nodes to give up on things
	}
	sleep.For(ctx, hold)
	for _, undo := range shuffled(rng, undos) {
		undo()
		sleep.For(ctx, between(rng, time.Millisecond, 300*time.Millisecond))
	}
}

// outlast gives a healthy cluster one fault, and reports whether it came to work
// again with the fault still in force and no help.
func (n *nemesis) outlast(kind faultKind, rng *rand.Rand) bool {
	if !n.workload.settle(fork(rng)) {
		return false
	}
	defer n.inject(kind, fork(rng))()
	works := n.workload.probe(checker.NoOutage, "during one fault, "+kind.name) &&
		(n.inForce == 0 || n.workload.awaitConfession(kind.name)) &&
		(n.badDisk == nil || n.workload.awaitRelief(n.badDisk.Name) && n.workload.awaitDeletion(kind.name))
	// The victim has been replaced by now, and this is its chance to answer as if it had not.
	time.Sleep(between(rng, 200*time.Millisecond, time.Second))
	return works
}

func (n *nemesis) inject(kind faultKind, rng *rand.Rand) (undo func()) {
	began := n.now()
	what, undoFault := kind.inject(n, rng)
	if what == "" {
		return func() {}
	}
	n.injected++
	n.sayf("%s: %s", kind.name, what)
	note := func() { n.history.Note(checker.Event{Kind: kind.name, Text: what, Began: began, Ended: n.now()}) }
	if undoFault == nil {
		note()
		return func() {}
	}
	n.inForce++
	return func() {
		n.inForce--
		undoFault()
		note()
		n.sayf("  undone %s: %s", kind.name, what)
	}
}

// patience is how long a fault waits for the nodes to say what it can hit. Amid other faults some never will.
// Otherwise all do, though on a busy machine not at once.
func (n *nemesis) patience() time.Duration {
	if n.inForce > 0 {
		return atOnce
	}
	return statusTime
}

// victim picks a node, most often one whose loss hurts.
func (n *nemesis) victim(rng *rand.Rand) (p *localcluster.Process, role string) {
	anyone, t := oneOf(rng, n.cluster.Nodes()), n.workload.anyTarget(rng)
	switch rng.IntN(4) {
	case 0, 1:
		p, role = n.cluster.Node(t.sequencer()), ", sequencer of "+t.name
	case 2:
		p, role = n.cluster.Node(n.workload.metadataLeader()), ", metadata leader"
	}
	if p == nil {
		return anyone, ""
	}
	return p, role
}

// split picks some nodes, a victim among them, and returns the rest in random order.
func (n *nemesis) split(rng *rand.Rand, size int) (some, rest []*localcluster.Process) {
	victim, _ := n.victim(rng)
	rest = slices.DeleteFunc(shuffled(rng, n.cluster.Nodes()), func(p *localcluster.Process) bool { return p == victim })
	return append([]*localcluster.Process{victim}, rest[:size-1]...), rest[size-1:]
}

func (n *nemesis) kill(victims []*localcluster.Process) (restart func()) {
	return n.end(victims, (*localcluster.Process).Kill)
}

func (n *nemesis) end(victims []*localcluster.Process, how func(*localcluster.Process)) (restart func()) {
	n.reviveCrashed()
	var group sync.WaitGroup
	for _, p := range victims {
		n.killed[p] = true
		group.Go(func() { how(p) })
	}
	group.Wait()
	return func() {
		for _, p := range victims {
			if n.killed[p] {
				n.start(p)
			}
		}
	}
}

func (n *nemesis) start(p *localcluster.Process) {
	delete(n.killed, p)
	delete(n.diskDied, p)
	if p.Disk != nil {
		_ = p.Disk.Heal() // No node can start on a dead disk.
	}
	if err := p.Start(); err != nil {
		n.violate(checker.ServiceResumes, "%v", err)
	}
	p.KeepsMemo = !p.KeepsMemo // Each node's starts are a reboot and a restart of its process in turn.
	n.network.Know(p.Name, p.PID())
}

func (n *nemesis) reviveCrashed() {
	for _, p := range n.cluster.Processes() {
		if !p.Running() && !n.killed[p] {
			if !n.stoppedForItsDisk(p) {
				n.violate(checker.ServiceResumes, "%s ended by itself (%v); see %s", p.Name, p.Wait(), p.Log)
			}
			n.start(p)
		}
	}
}

var crashReport = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: ).*(\n.*){0,20}`)

// searchLogs finds the data races, and the crashes that a kill has hidden.
func (n *nemesis) searchLogs() error {
	for _, p := range n.cluster.Processes() {
		output, err := os.ReadFile(p.Log)
		if err != nil {
			return err
		}
		if line := crashReport.Find(output); line != nil {
			n.violate(checker.ServiceResumes, "%s has %q", p.Log, line)
		}
	}
	return nil
}
