package repair

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/cursors"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// One node writes the whole cluster's changes to cursors, so that they share transactions and
// one budget. Any other may write them too, and does when that node fails it: a compare-and-swap
// keeps two writers apart, and all that they waste is time.

const (
	// The writer starts a transaction at most every cursorGap, and writes at most cursorRate bytes
	// a second. The store keeps two minutes of history, so cursors can take 120 MiB of it at most.
	cursorGap  = 20 * time.Millisecond
	cursorRate = 1 << 20
	// A transaction takes requests until they have cursorBatchBytes. Beyond cursorQueueBytes they are refused.
	cursorBatchBytes = 128 << 10
	cursorQueueBytes = 4 << 20
	// cursorTimeout is how long a node waits for the writer, before it writes by itself.
	cursorTimeout = 2 * time.Second
)

// A cursorRequest is a [cursors.Request] whose ops are its one blob.
type cursorRequest struct {
	Since int64
	rpc.Payload
}

var cursorsMethod = rpc.Method[cursorRequest, []cursors.Result]{Name: "keeper.cursors", Lane: rpc.Stream}

// A cursorWriter is the requests that wait for this node to write them.
type cursorWriter struct {
	queue   []queuedCursors
	bytes   int
	arrived loop.Signal
}

type queuedCursors struct {
	*cursorRequest
	reply func(*[]cursors.Result, error)
}

// ChangeCursors has some encoded ops written. After an error they may have been, or may be yet.
func (k *Keeper) ChangeCursors(t *loop.Task, ops []byte) ([]cursors.Result, error) {
	since, err := k.logs.Store.CursorsRevision(t)
	if err != nil {
		return nil, err
	}
	request := &cursorRequest{int64(since), rpc.Payload{Blobs: [][]byte{ops}}}
	writer := k.Name
	if up := k.view.up; len(up) > 0 {
		writer = up[len(up)-1] // The first has the chores that go in turn.
	}
	results, err := cursorsMethod.Call(t, k.Endpoint, writer, request, cursorTimeout)
	if err != nil && writer != k.Name {
		results, err = cursorsMethod.Call(t, k.Endpoint, k.Name, request, cursorTimeout)
	}
	if err != nil {
		return nil, err
	}
	return *results, nil
}

func (k *Keeper) takeCursors(_ string, request *cursorRequest, reply func(*[]cursors.Result, error)) {
	switch w := &k.cursorWriter; {
	case len(request.Blobs) != 1:
		reply(nil, errors.New("the request has no ops"))
	case w.bytes >= cursorQueueBytes:
		reply(nil, errors.New("too many changes to cursors are waiting"))
	default:
		w.queue, w.bytes = append(w.queue, queuedCursors{request, reply}), w.bytes+len(request.Blobs[0])
		w.arrived.Broadcast()
	}
}

func (k *Keeper) writeCursors(t *loop.Task) {
	for w := &k.cursorWriter; ; {
		for len(w.queue) == 0 {
			w.arrived.Wait(t)
		}
		n, bytes := 0, 0
		for ; n < len(w.queue) && bytes < cursorBatchBytes; n++ {
			bytes += len(w.queue[n].Blobs[0])
		}
		taken := slices.Clone(w.queue[:n])
		w.queue, w.bytes = slices.Delete(w.queue, 0, n), w.bytes-bytes

		began := t.Now()
		plan, err := k.commitCursors(t, taken)
		for i, q := range taken {
			if err != nil {
				q.reply(nil, err)
			} else {
				q.reply(&plan.Results[i], nil)
			}
		}
		written := 0
		for _, r := range plan.Records {
			written += len(r.Data)
		}
		t.Sleep(max(cursorGap, time.Duration(written)*time.Second/cursorRate) - t.Since(began))
	}
}

func (k *Keeper) commitCursors(t *loop.Task, taken []queuedCursors) (_ cursors.Plan, err error) {
	requests := make([]cursors.Request, len(taken))
	k.logs.Store.Aside(t, func() {
		for i := 0; i < len(taken) && err == nil; i++ {
			requests[i].Since = taken[i].Since
			requests[i].Ops, err = cursors.Parse(taken[i].Blobs[0])
		}
	})
	if err != nil {
		return cursors.Plan{}, err
	}
	return k.logs.Store.ChangeCursors(t, requests)
}

// releaseOf is the op that lets a log be trimmed as far as its chain wishes.
func releaseOf(c *chain.Chain) cursors.Op {
	return cursors.Op{Kind: cursors.Release, Log: c.ID, Position: c.TrimWish, Overrule: c.Overrule}
}

// Release raises a log's floor as far towards its chain's wish as the cursors allow, and returns
// it. No cursor can be set below the floor, so the log may then be trimmed to there.
func (k *Keeper) Release(t *loop.Task, log *virtuallog.Log) (batch.Position, error) {
	results, err := k.ChangeCursors(t, releaseOf(log.Chain).Append(nil))
	if err != nil {
		return 0, err
	}
	if len(results) != 1 {
		return 0, fmt.Errorf("a release had %d results", len(results))
	}
	return min(results[0].Floor, log.Chain.TrimWish), nil
}

// followCursors trims a log as far as its cursors have moved. It asks this node's mirror
// first, so that a trim which a cursor holds back for days costs the store nothing.
func (k *Keeper) followCursors(t *loop.Task, w *ward) error {
	c := w.Chain
	if c.TrimWish <= c.Trim || c.TrimPaused {
		return nil
	}
	var reach batch.Position
	k.logs.Store.Aside(t, func() { reach = k.logs.Store.Cursors.Reach(releaseOf(c)) })
	if reach <= c.Trim {
		return nil
	}
	floor, err := k.Release(t, w.Log)
	if err != nil {
		return err
	}
	return k.update(t, w, func(c *chain.Chain) *chain.Change { return c.TrimBefore(min(floor, c.TrimWish)) }) // The policy may have changed meanwhile.
}

// forgetCursors removes the cursors of the logs that have been deleted.
func (k *Keeper) forgetCursors(t *loop.Task) error {
	store := k.logs.Store
	store.AwaitLoaded(t)
	if err := store.SyncCursors(t); err != nil {
		return err
	}
	var gone []uint64
	store.Aside(t, func() { gone = store.Cursors.Logs() })
	spareLiving := func() {
		living := map[uint64]bool{}
		for log := range k.wards {
			living[log.Chain.ID] = true
		}
		gone = slices.DeleteFunc(gone, func(id uint64) bool { return living[id] })
	}
	if spareLiving(); len(gone) == 0 {
		return nil
	}
	// This node may have heard of a new log's cursors before it has heard of the log.
	if err := store.Sync(t); err != nil {
		return err
	}
	spareLiving()
	for some := range slices.Chunk(gone, 1024) {
		var ops []byte
		for _, id := range some {
			ops = cursors.Op{Kind: cursors.Forget, Log: id}.Append(ops)
		}
		if _, err := k.ChangeCursors(t, ops); err != nil {
			return err
		}
	}
	return nil
}
