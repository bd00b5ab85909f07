package vouch

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/rpc/rpctest"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestNoGroupVouchesForTheIncarnationThatAMoveLeftBehind(t *testing.T) {
	w := newWorld("a", "b", "c")
	earlier := w.nodes["a"].state.own.current().Incarnation
	w.start("a")
	left := w.nodes["a"].state.own.current().Incarnation
	w.start("a")
	a := w.nodes["a"].state
	a.moves = []Move{{Incarnation: left}}
	w.run(1)
	require.True(t, a.Unrefuted(earlier, abc))
	require.False(t, a.Unrefuted(left, abc))
	a.VouchByHand()
	require.True(t, a.Unrefuted(left, abc))
}

func TestADiskThatMovesOftenStillKnowsOfItsFirstMove(t *testing.T) {
	w := newWorld("a", "b", "c")
	first := w.nodes["a"].state.own.current().Incarnation
	var moves []Move
	for range 2 * keptAddresses {
		moves = WithMove(moves, Move{Incarnation: w.nodes["a"].state.own.current().Incarnation})
		w.start("a")
	}
	a := w.nodes["a"].state
	a.moves = moves
	w.run(1)
	require.False(t, a.Unrefuted(first, abc))
}

// The disk of a is copied while its first incarnation runs, and the copy starts at a new address.
func TestWitnessesVouchForAMovedDiskOnlyOnceTheOldMachineCannotServe(t *testing.T) {
	recorded := map[string]string{"a": "a:1", "b": "b:1", "c": "c:1", "d": "d:1", "e": "e:1"}
	for name, c := range map[string]struct {
		running map[string]string
		proven  bool
	}{
		"one witness is away":            {map[string]string{"b": "b:1", "c": "c:1", "d": "d:1"}, true},
		"one has moved":                  {map[string]string{"b": "b:1", "c": "c:1", "d": "d:1", "e": "e:2"}, true},
		"one is away, and one has moved": {map[string]string{"b": "b:1", "c": "c:1", "d": "d:2"}, false},
		"two have moved, and all answer": {map[string]string{"b": "b:1", "c": "c:1", "d": "d:2", "e": "e:2"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			looptest.Run(t, func(task *loop.Task) {
				network, disks := rpctest.New(task.Loop), Witnesses{"b": 2, "c": 3, "d": 4, "e": 5}
				start := func(name string, config Config) *Witness {
					config.Save, config.Refuted = func([]byte) error { return nil }, func(string) {}
					w, err := Start(task, network.Join(name), config)
					require.NoError(t, err)
					w.SetNodes(slices.Sorted(maps.Keys(recorded)))
					return w
				}
				for _, name := range slices.Sorted(maps.Keys(c.running)) {
					start(name, Config{Disk: disks[name], Incarnation: disks[name], Address: c.running[name]})
				}
				old := Counter{Disk: 1, Incarnation: 1, Count: 7}
				found := Record{Own: []Counter{old}, Witnesses: map[uint64]Witnesses{1: disks}}
				a := start("a", Config{Disk: 1, Incarnation: 9, Address: "a:2", Found: found.Encode(), Moves: []Move{{1, recorded}}})
				task.Sleep(4 * timeoutTicks * Tick)
				require.Equal(t, c.proven, a.Vouched(1, 0))

				old.Count++
				_, err := keepMethod.Call(task, a.Endpoint, "b", &keepRequest{old, true}, timeoutTicks*Tick)
				require.ErrorContains(t, err, errReplaced.Error())
			})
		})
	}
}
