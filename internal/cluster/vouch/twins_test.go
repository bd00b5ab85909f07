package vouch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// moveFrozen starts a node on a copy of its disk, and returns the old machine, which has not noticed.
func (w *world) moveFrozen(name string) (old *machine) {
	old = w.nodes[name]
	w.nodes[name] = &machine{disk: old.disk}
	w.start(name)
	w.nodes[name].state.moves = []Move{{Incarnation: old.state.own.current().Incarnation}}
	return old
}

// talk has a machine count once more, and ask another.
func talk(from, to *machine) {
	from.save()
	from.state.Hear(to.state.name, to.state.Answer(from.state.name, from.state.Ask(to.state.name)))
}

// The old machines of a and b wake, count on, and witness each other.
func TestOldMachinesThatWakeRefuteNoReplacementThatTheOthersKnow(t *testing.T) {
	w := newWorld("a", "b", "c", "d", "e")
	oldA, oldB := w.moveFrozen("a"), w.moveFrozen("b")
	w.run(2)
	talk(oldA, oldB)
	talk(oldB, oldA)
	w.nodes["c"].state.Hear("b", oldB.state.Answer("c", &Message{Wants: []string{"a"}}))
	talk(oldA, w.nodes["d"])
	w.run(3)
	require.Equal(t, vouched, w.verdict("a"))
	require.Equal(t, vouched, w.verdict("b"))
	require.True(t, oldA.state.Verdict(abc).Refuted)
}

// e has missed the move, and hears the old machine count on.
func TestAReplacementThatItsWitnessesHaveProvenOutlastsItsOldMachinesCounts(t *testing.T) {
	for _, proven := range []bool{false, true} {
		w := newWorld("a", "b", "c", "d", "e")
		w.cut["e"] = true
		old := w.moveFrozen("a")
		if w.run(2); proven {
			w.nodes["a"].state.proven = []uint64{old.state.own.current().Incarnation}
		}
		talk(old, w.nodes["e"])
		w.cut["e"] = false
		w.run(3)
		require.Equal(t, !proven, w.verdict("a").Refuted)
		if proven {
			require.Len(t, w.nodes["e"].state.heard["a"], 1, "the witness passes the count on no more")
		}
	}
}

// The old machine wakes after b has heard its replacement, and before c has.
func TestOneOfTwoIntactCopiesOfADiskKeepsItsIdentity(t *testing.T) {
	if knownbug.Open(t, "twins-refute-each-other", "both copies are refuted") {
		return
	}
	w := newWorld("a", "b", "c")
	old := w.moveFrozen("a")
	talk(w.nodes["a"], w.nodes["b"])
	talk(old, w.nodes["c"])
	talk(old, w.nodes["b"])
	w.run(2)
	require.False(t, w.verdict("a").Refuted && old.state.Verdict(abc).Refuted, "both copies are refuted")
}
