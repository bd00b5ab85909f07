//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// The logs.
const (
	mainLog  = iota // takes the heavy load, and is trimmed
	sideLog         // is never trimmed, so all of it must outlast every fault
	briefLog        // has a short deduplication window
	walLog          // has leaders that race with fences and expected tails
	keysLog         // has a small deduplication table, and is only in some scenarios
)

// patience is how long anything may take once the faults are over.
const patience = time.Minute

// A rig is one run: the cluster, its clients and their record.
type rig struct {
	scenario
	binary, release, work string
	onDisk                bool

	// These are the scenario's own.
	random *rand.Rand
	procs  [nodes]*process
	starts [nodes]int
	state  State
	rules  string
	gone   Set
	admin  *client.Client
	// founders are each node's initial members, if not all.
	founders  [nodes]Set
	syncDelay [nodes]atomic.Int64
	onlyFsync atomic.Bool

	// Clients send while load lasts, and wait for answers while drain does. Observers stop with watch.
	load, drain, watch   context.Context
	endLoad, endDrain    context.CancelFunc
	endWatch             context.CancelFunc
	writers, observers   sync.WaitGroup
	retired              [nodes]atomic.Bool
	upgraded             atomic.Bool  // the scenario has confirmed an upgrade
	heavyRate, crowdRate atomic.Int64 // entries a second, in all
	swapping             sync.RWMutex // held to keep the logs from swapping
	backlog              atomic.Int64 // the crowd's appends that have no answer
	keepAll              atomic.Bool  // keeps them from being trimmed
	writerCount          atomic.Uint32
	logs                 []*logState
	metaLeader           atomic.Int32

	mu        sync.Mutex
	rec       Record
	appends   []*[4096]Append
	count     uint32
	messages  map[string]uint16
	followers []*follower
}

type logState struct {
	tail, audited, trimmed atomic.Uint64
	chain                  atomic.Pointer[api.GetChainResponse]
}

func (r *rig) now() Time { return time.Since(r.rec.Began) }

func (r *rig) say(format string, args ...any) {
	fmt.Printf("%7.2f  %s\n", r.now().Seconds(), fmt.Sprintf(format, args...))
}

func keep[T any](r *rig, list *[]T, v T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, v)
}

// begin starts a call like c.
func (r *rig) begin(c Call) Call {
	c.Start = r.now()
	return c
}

// end records a call's answer. Its context, if any, says whether the caller gave up.
func (r *rig) end(ctx context.Context, c *Call, err error) {
	c.End = r.now()
	if err == nil {
		return
	}
	e := api.AsError(err)
	c.Code, c.Value, c.GaveUp = e.GetCode(), e.GetValue(), ctx != nil && ctx.Err() != nil && e.Retryable()
	if c.Code == 0 {
		c.Code = api.Error_UNKNOWN
	}
	if c.Code == api.Error_WRONG_TAIL || c.Code == api.Error_STOPPED {
		return
	}
	text := err.Error()
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, seen := r.messages[text]; !seen && len(r.rec.Messages) < 1<<16 {
		r.messages[text] = uint16(len(r.rec.Messages))
		r.rec.Messages = append(r.rec.Messages, text)
	}
	c.Message = r.messages[text]
}

// attempt records an append before it is sent. It is of a new batch unless it has an ID.
func (r *rig) attempt(like Append) *Append {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.count%4096 == 0 {
		r.appends = append(r.appends, new([4096]Append))
	}
	a := &r.appends[r.count/4096][r.count%4096]
	r.count++
	*a = like
	if a.ID == 0 {
		a.ID, a.Tagged = r.count, r.latest() && (a.Kind == Heavy || a.Kind == Steady)
	}
	a.Start = r.now()
	return a
}

// again returns what another attempt at the same batch is like.
func again(a *Append) Append {
	return Append{Call: Call{Log: a.Log, Kind: a.Kind, Node: a.Node}, ExpectTail: a.ExpectTail, Fence: a.Fence, ID: a.ID, Writer: a.Writer, Size: a.Size, Count: a.Count}
}

func (r *rig) answer(ctx context.Context, a *Append, position uint64, err error) {
	a.Answers++
	a.Position = position
	r.end(ctx, &a.Call, err)
}

func (r *rig) sizeOf(id uint32) uint32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if id == 0 || id > r.count {
		return 0
	}
	return r.appends[(id-1)/4096][(id-1)%4096].Size
}

// dials counts the attempts to connect.
var dials atomic.Int64

func dialer(far bool) func(context.Context, string) (net.Conn, error) {
	d := &net.Dialer{}
	if far {
		d.LocalAddr = &net.TCPAddr{IP: net.ParseIP(farAddress)}
	}
	return func(ctx context.Context, to string) (net.Conn, error) {
		dials.Add(1)
		c, err := d.DialContext(ctx, "tcp", to)
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
			void("the recorder has run out of files or ports, and needs 'ulimit -n' of 20,000: %v", err)
		}
		return c, err
	}
}

// dial returns a Go client for calls like c.
func (r *rig) dial(c Call) *client.Client {
	var endpoints []string
	for n := range nodes {
		if c.Node == anyNode || int(c.Node) == n {
			endpoints = append(endpoints, endpoint(n))
		}
	}
	options := []client.Option{client.WithDialer(dialer(c.Far))}
	if c.GRPC {
		options = append(options, client.WithDialOptions(grpc.WithUserAgent("recorder")))
	}
	if r.secure {
		options = append(options, client.WithTLS(secured.tls), client.WithAccessToken(string(secured.token)))
	}
	made, err := client.Dial(endpoints, options...)
	must(err)
	return made
}

// bare is a gRPC connection to each node, with no retries. One that has failed is made anew, so that no backoff is taken for a node's silence.
type bare [nodes]*grpc.ClientConn

func (b *bare) to(n int) *grpc.ClientConn {
	if b[n] == nil {
		options := []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}
		if secured.tls != nil {
			options = []grpc.DialOption{grpc.WithTransportCredentials(credentials.NewTLS(secured.tls)), grpc.WithPerRPCCredentials(secured.token)}
		}
		var err error
		b[n], err = grpc.NewClient("passthrough:///"+endpoint(n),
			append(options, grpc.WithContextDialer(dialer(false)), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(api.MaxMessageBytes)))...)
		must(err)
	}
	return b[n]
}

func (b *bare) after(n int, c *Call) {
	if c.Code == api.Error_UNKNOWN && b[n] != nil {
		_ = b[n].Close()
		b[n] = nil
	}
}

func (b *bare) close() {
	for n := range b {
		b.after(n, &Call{Code: api.Error_UNKNOWN})
	}
}

// pause sleeps, and reports whether ctx still lasts.
func pause(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
	return ctx.Err() == nil
}

func about(d time.Duration) time.Duration { return d/2 + rand.N(d+1) }

// await records whether something that is promised happens in time. The function says what is still lacking.
func (r *rig) await(promise, what string, limit time.Duration, lacking func() string) bool {
	w := Wait{Promise: promise, What: what, Start: r.now()}
	for w.Failure = lacking(); w.Failure != "" && r.now()-w.Start < limit; w.Failure = lacking() {
		time.Sleep(200 * time.Millisecond)
	}
	w.End = r.now()
	keep(r, &r.rec.Waits, w)
	if w.Failure != "" {
		r.say("gave up waiting until %s: %s", what, w.Failure)
	}
	return w.Failure == ""
}

func briefly[T any](f func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	return f(ctx)
}

// whole waits until the cluster says that it is healthy, and could lose any one machine.
func (r *rig) whole() bool {
	r.swapping.Lock()
	defer r.swapping.Unlock()
	return r.await("G19", "the cluster is healthy again", patience, r.unhealthy)
}

func (r *rig) unhealthy() string {
	status, err := briefly(r.admin.Status)
	if err != nil {
		return err.Error()
	} else if !status.Healthy {
		return "status says: " + strings.Join(append(status.Problems, status.Consequences...), " | ")
	}
	progress, err := briefly(r.admin.Redundancy)
	if err != nil || !progress.Done {
		return fmt.Sprint("it could not lose a machine: ", progress, err)
	}
	return ""
}

func (r *rig) log(c *client.Client, log uint8) *client.Log { return c.Log(r.rec.Logs[log].Name) }

func (r *rig) found() {
	r.build()
	if r.secure {
		r.certify()
	}
	r.heal()
	if r.secure {
		secured.token = r.accessToken("root", "cluster")
	}
	r.admin = r.dial(Call{Node: anyNode})
	for deadline := time.Now().Add(patience); r.unhealthy() != ""; time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.keepFiles()
			void("the cluster did not start: %s", r.unhealthy())
		}
	}
	r.rec.Logs = []Log{{Name: "main"}, {Name: "side"}, {Name: "brief", Window: r.window}, {Name: "wal"}}
	if r.lateRetries {
		r.rec.Logs = append(r.rec.Logs, Log{Name: "keys", Window: r.window})
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for i := range r.rec.Logs {
		l := &r.rec.Logs[i]
		r.logs = append(r.logs, new(logState))
		layout := &api.Layout{Protocol: "quorum", Replicas: r.replicas, SegmentBytes: 16 << 20, Commit: r.commitRule(i), Compress: r.codec(r.rec.Seed/2 + uint64(i))}
		if i == sideLog { // It starts on the first protocol, so that the etcd protocol has its members before the faults.
			layout.Protocol = r.protocols[0]
		}
		must(r.admin.CreateLog(ctx, l.Name, layout))
		policy := &api.Policy{DedupWindow: durationpb.New(l.Window)}
		if i == keysLog {
			policy.DedupBytes = 1 << 20
		}
		if l.Window == 0 {
			l.Window = 10 * time.Minute
		} else {
			must(r.admin.Log(l.Name).SetPolicy(ctx, policy))
		}
	}
	r.whole()
}

// run records the scenario.
func (r *rig) run() {
	r.rec.Began, r.messages, r.rec.Messages = time.Now(), map[string]uint16{"": 0}, []string{""}
	r.watch, r.endWatch = context.WithCancel(context.Background())
	r.drain, r.endDrain = context.WithCancel(context.Background())
	r.load, r.endLoad = context.WithCancel(context.Background())
	r.found()
	r.observers.Go(func() {
		for before := r.now(); pause(r.watch, 10*time.Millisecond); before = r.now() {
			r.rec.Late = max(r.rec.Late, r.now()-before)
		}
	})
	r.keepAll.Store(r.untrimmed)
	r.startClients()
	r.say("the load has begun")
	time.Sleep(4 * time.Second)
	r.script(r)
	r.heal()
	r.say("the faults are over")
	time.Sleep(r.coda)

	r.rec.LoadEnd = r.now()
	r.endLoad()
	r.say("the load has ended; free MiB on the disks: %v", r.frees())
	abandon := time.AfterFunc(patience, func() {
		r.mu.Lock()
		r.rec.Abandoned = r.now()
		r.mu.Unlock()
		r.endDrain()
	})
	r.writers.Wait()
	abandon.Stop()
	r.await("A9", "no swap is pending", patience, r.pendingSwaps)
	r.whole()
	r.awaitFollowers()
	r.endWatch()
	r.observers.Wait()
	r.readBack()
	r.kill(allNodes)

	r.mu.Lock()
	defer r.mu.Unlock()
	r.rec.End = r.now()
	r.rec.Appends = make([]Append, 0, r.count)
	for i, block := range r.appends {
		r.rec.Appends = append(r.rec.Appends, block[:min(4096, int(r.count)-i*4096)]...)
		r.appends[i] = nil
	}
}

// readBack restarts every node, and then reads all that is left of each log through each of them.
func (r *rig) readBack() {
	r.fault("at the end, kill all", 0, func() { r.kill(allNodes &^ r.gone) })
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	var all sync.WaitGroup
	for i, l := range r.logs {
		for _, n := range (allNodes &^ r.gone).members() {
			all.Go(func() {
				like := Call{Log: uint8(i), Kind: Ranged, Node: int8(n)}
				c := r.dial(like)
				defer c.Close()
				read := newRead(like)
				read.From = int64(l.trimmed.Load())
				r.read(ctx, c, read, nil)
				read.Unfinished = read.GaveUp
				keep(r, &r.rec.Reads, *read)
			})
		}
	}
	all.Wait()
	ctx, cancel = context.WithTimeout(context.Background(), patience)
	defer cancel()
	for i := range r.logs {
		r.audit(ctx, r.admin, uint8(i), none)
	}
}
