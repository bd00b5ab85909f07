package health

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A sequencer whose batches queue may have a slow link. But a load that is too much for every machine
// looks just the same, and moving the log would then only add a pause to the overload. An idle machine's
// traffic shows nothing of what it could carry, so the nodes find out by a short load test:
//
//  1. The sequencer's node tries to deliver twice what it does now, or [ampleBytes] if that is more. If it can, its link is not the limit.
//  2. Another node tries to deliver twice what the first one managed. If it can, it would do better.
//
// If it is the gateways' submissions that queue on their way to the sequencer, the same test measures what the nodes can receive.
//
// A lossy link may carry enough, and still hold up every few appends for a retransmission. The heartbeats show that.
// Another node would do better if it can carry the load, and its own links stall far less.
//
// A node that is short of processor time is not compared at all, since that load would follow the log.
const (
	testLength = 250 * time.Millisecond
	// minTestBytes is enough to tell a working link from one that is all but dead.
	minTestBytes = 1 << 20
	// ampleBytes is the least by which a link shows that it is not the limit. Lost packets hold back each connection by
	// itself, so the test's many connections may carry twice what a log's few do, and still far less than a rival's.
	ampleBytes = 16 << 20
	// Each other node is sent up to testWindow frames at a time. That window opens by a frame for each one that is
	// answered, as TCP's does: a full one would queue on a slow link for seconds, and stall the log that it is to help.
	testFrameBytes = 128 << 10
	testWindow     = 8

	// A link is stalled from stallAfter into a silence. That is longer than a busy scheduler's delays, and shorter than TCP's timeout.
	stallAfter = minTimeout / 2
	// stallMemory is the time over which stalls are averaged.
	stallMemory = 2 * time.Second
	// A node's links are lossy if they are typically stalled for more than lossyShare of the time.
	lossyShare = 0.05
)

// A Direction is one half of a node's link.
type Direction int

// The directions.
const (
	Sending Direction = iota
	Receiving
)

type testRequest struct{ Bytes uint64 }

type testResult struct {
	Passed  bool
	Stalled float64
}

type filler struct{ rpc.Payload }

var fillerFrame = &filler{rpc.Payload{Blobs: [][]byte{make([]byte, testFrameBytes)}}}

var (
	testMethods = [...]rpc.Method[testRequest, testResult]{Sending: {Name: "peers.test"}, Receiving: {Name: "peers.testreceiving"}}
	drawMethod  = rpc.Method[rpc.Nothing, filler]{Name: "peers.draw", Lane: rpc.Spread}
	fillMethod  = rpc.Method[filler, rpc.Nothing]{Name: "peers.fill", Lane: rpc.Spread}
)

func (t *Table) serveTests() {
	fillMethod.Handle(t.endpoint, func(_ string, _ *filler, reply func(*rpc.Nothing, error)) { reply(&rpc.Nothing{}, nil) })
	drawMethod.Handle(t.endpoint, func(_ string, _ *rpc.Nothing, reply func(*filler, error)) { reply(fillerFrame, nil) })
	for way, method := range testMethods {
		method.Serve(t.endpoint, func(task *loop.Task, from string, req *testRequest) (*testResult, error) {
			return &testResult{t.carry(task, Direction(way), req.Bytes, from) >= req.Bytes, t.stalled()}, nil
		})
	}
}

// timeStall adds a stretch of time to the moving average of a link's stalls.
func (l *link) timeStall(length time.Duration, stalled bool) {
	weight := min(float64(length)/float64(stallMemory), 1)
	l.stalled *= 1 - weight
	if stalled {
		l.stalled += weight
	}
}

// stalled is the median, over this node's links, of the share of the time for which they stall.
func (t *Table) stalled() float64 {
	var shares []float64
	for _, p := range t.peers {
		if p != t.self && !p.Lost {
			shares = append(shares, p.stalled)
		}
	}
	if len(shares) == 0 {
		return 0
	}
	slices.Sort(shares)
	return shares[(len(shares)-1)/2]
}

// Lossy reports whether most of this node's links keep stalling.
// Losses come at random, so a lull does not clear it until the stalls have halved.
func (t *Table) Lossy() bool {
	stalled := t.stalled()
	t.lossy = stalled > lossyShare || t.lossy && stalled > lossyShare/2
	return t.lossy
}

// Faster returns the first of some nodes that would carry this one's traffic much better, if this one's link is what limits it.
// If none of them answered, the comparison has shown nothing: the questions cross the link that is in doubt.
func (t *Table) Faster(task *loop.Task, way Direction, candidates []string) (name string, unanswered bool) {
	if t.Starved() {
		return "", false
	}
	t.Quicken()
	before, stalled, lossy := t.carried(way, ""), t.stalled(), t.Lossy()
	task.Sleep(testLength)
	want := max(t.carried(way, "")-before, minTestBytes)
	if !lossy {
		enough := max(2*want, ampleBytes)
		own := t.carry(task, way, enough, "")
		if own >= enough {
			return "", false
		}
		want = 2 * max(want, own)
	}
	unanswered = true
	for _, name := range candidates {
		result, err := testMethods[way].Call(task, t.endpoint, name, &testRequest{want}, pingTimeout)
		if err == nil && result.Passed && result.Stalled < max(stalled, lossyShare)/4 {
			return name, false
		}
		unanswered = unanswered && err != nil
	}
	return "", unanswered
}

// carry sends filler to all other nodes but one, or draws it from them, until so many bytes
// have arrived, this node's other traffic included, or the test's time is up. It returns how many have.
func (t *Table) carry(task *loop.Task, way Direction, want uint64, except string) uint64 {
	t.Quicken()
	began, before, over := task.Now(), t.carried(way, except), false
	defer func() { over = true }()
	var (
		send   func(to string)
		opened = map[string]int{}
	)
	send = func(to string) {
		t.fill(way, to, func(err error) {
			if err == nil && !over && t.carried(way, except)-before < want {
				send(to)
				if opened[to]++; opened[to] < testWindow {
					send(to)
				}
			}
		})
	}
	targets := slices.DeleteFunc(slices.Clone(t.peers), func(p *Peer) bool { return !p.Up || p == t.self || p.Name == except })
	for _, p := range targets {
		send(p.Name)
	}
	for t.carried(way, except)-before < want && task.Since(began) < testLength {
		task.Sleep(beatEvery)
	}
	return t.carried(way, except) - before
}

// fill moves one frame of filler between this node and another.
func (t *Table) fill(way Direction, peer string, done func(error)) {
	if way == Sending {
		fillMethod.Go(t.endpoint, peer, fillerFrame, pingTimeout, func(_ *rpc.Nothing, err error) { done(err) })
	} else {
		drawMethod.Go(t.endpoint, peer, &rpc.Nothing{}, pingTimeout, func(_ *filler, err error) { done(err) })
	}
}

// carried is how many bytes all other nodes but one have said that they have received from this one, or it has received from them.
func (t *Table) carried(way Direction, except string) (bytes uint64) {
	for _, p := range t.peers {
		switch {
		case p.Name == except:
		case way == Sending:
			bytes += p.delivered
		default:
			bytes += t.endpoint.ReceivedFrom(p.Name)
		}
	}
	return bytes
}
