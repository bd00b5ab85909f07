package embedded

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

type tickCounter struct {
	raft.Node
	ticks int
}

func (c *tickCounter) Tick() { c.ticks++ }

func TestRaftsClockSlowsWithTheDisks(t *testing.T) {
	var (
		node     tickCounter
		slowdown etcd.Slowdown
	)
	g := &gate{Node: &node, slowdown: &slowdown, floor: new(Position)}
	passedOf100 := func() int {
		node.ticks = 0
		for range 100 {
			g.Tick()
		}
		return node.ticks
	}
	require.Equal(t, 100, passedOf100())
	slowdown.Set(2500 * time.Millisecond)
	require.Equal(t, 40, passedOf100())
	slowdown.Set(time.Second)
	require.Equal(t, 100, passedOf100())
}

// slowLog holds each save until it is told to go on.
type slowLog struct {
	storage.Storage
	entered, release chan struct{}
}

func (l slowLog) Save(*raftpb.HardState, []*raftpb.Entry) error {
	l.entered <- struct{}{}
	<-l.release
	return nil
}

func TestAMemberKnowsOfASlowSyncWhileItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, slowdown := slowLog{entered: make(chan struct{}), release: make(chan struct{})}, new(etcd.Slowdown)
		log := &timedLog{Storage: disk, slowdown: slowdown}
		save := func(term uint64, took time.Duration, meanwhile func()) {
			go func() { _ = log.Save(&raftpb.HardState{Term: &term}, nil) }()
			<-disk.entered
			time.Sleep(took)
			meanwhile()
			disk.release <- struct{}{}
			synctest.Wait()
		}
		save(1, 2*time.Second, func() {
			require.Equal(t, 2*time.Second, log.lag())
			require.True(t, log.electing())
		})
		require.Equal(t, time.Second, slowdown.Sync(), "the process may have been frozen")
		save(2, 2*time.Second, func() {})
		require.Equal(t, 2*time.Second, slowdown.Sync())
		require.True(t, log.electing(), "the others' syncs are still to come")

		time.Sleep(etcd.SyncsLast)
		require.False(t, log.electing())
		require.Zero(t, log.lag())
		require.EqualValues(t, 1, slowdown.Sync())
	})
}
