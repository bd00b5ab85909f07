package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// askToUseSpare has the first node say so in its next answer.
func askToUseSpare(t *testing.T, f *fakeCluster, log *Log) {
	f.nodes[0].advice.Store(&api.Routing{UseSpare: true})
	appendOne(t, log)
	synctest.Wait()
}

func TestAClientChangesPlacesWithItsSpareWhenItsNodeAsks(t *testing.T) {
	virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
		askToUseSpare(t, f, log)
		takes(t, 0, 0, func() { appendOne(t, log) })
		time.Sleep(time.Second)
		if first, second := f.nodes[0].landed.Load(), f.nodes[1].landed.Load(); first != 2 || second != 1 {
			t.Errorf("the first node took %d appends, and the spare's %d", first, second)
		}
		if f.watchesAt(f.nodes[0]) != 1 || f.nodes[2].accepted.Load() != 0 {
			t.Error("its new spare is not at the node that it left")
		}
	})
}

func TestAClientThatIsAskedToUseItsSpareStaysUnlessThatCostsNothing(t *testing.T) {
	for name, prepare := range map[string]func(*testing.T, *fakeCluster, *Log){
		"the spare is silent":  func(_ *testing.T, f *fakeCluster, _ *Log) { f.nodes[1].frozen.shut() },
		"the spare is cut off": func(_ *testing.T, f *fakeCluster, _ *Log) { f.nodes[1].lacksALog.Store(true) },
		"a follower waits":     func(t *testing.T, f *fakeCluster, log *Log) { follow(t, f, log) },
	} {
		t.Run(name, func(t *testing.T) {
			virtually(t, 3, func(t *testing.T, f *fakeCluster, log *Log) {
				prepare(t, f, log)
				askToUseSpare(t, f, log)
				takes(t, 0, 0, func() { appendOne(t, log) })
				if f.nodes[0].landed.Load() != 3 {
					t.Error("it has moved")
				}
			})
		})
	}
}
