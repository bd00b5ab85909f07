package configdb_test

// This records what etcd's Go client sees of the config database, with every node and replica a process of its own,
// while they are killed, frozen, cut off, wiped and rolled back, and the log is swapped, snapshotted and trimmed.
// recorder_check_test.go judges the record. A longer run: go test ./configdb -run TestRecorded -record 10m -timeout 0

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	grpcbackoff "google.golang.org/grpc/backoff"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/harness/randtest"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

var (
	recordFor  = flag.Duration("record", 30*time.Second, "how long the recorder's faults go on")
	recordSeed = flag.Uint64("record-seed", 0, "the seed of the recorder's faults, in place of the usual one")
)

func TestRecordedHistoriesThroughFaults(t *testing.T) {
	t.Run("shared snapshots", func(t *testing.T) { newRecorder(t, true).run() })
	t.Run("own directories", func(t *testing.T) { newRecorder(t, false).run() })
}

type recorder struct {
	*testing.T
	shared    bool
	cluster   *localcluster.Cluster
	admin     *client.Client
	log       *client.Log
	replicas  []*localcluster.Process
	links     []*recordedLink
	endpoints []string
	began     time.Time
	// final is the revision of the last write, once there is one. Every watch must come to it.
	final atomic.Int64

	mu sync.Mutex
	record
}

func newRecorder(t *testing.T, shared bool) *recorder {
	dir := t.TempDir()
	r := &recorder{T: t, shared: shared, cluster: localtest.Start(t, localcluster.Config{Dir: dir})}
	r.admin = dial(t, r.cluster.Endpoints())
	r.log, r.faults, r.holds = newLog(t, r.admin), map[string]int{}, map[string][][2]time.Duration{}
	if !shared { // The log then forgets the writer of a replica that is frozen or cut off.
		require.NoError(t, r.log.SetPolicy(testContext(t), &api.Policy{DedupWindow: durationpb.New(2 * time.Second), DedupBytes: 64 << 10}))
	}
	port := localtest.Ports(t)
	for i := range 4 {
		p, link := localcluster.Database(fmt.Sprint("db", i+1), dir, port+i), new(recordedLink)
		var nodes []string
		for _, node := range r.cluster.Endpoints() {
			nodes = append(nodes, link.front(t, node))
		}
		p.Command = []string{
			localtest.Binary(t), "db", "--log", r.log.Name(), "--listen", p.Endpoint, "--endpoints", strings.Join(nodes, ","),
			"--snapshot-every", "64KB", "--check-every", "1s", "--timeout", "2m", "--dir", p.Dir,
		}
		if shared {
			p.Command = append(p.Command, "--snapshots", "file://"+filepath.Join(dir, "snapshots"))
		}
		require.NoError(t, p.Start())
		t.Cleanup(p.Kill)
		require.NoError(t, p.WaitReady(testContext(t)))
		r.replicas, r.links, r.endpoints = append(r.replicas, p), append(r.links, link), append(r.endpoints, p.Endpoint)
	}
	return r
}

func (r *recorder) now() time.Duration { return time.Since(r.began) }

func (r *recorder) note(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

// connect returns a client of one replica, or of all if i is beyond them.
func (r *recorder) connect(i int) *clientv3.Client {
	endpoints := r.endpoints
	if i < len(endpoints) {
		endpoints = endpoints[i : i+1]
	}
	soon := grpc.ConnectParams{Backoff: grpcbackoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.5, MaxDelay: time.Second}, MinConnectTimeout: 20 * time.Second}
	c := must(clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithConnectParams(soon)}}))(r.T)
	r.Cleanup(func() { c.Close() })
	return c
}

func (r *recorder) run() {
	seed := *recordSeed
	if seed == 0 {
		seed = randtest.Seed()
	}
	r.Logf("-record-seed %d", seed)
	r.began = time.Now()
	load, stop := context.WithCancel(r.Context())
	watching, stopWatching := context.WithCancel(r.Context())
	var clients, watchers, faults sync.WaitGroup
	defer watchers.Wait()
	defer stopWatching()
	defer clients.Wait()
	defer stop()

	all := r.connect(len(r.replicas))
	watchers.Go(func() { r.followAll(watching, all) })
	clients.Go(func() { r.compact(load, all) })
	for id := range 8 {
		c, w := r.connect(id), r.connect(id)
		clients.Go(func() { r.call(load, id, c) })
		watchers.Go(func() { r.listAndWatch(watching, w) })
	}
	for id := range 4 {
		c := r.connect(2 + id)
		clients.Go(func() { r.lease(load, id, c) })
		clients.Go(func() { r.lock(load, id%2 == 0, c, all) })
	}
	var each []*clientv3.Client
	for i := range r.replicas {
		each = append(each, r.connect(i))
	}
	for id := range 3 * recordedLocks {
		clients.Go(func() { r.contend(load, fmt.Sprint("gate", id%recordedLocks), each, all) })
	}
	faults.Go(func() { r.harm(rand.New(rand.NewPCG(seed, 1)), r.nodeFaults()) })
	faults.Go(func() { r.harm(rand.New(rand.NewPCG(seed, 2)), r.replicaFaults()) })
	faults.Wait()
	stop()
	clients.Wait()

	put := func(c *clientv3.Client) *clientv3.PutResponse {
		return insist(r.T, func(ctx context.Context) (*clientv3.PutResponse, error) { return c.Put(ctx, "z", "") })
	}
	// Once each replica has applied a write of its own, none of its earlier ones is still on its way.
	for i, p := range r.replicas {
		require.True(r, p.Running(), "%s has ended by itself", p.Name)
		put(each[i])
	}
	assert.Eventually(r, func() bool {
		resp, err := all.Get(r.Context(), "l/", clientv3.WithPrefix(), clientv3.WithCountOnly())
		return err == nil && resp.Count == 0
	}, testTimeout, 100*time.Millisecond, "a lease that nobody renews has not ended")
	// Every session has ended, so each lock is free at each replica.
	last := insist(r.T, func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) { return all.Grant(ctx, 3600) }).ID
	for id := range recordedLocks {
		insist(r.T, func(ctx context.Context) (*v3lockpb.LockResponse, error) {
			return v3lockpb.NewLockClient(each[id%len(each)].ActiveConnection()).Lock(ctx, &v3lockpb.LockRequest{Name: fmt.Append(nil, "gate", id), Lease: int64(last)})
		})
	}
	for _, c := range each[1:] { // A call above may have been repeated.
		put(c)
	}
	r.final.Store(put(each[0]).Header.Revision)
	late := time.AfterFunc(testTimeout, stopWatching)
	watchers.Wait()
	require.True(r, late.Stop(), "a watch has not come to the last revision")

	for i := range r.replicas {
		resp := insist(r.T, func(ctx context.Context) (*clientv3.GetResponse, error) {
			return each[i].Get(ctx, "", clientv3.WithPrefix())
		})
		r.calls = append(r.calls, recordedCall{client: -1, read: "", readEnd: "\xff", began: r.now(), ended: r.now(), answered: true, held: true, revision: resp.Header.Revision, saw: rowsOf(resp.Kvs)})
		output := string(must(os.ReadFile(r.replicas[i].Log))(r.T))
		assert.NotContains(r, output, "differs from this one's")
		r.faults["(snapshots restored)"] += strings.Count(output, "restored a snapshot")
		r.faults["(replicas trimmed past)"] += strings.Count(output, "trimmed past")
	}
	r.record.check(r.T)
}

// insist repeats a call for up to testTimeout. After the last fault a replica may still be restoring a snapshot, and then refuses calls.
func insist[T any](t *testing.T, call func(context.Context) (T, error)) T {
	t.Helper()
	for ctx := testContext(t); ; {
		if value, err := call(ctx); err == nil || !sleep.For(ctx, 100*time.Millisecond) {
			return must(value, err)(t)
		}
	}
}

// call is one client of keys. Those under r/ are registers, and those under m/ change together.
func (r *recorder) call(ctx context.Context, id int, c *clientv3.Client) {
	modified, newest := map[string]int64{}, int64(1)
	for n := 0; sleep.For(ctx, randtest.N(10*time.Millisecond)); n++ {
		register, pair := fmt.Sprint("r/", randtest.N(4)), randtest.Perm(8)
		call := recordedCall{client: id, pinned: id < len(r.replicas), value: fmt.Sprint(id, "/", n), read: register}
		several := []string{fmt.Sprint("m/", pair[0]), fmt.Sprint("m/", pair[1])}
		switch kind := randtest.N(100); {
		case kind < 25:
		case kind < 45:
			call.puts = []string{register}
		case kind < 60:
			call.guard, call.guardRevision, call.puts = register, modified[register], []string{register}
		case kind < 64:
			call.del = register
		case kind < 74:
			call.read, call.readEnd = "m/", "m0"
		case kind < 80:
			call.read, call.readEnd, call.serializable = "m/", "r0", true
		case kind < 84:
			call.read, call.readEnd, call.at = "m/", "r0", max(1, newest-randtest.N[int64](600))
		case kind < 96:
			call.read, call.readEnd, call.guard, call.guardRevision, call.puts = "m/", "m0", several[0], modified[several[0]], several
		default:
			call.read, call.readEnd, call.guard, call.puts, call.del, call.delEnd = "m/", "m0", "absent", []string{"m/9"}, "m/2", "m/6"
		}
		// A call that is given up early leaves its write on its way.
		patience := []time.Duration{3 * time.Millisecond, time.Second, 10 * time.Second, 10 * time.Second}[min(randtest.N(40), 1+randtest.N(3))]
		bounded, cancel := context.WithTimeout(r.Context(), patience)
		call.began = r.now()
		err := call.make(bounded, c)
		call.ended, call.answered, call.compacted = r.now(), err == nil, errors.Is(err, rpctypes.ErrCompacted)
		cancel()
		assert.NotErrorIs(r, err, rpctypes.ErrFutureRev, "a linearizable read at a revision that this client has seen")
		r.note(func() { r.calls = append(r.calls, call) })
		if err == nil && call.at == 0 {
			modified[call.read], newest = 0, max(newest, call.revision)
			for _, row := range call.saw {
				modified[row.key] = row.modified
			}
		}
	}
}

func (call *recordedCall) make(ctx context.Context, c *clientv3.Client) error {
	value := call.value
	if len(call.puts) == 1 && randtest.N(400) == 0 { // It goes through the log in parts.
		value += "|" + strings.Repeat("x", 1200<<10)
	}
	options := []clientv3.OpOption{clientv3.WithRange(call.readEnd), clientv3.WithRev(call.at)}
	if call.serializable {
		options = append(options, clientv3.WithSerializable())
	}
	get := clientv3.OpGet(call.read, options...)
	switch {
	case call.guard != "":
		then := []clientv3.Op{get}
		for _, key := range call.puts {
			then = append(then, clientv3.OpPut(key, value))
		}
		if call.del != "" {
			then = append(then, clientv3.OpDelete(call.del, clientv3.WithRange(call.delEnd)))
		}
		resp, err := c.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(call.guard), "=", call.guardRevision)).Then(then...).Else(get).Commit()
		if err == nil {
			call.revision, call.held, call.saw = resp.Header.Revision, resp.Succeeded, rowsOf(resp.Responses[0].GetResponseRange().Kvs)
		}
		return err
	case len(call.puts) > 0:
		resp, err := c.Put(ctx, call.puts[0], value, clientv3.WithPrevKV())
		if err == nil {
			call.revision, call.held, call.saw = resp.Header.Revision, true, rowsOf([]*mvccpb.KeyValue{resp.PrevKv})
		}
		return err
	case call.del != "":
		resp, err := c.Delete(ctx, call.del, clientv3.WithPrevKV())
		if err == nil {
			call.revision, call.held, call.saw = resp.Header.Revision, true, rowsOf(resp.PrevKvs)
		}
		return err
	}
	resp, err := c.Do(ctx, get)
	if err == nil {
		call.revision, call.held, call.saw = resp.Get().Header.Revision, true, rowsOf(resp.Get().Kvs)
	}
	return err
}

// followAll is one watch of everything, from the first revision to the last, on whichever replica.
func (r *recorder) followAll(ctx context.Context, c *clientv3.Client) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	events := c.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(2))
	for reached := int64(0); r.final.Load() == 0 || reached < r.final.Load(); {
		select {
		case resp, open := <-events:
			if !open || !assert.NoError(r, resp.Err()) {
				assert.Error(r, ctx.Err(), "the watch of everything has ended")
				return
			}
			r.note(func() {
				for _, event := range resp.Events {
					reached = event.Kv.ModRevision
					r.changes = append(r.changes, recordedChange{rowOf(event.Kv), r.now()})
				}
			})
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// compact stays behind the watch of everything. Other watches may be overtaken.
func (r *recorder) compact(ctx context.Context, c *clientv3.Client) {
	for sleep.For(ctx, time.Second) {
		r.mu.Lock()
		if n := len(r.changes); n > 500 {
			r.compacted = r.changes[n-500].modified
		}
		revision := r.compacted
		r.mu.Unlock()
		bounded, cancel := context.WithTimeout(ctx, time.Second)
		c.Compact(bounded, revision)
		cancel()
	}
}

// listAndWatch keeps a cache, as a service does, and starts afresh now and then.
func (r *recorder) listAndWatch(ctx context.Context, c *clientv3.Client) {
	for r.final.Load() == 0 && ctx.Err() == nil {
		span := [][2]string{{"r/0", ""}, {"m/", "m0"}, {"l/", "r/2"}, {"m/9", ""}, {"door/", "door0"}}[randtest.N(5)]
		listing, cancel := context.WithTimeout(ctx, 5*time.Second)
		list, err := c.Get(listing, span[0], clientv3.WithRange(span[1]), clientv3.WithCountOnly())
		cancel()
		if err != nil {
			sleep.For(ctx, 10*time.Millisecond)
			continue
		}
		w := recordedWatch{key: span[0], end: span[1], start: list.Header.Revision + 1}
		watching, cancel := context.WithCancel(ctx)
		responses := c.Watch(watching, w.key, clientv3.WithRange(w.end), clientv3.WithRev(w.start), clientv3.WithPrevKV(), clientv3.WithProgressNotify(), clientv3.WithFragment())
		until, asking := time.Now().Add(randtest.N(15*time.Second)), time.NewTicker(200*time.Millisecond)
		for reached := int64(0); ctx.Err() == nil && !w.overtaken; {
			if final := r.final.Load(); final != 0 && reached >= final || final == 0 && time.Now().After(until) {
				break
			}
			select {
			case <-asking.C:
				ask, cancel := context.WithTimeout(watching, 50*time.Millisecond)
				c.RequestProgress(ask)
				cancel()
			case resp, open := <-responses:
				w.overtaken = resp.CompactRevision != 0
				if !w.overtaken && ctx.Err() == nil && !(assert.True(r, open, "a watch has ended") && assert.NoError(r, resp.Err())) {
					ctx = watching
					cancel()
				}
				news := recordedNews{at: r.now()}
				for _, event := range resp.Events {
					news.rows, news.previous = append(news.rows, rowOf(event.Kv)), append(news.previous, rowOf(event.PrevKv))
					reached = event.Kv.ModRevision
				}
				if open && resp.IsProgressNotify() {
					news.progress, reached = resp.Header.Revision, resp.Header.Revision
				}
				w.news = append(w.news, news)
			}
		}
		asking.Stop()
		cancel()
		r.note(func() {
			w.compacted = r.compacted
			r.watches = append(r.watches, w)
		})
	}
}

// lease puts keys with short leases, which it renews a few times and then leaves.
func (r *recorder) lease(ctx context.Context, id int, c *clientv3.Client) {
	for n := 0; sleep.For(ctx, 50*time.Millisecond); n++ {
		bounded, cancel := context.WithTimeout(r.Context(), 8*time.Second)
		l := recordedLease{key: fmt.Sprint("l/", id, "/", n), ttl: time.Duration(2+randtest.N(2)) * time.Second, sent: r.now()}
		grant, err := c.Grant(bounded, int64(l.ttl.Seconds()))
		if err == nil {
			_, err = c.Put(bounded, l.key, "", clientv3.WithLease(grant.ID))
		}
		for renewals := randtest.N(3); err == nil && renewals > 0 && sleep.For(ctx, randtest.N(l.ttl*11/10)); renewals-- {
			sent := r.now()
			if _, err = c.KeepAliveOnce(bounded, grant.ID); err == nil {
				l.sent = sent
			}
		}
		cancel()
		r.note(func() { r.leases = append(r.leases, l) })
	}
}

// lock takes one lock over and over, by the Lock service or by the client's own recipe. Each time has a new lease, which outlasts the test.
func (r *recorder) lock(ctx context.Context, service bool, c, all *clientv3.Client) {
	for sleep.For(ctx, 20*time.Millisecond) {
		bounded, cancel := context.WithTimeout(ctx, 3*time.Second)
		grant, err := c.Grant(bounded, 3600)
		if err != nil {
			cancel()
			continue
		}
		if service {
			_, err = v3lockpb.NewLockClient(c.ActiveConnection()).Lock(bounded, &v3lockpb.LockRequest{Name: []byte("door"), Lease: int64(grant.ID)})
		} else if session, failed := concurrency.NewSession(c, concurrency.WithLease(grant.ID)); failed != nil {
			err = failed
		} else {
			session.Orphan()
			err = concurrency.NewMutex(session, "door").Lock(bounded)
		}
		cancel()
		if err == nil {
			r.hold("door", 30*time.Millisecond)
		}
		r.revoke(all, grant.ID)
	}
}

// recordedLocks is how many locks are contended at once.
const recordedLocks = 8

// contend is a session that takes a lock several times under one lease. It gives calls up, and tries again at any replica.
// An Unlock without an answer may yet be applied, so it ends the session.
func (r *recorder) contend(ctx context.Context, name string, each []*clientv3.Client, all *clientv3.Client) {
	anywhere := func() v3lockpb.LockClient {
		return v3lockpb.NewLockClient(each[randtest.N(len(each))].ActiveConnection())
	}
	for sleep.For(ctx, 20*time.Millisecond) {
		bounded, cancel := context.WithTimeout(ctx, 3*time.Second)
		grant, err := all.Grant(bounded, 3600)
		cancel()
		if err != nil {
			continue
		}
		for tries := 0; tries < 20 && err == nil && sleep.For(ctx, 20*time.Millisecond); tries++ {
			bounded, cancel := context.WithTimeout(ctx, []time.Duration{3 * time.Millisecond, 200 * time.Millisecond, 3 * time.Second}[randtest.N(3)])
			held, refused := anywhere().Lock(bounded, &v3lockpb.LockRequest{Name: []byte(name), Lease: int64(grant.ID)})
			cancel()
			if refused == nil {
				r.hold(name, 400*time.Millisecond)
				bounded, cancel := context.WithTimeout(ctx, 3*time.Second)
				_, err = anywhere().Unlock(bounded, &v3lockpb.UnlockRequest{Key: held.Key})
				cancel()
			}
		}
		r.revoke(all, grant.ID)
	}
}

func (r *recorder) hold(name string, longest time.Duration) {
	held := [2]time.Duration{r.now()}
	time.Sleep(randtest.N(longest))
	held[1] = r.now()
	r.note(func() { r.holds[name] = append(r.holds[name], held) })
}

func (r *recorder) revoke(c *clientv3.Client, lease clientv3.LeaseID) {
	for began := time.Now(); time.Since(began) < 3*testTimeout && r.Context().Err() == nil; {
		bounded, cancel := context.WithTimeout(r.Context(), time.Second)
		_, err := c.Revoke(bounded, lease)
		cancel()
		if err == nil || errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return
		}
	}
}

type recordedFault struct {
	name   string
	inject func(*rand.Rand) error
}

// harm deals the faults out in a random order, again and again. Each ends with all processes running.
func (r *recorder) harm(random *rand.Rand, faults []recordedFault) {
	for {
		for _, i := range random.Perm(len(faults)) {
			if r.now() > *recordFor || r.Failed() {
				return
			}
			r.note(func() { r.faults[faults[i].name]++ })
			assert.NoError(r, faults[i].inject(random), "%s, at %v", faults[i].name, r.now())
			time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
		}
	}
}

func upTo(random *rand.Rand, longest time.Duration) {
	time.Sleep(time.Duration(random.Int64N(int64(longest))))
}

// bounce ends processes, does something to them, and starts them again.
func (r *recorder) bounce(end func(*localcluster.Process), meanwhile func() error, processes ...*localcluster.Process) (err error) {
	for _, p := range processes {
		if !p.Running() {
			err = errors.Join(err, fmt.Errorf("%s has ended by itself", p.Name))
		}
		end(p)
	}
	err = errors.Join(err, meanwhile())
	for _, p := range processes {
		err = errors.Join(err, p.Start())
	}
	ctx, cancel := context.WithTimeout(r.Context(), 2*testTimeout)
	defer cancel()
	for _, p := range processes {
		err = errors.Join(err, p.WaitReady(ctx))
	}
	return err
}

func freezeFor(p *localcluster.Process, random *rand.Rand, longest time.Duration) error {
	err := p.Signal(syscall.SIGSTOP)
	upTo(random, longest)
	return errors.Join(err, p.Signal(syscall.SIGCONT))
}

func (r *recorder) awaitHealthy() error {
	ctx, cancel := context.WithTimeout(r.Context(), 2*testTimeout)
	defer cancel()
	for {
		status, err := r.admin.Status(ctx)
		if status.GetHealthy() {
			return nil
		} else if !sleep.For(ctx, 100*time.Millisecond) {
			return fmt.Errorf("the cluster is not healthy: %v %v", status.GetProblems(), err)
		}
	}
}

func (r *recorder) nodeFaults() []recordedFault {
	kill := (*localcluster.Process).Kill
	victim := func(random *rand.Rand) *localcluster.Process { // It is the sequencer more often than not.
		ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
		defer cancel()
		if chain, err := r.log.Chain(ctx); err == nil && random.IntN(3) > 0 {
			return r.cluster.Node(chain.Segments[len(chain.Segments)-1].Sequencer)
		}
		return r.cluster.Nodes()[random.IntN(len(r.cluster.Nodes()))]
	}
	pause := func(random *rand.Rand) func() error { return func() error { upTo(random, 3*time.Second); return nil } }
	swap := recordedFault{"swap", func(random *rand.Rand) error {
		ctx, cancel := context.WithTimeout(r.Context(), 10*time.Second)
		defer cancel()
		r.log.Swap(ctx, &api.Layout{Protocol: []string{"etcd", "quorum", "quorum", "striped"}[random.IntN(4)]}) // It may be refused just after a fault.
		return nil
	}}
	return []recordedFault{
		swap, swap,
		{"kill a node", func(random *rand.Rand) error { return r.bounce(kill, pause(random), victim(random)) }},
		{"kill all nodes", func(random *rand.Rand) error { return r.bounce(kill, pause(random), r.cluster.Nodes()...) }},
		{"freeze a node", func(random *rand.Rand) error { return freezeFor(victim(random), random, 5*time.Second) }},
		{"wipe a node", func(random *rand.Rand) error {
			if err := r.awaitHealthy(); err != nil {
				return err
			}
			p := victim(random)
			return errors.Join(r.bounce(kill, p.Wipe, p), r.awaitHealthy())
		}},
		{"roll a node back", func(random *rand.Rand) error {
			p, healthy := victim(random), r.awaitHealthy()
			rollBack, err := p.Snapshot()
			if err = errors.Join(healthy, err); err != nil {
				return err
			}
			time.Sleep(2 * time.Second)
			return errors.Join(r.bounce(kill, rollBack, p), r.awaitHealthy())
		}},
	}
}

func (r *recorder) replicaFaults() []recordedFault {
	kill := (*localcluster.Process).Kill
	victim := func(random *rand.Rand) *localcluster.Process { return r.replicas[random.IntN(len(r.replicas))] }
	pause := func(random *rand.Rand) func() error { return func() error { upTo(random, 3*time.Second); return nil } }
	faults := []recordedFault{
		{"kill a replica", func(random *rand.Rand) error { return r.bounce(kill, pause(random), victim(random)) }},
		{"stop a replica", func(random *rand.Rand) error {
			return r.bounce((*localcluster.Process).Stop, pause(random), victim(random))
		}},
		{"kill all replicas", func(random *rand.Rand) error { return r.bounce(kill, func() error { return nil }, r.replicas...) }},
		{"freeze a replica", func(random *rand.Rand) error { return freezeFor(victim(random), random, 8*time.Second) }},
		{"cut a replica off", func(random *rand.Rand) error {
			link := r.links[random.IntN(len(r.links))]
			link.cut.Store(true)
			upTo(random, 10*time.Second)
			link.cut.Store(false)
			return nil
		}},
	}
	overtake := recordedFault{"hold a replica until the log is trimmed past it", func(random *rand.Rand) (err error) {
		ctx, cancel := context.WithTimeout(r.Context(), 20*time.Second)
		defer cancel()
		if i := random.IntN(len(r.replicas)); random.IntN(2) == 0 {
			r.links[i].cut.Store(true)
			defer r.links[i].cut.Store(false)
		} else {
			err = r.replicas[i].Signal(syscall.SIGSTOP)
			defer r.replicas[i].Signal(syscall.SIGCONT)
		}
		// What was on its way to the replica still arrives, so the trim must pass that too.
		sleep.For(ctx, 3*time.Second)
		tail, _ := r.log.Tail(ctx)
		for sleep.For(ctx, 100*time.Millisecond) {
			if bounds, _ := r.log.Bounds(ctx); bounds.GetTrimPoint() > tail {
				break
			}
		}
		return err
	}}
	if r.shared {
		return append(faults, overtake, overtake)
	}
	return append(faults,
		recordedFault{"wipe a replica", func(random *rand.Rand) error { p := victim(random); return r.bounce(kill, p.Wipe, p) }},
		recordedFault{"roll a replica back", func(random *rand.Rand) error {
			p := victim(random)
			rollBack, err := p.Snapshot()
			if err != nil {
				return err
			}
			time.Sleep(2 * time.Second)
			return r.bounce(kill, rollBack, p)
		}})
}

// A recordedLink carries one replica's connections to the nodes. While it is cut, their bytes wait.
type recordedLink struct{ cut atomic.Bool }

func (l *recordedLink) front(t *testing.T, node string) string {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	t.Cleanup(func() { listener.Close() })
	pump := func(from, to net.Conn) {
		defer from.Close()
		defer to.Close()
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			for l.cut.Load() {
				time.Sleep(5 * time.Millisecond)
			}
			if _, failed := to.Write(buffer[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			if callee, err := net.Dial("tcp", node); err != nil {
				caller.Close()
			} else {
				go pump(caller, callee)
				go pump(callee, caller)
			}
		}
	}()
	return listener.Addr().String()
}
