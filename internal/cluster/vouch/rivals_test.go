package vouch

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

func (w *world) restore(names ...string) {
	id := w.newID()
	for _, name := range names {
		m := w.nodes[name]
		m.state = NewState(name, m.disk.id, w.newID(), m.disk.record)
		m.state.Restored(id)
		m.state.BeginIdle()
		m.state.SetNodes(w.names)
		m.save()
	}
}

// rehearse returns a disk of a restore on copies of all the disks. The live ones go on afterwards.
func (w *world) rehearse(name string) image {
	copies := map[string]image{}
	for name, m := range w.nodes {
		copies[name] = m.disk
	}
	w.restore(w.names...)
	w.run(3)
	rehearsed := w.nodes[name].disk
	for name, disk := range copies {
		w.restartFrom(name, disk)
	}
	w.run(3)
	return rehearsed
}

func TestRivalsAreRefutedOnlyWhileTheyAreTogether(t *testing.T) {
	w := newWorld("a", "b", "c")
	rehearsed := w.rehearse("c")
	live := w.nodes["c"].disk
	w.nodes["c"].disk = rehearsed
	w.restore(w.names...)
	w.run(long)
	for _, name := range w.names {
		w.nodes[name].state.VouchByHand()
		require.True(t, w.verdict(name).Refuted, name)
		require.NotEmpty(t, w.nodes[name].state.Rival(), name)
	}

	w.nodes["c"].disk = live
	w.restore(w.names...)
	w.run(long)
	for _, name := range w.names {
		require.Equal(t, vouched, w.verdict(name), name)
	}
}

// The others have met the live c since their restore, so only the rehearsal's c knows to show its history.
func TestARivalThatComesLateRefutesNobodyForGood(t *testing.T) {
	w := newWorld("a", "b", "c")
	rehearsed := w.rehearse("c")
	w.restore(w.names...)
	w.run(3)
	w.nodes["c"].disk = rehearsed
	w.restore("c")
	w.run(long)
	require.Equal(t, "c", w.nodes["a"].state.Rival())

	w.kill("c")
	w.start("a", "b")
	w.run(long)
	require.True(t, w.nodes["a"].state.Compared([]string{"b"}))
}

func TestOlderDisksAreRefutedForGoodInARestore(t *testing.T) {
	w := newWorld("a", "b", "c")
	a := w.nodes["a"].disk
	w.run(3)
	b := w.nodes["b"].disk
	w.restore(w.names...)
	w.run(3)
	w.nodes["a"].disk, w.nodes["b"].disk = a, b
	w.restore(w.names...)
	w.run(long)
	for _, name := range []string{"a", "b"} {
		require.True(t, w.nodes[name].state.lasting, name)
	}
	require.False(t, w.verdict("c").Refuted)
}

// b was an older copy in the restore, and has long had a new identity. What its old disk lacked says nothing about a's.
func TestADiskThatGoesBackToARestoreIsNoRivalOfOneThatWasOlderThen(t *testing.T) {
	w := newWorld("a", "b")
	older := w.nodes["b"].disk
	w.run(3)
	w.nodes["b"].disk = older
	w.restore(w.names...)
	restored := w.nodes["a"].disk
	w.restartFrom("b", image{w.newID(), w.nodes["b"].disk.record})
	w.run(3)
	w.restartFrom("a", restored)
	w.run(long)
	require.True(t, w.nodes["a"].state.lasting)
}

// d has an empty disk, so it has nothing by which to know the other c for a rival. It then takes part in the next restore.
func TestANewMachineKeepsNoCountOfARival(t *testing.T) {
	restoreBesideARivalAndThenWithout(t, func(*world) {})
	restoreBesideARivalAndThenWithout(t, func(w *world) {
		w.kill("a", "b")
		w.run(2)
		w.start("a", "b")
	})
}

// c speaks to d before it has met a node that shows it for a rival.
func TestANewMachineKeepsNoCountOfARivalThatItHeardBeforeItsOwnRestart(t *testing.T) {
	if knownbug.Open(t, "rehearsal-refutes-live-disks", "Should be false") {
		return
	}
	restoreBesideARivalAndThenWithout(t, func(w *world) {
		w.kill("a", "b")
		w.run(2)
		w.start("a", "b", "d")
	})
}

func restoreBesideARivalAndThenWithout(t *testing.T, first func(*world)) {
	w := newWorld("a", "b", "c", "d")
	rehearsed := w.rehearse("c")
	live := w.nodes["c"].disk
	w.nodes["c"].disk, w.nodes["d"].disk = rehearsed, image{id: w.newID()}
	w.restore(w.names...)
	first(w)
	w.run(long)

	w.nodes["c"].disk = live
	w.restore(w.names...)
	w.run(long)
	for _, name := range w.names {
		assert.False(t, w.verdict(name).Refuted, name)
	}
}

// The operator may yet choose the rival's history, and d may then be the only witness of what c wrote.
func TestANewMachineKeepsTheCountOfARivalThatHasWritten(t *testing.T) {
	w := newWorld("a", "b", "c", "d")
	w.nodes["c"].disk, w.nodes["d"].disk = w.rehearse("c"), image{id: w.newID()}
	w.restore(w.names...)
	w.nodes["c"].state.wrote = func() bool { return true }
	w.run(long)
	require.NotEmpty(t, w.nodes["c"].state.Rival())
	require.NotEmpty(t, w.nodes["d"].disk.record.Heard["c"])
}

// a was found to be an older copy before the restore's founding.
func TestADiskThatIsRenewedForARestoreStillFindsItsRival(t *testing.T) {
	w := newWorld("a", "c")
	w.nodes["c"].disk = w.rehearse("c")
	w.nodes["a"].disk.id = w.newID()
	w.restore(w.names...)
	w.run(long)
	require.Equal(t, "a", w.nodes["c"].state.Rival())
}

func TestANewMachineKeepsTheCountOfARivalsEarlierIncarnation(t *testing.T) {
	w := newWorld("a", "b", "c", "d")
	w.nodes["c"].disk, w.nodes["d"].disk = w.rehearse("c"), image{id: w.newID()}
	w.restore(w.names...)
	w.kill("a", "b")
	w.run(2)
	w.start("a", "b", "c")
	w.run(long)
	require.NotEmpty(t, w.nodes["c"].state.Rival())
	require.NotEmpty(t, w.nodes["d"].disk.record.Heard["c"])
}
