package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/switchyard-log/switchyard/loglet"
)

func candidate(name, zone string, f Health) Candidate {
	return Candidate{Member: loglet.Member{Node: name}, Zone: zone, Free: 1 << 40, Health: f}
}

// rankings counts the orders that a thousand draws give the first n nodes.
func rankings(nodes []Candidate, n int, preferred ...string) map[string]int {
	counts, random := map[string]int{}, rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		order := ""
		for _, c := range rank(nodes, preferred, random)[:n] {
			order += c.Node
		}
		counts[order]++
	}
	return counts
}

func TestAPreferenceBeatsFitnessUnlessTheNodeIsDown(t *testing.T) {
	nodes := []Candidate{candidate("d", "", Down), candidate("u", "", Degraded), candidate("p", "", OnProbation), candidate("f", "", Healthy)}
	nodes[3].Free, nodes[3].Load = 0, 1000
	for want, preferred := range map[string][]string{"fpud": nil, "upfd": {"d", "u", "p"}} {
		if got := rankings(nodes, 4, preferred...); got[want] != 1000 {
			t.Errorf("preferring %q gave %v, want %s", preferred, got, want)
		}
	}
}

func TestReplicasSpreadOverZonesAsFarAsThoseAreFit(t *testing.T) {
	nodes := []Candidate{
		candidate("a", "x", Healthy), candidate("b", "x", Healthy), candidate("c", "x", Healthy), candidate("y", "y", Healthy), candidate("z", "z", Healthy),
	}
	nodes[3].Free, nodes[4].Free = 1<<30, 1<<30
	if got := rankings(nodes, 3, "a"); got["ayz"]+got["azy"] != 1000 {
		t.Errorf("with three zones, the orders were %v", got)
	}
	nodes[4].Health = Degraded
	if got := rankings(nodes, 3, "a"); got["ayb"]+got["ayc"] != 1000 {
		t.Errorf("with one zone degraded, the orders were %v", got)
	}
}

func TestSpaceAndALightLoadAreFavouredButDoNotTakeAll(t *testing.T) {
	for name, c := range map[string]struct {
		burden      func(*Candidate)
		least, most int
	}{
		"nothing":        {func(*Candidate) {}, 450, 550},
		"half the space": {func(c *Candidate) { c.Free /= 2 }, 100, 400},
		"many logs":      {func(c *Candidate) { c.Load = 15 }, 100, 400},
		"a full disk":    {func(c *Candidate) { c.Free = 0 }, 0, 0},
	} {
		nodes := []Candidate{candidate("a", "", Healthy), candidate("b", "", Healthy)}
		c.burden(&nodes[0])
		if got := rankings(nodes, 1)["a"]; got < c.least || got > c.most {
			t.Errorf("with %s, a node came first %d times in 1000", name, got)
		}
	}
}

func TestAStandbyIsGivenACopyOnlyIfItsZoneOrItsDiskIsNeeded(t *testing.T) {
	for name, test := range map[string]struct {
		other func(*Candidate)
		want  string
	}{
		"an equal":                {func(*Candidate) {}, "other"},
		"a slightly fuller":       {func(c *Candidate) { c.Free -= c.Free / 10 }, "other"},
		"a much fuller":           {func(c *Candidate) { c.Free /= 2 }, "standby"},
		"one of a fourth zone":    {func(c *Candidate) { c.Zone = "w" }, "other"},
		"one of a replica's zone": {func(c *Candidate) { c.Zone = "x" }, "standby"},
		"one that was too slow":   {func(c *Candidate) { c.Health = Distrusted }, "standby"},
	} {
		nodes := []Candidate{candidate("a", "x", Healthy), candidate("standby", "y", Healthy), candidate("c", "z", Healthy), candidate("other", "y", Healthy)}
		test.other(&nodes[3])
		if SpareStandby(nodes, 3, "standby"); nodes[1].Node != test.want {
			t.Errorf("beside %s, the second replica is %s", name, nodes[1].Node)
		}
	}
}
