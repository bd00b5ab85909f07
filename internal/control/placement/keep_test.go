package placement

import (
	"testing"

	"github.com/switchyard-log/switchyard/loglet"
)

func TestAReplicaIsKeptOnlyWhereItDoesAsWell(t *testing.T) {
	for name, test := range map[string]struct {
		change func(kept *Candidate)
		want   string
	}{
		"it is as good":                 {func(*Candidate) {}, "kept"},
		"it has a little less room":     {func(c *Candidate) { c.Free = 85 }, "kept"},
		"it has much less room":         {func(c *Candidate) { c.Free = 75 }, "drawn"},
		"it has been slow":              {func(c *Candidate) { c.Health = Distrusted }, "drawn"},
		"it is in the sequencer's zone": {func(c *Candidate) { c.Zone = "a" }, "drawn"},
	} {
		nodes := []Candidate{
			{Member: loglet.Member{Node: "sequencer"}, Zone: "a", Free: 100},
			{Member: loglet.Member{Node: "drawn"}, Zone: "b", Free: 100},
			{Member: loglet.Member{Node: "stays"}, Zone: "c", Free: 100},
			{Member: loglet.Member{Node: "kept"}, Zone: "d", Free: 100},
		}
		test.change(&nodes[3])
		KeepReplicas(nodes, 3, []string{"stays", "kept"})
		if nodes[0].Node != "sequencer" || nodes[1].Node != test.want || nodes[2].Node != "stays" {
			t.Errorf("%s: got %v", name, nodes[:3])
		}
	}
}
