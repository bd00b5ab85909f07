package disk

import "testing"

func TestSteadyWorkTakesTurnsWithABurst(t *testing.T) {
	var (
		g     limiter
		order string
	)
	for _, name := range "abcdXYZ" {
		g.enterAs(name < 'a', func() { order += string(name) })
	}
	for range 8 {
		g.leave()
	}
	if order != "XaYbZcd" || g.free != 1 {
		t.Errorf("the work ran in the order %s, and left room for %d", order, g.free)
	}
}
