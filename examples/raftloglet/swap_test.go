package raftloglet_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// startCluster builds this module's binary, and runs five processes of it. It returns a client, and each node's pid.
func startCluster(t *testing.T, g *group) (*client.Client, map[string]int) {
	dir := t.TempDir()
	binary := filepath.Join(dir, "switchyard")
	output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "./cmd/switchyard").CombinedOutput()
	require.NoError(t, err, "%s", output)

	dev := exec.Command(binary, "dev", "--dir", filepath.Join(dir, "cluster"), "--port", fmt.Sprint(switchyardtest.Ports(t)))
	dev.Env, dev.Stderr = append(os.Environ(), "RAFT_SERVERS="+strings.Join(g.addresses, ",")), t.Output()
	require.NoError(t, dev.Start())
	t.Cleanup(func() {
		assert.NoError(t, dev.Process.Signal(os.Interrupt))
		assert.NoError(t, dev.Wait())
	})
	var manifest struct {
		Endpoints []string
		Nodes     []struct {
			Name string
			PID  int
		}
	}
	require.Eventually(t, func() bool {
		text, _ := os.ReadFile(filepath.Join(dir, "cluster", "cluster.json"))
		return json.Unmarshal(text, &manifest) == nil
	}, 2*time.Minute, 50*time.Millisecond)
	pids := map[string]int{}
	for _, n := range manifest.Nodes {
		pids[n.Name] = n.PID
	}
	c, err := client.Dial(manifest.Endpoints)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c, pids
}

// A load is pipelined writers that always have appends in flight, and a follower.
type load struct {
	stop      context.CancelFunc
	writing   sync.WaitGroup
	positions sync.Map // of each entry that was acknowledged
	acked     atomic.Uint64
	followed  atomic.Uint64
	seen      sync.Map // what the follower got at each position
}

const writers, inFlight = 8, 64

func startLoad(ctx context.Context, t *testing.T, log *client.Log) *load {
	l := new(load)
	loading, stop := context.WithCancel(ctx)
	l.stop = stop
	for w := range writers {
		l.writing.Go(func() {
			writer, window := log.NewWriter(), make(chan struct{}, inFlight)
			defer writer.Close()
			for n := 0; loading.Err() == nil; n++ {
				window <- struct{}{}
				entry := fmt.Sprintf("%d %d %200s", w, n, "")
				err := writer.Send(ctx, client.Batch{Entries: [][]byte{[]byte(entry)}}, func(position uint64, err error) {
					assert.NoError(t, err)
					l.positions.Store(entry, position)
					l.acked.Add(1)
					<-window
				})
				if !assert.NoError(t, err) {
					return
				}
			}
			assert.NoError(t, writer.Flush(ctx))
		})
	}
	go func() {
		for entry, err := range log.Read(ctx, client.Follow()) {
			if err != nil {
				return
			}
			l.seen.Store(entry.Position, string(entry.Data))
			l.followed.Add(1)
		}
	}()
	return l
}

// advance waits for answers to appends that were sent after the call.
func (l *load) advance(t *testing.T, when string) {
	target := l.acked.Load() + 10*writers*inFlight
	require.Eventually(t, func() bool { return l.acked.Load() >= target }, 30*time.Second, time.Millisecond, "no progress %s", when)
}

// check ends the load. Every entry must be in the log once, in its writer's order, at the position
// that its writer was told, and the follower must have seen the same.
func (l *load) check(ctx context.Context, t *testing.T, log *client.Log) {
	l.stop()
	l.writing.Wait()
	require.Eventually(t, func() bool { return l.followed.Load() >= l.acked.Load() }, 30*time.Second, 10*time.Millisecond)
	var next [writers]int
	var count uint64
	for entry, err := range log.Read(ctx) {
		require.NoError(t, err)
		var w, n int
		_, err = fmt.Sscan(string(entry.Data), &w, &n)
		require.NoError(t, err)
		require.Equal(t, next[w], n, "the order of writer %d", w)
		told, _ := l.positions.Load(string(entry.Data))
		require.Equal(t, count, told)
		seen, _ := l.seen.Load(count)
		require.Equal(t, string(entry.Data), seen)
		next[w]++
		count++
	}
	require.Equal(t, l.acked.Load(), count)
	t.Logf("%d entries are in place", count)
}

// A planned swap hardly tests a seal, since the old sequencer knows where its segment ends.
// It is when the sequencer is lost, with appends in flight, that only the protocol can say.
func TestALogSwapsToRaftUnderLoadAndOutlivesItsSequencers(t *testing.T) {
	t.Parallel()
	g := startGroup(t)
	cluster, pids := startCluster(t, g)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	require.NoError(t, cluster.CreateLog(ctx, "orders", nil))
	log := cluster.Log("orders")
	load := startLoad(ctx, t, log)
	defer load.writing.Wait()
	defer cancel()
	swap := func(protocol string) {
		segment, err := log.Swap(ctx, &api.Layout{Protocol: protocol})
		require.NoError(t, err)
		require.Equal(t, protocol, segment.Protocol)
		load.advance(t, "after a swap to "+protocol)
	}
	// loseSequencer signals the node that sequences the log, and waits until another has gone on with Raft.
	loseSequencer := func(signal syscall.Signal) (pid int) {
		open := func() *api.Segment {
			chain, err := log.Chain(ctx)
			require.NoError(t, err)
			return chain.Segments[len(chain.Segments)-1]
		}
		lost := open().Sequencer
		require.NoError(t, syscall.Kill(pids[lost], signal))
		load.advance(t, "after the sequencer was "+signal.String())
		require.Equal(t, "raft", open().Protocol)
		require.NotEqual(t, lost, open().Sequencer)
		return pids[lost]
	}

	load.advance(t, "at the start")
	swap("raft")

	// A frozen sequencer wakes up with appends in hand, for a segment that has been sealed.
	require.NoError(t, syscall.Kill(loseSequencer(syscall.SIGSTOP), syscall.SIGCONT))
	load.advance(t, "after the old sequencer woke up")

	// The next one dies together with Raft's leader, so the seal has to wait for an election.
	restart := g.stop(g.leader())
	loseSequencer(syscall.SIGKILL)
	restart()

	swap("quorum")
	swap("raft")
	require.NoError(t, log.Migrate(ctx, "raft"))
	load.check(ctx, t, log)

	// A seal that is wrong by one batch may lose nothing in a run. The nodes test each seal after its handover.
	status, err := cluster.Status(ctx)
	require.NoError(t, err)
	require.NotContains(t, strings.Join(status.Problems, "\n"), "a seal of segment")
}
