package kafka

import (
	"context"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"golang.org/x/sync/semaphore"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/flow/fifo"
)

// A follower reads aheadBytes ahead of its consumer, and one batch more. It must then wait, and
// meanwhile an open read gathers tens of megabytes. So only maxWaitingReads followers keep their
// reads while they wait, each for up to readPatience. The others read again when there is room.
const (
	aheadBytes      = 1 << 20
	maxWaitingReads = 16
	readPatience    = time.Second
)

// A follower reads one topic between one connection's fetches.
type follower struct {
	logID uint64
	// epoch is that in which it began. What it has read ahead may be in no later history.
	epoch int32
	// next is the position that the next fetch should ask for, and after is the segment of the entry before that, if known.
	next, after uint64

	stop   context.CancelFunc
	filled signal // the connection's
	room   signal

	mu      sync.Mutex
	batches fifo.Queue[fetched]
	bytes   int
	err     error // comes after the batches
}

// A signal wakes one goroutine, now or when it next waits.
type signal chan struct{}

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// follow starts a topic's follower, in place of any that it has.
func (c *connection) follow(log *client.Log, bounds *api.TailResponse, from, after uint64) (*follower, error) {
	c.unfollow(log.Name())
	if !c.followers.TryAcquire(1) {
		return nil, refuse(kerr.PolicyViolation, "this gateway follows %d topics for its consumers already: run more gateways", maxFollowers)
	}
	ctx, stop := context.WithCancel(c.ctx)
	f := &follower{logID: bounds.LogId, epoch: leaderEpoch(bounds), next: from, after: after, stop: stop, filled: c.fetchable, room: make(signal, 1)}
	c.following[log.Name()] = f
	c.background.Go(func() {
		f.end(f.read(ctx, log.Only(f.logID), from, after, c.showsAppendTime(log.Name()), c.waitingReads))
	})
	return f, nil
}

func (c *connection) unfollow(topic string) {
	if f := c.following[topic]; f != nil {
		f.stop()
		c.followers.Release(1)
		delete(c.following, topic)
	}
}

func (f *follower) read(ctx context.Context, log *client.Log, from, segment uint64, appendTime bool, waiting *semaphore.Weighted) error {
	keepsRead := func() bool {
		if f.filled.raise(); !waiting.TryAcquire(1) {
			return false
		}
		defer waiting.Release(1)
		ctx, cancel := context.WithTimeout(ctx, readPatience)
		defer cancel()
		return f.awaitRoom(ctx)
	}
reading:
	for ctx.Err() == nil && f.awaitRoom(ctx) {
		for chunk, err := range log.ReadChunks(ctx, client.From(from), client.AfterSegment(segment), client.Follow(), client.Borrow()) {
			if err != nil {
				return err
			}
			for b := range encodeChunk(chunk, appendTime) {
				f.add(b)
				if from, segment = b.end, b.segment; f.full() && !keepsRead() {
					continue reading
				}
			}
			f.filled.raise()
		}
	}
	return ctx.Err()
}

func (f *follower) add(b fetched) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.batches.Push(b)
	f.bytes += len(b.encoded)
}

func (f *follower) end(err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.err = err
	f.filled.raise()
}

func (f *follower) full() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.bytes >= aheadBytes
}

func (f *follower) awaitRoom(ctx context.Context) bool {
	for f.full() {
		select {
		case <-f.room:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// take returns the next batch if there is one and it has up to most bytes. It reports whether it has left one that has more.
func (f *follower) take(most int) (b fetched, left bool, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.batches.Len() == 0 {
		return b, false, f.err
	} else if len(f.batches.Items()[0].encoded) > most {
		return b, true, nil
	}
	b = f.batches.Pop()
	f.bytes, f.next, f.after = f.bytes-len(b.encoded), b.end, b.segment
	f.room.raise()
	return b, false, nil
}
