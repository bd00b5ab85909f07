package client

import (
	"sync/atomic"
	"testing"

	"github.com/switchyard-log/switchyard/api"
)

// advise has a node tell its readers to move, in every response.
func (f *fakeCluster) advise(node int, to ...int) {
	f.nodes[node].onRead = func(response *api.ReadResponse) error {
		response.MoveTo = []string{"not-one-of-the-clients:1"}
		for _, i := range to {
			response.MoveTo = append(response.MoveTo, f.nodes[i].endpoint)
		}
		return nil
	}
}

// followUntil follows a log that grows by an entry for each that is read, and checks them all.
func followUntil(t *testing.T, f *fakeCluster, done func() bool) {
	t.Helper()
	f.fill(1)
	next := uint64(0)
	for entry, err := range f.dial(t).Log("log").Read(bounded(t), Follow()) {
		if must(t, err); entry.Position != next {
			t.Fatalf("got entry %d, want %d", entry.Position, next)
		}
		if next++; done() {
			return
		}
		f.fill(1)
	}
}

func TestAFollowerMovesToTheFirstAdvisedNodeThatItKnows(t *testing.T) {
	var sent atomic.Int64
	f := startFake(t, 3, func(f *fakeCluster) {
		f.advise(0, 2, 1)
		f.nodes[2].onRead = func(response *api.ReadResponse) error {
			sent.Add(int64(len(response.Entries)))
			return nil
		}
	})
	followUntil(t, f, func() bool { return sent.Load() > 5 })
}

func TestAFollowerGoesOnWhileTheAdvisedNodeIsSilent(t *testing.T) {
	f := startFake(t, 2, func(f *fakeCluster) { f.advise(0, 1) })
	f.nodes[1].frozen.shut()
	defer f.nodes[1].frozen.open()
	read := 0
	followUntil(t, f, func() bool { read++; return read > 20 })
}
