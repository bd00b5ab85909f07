package vouch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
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
	require.True(t, a.state.onlyArrivalsKeep(a.state.witnesses))
	require.True(t, witnessed(map[string]receipt{"b": old, "c": old}))
	require.True(t, witnessed(map[string]receipt{"b": old, "d": moved}), "b or c refutes every earlier copy")
	require.False(t, witnessed(map[string]receipt{"b": old, "d": old}), "a copy would ask the new d")

	record("third")
	require.True(t, witnessed(map[string]receipt{"b": old, "d": {Address: "third", ByHand: true}}))
}

// After a restore at new addresses, a node gives up its inherited witnesses while the store is small,
// and soon chooses them again. They are all arrivals, so the first of those changes can never finish.
func TestANodeWhoseFormerWitnessesHaveAllMovedIsStranded(t *testing.T) {
	looptest.Run(t, func(task *loop.Task) {
		network, all := rpctest.New(task.Loop), Witnesses{"b": 2, "c": 3, "d": 4, "e": 5}
		before, after := map[string]string{}, map[string]string{}
		for name, disk := range all {
			before[name], after[name] = "old", "new"
			keepMethod.Handle(network.Join(name), func(_ string, _ *keepRequest, reply func(*receipt, error)) {
				reply(&receipt{Disk: disk, Address: "new"}, nil)
			})
		}
		var (
			chosen    Witnesses
			addresses = before
			stranded  bool
		)
		w, err := Start(task, network.Join("a"), Config{
			Disk: 1, Incarnation: 2,
			Found:     Record{Own: []Counter{{Disk: 1, Incarnation: 1, Count: 1}}, Witnesses: map[uint64]Witnesses{1: all}}.Encode(),
			Save:      func([]byte) error { return nil },
			Witnesses: func() Witnesses { return chosen },
			Addresses: func() map[string]string { return addresses },
			Stranded:  func() { stranded = true },
		})
		require.NoError(t, err)
		w.SetNodes([]string{"a", "b", "c", "d", "e"})
		addresses = after
		task.Sleep(2 * Tick)
		chosen = all
		task.Sleep(2 * timeoutTicks * Tick)
		require.False(t, w.Settled())
		require.True(t, stranded)
	})
}
