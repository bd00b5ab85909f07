// Package admission is the gate that every call to a node passes, by gRPC, a direct connection or HTTP.
//
// Suppose that a client with the right to read one log asks for its chain as fast as it can. Each call
// costs time on the node's one loop, and a read of the metadata store, and the appends of every other log
// queue behind them. So each principal has a share: a token bucket for each [Class] of call. Callers with
// no valid credential have one share between them, which on a cluster without access control is everyone's.
//
// A call beyond the share waits, which slows its caller down at no cost to the node. Hosts take turns, and
// so do their connections, so a flood delays others who use the same share only a little. Once too many
// wait, calls are refused. Refusals have a bucket too, since answering them at full speed would take whole cores.
//
// The gate sees only the start of a call. What a stream then carries is bounded by the budgets for appends and reads.
package admission

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/quota"
)

// A Class is the calls that cost about the same. Each has its own bucket, so that
// a flood of one kind does not keep the same principal's writers from reconnecting.
type Class int

const (
	// Report calls ask every node, or list something that can be long. This is the
	// zero value, so a method that was given no class has the lowest rate.
	Report Class = iota
	// Metadata calls read or write a few keys of the metadata store.
	Metadata
	// Local calls are answered from the node's memory.
	Local
	// Data calls are those that every client makes: appends, reads, tail checks and health checks.
	Data
	// Refusal is the class of any call that is turned away on its headers.
	Refusal

	classes
)

// A Limit is one share of a class, at one node.
type Limit struct {
	Name      string
	PerSecond int
	Burst     int
}

// Limits has the limit of each class. That of Data lets one principal bring 150,000 appends a second to three
// nodes as single calls, and lets 60,000 clients that share it all open a stream at one node in the same instant.
var Limits = [classes]Limit{
	Report:   {"report", 50, 50},
	Metadata: {"metadata", 500, 1000},
	Local:    {"local", 1000, 1000},
	Data:     {"data", 50_000, 64 << 10},
	Refusal:  {"refusal", 1000, 1000},
}

const (
	// As many calls may wait as a burst has, up to maxWaiting. Each holds a goroutine.
	maxWaiting = 8192
	// RefusalPause is how long a connection is held up for each refusal beyond its share.
	RefusalPause = 100 * time.Millisecond
)

var errOverShare = api.Errorf(api.Error_REFUSED, "this caller has made more such calls than its share of the node allows; try again")

// A Gate is one node's. The zero value is ready, and it is safe for concurrent use.
type Gate struct {
	mu      sync.Mutex
	shares  map[shareKey]*share
	sweepAt int
	counts  [classes]Counts
}

// Counts are how many calls of a class went on at once, and how many were made to wait.
type Counts struct{ Admitted, Delayed uint64 }

type shareKey struct {
	principal string
	class     Class
}

// A share has a goroutine in [Gate.dispatch] exactly while calls wait.
type share struct {
	bucket  *rate.Limiter
	waiting quota.Queue[chan struct{}]
}

// A Ticket is closed when its call may go on. A nil one need not be waited for.
type Ticket <-chan struct{}

// Enter counts a call against a principal's share, which is "" for a caller without a credential.
// The address is the caller's. After an error, call [Gate.Refuse].
//
// A call that is cancelled while it waits keeps its place and uses its turn.
// Otherwise a caller could start and cancel calls without limit.
func (g *Gate) Enter(principal string, class Class, address func() string) (Ticket, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s, counts := g.share(principal, class), &g.counts[class]
	if s.waiting.Len() == 0 && s.bucket.Allow() {
		counts.Admitted++
		return nil, nil
	}
	client := quota.Client(address())
	if s.waiting.Len() >= min(Limits[class].Burst, maxWaiting) && !s.waiting.Welcomes(client) {
		return nil, errOverShare
	}
	counts.Delayed++
	ticket := make(chan struct{})
	s.waiting.Join(client, ticket)
	if s.waiting.Len() == 1 {
		go g.dispatch(s)
	}
	return ticket, nil
}

// Refuse is called before a call is turned away on its headers, for whatever reason, by the
// goroutine that reads its connection. If the principal has had its share of refusals, it pauses.
func (g *Gate) Refuse(principal string) {
	g.mu.Lock()
	prompt := g.share(principal, Refusal).bucket.Allow()
	if prompt {
		g.counts[Refusal].Admitted++
	} else {
		g.counts[Refusal].Delayed++
	}
	g.mu.Unlock()
	if !prompt {
		time.Sleep(RefusalPause)
	}
}

// dispatch lets the waiting calls go on at the bucket's rate.
func (g *Gate) dispatch(s *share) {
	for more := true; more; {
		time.Sleep(s.bucket.Reserve().Delay())
		g.mu.Lock()
		next := s.waiting.Next()
		s.waiting.Serve(next)
		more = s.waiting.Len() > 0
		g.mu.Unlock()
		close(next.Request)
	}
}

func (g *Gate) share(principal string, class Class) *share {
	key := shareKey{principal, class}
	if s := g.shares[key]; s != nil {
		return s
	}
	if g.shares == nil {
		g.shares = map[shareKey]*share{}
	}
	if len(g.shares) > g.sweepAt { // A full bucket is as good as a new one.
		now := time.Now()
		maps.DeleteFunc(g.shares, func(_ shareKey, s *share) bool {
			return s.waiting.Len() == 0 && s.bucket.TokensAt(now) >= float64(s.bucket.Burst())
		})
		g.sweepAt = 2 * len(g.shares)
	}
	g.shares[key] = &share{bucket: rate.NewLimiter(rate.Limit(Limits[class].PerSecond), Limits[class].Burst)}
	return g.shares[key]
}

// Counts returns those of each class since the node started, in the order of [Limits].
func (g *Gate) Counts() [classes]Counts {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.counts
}
