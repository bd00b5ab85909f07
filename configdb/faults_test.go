package configdb_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
)

var rounds = flag.Int("rounds", 2, "how many times to go through the faults")

// Clients read, put and compare-and-swap, and watch, through replica processes,
// while the log swaps protocol and is trimmed, and nodes and replicas are killed
// and frozen.
func TestLinearizableThroughFaults(t *testing.T) {
	t.Parallel()
	ctx, dir := t.Context(), t.TempDir()
	cluster := localtest.Start(t, localcluster.Config{Dir: dir})
	log := newLog(t, dial(t, cluster.Endpoints()))

	var (
		replicas  []*localcluster.Process
		endpoints []string
	)
	port, snapshots := localtest.Ports(t), blobtest.Directory(t)
	for i := range 3 {
		p := localcluster.Database(fmt.Sprint("db", i+1), dir, port+i)
		p.Command = []string{
			localtest.Binary(t), "db", "--log", log.Name(), "--listen", p.Endpoint, "--endpoints", strings.Join(cluster.Endpoints(), ","),
			"--snapshots", snapshots, "--snapshot-every", "8KB",
		}
		require.NoError(t, p.Start())
		t.Cleanup(p.Kill)
		require.NoError(t, p.WaitReady(testContext(t)))
		replicas, endpoints = append(replicas, p), append(endpoints, p.Endpoint)
	}

	h := &history{began: time.Now()}
	load, stop := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	var watches []clientv3.WatchChan
	for id := range 6 {
		kv := pb.NewKVClient(connect(t, endpoints[id%3]).ActiveConnection())
		clients.Go(func() { h.run(load, id, kv) })
		if id < 3 { // These stay with their replicas, and the last watch moves between them.
			watches = append(watches, connect(t, endpoints[id]).Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(2)))
		}
	}
	watches = append(watches, connect(t, endpoints...).Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(2)))

	progress := func() {
		from := h.answered()
		require.Eventually(t, func() bool { return h.answered() > from+200 }, testTimeout, time.Millisecond)
	}
	// overtake lasts until the log is trimmed past where it now ends.
	overtake := func() {
		tail := must(log.Tail(testContext(t)))(t)
		require.Eventually(t, func() bool {
			bounds, _ := log.Bounds(ctx)
			return bounds.GetTrimPoint() > tail
		}, testTimeout, 10*time.Millisecond)
	}
	kill := func(p *localcluster.Process, meanwhile func()) {
		p.Kill()
		meanwhile()
		require.NoError(t, p.Start())
		require.NoError(t, p.WaitReady(testContext(t)))
		progress()
	}
	freeze := func(p *localcluster.Process, meanwhile func()) {
		require.NoError(t, p.Signal(syscall.SIGSTOP))
		meanwhile()
		require.NoError(t, p.Signal(syscall.SIGCONT))
		progress()
	}
	sequencer := func() *localcluster.Process {
		segments := must(log.Chain(testContext(t)))(t).Segments
		return cluster.Node(segments[len(segments)-1].Sequencer)
	}
	for round := range *rounds {
		must(log.Swap(testContext(t), &api.Layout{Protocol: []string{"etcd", "quorum"}[round%2]}))(t)
		progress()
		kill(sequencer(), func() { kill(replicas[randtest.N(3)], overtake) })
		freeze(sequencer(), progress)
		freeze(replicas[randtest.N(3)], overtake)
	}
	stop()
	clients.Wait()

	// Once this is applied, a write that was left unresolved could only come after it.
	last := must(connect(t, endpoints...).Put(testContext(t), "last", ""))(t).Header.Revision
	events := eventsUpTo(t, watches[0], last)
	for _, watch := range watches[1:] {
		require.Equal(t, events, eventsUpTo(t, watch, last))
	}
	h.resolve(t, events)
	result, info := porcupine.CheckOperationsVerbose(registers, h.operations, 0)
	if result != porcupine.Ok {
		picture := must(os.CreateTemp("", "history-*.html"))(t)
		defer picture.Close()
		require.NoError(t, porcupine.Visualize(registers, info, picture))
		t.Fatalf("the history is not linearizable: see %s", picture.Name())
	}
	t.Logf("%d operations are linearizable, of which %d were unresolved writes", len(h.operations), len(h.operations)-h.answered())

	require.Eventually(t, func() bool {
		var hashes []uint32
		for _, endpoint := range endpoints {
			hashes = append(hashes, must(pb.NewMaintenanceClient(connect(t, endpoint).ActiveConnection()).Hash(ctx, &pb.HashRequest{}))(t).Hash)
		}
		return len(slices.Compact(hashes)) == 1
	}, testTimeout, 100*time.Millisecond, "the replicas' checksums differ")
}

// eventsUpTo returns the value that each revision put, and checks that none is skipped.
func eventsUpTo(t *testing.T, watch clientv3.WatchChan, last int64) (values []string) {
	for next := int64(2); next <= last; {
		select {
		case resp := <-watch:
			require.NoError(t, resp.Err())
			for _, event := range resp.Events {
				require.Equal(t, next, event.Kv.ModRevision)
				values, next = append(values, string(event.Kv.Value)), next+1
			}
		case <-time.After(testTimeout):
			t.Fatalf("a watch ended before revision %d", next)
		}
	}
	return values[:last-1]
}

// A call reads a key, or writes a value that is never used again, perhaps only if
// the key has the value expected.
type call struct {
	key, write string
	expect     *string
}

// An answer has what the key held before the call, unless the call is unresolved.
type answer struct {
	before     string
	wrote      bool
	revision   int64
	unresolved bool
}

var registers = porcupine.Model{
	Partition: func(operations []porcupine.Operation) [][]porcupine.Operation {
		byKey := map[string][]porcupine.Operation{}
		for _, op := range operations {
			byKey[op.Input.(call).key] = append(byKey[op.Input.(call).key], op)
		}
		return slices.Collect(maps.Values(byKey))
	},
	Init: func() any { return "" },
	Step: func(state, input, output any) (bool, any) {
		c, a := input.(call), output.(answer)
		writes := c.write != "" && (c.expect == nil || *c.expect == state)
		legal := a.wrote == writes && (a.unresolved || a.before == state)
		if writes {
			return legal, c.write
		}
		return legal, state
	},
}

type history struct {
	began      time.Time
	mu         sync.Mutex
	operations []porcupine.Operation
	answers    int
}

func (h *history) answered() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.answers
}

// run is one client.
func (h *history) run(ctx context.Context, id int, kv pb.KVClient) {
	seen := map[string]string{}
	for n := 0; ctx.Err() == nil; n++ {
		c := call{key: fmt.Sprint("key", randtest.N(3))}
		if kind := randtest.N(4); kind >= 2 {
			c.write = fmt.Sprint(id, "/", n)
			if kind == 3 && seen[c.key] != "" {
				c.expect = new(seen[c.key])
			}
		}
		began := time.Since(h.began)
		a, err := c.make(ctx, kv)
		op := porcupine.Operation{ClientId: id, Input: c, Output: a, Call: int64(began), Return: int64(time.Since(h.began))}
		h.mu.Lock()
		if err == nil {
			h.operations, h.answers, seen[c.key] = append(h.operations, op), h.answers+1, a.before
		} else if c.write != "" {
			op.Output, op.Return = answer{unresolved: true}, math.MaxInt64
			h.operations = append(h.operations, op)
		}
		h.mu.Unlock()
		if err != nil {
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func (c call) make(ctx context.Context, kv pb.KVClient) (answer, error) {
	first := func(kvs []*mvccpb.KeyValue) string {
		if len(kvs) == 0 {
			return ""
		}
		return string(kvs[0].Value)
	}
	key := []byte(c.key)
	get, put := &pb.RangeRequest{Key: key}, &pb.PutRequest{Key: key, Value: []byte(c.write), PrevKv: true}
	switch {
	case c.write == "":
		resp, err := kv.Range(ctx, get)
		return answer{before: first(resp.GetKvs()), revision: resp.GetHeader().GetRevision()}, err
	case c.expect == nil:
		resp, err := kv.Put(ctx, put)
		return answer{before: string(resp.GetPrevKv().GetValue()), wrote: true, revision: resp.GetHeader().GetRevision()}, err
	}
	resp, err := kv.Txn(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(*c.expect)}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: get}}},
	})
	if err != nil {
		return answer{}, err
	}
	result := resp.Responses[0]
	before := string(result.GetResponsePut().GetPrevKv().GetValue()) + first(result.GetResponseRange().GetKvs())
	return answer{before: before, wrote: resp.Succeeded, revision: resp.Header.Revision}, nil
}

// resolve checks the history against the values that the watches saw, from revision
// 2 on. An unresolved write that they did not see has not happened, and is dropped.
func (h *history) resolve(t *testing.T, values []string) {
	revisions := map[string]int64{}
	for i, value := range values {
		assert.Zero(t, revisions[value], "the write of %s was applied twice", value)
		revisions[value] = int64(i + 2)
	}
	var kept []porcupine.Operation
	for _, op := range h.operations {
		c, a := op.Input.(call), op.Output.(answer)
		revision := revisions[c.write]
		switch {
		case a.unresolved && revision == 0:
			continue
		case a.unresolved:
			op.Output = answer{unresolved: true, wrote: true}
		case a.wrote:
			assert.Equal(t, a.revision, revision, "the revision of the write of %s", c.write)
		case c.write != "":
			assert.Zero(t, revision, "%s was written although its comparison failed", c.write)
		}
		kept = append(kept, op)
	}
	h.operations = kept
}
