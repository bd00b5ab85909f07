package embedded

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// A watch that is catching up reads the records of past revisions, without the index, and the [tally] does not cover those that later ones
// have replaced. So a member gives a watch only records that it has counted as it wrote them. Any other watch ends, and its client lists the keys again.

// keptRecords is the least number of records that a [history] remembers.
const keptRecords = 1 << 16

// A history says which records a watch must find. It is safe for concurrent use.
type history struct {
	mu sync.Mutex
	// written has the revision of every record after revision since, in order.
	since   int64
	written []int64
	// broken is closed when the watches that are running may have missed a record.
	broken chan struct{}
}

// restart ends every watch, and forgets the records up to a revision.
func (h *history) restart(since int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.since, h.written = since, nil
	h.endWatches()
}

func (h *history) endWatches() {
	if h.broken != nil {
		close(h.broken)
	}
	h.broken = make(chan struct{})
}

func (h *history) add(revision int64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.written) == 2*keptRecords {
		h.since = max(h.since, h.written[keptRecords-1])
		h.written = slices.Delete(h.written, 0, keptRecords)
	}
	h.written = append(h.written, revision)
}

// check follows a read of all the records between two keys, before any watch is given them. It reports whether one was missing.
func (h *history) check(key, end []byte, found int) (missing bool) {
	from, to := int64(binary.BigEndian.Uint64(key)), int64(binary.BigEndian.Uint64(end))
	h.mu.Lock()
	defer h.mu.Unlock()
	first, _ := slices.BinarySearch(h.written, from)
	last, _ := slices.BinarySearch(h.written, to)
	if missing = found < last-first; missing {
		h.since = max(h.since, to-1)
	}
	if from < to && from <= h.since {
		h.endWatches()
	}
	return missing
}

func (h *history) state() (since int64, broken <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.since, h.broken
}

// A checkedStream passes on the events of its watches until the history breaks. It then tells each watch that its revisions are compacted.
type checkedStream struct {
	mvcc.WatchStream
	history *history
	out     chan mvcc.WatchResponse
	closed  chan struct{}

	mu      sync.Mutex
	broken  <-chan struct{}
	watches []mvcc.WatchID
}

func (s checkedStore) NewWatchStream() mvcc.WatchStream {
	c := &checkedStream{
		WatchStream: s.WatchableKV.NewWatchStream(), history: &s.member.history,
		out: make(chan mvcc.WatchResponse), closed: make(chan struct{}),
	}
	_, c.broken = c.history.state()
	go c.forward()
	return c
}

func (c *checkedStream) Watch(ctx context.Context, id mvcc.WatchID, key, end []byte, from int64, filters ...mvcc.FilterFunc) (mvcc.WatchID, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if since, broken := c.history.state(); broken != c.broken || 0 < from && from <= since {
		return 0, errors.New("this member cannot tell whether it has every change since then")
	}
	id, err := c.WatchStream.Watch(ctx, id, key, end, from, filters...)
	if err == nil {
		c.watches = append(c.watches, id)
	}
	return id, err
}

func (c *checkedStream) Chan() <-chan mvcc.WatchResponse { return c.out }

func (c *checkedStream) Close() {
	close(c.closed)
	c.WatchStream.Close()
}

func (c *checkedStream) forward() {
	defer close(c.out)
	for {
		var response mvcc.WatchResponse
		open := true
		select {
		case response, open = <-c.WatchStream.Chan():
		case <-c.broken:
		}
		if !open {
			return
		} else if _, broken := c.history.state(); broken != c.broken {
			break
		}
		c.send(response)
	}
	c.mu.Lock()
	watches := c.watches
	c.mu.Unlock()
	for _, id := range watches {
		if c.Cancel(id) == nil {
			c.send(mvcc.WatchResponse{WatchID: id, Revision: c.Rev(), CompactRevision: c.Rev()})
		}
	}
	<-c.closed
}

func (c *checkedStream) send(response mvcc.WatchResponse) {
	select {
	case c.out <- response:
	case <-c.closed:
	}
}
