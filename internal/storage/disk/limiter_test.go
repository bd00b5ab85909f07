package disk

import "testing"

func TestHandoversGoFirstAndSteadyWorkTakesTurnsWithABurst(t *testing.T) {
	var (
		g     limiter
		order string
	)
	for i, names := range []string{"abcd", "VWXYZ", "12"} {
		for _, name := range names {
			g.enterAs([]rank{ordinary, steady, forHandover}[i], func() { order += string(name) })
		}
	}
	for range 12 {
		g.leave()
	}
	if order != "12VWXaYZbcd" || g.free != 1 {
		t.Errorf("the work ran in the order %s, and left room for %d", order, g.free)
	}
}
