package vouch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The witnesses of a are b, c, d and e, each first at the address "old".
func TestADiskReliesOnAWitnessOnlyWhereEveryCopyOfItWouldAsk(t *testing.T) {
	w, _ := fiveNodes()
	a := w.nodes["a"]
	record := func(d string) {
		a.state.noteAddresses(map[string]string{"b": "old", "c": "old", "d": d, "e": "old"})
	}
	witnessed := func(from map[string]receipt) bool {
		a.save()
		count := a.state.own.current().Count
		for name, r := range from {
			r.Disk = w.nodes[name].disk.id
			a.state.takeReceipt(name, &r, count)
		}
		return a.state.Witnessed(count)
	}
	old, moved := receipt{Address: "old"}, receipt{Address: "new"}

	record("old")
	require.True(t, witnessed(map[string]receipt{"b": old, "d": old}))
	require.False(t, witnessed(map[string]receipt{"b": old, "d": moved}), "a copy would ask the old d")

	record("new")
	require.False(t, witnessed(map[string]receipt{"b": old, "d": moved}), "an earlier copy would ask the old d")
	require.True(t, a.state.onlyArrivalsKeep())
	require.True(t, witnessed(map[string]receipt{"b": old, "c": old}))
	require.True(t, witnessed(map[string]receipt{"b": old, "d": moved}), "b or c refutes every earlier copy")
	require.False(t, witnessed(map[string]receipt{"b": old, "d": old}), "a copy would ask the new d")

	record("third")
	require.True(t, witnessed(map[string]receipt{"b": old, "d": {Address: "third", ByHand: true}}))
}
