//go:build !race

// A restore that left a machine out lasts until that machine has been retired, which may be never. The scrub must not wait for it.

package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDamageIsScrubbedAfterARestoreThatLeftAMachineOut(t *testing.T) {
	t.Parallel()
	c := start(t, five("--scrub-every", "1s", "--repair-after", "1s"))
	c.awaitAllHealthy(t)
	layout := on("n1", "n2", "n3")
	log := c.createLog(t, "orders", layout)
	want := grow(t, log, grow(t, log, nil, layout), layout)
	requireAppend(t, log, "in the open segment", len(want))
	c.awaitAllHealthy(t)

	c.restore(t, c.Nodes()[:4])
	cmd := command{t: t, endpoints: c.Endpoints()[:4]}
	requireAppend(t, dial(t, cmd.endpoints).Log("orders"), "after the restore", len(want)+1)
	cmd.ok("log", "confirm", "orders")
	cmd.ok("status", "--wait", "--timeout", testTimeout.String())

	files := slices.DeleteFunc(copies(t, c.Node("n2")), func(file string) bool { return find(file, want[0]) < 0 })
	require.Len(t, files, 1)
	require.True(t, damage(t, files[0]))
	for deadline := time.Now().Add(20 * time.Second); find(files[0], want[0]) < 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the damage is still there after 20 periods of the scrub, and status says healthy=%v", cmd.json("status")["healthy"])
		}
	}
}
