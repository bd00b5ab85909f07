package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/partition"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A workload is all the clients of a run. Some use package client, as a program
// would, and never give up. Others speak gRPC to one node, to ask what no sensible
// client would, such as the tail of a node that is cut off.
type workload struct {
	*run
	gateways []*gateway
	// orders takes the load, and has tags. Conditions and fences are kept to leaders, where
	// there are few enough calls to search for a linearization. audit is
	// mostly idle, so that no failing append tells its sequencer of a successor.
	// churn has a small deduplication table, and more writers than that holds.
	// idle has a short deduplication window, which its writers outwait, and no room to keep them longer.
	orders, leaders, audit, idle, churn *target
	// churned counts the new writers that churn has taken.
	churned atomic.Int64
	// lives is the record of the log that is deleted and made again.
	// betweenLives is held to keep that log from being made.
	lives        checker.Lives
	deletions    atomic.Int64
	betweenLives sync.Mutex
	links        []*partition.Flaky
	clientLinks  partition.ClientLinks
	// restores rises as a restore begins and again as it ends.
	restores atomic.Int64

	// Clients begin calls until loading ends, and wait for them until waiting does.
	loading, waiting         context.Context
	stopLoading, stopWaiting context.CancelFunc
	clients                  sync.WaitGroup
	seeds                    *rand.Rand
	writers                  atomic.Uint32

	following     context.Context
	stopFollowing context.CancelFunc
	followers     sync.WaitGroup
}

// A gateway is the ways to reach one node.
type gateway struct {
	name string
	conn *grpc.ClientConn
	api.LogClient
	api.AdminClient
	// client starts at this node, and moves on if it fails.
	client *client.Client
}

// A target is a log under test.
type target struct {
	*checker.Log
	name         string
	segmentBytes uint64
	// expiresAfter, unless zero, is how long a plain append must go unanswered before it may expire.
	expiresAfter time.Duration
	// tail and trimmed are recent values, for choosing what to ask.
	tail, trimmed atomic.Uint64
	lastTime      atomic.Int64 // in microseconds
	open          atomic.Pointer[api.Segment]
	// followed has the position that each follower has reached.
	followed map[string]*atomic.Uint64
}

// batch returns the entries of an append, with their tags.
func (t *target) batch(id checker.AppendID, count, size int) client.Batch {
	return client.Batch{Entries: t.Entries(id, count, size), Tags: t.Tags(id, count)}
}

// withTags gives an append's tags to a batch that is sent by bare gRPC.
func (t *target) withTags(id checker.AppendID, b *api.Batch) *api.Batch {
	if b.Tags = t.Tags(id, len(b.Entries)); b.Tags != nil {
		b.EntriesEach = api.HasTags
	}
	return b
}

func (t *target) sequencer() string { return t.open.Load().GetSequencer() }

func (t *target) mayHaveExpired(err error, took time.Duration) bool {
	return errors.Is(err, client.ErrExpired) && t.expiresAfter > 0 && took >= t.expiresAfter
}

func startWorkload(ctx context.Context, r *run) (*workload, error) {
	w := &workload{run: r, seeds: r.random(2)}
	w.waiting, w.stopWaiting = context.WithCancel(context.Background())
	w.loading, w.stopLoading = context.WithCancel(w.waiting)
	w.following, w.stopFollowing = context.WithCancel(w.waiting)
	// Segments roll about once a second.
	w.orders = w.newTarget("orders", max(1<<20, r.Rate*r.Size))
	w.orders.StartTags()
	w.leaders = w.newTarget("leaders", 1<<20)
	w.audit = w.newTarget("audit", 1<<20)
	w.churn = w.newTarget("churn", 1<<20)
	w.idle = w.newTarget("idle", 1<<20)
	w.churn.expiresAfter, w.idle.expiresAfter = churnWindow/2, idleWindow/2
	err := w.connect()
	if err == nil {
		err = w.createLogs(ctx)
	}
	if err == nil {
		err = w.startServices()
	}
	if err != nil {
		w.close()
		return nil, err
	}

	for i := range pipelinedWriters {
		w.spawn(func(rng *rand.Rand) { w.writePipelined(w.gateways[i%len(w.gateways)], i%2 == 0, rng) })
	}
	for range 3 {
		w.spawn(w.contend)
	}
	w.spawn(w.writeAhead)
	for range 4 {
		w.every(10*time.Millisecond, w.writeOnce)
	}
	// This keeps the probes' writer in the full table, or each probe would wait seconds for room.
	w.every(churnWindow/10, func(*rand.Rand) {
		_, err := w.probeAppend(w.waiting, w.churn)
		w.insist(err, "appending to %s", w.churn.name)
	})
	for _, g := range w.gateways {
		w.every(10*time.Millisecond, func(rng *rand.Rand) { w.appendTokenless(g, w.orders, rng) })
		w.every(5*time.Millisecond, func(rng *rand.Rand) { w.checkTailAt(g, w.orders, rng) })
		w.every(50*time.Millisecond, func(rng *rand.Rand) { w.checkTailAt(g, w.leaders, rng) })
		w.every(20*time.Millisecond, func(rng *rand.Rand) { w.checkTailAt(g, w.audit, rng) })
	}
	w.every(10*time.Millisecond, w.streamTokenless)
	w.every(300*time.Millisecond, func(rng *rand.Rand) { w.appendTokenless(oneOf(rng, w.gateways), w.audit, rng) })
	for _, t := range []*target{w.orders, w.leaders} {
		w.spawn(func(rng *rand.Rand) { w.repeatTokens(t, true, rng) })
		w.spawn(func(rng *rand.Rand) { w.repeatTokens(t, false, rng) })
	}
	for _, t := range w.targets() {
		w.spawn(func(rng *rand.Rand) { w.trim(t, rng) })
		w.every(50*time.Millisecond, func(rng *rand.Rand) { w.catchUp(t, rng) })
		w.every(50*time.Millisecond, func(rng *rand.Rand) { w.watchChain(t, rng) })
		w.startFollowers(t)
	}
	w.every(200*time.Millisecond, func(rng *rand.Rand) { w.readTags(w.orders, rng) })
	return w, nil
}

func (w *workload) newTarget(name string, segmentBytes int) *target {
	record := w.history.Log(name)
	record.SetClock(w.began, clockSteps)
	return &target{Log: record, name: name, segmentBytes: uint64(segmentBytes), followed: map[string]*atomic.Uint64{}}
}

func (w *workload) targets() []*target {
	return []*target{w.orders, w.leaders, w.audit, w.idle, w.churn}
}

func (w *workload) anyTarget(rng *rand.Rand) *target {
	return oneOf(rng, []*target{w.orders, w.orders, w.leaders, w.audit})
}

func (w *workload) connect() error {
	endpoints := w.cluster.Endpoints()
	credentials, err := w.cluster.DialOptions()
	if err != nil {
		return err
	}
	for i, p := range w.cluster.Nodes() {
		conn, err := grpc.NewClient(p.Endpoint, append(credentials,
			grpc.WithDefaultCallOptions(grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(api.MaxMessageBytes)),
			// A node that has just started is the likeliest to answer wrongly.
			grpc.WithConnectParams(grpc.ConnectParams{
				Backoff:           backoff.Config{BaseDelay: 10 * time.Millisecond, Multiplier: 1, MaxDelay: 10 * time.Millisecond},
				MinConnectTimeout: 5 * time.Second,
			}))...)
		if err != nil {
			return err
		}
		c, err := client.Dial(slices.Concat(endpoints[i:], endpoints[:i]), append(w.cluster.ClientOptions(), client.InOrder(), client.WithDialer(w.clientLinks.Dial))...)
		if err != nil {
			return errors.Join(err, conn.Close())
		}
		w.gateways = append(w.gateways, &gateway{p.Name, conn, api.NewLogClient(conn), api.NewAdminClient(conn), c})
	}
	return nil
}

func (w *workload) createLogs(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	for _, t := range w.targets() {
		if err := w.gateways[0].client.CreateLog(ctx, t.name, &api.Layout{Protocol: oneOf(w.seeds, w.Protocols), SegmentBytes: t.segmentBytes}); err != nil {
			return fmt.Errorf("creating log %s: %w", t.name, err)
		}
		if err := w.gateways[0].client.Log(t.name).SetPolicy(ctx, w.longRetention()); err != nil {
			return fmt.Errorf("setting the policy of log %s: %w", t.name, err)
		}
	}
	if err := w.gateways[0].client.Log(w.idle.name).SetPolicy(ctx, &api.Policy{DedupWindow: durationpb.New(idleWindow), DedupBytes: 64 << 10}); err != nil {
		return err
	}
	return w.gateways[0].client.Log(w.churn.name).SetPolicy(ctx, &api.Policy{DedupWindow: durationpb.New(churnWindow), DedupBytes: 16 << 10})
}

func (w *workload) spawn(client func(*rand.Rand)) {
	rng := fork(w.seeds)
	w.clients.Go(func() { client(rng) })
}

func (w *workload) every(pause time.Duration, step func(*rand.Rand)) {
	w.spawn(func(rng *rand.Rand) {
		for sleep.For(w.loading, pause) {
			step(rng)
		}
	})
}

// briefly returns the context of a call that gives up, sometimes in mid-flight.
func (w *workload) briefly(rng *rand.Rand) (context.Context, context.CancelFunc) {
	return context.WithTimeout(w.waiting, between(rng, time.Millisecond, time.Second))
}

// gaveUp is set once the run has stopped waiting. The calls that this interrupts
// are left without an end in the history, which is how it shows a hang.
func (w *workload) gaveUp() bool { return w.waiting.Err() != nil }

// insist reports the failure of a call that had no reason to fail.
func (w *workload) insist(err error, format string, args ...any) bool {
	if what := fmt.Sprintf(format, args...); err != nil && w.gaveUp() {
		w.violate(checker.ServiceResumes, "%s never finished: %v", what, err)
	} else if err != nil {
		w.violate(checker.HonestErrors, "%s failed with %v: %v", what, api.AsError(err).GetCode(), err)
	}
	return err == nil
}

func (w *workload) close() {
	w.stopWaiting()
	w.clients.Wait()
	w.followers.Wait()
	for _, link := range w.links {
		link.Close()
	}
	for _, g := range w.gateways {
		g.client.Close()
		g.conn.Close()
	}
}
