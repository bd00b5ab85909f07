package vouch

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// a moves to a copy of its disk while c is down. The old machine then boots twice beside c alone.
func TestACopyIsRefutedOnlyByWorkThatItsOldMachineHasDone(t *testing.T) {
	for name, c := range map[string]struct{ copiedEarly, writes, unmoved bool }{
		"intact":                            {},
		"copied before the last work":       {copiedEarly: true},
		"the old machine writes":            {writes: true},
		"a disk goes back that never moved": {unmoved: true},
	} {
		w := newWorld("a", "b", "c")
		w.kill("b", "c")
		copied := w.nodes["a"].disk
		if c.copiedEarly {
			w.run(1)
		}
		w.start("c")
		for range 2 {
			old := w.nodes["a"]
			old.state = NewState("a", old.disk.id, w.newID(), old.disk.record)
			old.state.SetNodes(w.names)
			old.state.BeginIdle()
			w.run(2)
			if c.writes {
				old.state.Act()
			}
			w.run(2)
		}

		heard := w.nodes["c"].disk.record.Counters()["a"]
		assert.Equal(t, c.copiedEarly || c.writes, copied.record.LacksWork(copied.id, heard), name)

		w.start("b")
		for range 2 {
			w.restartFrom("a", copied)
			w.nodes["a"].state.moved = !c.unmoved
			w.run(long)
			assert.Equal(t, name != "intact", w.verdict("a").Refuted, name)
			copied = w.nodes["a"].disk
		}
	}
}
