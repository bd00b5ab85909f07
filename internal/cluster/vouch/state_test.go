package vouch

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A world is states that a test starts, kills and cuts off, a tick at a time.
type world struct {
	names []string
	nodes map[string]*machine
	cut   map[string]bool
	ids   uint64
}

type machine struct {
	disk  image
	state *State // nil while it is down
}

// An image is a disk at one moment.
type image struct {
	id     uint64
	record Record
}

var abc = Group{Members: []string{"a", "b", "c"}, Majority: 2}

// newWorld returns nodes that have been running together for a while.
func newWorld(names ...string) *world {
	w := &world{names: names, nodes: map[string]*machine{}, cut: map[string]bool{}}
	for _, name := range names {
		w.nodes[name] = &machine{disk: image{id: w.newID()}}
	}
	w.start(names...)
	w.run(3)
	return w
}

func (w *world) newID() uint64 { w.ids++; return w.ids }

func (w *world) start(names ...string) {
	for _, name := range names {
		m := w.nodes[name]
		m.state = NewState(name, m.disk.id, w.newID(), m.disk.record)
		m.state.SetNodes(w.names)
		m.save()
	}
}

func (w *world) kill(names ...string) {
	for _, name := range names {
		w.nodes[name].state = nil
	}
}

func (w *world) restartFrom(name string, old image) {
	w.nodes[name].disk = old
	w.start(name)
}

func (m *machine) save() {
	m.disk.record = m.state.Record()
	m.state.Saved(m.disk.record)
}

func (w *world) up(name string) bool { return w.nodes[name].state != nil }

func (w *world) linked(a, b string) bool { return w.up(a) && w.up(b) && !w.cut[a] && !w.cut[b] }

func (w *world) run(ticks int) {
	for range ticks {
		running := slices.DeleteFunc(slices.Clone(w.names), func(name string) bool { return !w.up(name) })
		for _, name := range running {
			w.nodes[name].state.Tick(1)
			w.nodes[name].save()
		}
		for _, from := range running {
			l := w.nodes[from].state
			for _, to := range l.nodes {
				if w.linked(from, to) {
					l.Hear(to, w.nodes[to].state.Answer(from, l.Ask(to)))
				} else {
					l.Unanswered(to)
				}
			}
		}
	}
}

func (w *world) verdict(name string) Verdict { return w.nodes[name].state.Verdict(abc) }

// long outlasts a witness's timeout.
const long = timeoutTicks + 2

var vouched = Verdict{Vouched: true}

func waits(t *testing.T, v Verdict) {
	t.Helper()
	require.False(t, v.Vouched || v.Refuted, "%+v", v)
}

// a and c hold the same bytes as if c had been down while a and b went on, and a's disk had then gone back.
func TestPowerCutWithOneMachineLost(t *testing.T) {
	for _, c := range []struct {
		away   string
		inTurn bool
	}{{"", false}, {"a", false}, {"", true}, {"a", true}} {
		w := newWorld("a", "b", "c")
		w.cut[c.away] = true
		w.run(long)
		w.kill("a", "b", "c")
		clear(w.cut)
		if c.inTurn {
			w.start("c")
			w.run(long)
			waits(t, w.verdict("c"))
			w.start("a")
		} else {
			w.start("a", "c")
		}
		w.run(long)
		for _, name := range []string{"a", "c"} {
			waits(t, w.verdict(name))
			require.Contains(t, w.verdict(name).Why, "word from b")
		}

		w.nodes["c"].state.VouchByHand()
		require.Equal(t, vouched, w.verdict("c"))
		w.start("b")
		w.run(1)
		require.Equal(t, vouched, w.verdict("a"))
	}
}

func TestTheOnlyReplicaWaitsForEveryNode(t *testing.T) {
	w, alone := newWorld("a", "b", "c"), Group{Members: []string{"a"}, Majority: 1}
	incarnation := w.nodes["a"].state.own.current().Incarnation
	w.kill("b")
	w.start("a")
	w.run(long)
	require.False(t, w.nodes["a"].state.Unrefuted(incarnation, alone), "b may have heard more")
	w.start("b")
	w.run(1)
	require.True(t, w.nodes["a"].state.Unrefuted(incarnation, alone))
	require.False(t, w.nodes["a"].state.Unrefuted(w.newID(), alone), "the disk is from before that incarnation")
}

func TestWitnessThatWasCutOffSaysWait(t *testing.T) {
	for _, restarts := range [][]string{nil, {"c"}, {"a"}, {"a", "c"}} {
		t.Run(fmt.Sprint("then restart ", restarts), func(t *testing.T) {
			w := newWorld("a", "b", "c")
			w.cut["c"] = true
			old := w.nodes["a"].disk
			w.run(long)
			w.cut = map[string]bool{"b": true}
			w.restartFrom("a", old)
			w.run(long)
			w.start(restarts...)
			w.run(10 * long) // far past the count that was lost
			waits(t, w.verdict("a"))
			require.Contains(t, w.verdict("a").Why, "word from b")

			clear(w.cut)
			w.run(1)
			require.True(t, w.verdict("a").Refuted)
		})
	}
}

func TestRestartsDoNotCrowdOutTheEvidence(t *testing.T) {
	w := newWorld("a", "b", "c")
	w.cut["c"] = true
	old := w.nodes["a"].disk
	w.run(long)
	w.cut = map[string]bool{"b": true}
	w.restartFrom("a", old)
	for range 5 * keptIncarnations { // by a supervisor that wonders why it is held back
		w.run(1)
		w.start("a")
	}
	clear(w.cut)
	w.run(1)
	require.True(t, w.verdict("a").Refuted, "%+v", w.verdict("a"))
}

func TestRunningWitnessSaysWaitHoweverShortTheCut(t *testing.T) {
	w := newWorld("a", "b", "c")
	w.cut["b"] = true
	w.start("a")
	w.run(1)
	waits(t, w.verdict("a"))

	w.nodes["a"].state.VouchByHand()
	require.Equal(t, vouched, w.verdict("a"))
}

func TestWitnessPassesOnWhatItHeardFromTheLostMachine(t *testing.T) {
	w := newWorld("a", "b", "c")
	old := w.nodes["a"].disk
	a, b, c := w.nodes["a"], w.nodes["b"].state, w.nodes["c"]
	for range long { // Only a and c cannot hear each other.
		a.save()
		b.Answer("a", a.state.Ask("b"))
		c.state.Tick(1)
		c.state.Hear("b", b.Answer("c", c.state.Ask("b")))
		c.save()
	}
	w.kill("b")
	w.start("c")
	w.restartFrom("a", old)
	w.run(1)
	require.True(t, w.verdict("a").Refuted)
}

func TestNodeThatStaysAwayHoldsUpOnlyItsOwnGroups(t *testing.T) {
	w := newWorld("a", "b", "c", "d")
	w.kill("d")
	w.run(long)
	w.start("a")
	w.run(1)
	require.Equal(t, vouched, w.verdict("a"))
	waits(t, w.nodes["a"].state.Verdict(Group{Members: []string{"a", "b", "d"}, Majority: 2}))
}

func TestOutsiderRefutesWhatTheGroupMissed(t *testing.T) {
	w := newWorld("a", "b", "c", "d")
	w.kill("c")
	old := w.nodes["a"].disk
	w.run(1)
	w.kill("b")
	w.start("c")
	w.restartFrom("a", old)
	a := w.nodes["a"].state
	a.Hear("c", w.nodes["c"].state.Answer("a", a.Ask("c")))
	a.Unanswered("b")
	waits(t, w.verdict("a"))
	w.run(1)
	require.True(t, w.verdict("a").Refuted)
}

func TestRefutedDiskStaysRefuted(t *testing.T) {
	w := newWorld("a", "b", "c")
	w.cut["c"] = true
	old := w.nodes["a"].disk
	w.run(long)
	w.restartFrom("a", old)
	w.run(2)
	require.True(t, w.verdict("a").Refuted)

	w.kill("b")
	clear(w.cut)
	for identity := range 100 {
		w.nodes["a"].disk.id = w.newID()
		for range max(1, 2*keptIncarnations*count(identity < 8)) {
			w.start("a")
			w.run(2)
		}
	}
	w.restartFrom("a", old)
	w.run(1)
	require.True(t, w.verdict("a").Refuted, "c never met b, but has been told")
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

// The one witness that knows better hears of many later incarnations before it meets the disk.
func TestHearsayDoesNotCrowdOutTheEvidence(t *testing.T) {
	w := newWorld("a", "b", "c")
	w.cut["c"] = true
	old := w.nodes["a"].disk
	w.run(long)
	w.restartFrom("a", old)
	b := w.nodes["b"].state
	for range 5 * keptIncarnations {
		w.start("a")
		b.Answer("a", w.nodes["a"].state.Ask("b")) // Its answers are lost.
	}
	w.run(1)
	require.True(t, w.verdict("a").Refuted)
}

func TestRestartsLeaveNoTraceOnceEveryNodeHasAnswered(t *testing.T) {
	w := newWorld("a", "b", "c")
	w.cut["c"] = true
	for range 5 * keptIncarnations {
		w.start("a")
		w.run(1)
	}
	require.Len(t, w.nodes["b"].state.heard["a"], 1)
	clear(w.cut)
	w.run(2)
	w.start("a")
	w.run(2)
	require.Equal(t, vouched, w.verdict("a"))
	require.Len(t, w.nodes["a"].disk.record.Own, keptIncarnations)
	for _, m := range w.nodes {
		require.Len(t, m.disk.record.Heard["a"], 1)
	}
}

var seeds = flag.Uint64("seeds", 1500, "how many scenarios to judge by the twin")

// The twin knows everything: whether a's disk has lost ticks of its work with b or c. It allows no wrong vouch.
func TestAgainstATwinThatKnowsEverything(t *testing.T) {
	var refuted, rightlyVouched int
	for seed := range *seeds {
		rng, w := rand.New(rand.NewPCG(seed, 0)), newWorld("a", "b", "c")
		var (
			old          *image
			worked, lost bool
			scenario     []string
		)
		for range 14 {
			name, step := w.names[rng.IntN(3)], rng.IntN(5)
			scenario = append(scenario, []string{"kill " + name, "start " + name, "cut or heal " + name, "copy or put back a", "heal"}[step])
			switch step {
			case 0:
				w.kill(name)
			case 1:
				w.start(name)
			case 2:
				w.cut[name] = !w.cut[name]
			case 3:
				if old == nil {
					old = new(w.nodes["a"].disk)
				} else if !lost {
					w.restartFrom("a", *old)
					lost = worked
				}
			case 4:
				clear(w.cut)
			}
			if rng.IntN(3) == 0 {
				continue // Several faults land in one tick.
			}
			w.run(long)
			scenario = append(scenario, "run;")
			if !w.up("a") {
				continue
			}
			switch v := w.verdict("a"); {
			case v.Refuted:
				require.NotNil(t, old, "an intact disk is refuted: %q", scenario)
				refuted++
				w.nodes["a"].disk.id, lost = w.newID(), false
				w.start("a")
			case v.Vouched:
				require.False(t, lost, "an older disk is vouched for: %q", scenario)
				worked = worked || old != nil && old.id == w.nodes["a"].disk.id && (w.linked("a", "b") || w.linked("a", "c"))
				rightlyVouched++
			default:
				require.False(t, w.linked("a", "b") && w.linked("a", "c"), "it waits with everyone there: %q", scenario)
			}
		}
	}
	t.Logf("%d refuted, %d vouched", refuted, rightlyVouched)
	require.Positive(t, min(refuted, rightlyVouched))
}

func TestFileSurvivesATornWrite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "counter")
	reopen := func(want string, saves ...string) {
		f, found, err := OpenFile(path)
		require.NoError(t, err)
		require.Equal(t, want, string(found))
		for _, contents := range saves {
			require.NoError(t, f.Save([]byte(contents)))
		}
		require.NoError(t, f.Close())
	}
	reopen("", "the first", "second", "third")
	reopen("third")
	require.NoError(t, os.Truncate(path+".1", slotHeader+2))
	reopen("second", "fourth")
	reopen("fourth")
}
