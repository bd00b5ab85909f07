package replica_test

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/node"
	"github.com/switchyard-log/switchyard/replica"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

var (
	rounds = flag.Int("rounds", 1, "how many times TestChaos goes through its faults")
	seed   = flag.Uint64("seed", 0, "what fixes their order and their victims, in place of the usual seed")
)

// Four replicas, of which two keep their state on disk, take proposals and reads over
// bad links. All along they snapshot, trim, restart and lose power, and the log's
// segments roll and are archived. The faults below come on top, in a random order.
func TestChaos(t *testing.T) {
	t.Parallel()
	c := startChaos(t)
	faults := map[string]func(*slot){
		"diverge": c.diverge, "diverge alone": c.divergeAlone, "fail": c.fail, "poison": c.poison,
		"damage a snapshot": c.damageSnapshot, "cut off": c.cutOff,
		"lose the tail": func(s *slot) { c.loseEntries(s, true) }, "lose the middle": func(s *slot) { c.loseEntries(s, false) },
		"migrate": c.migrate, "wipe a node": c.wipeNode, "share the store": c.shareStore,
	}
	names := slices.Sorted(maps.Keys(faults))
	for range *rounds {
		for _, i := range c.random.Perm(len(names)) {
			victim := c.slots[c.random.IntN(len(c.slots))]
			t.Logf("FAULT %s, %s", names[i], victim.name)
			faults[names[i]](victim)
			c.awaitService(c.slots...)
		}
	}
	c.finish()
}

type chaos struct {
	*fragile
	witness *witness
	random  *rand.Rand
	store   string
	dirs    map[string]string
	slots   []*slot
	// stranger is a replica of another database, which was given the same store while that was empty.
	stranger *replica.Replica[uint64]
	callers  atomic.Uint64

	load    context.Context
	endLoad context.CancelFunc
	running sync.WaitGroup
}

// A slot is one machine, on which a supervisor keeps starting a replica.
type slot struct {
	name   string
	link   badLink
	faults machineFaults
	stored *storedChaosMachine // nil if the state is in memory

	// down ends the replica's life. wipe deletes its state at the next start.
	down, wipe atomic.Bool
	// running is held by the supervisor during a life, and by whoever keeps the replica down.
	running sync.Mutex
	// suspect is set from when the state may be wrong, and silenced from when the replica has said so.
	suspect, silenced atomic.Bool
	life              atomic.Pointer[life]
	// resumedAt is how many commands the state on disk had when the replica last started.
	resumedAt atomic.Uint64
	// answered counts the right answers, and failures the replicas that stopped on an entry.
	answered, failures atomic.Uint64
	failure            atomic.Pointer[replica.EntryError]
	// looking keeps a life from ending while its state is read, since the next life may have the same machine.
	looking sync.Mutex
}

type life struct {
	*replica.Replica[answer]
	ledger *chaosMachine
}

func (l *life) look(w *witness, s *slot) answer {
	if l.ledger.broken {
		w.violation("the wrong are silent", "%s is read after its Apply failed", s.name)
	}
	return l.ledger.answer
}

func startChaos(t *testing.T) *chaos {
	c := &chaos{witness: newWitness(t), store: t.TempDir(), dirs: map[string]string{}}
	chosen := *seed
	if chosen == 0 {
		chosen = randtest.Seed()
	}
	t.Log("-seed", chosen)
	c.random = rand.New(rand.NewPCG(chosen, 0))
	c.fragile = newFragileOn(t, replica.Config{
		Snapshots: blob.Directory(c.store), Trim: true, SnapshotBytes: 16 << 10, RecoveryDelay: 500 * time.Millisecond,
	}, []string{"n1", "n2", "n3"}, []string{"n4", "n5", "n6"}, switchyardtest.Configure(func(config *node.Config) { c.dirs[config.Name] = config.Dir }))
	c.ctx, c.segmentBytes = t.Context(), 32<<10
	c.secure()
	policy := &api.Policy{ArchiveTo: "file://" + t.TempDir(), ArchiveAfter: durationpb.New(time.Second)}
	require.NoError(t, c.config.Log.SetPolicy(c.ctx, policy, client.Confirmed))
	require.NoError(t, c.config.Log.SetCursor(c.ctx, "audit", 0))
	stranger := newDatabase(t, switchyardtest.Start(t).Client(), replica.Config{Snapshots: c.config.Snapshots, SingleReplica: true, Trim: true})
	stranger.ctx = c.ctx
	c.stranger = stranger.start(new(tally)).Replica

	c.load, c.endLoad = context.WithCancel(c.ctx)
	t.Cleanup(func() { c.endLoad(); c.running.Wait() })
	for i := range 4 {
		s := &slot{name: fmt.Sprint("r", i+1)}
		if i%2 == 1 {
			s.stored = &storedChaosMachine{chaosMachine: &chaosMachine{witness: c.witness, faults: &s.faults}}
		}
		c.slots = append(c.slots, s)
		c.running.Go(func() { c.supervise(s) })
	}
	c.running.Go(c.readBehindACursor)
	c.awaitService(c.slots...)
	return c
}

func (c *chaos) supervise(s *slot) {
	for sleep.For(c.load, 10*time.Millisecond) {
		s.running.Lock()
		err := c.live(s)
		s.running.Unlock()
		failure, _ := errors.AsType[*replica.EntryError](err)
		switch {
		case err == nil || c.load.Err() != nil:
		case failure != nil && (errors.Is(err, errPoison) || strings.Contains(err.Error(), errInjected.Error())):
			s.failure.Store(failure)
			s.failures.Add(1)
		default:
			c.witness.violation("service resumes", "%s stopped: %v", s.name, err)
			return
		}
	}
}

// live runs one replica and its callers, for a random time.
func (c *chaos) live(s *slot) error {
	cluster, err := client.Dial(c.nodes.Endpoints(), s.link.option())
	if err != nil {
		return err
	}
	defer cluster.Close()
	config, l := c.config, &chaosMachine{witness: c.witness, faults: &s.faults}
	config.Log, config.Name = cluster.Log(config.Log.Name()), s.name
	var machine replica.StateMachine[answer] = l
	if s.stored != nil {
		if machine, l = s.stored, s.stored.chaosMachine; s.wipe.Swap(false) {
			s.stored.Reset()
		} else if randtest.N(3) == 0 {
			s.stored.losePower()
		}
	}
	s.resumedAt.Store(l.Count)
	s.faults.count.Store(l.Count)
	r, err := replica.Start(c.load, machine, config)
	if err != nil {
		return err
	}
	this := &life{r, l}
	s.life.Store(this)
	defer func() {
		s.looking.Lock()
		defer s.looking.Unlock()
		s.life.Store(nil)
	}()
	defer r.Close()

	alive, end := context.WithTimeout(c.load, randtest.N(6*time.Second))
	defer end()
	var callers sync.WaitGroup
	for range 3 {
		callers.Go(func() {
			id := c.callers.Add(1) << 32
			for sleep.For(alive, randtest.N(10*time.Millisecond)) && !s.down.Load() && r.Err() == nil {
				id++
				c.call(alive, s, this, id)
			}
		})
	}
	callers.Wait()
	_ = r.ReadStale(func() { this.look(c.witness, s) }) // This works on a replica that has stopped.
	return r.Err()
}

func (c *chaos) call(ctx context.Context, s *slot, r *life, id uint64) {
	ctx, cancel := context.WithTimeout(ctx, randtest.N(300*time.Millisecond))
	defer cancel()
	w, floor, silenced := c.witness, c.witness.floor(), s.silenced.Load()
	judge := func(a answer, err error, right func()) {
		switch {
		case errors.Is(err, replica.ErrDiverged) && !s.suspect.Load():
			w.violation("the majority serves", "%s is right, and says: %v", s.name, err)
		case errors.Is(err, replica.ErrDiverged):
			s.silenced.Store(true)
		case err == nil && a.Wrong && (silenced || !s.suspect.Load()):
			w.violation("the wrong are silent", "%s answers from a wrong state: %+v", s.name, a)
		case err == nil && !a.Wrong:
			right()
			s.answered.Add(1)
		}
	}

	result, err := r.Propose(ctx, append(binary.LittleEndian.AppendUint64(nil, id), make([]byte, 100)...))
	if judge(result, err, func() { w.proposed(id, result, floor) }); errors.Is(err, client.ErrRefused) {
		w.wasRefused(id)
	}
	var seen answer
	look := func() { seen = r.look(w, s) }
	floor = w.floor()
	err = r.Read(ctx, look)
	judge(seen, err, func() { w.saw(seen, floor) })
	if err == nil && !seen.Wrong { // A stale read may be old, but not older than that.
		floor, err = seen, r.ReadStale(look)
		judge(seen, err, func() { w.saw(seen, floor) })
	}
}

// readBehindACursor is a slow reader, which the replicas' trims must never overtake.
func (c *chaos) readBehindACursor() {
	for next := uint64(0); sleep.For(c.load, randtest.N(300*time.Millisecond)); {
		for e, err := range c.config.Log.Read(c.load, client.From(next)) {
			if lost, _ := errors.AsType[*api.Error](err); errors.Is(err, client.ErrLost) {
				next = lost.Value
			} else if err == nil && e.Position == next {
				next++
			} else if c.load.Err() == nil {
				c.witness.violation("cursors hold", "the reader at %d got position %d and %v", next, e.Position, err)
				return
			}
		}
		_ = c.config.Log.SetCursor(c.load, "audit", next)
	}
}

// expect waits for what a promise says must come. It ends the test at the first broken one.
func (c *chaos) expect(promise, what string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); !condition() && !c.Failed(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.witness.violation(promise, "this never came: %s", what)
		}
	}
	if c.Failed() {
		c.FailNow()
	}
}

func (c *chaos) awaitService(slots ...*slot) {
	c.Helper()
	for _, s := range slots {
		before := s.answered.Load()
		c.expect("service resumes", s.name+" answers", func() bool { return s.answered.Load() > before+20 })
	}
}

// awaitTrimmed waits until all that is in the log now has been trimmed, which takes two snapshots.
func (c *chaos) awaitTrimmed() {
	c.Helper()
	tail, began := c.tail(), time.Now()
	defer func() { // If none came, this tells a lack of snapshots from a trim that was not asked for, or not carried out.
		chain, _ := c.config.Log.Chain(c.ctx)
		c.Logf("waited %v for a trim past %d; the trim point is %d, the pending trim %d, and the cursors are %v",
			time.Since(began).Round(time.Millisecond), tail, chain.GetTrimPoint(), chain.GetPendingTrim(), chain.GetCursors())
	}()
	c.expect("service resumes", "a trim", func() bool {
		bounds, _ := c.config.Log.Bounds(c.ctx)
		return bounds.GetTrimPoint() > tail
	})
}

func (c *chaos) awaitHealthy() {
	c.Helper()
	c.expect("service resumes", "a healthy cluster", func() bool {
		status, _ := c.cluster.Status(c.ctx)
		return status.GetHealthy()
	})
}

func (c *chaos) others(s *slot) []*slot {
	return slices.DeleteFunc(slices.Clone(c.slots), func(other *slot) bool { return other == s })
}

func (c *chaos) withOneOfTheOtherKind(s *slot) []*slot {
	return []*slot{s, c.slots[slices.Index(c.slots, s)^1]}
}

// stop keeps replicas down until the function that it returns is called.
func (c *chaos) stop(slots ...*slot) (resume func()) {
	for _, s := range slots {
		s.down.Store(true)
		s.running.Lock()
	}
	resume = sync.OnceFunc(func() {
		for _, s := range slots {
			s.down.Store(false)
			s.running.Unlock()
		}
	})
	c.Cleanup(resume)
	return resume
}

// corrupt has a replica drop a command without a word, and try to write a snapshot at once.
func (c *chaos) corrupt(s *slot) {
	s.suspect.Store(true)
	s.faults.drop.Store(true)
	c.expect("service resumes", "a command", func() bool { return !s.faults.drop.Load() })
	if r := s.life.Load(); r != nil {
		ctx, cancel := context.WithTimeout(c.ctx, 3*c.config.ReportInterval)
		defer cancel()
		_, _ = r.Snapshot(ctx)
	}
}

// mend waits until a replica has been found out, and then does what an operator would.
func (c *chaos) mend(s *slot) {
	c.expect("the wrong are silent", s.name+" is outvoted", func() bool {
		s.looking.Lock()
		defer s.looking.Unlock()
		if r := s.life.Load(); r != nil { // A restart or a restore may have cured it first.
			_ = r.ReadStale(func() { s.faults.drop.Store(!r.ledger.Wrong && !s.silenced.Load()) })
		}
		return s.silenced.Load()
	})
	s.faults.drop.Store(false)
	c.awaitService(c.others(s)...)
	// It must stay silent through a restart, with nobody there to contradict it again.
	resumeOthers := c.stop(c.others(s)...)
	c.stop(s)()
	c.expect("service resumes", s.name+" runs", func() bool { return s.life.Load() != nil })
	time.Sleep(3 * c.config.ReportInterval)

	resume := c.stop(s)
	s.wipe.Store(true)
	s.suspect.Store(false)
	s.silenced.Store(false)
	resume()
	resumeOthers()
}

// diverge befalls a replica of each kind in turn.
func (c *chaos) diverge(s *slot) {
	for _, s := range c.withOneOfTheOtherKind(s) {
		c.corrupt(s)
		c.mend(s)
		c.awaitService(c.slots...)
	}
}

func (c *chaos) divergeAlone(s *slot) {
	resume := c.stop(c.others(s)...)
	c.corrupt(s)
	resume()
	c.mend(s)
}

// fail befalls a replica of each kind in turn, the one by an error and the other by a panic.
func (c *chaos) fail(s *slot) {
	for i, s := range c.withOneOfTheOtherKind(s) {
		before, fault := s.failures.Load(), []*atomic.Bool{&s.faults.fail, &s.faults.panic}[i]
		c.expect("the wrong are silent", s.name+" stops", func() bool {
			fault.Store(s.failures.Load() == before) // in case the replica was stopping anyway
			return s.failures.Load() > before
		})
		fault.Store(false)
	}
}

func (c *chaos) poison(s *slot) {
	position := c.append(command("poison"))
	c.expect("the wrong are silent", s.name+" names the entry", func() bool {
		failure := s.failure.Load()
		return failure != nil && failure.From == position && failure.To == position+1
	})
	c.skip(position, position+1)
	c.awaitTrimmed()
}

func (c *chaos) damageSnapshot(s *slot) {
	c.awaitTrimmed()
	resume := c.stop(c.slots...)
	paths, err := filepath.Glob(filepath.Join(c.store, "snapshot-*"))
	require.NoError(c, err)
	intact, err := os.ReadFile(paths[len(paths)-1])
	require.NoError(c, err)
	intact[c.random.IntN(len(intact))] ^= 1
	require.NoError(c, os.WriteFile(paths[len(paths)-1], intact, 0o600))
	s.wipe.Store(true)
	resume()
	c.awaitTrimmed()
}

func (c *chaos) cutOff(s *slot) {
	s.link.cut.Store(true)
	defer s.link.cut.Store(false)
	c.awaitTrimmed()
}

// reseat gives the safe nodes the majority of the metadata store's five members again. One that was
// wiped may have lost its membership to the third doomed node, and to kill those would then stop the store.
func (c *chaos) reseat() {
	var members []string
	allSafe := func() bool {
		status, _ := c.cluster.Status(c.ctx)
		members = nil
		for _, n := range status.GetNodes() {
			if n.MetadataMember {
				members = append(members, n.Name)
			}
		}
		return !slices.ContainsFunc(c.safe, func(name string) bool { return !slices.Contains(members, name) })
	}
	if c.awaitHealthy(); !allSafe() {
		c.Log("the members are", members)
		c.nodes.Kill(c.doomed[0])
		c.expect("service resumes", "a safe node in place of a member that stays away", allSafe)
		c.nodes.Restart(c.doomed[0])
		c.awaitHealthy()
	}
}

// loseEntries loses the log's end or a part of its middle, with one replica left
// behind among the lost entries, and another before them.
func (c *chaos) loseEntries(s *slot, atTail bool) {
	c.reseat()
	others := c.others(s)
	resumeEarly := c.stop(others[0])
	c.expose()
	c.awaitService(s)
	resume := c.stop(s)
	c.awaitService(others[1:]...)
	if !atTail {
		c.secure()
	}
	for _, s := range c.slots {
		if s.stored != nil {
			s.stored.crossing.Store(true)
			defer s.stored.crossing.Store(false)
		}
	}
	lost := c.lose()
	require.NotEmpty(c, lost)
	c.witness.lost = append(c.witness.lost, lost...)
	c.Log("lost so far:", c.witness.lost)
	resumeEarly()
	resume()
	c.secure()
	c.nodes.Restart(c.doomed...)
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	c.running.Go(func() { c.vouch(ctx) })
	c.awaitTrimmed()
}

// vouch plays the operator. It chooses the furthest replica once all four wait with one state. Where their
// states differ, it does so only if the replicas cannot do without it: a single replica is furthest, and a restart
// has left it without some of the commands that the next lacks. Any other wait fails the test.
func (c *chaos) vouch(ctx context.Context) {
	const keptCommands = (2 << 10) / (20 + 108 + 32) // with the entry's header, and the replica's own notes
	for sleep.For(ctx, time.Second) {
		counts := map[*slot]uint64{}
		for _, s := range c.slots {
			counts[s] = s.faults.count.Load()
		}
		ranked := slices.SortedFunc(maps.Keys(counts), func(a, b *slot) int { return cmp.Compare(counts[b], counts[a]) })
		furthest, next := ranked[0], counts[ranked[1]]
		alike := counts[furthest] == counts[ranked[len(ranked)-1]]
		if (alike || furthest.resumedAt.Load() > next+keptCommands) && replica.Vouch(ctx, c.config.Log, furthest.name) == nil {
			c.Log("vouched for", furthest.name, "with", counts[furthest], "commands, where the next has", next)
		}
	}
}

func (c *chaos) migrate(*slot) {
	require.NoError(c, c.config.Log.Migrate(c.ctx, []string{"striped", "etcd"}[c.random.IntN(2)]))
	c.awaitTrimmed()
	require.NoError(c, c.config.Log.Migrate(c.ctx, "quorum"))
}

func (c *chaos) wipeNode(*slot) {
	c.awaitHealthy()
	name := c.nodes.Names()[c.random.IntN(len(c.nodes.Names()))]
	c.nodes.Kill(name)
	require.NoError(c, os.RemoveAll(c.dirs[name]))
	c.awaitService(c.slots...)
	c.nodes.Restart(name)
	c.awaitHealthy()
}

// finish compares the replicas that ran with a new one, and audits what they hold.
func (c *chaos) finish() {
	c.endLoad()
	c.running.Wait()
	fresh := &chaosMachine{witness: c.witness, faults: new(machineFaults)}
	machines := map[string]replica.StateMachine[answer]{"fresh": fresh}
	for _, s := range c.slots {
		if s.stored != nil {
			machines[s.name] = s.stored
		}
	}
	var replicas []*replica.Replica[answer]
	for name, machine := range machines {
		config := c.config
		config.Name = name
		r, err := replica.Start(c.ctx, machine, config)
		require.NoError(c, err)
		defer r.Close()
		replicas = append(replicas, r)
	}
	c.expect("replicas agree", "equal checksums", func() bool {
		first := replicas[0].Status()
		return !slices.ContainsFunc(replicas, func(r *replica.Replica[answer]) bool {
			return r.Sync(c.ctx) != nil || r.Status().Checksum != first.Checksum
		})
	})
	for _, r := range replicas {
		r.Close()
	}
	assert.False(c, fresh.Wrong)
	c.witness.saw(fresh.answer, c.witness.floor())
	c.witness.audit(fresh.IDs)
	c.Logf("%d commands, %d distinct states shown", fresh.Count, len(c.witness.sums))
}

// shareStore has the other database try to snapshot, after which a replica needs the store to start.
func (c *chaos) shareStore(s *slot) {
	c.awaitTrimmed()
	resume := c.stop(c.slots...)
	_, err := c.stranger.Propose(c.ctx, []byte("add"))
	require.NoError(c, err)
	if _, err := c.stranger.Snapshot(c.ctx); !errors.Is(err, replica.ErrWrongSnapshot) {
		c.witness.violation("service resumes", "another database's snapshot in this one's store gave: %v", err)
	}
	s.wipe.Store(true)
	resume()
	c.awaitTrimmed()
}
