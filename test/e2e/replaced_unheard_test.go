package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// A missedMove is a cluster of five in which n3 moved to a copy of its directory while n5 was down. The power
// then failed under load, and n5 is the only node that has started again.
type missedMove struct {
	*cluster
	// old is the machine that n3 has left.
	old *localcluster.Process
	// acknowledged counts the entries of the log "orders".
	acknowledged atomic.Int64
}

func entryAt(position int64) string { return fmt.Sprintf("<entry %d>", position) }

func (c *missedMove) dial(t *testing.T, endpoints ...string) *client.Client {
	dialed := must(client.Dial(endpoints, c.ClientOptions()...))(t)
	t.Cleanup(func() { dialed.Close() })
	return dialed
}

func startMissedMove(t *testing.T, config localcluster.Config, beforeThePowerFails ...func(*missedMove)) *missedMove {
	config.Nodes, config.NodeArgs = 5, []string{"--repair-after", "1h"}
	c := &missedMove{cluster: &cluster{Cluster: localtest.Start(t, config)}}
	c.client = c.dial(t, c.Endpoints()...)
	c.awaitHealthy(t)
	log := c.createLog(t, "orders", nil)
	moveLog := func(nodes ...string) {
		await(t, fmt.Sprint("the log is on ", nodes), func() bool {
			return fmt.Sprint(must(log.Swap(bounded(t), &api.Layout{Nodes: nodes, Pin: new(true)}))(t).Nodes) == fmt.Sprint(nodes)
		})
		before := c.acknowledged.Load()
		await(t, "the log takes appends", func() bool { return c.acknowledged.Load() > before+20 })
	}
	writing, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stop()
	writer.Go(func() {
		for {
			if _, err := log.Append(writing, []byte(entryAt(c.acknowledged.Load()))); err != nil {
				return
			}
			c.acknowledged.Add(1)
		}
	})

	moveLog("n3", "n5", "n1") // The old machine and n5 are a majority of the last segment that they know.
	c.Node("n5").Kill()
	c.old = c.moveMachine(t, c.Node("n3"), true, len(config.Metadata) > 0)
	moveLog("n3", "n1", "n2")
	c.awaitAddress(t, c.Node("n3"), "n1", "n2", "n4")
	await(t, "n4 has heard the copy's count", func() bool { return refutes(t, c.Node("n4"), c.old) })
	for _, step := range beforeThePowerFails {
		step(c)
	}
	c.Kill()
	require.NoError(t, c.Node("n5").Start())
	return c
}

// savedRecord returns what a node last saved with its count.
func savedRecord(t *testing.T, p *localcluster.Process) vouch.Record {
	file, found, err := vouch.OpenFile(filepath.Join(p.Dir, "counter"))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return must(vouch.Parse(found))(t)
}

// refutes reports whether a witness has saved a count that a node's directory lacks.
func refutes(t *testing.T, witness, p *localcluster.Process) bool {
	own := savedRecord(t, p)
	return own.Lacks(own.Own[0].Disk, 0, savedRecord(t, witness).Counters()[p.Name])
}

// wouldMissItsCopy reports whether a stopped node would notice that its copy of the log's last entries is gone.
// A node records its copies with its count, so it has no record of a copy that was begun less than a tick before it stopped.
func (c *missedMove) wouldMissItsCopy(t *testing.T, p *localcluster.Process) (misses bool) {
	recorded, next := savedRecord(t, p).Parts[vouch.SegmentsPart], c.acknowledged.Load()
	for _, file := range must(filepath.Glob(filepath.Join(p.Dir, "segments", "*.copy")))(t) {
		if fileHas(file, entryAt(next-1)) || fileHas(file, entryAt(next)) {
			if misses = recorded[must(strconv.ParseUint(filepath.Base(file)[:16], 16, 64))(t)] > 0; !misses {
				return false
			}
		}
	}
	return misses
}

// meet has the old machine tell n5 its count. The two must answer nothing, and the old machine must end once n4 is up.
func (c *missedMove) meet(t *testing.T) {
	require.NoError(t, c.old.Start())
	await(t, "n5 has heard the old machine's count", func() bool { return refutes(t, c.Node("n5"), c.Node("n3")) })
	for _, endpoint := range []string{c.old.Endpoint, c.Node("n5").Endpoint} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		_, err := c.dial(t, endpoint).Log("orders").Tail(ctx)
		cancel()
		require.Error(t, err, "%s has answered with a tail that it cannot know", endpoint)
	}
	require.NoError(t, c.Node("n4").Start())
	requireRefused(t, c.old, "node n3 has moved to")
}

func (c *missedMove) requireAcknowledged(t *testing.T) {
	var position int64
	for entry, err := range c.client.Log("orders").Read(bounded(t), client.To(uint64(c.acknowledged.Load()))) {
		require.NoError(t, err)
		require.Equal(t, entryAt(position), string(entry.Data))
		position++
	}
	require.Equal(t, c.acknowledged.Load(), position)
}

func TestNothingIsLostIfAReplacedMachineMeetsOnlyAPeerThatMissedTheMove(t *testing.T) {
	t.Parallel()
	for name, secure := range map[string]bool{"without TLS": false, "with TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startMissedMove(t, localcluster.Config{Secure: secure})
			c.meet(t)
			c.restart(t, c.Node("n3"), c.Node("n1"), c.Node("n2"))
			c.client = c.dial(t, c.Endpoints()...)
			c.requireAcknowledged(t)
			c.awaitHealthy(t)
		})
	}
	t.Run("and the other replicas have lost their copies", func(t *testing.T) {
		t.Parallel()
		startMissedMove(t, localcluster.Config{}).loseTheOtherCopies(t)
	})
	t.Run("and the other replicas know that they have lost their copies", func(t *testing.T) {
		t.Parallel()
		c := startMissedMove(t, localcluster.Config{}, func(c *missedMove) {
			await(t, "n1 and n2 have recorded their copies", func() bool { return c.othersWouldMissTheirCopies(t) })
		})
		require.True(t, c.loseTheOtherCopies(t), "no loss was reported")
	})
}

func (c *missedMove) othersWouldMissTheirCopies(t *testing.T) bool {
	return c.wouldMissItsCopy(t, c.Node("n1")) && c.wouldMissItsCopy(t, c.Node("n2"))
}

// loseTheOtherCopies requires every acknowledged entry, unless a loss is reported. Then it requires all that n3 holds.
func (c *missedMove) loseTheOtherCopies(t *testing.T) (reported bool) {
	c.meet(t)
	// A replica that has no record of its copy has acknowledged only what all three had synced. The log may then rightly end where n3's copy does.
	undecidable := c.othersWouldMissTheirCopies(t)
	// The last entries may have been acknowledged by n1 and n2 alone.
	held, copies := c.acknowledged.Load(), must(filepath.Glob(filepath.Join(c.Node("n3").Dir, "segments", "*.copy")))(t)
	for ; !slices.ContainsFunc(copies, func(file string) bool { return fileHas(file, entryAt(held-1)) }); held-- {
		require.Greater(t, held, int64(1))
	}
	for _, file := range must(filepath.Glob(filepath.Join(c.Dir(), "n[12]", "segments", "*.copy")))(t) {
		require.NoError(t, os.Remove(file))
	}
	c.restart(t, c.Node("n3"), c.Node("n1"), c.Node("n2"))
	var advice string
	await(t, "accept-loss says what to run", func() bool {
		output, _, _ := c.command(t).run([]string{"log", "accept-loss", "orders", "--from", "0"})
		_, advice, reported = strings.Cut(output, "  switchyard ")
		return reported || !undecidable && strings.HasPrefix(output, "nothing is lost")
	})
	if reported {
		c.command(t).ok(strings.Fields(advice)...)
		c.acknowledged.Store(held)
	}
	c.client = c.dial(t, c.Endpoints()...)
	c.requireAcknowledged(t)
	require.False(t, fileHas(c.Node("n3").Log, "is an older copy"), "the intact replacement counts as a lost disk")
	return reported
}

func TestAnOwnEtcdEndsAReplacedMachineBeforeItSpeaksToAnyPeer(t *testing.T) {
	t.Parallel()
	c := startMissedMove(t, localcluster.Config{Metadata: etcdtest.Start(t, etcd.Metadata).Endpoints()})
	c.awaitAddress(t, c.Node("n3"), "n5")
	counter := func() string {
		return string(must(os.ReadFile(c.old.Dir+"/counter.0"))(t)) + string(must(os.ReadFile(c.old.Dir+"/counter.1"))(t))
	}
	before := counter()
	require.NoError(t, c.old.Start())
	requireRefused(t, c.old, "node n3 has moved to")
	require.True(t, before == counter(), "the old machine has counted, and n5 could have heard that")
	c.restart(t, c.Nodes()[:4]...)
	c.client = c.dial(t, c.Endpoints()...)
	c.requireAcknowledged(t)
	c.awaitHealthy(t)
	require.False(t, fileHas(c.Node("n3").Log, "is an older copy"), "an intact disk was refuted")
}

func TestAReplacementKeepsItsIdentityThoughTheOldMachineMeetsAPeerThatMissedTheMove(t *testing.T) {
	t.Parallel()
	c := startMissedMove(t, localcluster.Config{})
	c.meet(t)
	c.restart(t, c.Node("n3"), c.Node("n1"), c.Node("n2"))
	c.client = c.dial(t, c.Endpoints()...)
	c.awaitHealthy(t)
	require.False(t, fileHas(c.Node("n3").Log, "is an older copy"), "the intact replacement counts as a lost disk")
}
