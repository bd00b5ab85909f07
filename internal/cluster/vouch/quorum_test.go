package vouch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func (w *world) witnesses(names ...string) Witnesses {
	witnesses := Witnesses{}
	for _, name := range names {
		witnesses[name] = w.nodes[name].disk.id
	}
	return witnesses
}

// keep has a count once more, and some nodes keep that count, which it returns.
func (w *world) keep(names ...string) uint64 {
	a := w.nodes["a"]
	a.save()
	counter := a.state.own.current()
	for _, name := range names {
		m := w.nodes[name]
		m.state.absorb("a", map[string]reports{"a": {counter}})
		m.save()
		a.state.Kept(name, m.state.identity(), counter.Count)
	}
	return counter.Count
}

// fiveNodes returns a world in which a has the others for witnesses, and a's run.
func fiveNodes() (*world, uint64) {
	w := newWorld("a", "b", "c", "d", "e")
	a := w.nodes["a"].state
	a.SetWitnesses(w.witnesses("b", "c", "d", "e"))
	w.run(1)
	return w, a.own.current().Incarnation
}

func TestAllButOneWitnessProveARun(t *testing.T) {
	w, incarnation := fiveNodes()
	w.kill("b", "c")
	w.start("a")
	w.run(1)
	require.False(t, w.nodes["a"].state.Proven(incarnation), "b and c may know better")

	// The next incarnation cannot choose others to speak for that one.
	w.nodes["a"].state.SetWitnesses(w.witnesses("b", "d", "e"))
	w.run(1)
	w.start("a")
	w.run(1)
	require.False(t, w.nodes["a"].state.Proven(incarnation))

	intact := w.nodes["c"].disk
	w.restartFrom("c", image{id: w.newID()})
	w.run(1)
	require.False(t, w.nodes["a"].state.Proven(incarnation), "c has forgotten")

	w.restartFrom("c", intact)
	w.run(2)
	require.True(t, w.nodes["a"].state.Proven(incarnation))
	w.kill("c", "d", "e")
	w.start("a")
	require.True(t, w.nodes["a"].state.Proven(incarnation), "what has been proven stays so")
}

// All lose power, and b for good. A supervisor restarts a over and over, before the rest are back and after.
func TestNoNumberOfRestartsKeepsWitnessesFromProvingARun(t *testing.T) {
	w, incarnation := fiveNodes()
	w.kill("b", "c", "d", "e")
	for range 2 {
		for range 2 * keptIncarnations {
			w.start("a")
		}
		w.start("c", "d", "e")
		w.run(1)
		require.True(t, w.nodes["a"].state.Proven(incarnation))
		w.nodes["a"].save()
	}
}

func TestFormerWitnessesStayInForceUntilTwoKeepALaterCount(t *testing.T) {
	w, _ := fiveNodes()
	a := w.nodes["a"].state
	require.False(t, a.Witnessed(w.keep("b")))
	require.True(t, a.Witnessed(w.keep("b", "c")))

	a.SetWitnesses(nil)
	require.False(t, a.Witnessed(w.keep("b")), "a copy of the disk from before would ask c, d and e")
	a.SetWitnesses(w.witnesses("b", "c", "d"))
	a.SetWitnesses(nil)
	require.False(t, a.Witnessed(w.keep("b")), "a second change must not hide the first")
	w.keep("e")
	require.True(t, a.Witnessed(w.keep()))
}

func TestOnlyADiskFromAfterASealAnswersForTheCopyAlone(t *testing.T) {
	w, incarnation := fiveNodes()
	a := w.nodes["a"]
	before := a.disk
	a.state.NoteSealed([]uint64{7})
	a.state.SetWitnesses(nil)
	w.keep("b", "c")
	w.kill("b", "c", "d", "e")
	for range 2 {
		w.start("a")
		require.True(t, w.nodes["a"].state.HadSealed(incarnation, 7))
		require.False(t, w.nodes["a"].state.HadSealed(incarnation, 8), "the incarnation may have gone on with another copy")
	}

	w.restartFrom("a", before)
	require.False(t, w.nodes["a"].state.HadSealed(incarnation, 7))
}

func TestOnlyTheLastIncarnationBeforeARestoreProvesADiskForIt(t *testing.T) {
	w, _ := fiveNodes()
	w.kill("e")
	w.restore(w.names[:4]...)
	w.nodes["a"].state.SetWitnesses(nil) // The new store has three members.
	w.run(1)
	w.start("a")
	w.run(1)
	require.False(t, w.nodes["a"].state.Intact(w.names))
	require.True(t, w.nodes["a"].state.ProvenUpToRestore())

	w.restore(w.names[:4]...)
	w.run(1)
	require.False(t, w.nodes["a"].state.ProvenUpToRestore(), "the logs may have gone on without witnesses")
}
