package client

import (
	"container/list"
	"context"
	"errors"
	"sync"
	"syscall"
	"time"
)

// Suppose that a process has thousands of clients, and every node is restarted. If each client began its handshake at once,
// they would share the process's cores until all had timed out, and then begin again. So only a few attempts at
// an endpoint are under way at a time. The others wait at its door, which costs nothing, for as long as those succeed.
// And while the endpoint refuses connections, a few attempts find that out for all. See journal/bugs/crowd-redials.md.
const (
	// doorWidth keeps a node busy over a round trip of some milliseconds. A process with fewer clients never waits.
	doorWidth = 32
	// After doorWidth refusals in quick succession, an endpoint is dialed only once in refusedEvery.
	refusedEvery = 50 * time.Millisecond
)

// processDoors are shared by all the clients that connect by sockets.
var processDoors doors

// doors has a door for each endpoint that is being dialed, or was last found to refuse. A nil one lets everybody in.
type doors struct {
	mu sync.Mutex
	of map[string]*door
}

type door struct {
	inside  int
	waiting list.List // of channels, each closed to let an attempt in
	// answered is when an attempt last succeeded.
	answered time.Time
	// Each refusal moves refusedTo on by refusedEvery.
	refusedTo time.Time
	refusal   error
}

// at returns an endpoint's door. The lock is held.
func (ds *doors) at(endpoint string) *door {
	if ds.of == nil {
		ds.of = map[string]*door{}
	}
	if ds.of[endpoint] == nil {
		ds.of[endpoint] = new(door)
	}
	return ds.of[endpoint]
}

// tidy forgets a door that has nothing to remember. The lock is held.
func (ds *doors) tidy(endpoint string, d *door) {
	if d.inside == 0 && d.waiting.Len() == 0 && d.refusal == nil {
		delete(ds.of, endpoint)
	}
}

// pass makes an attempt once there is room for it. It fails with errSilent if no other has succeeded for a whole timeout.
func (ds *doors) pass(ctx context.Context, endpoint string, timeout time.Duration, attempt func() error) (err error) {
	if ds == nil {
		return attempt()
	}
	ds.mu.Lock()
	d, admitted := ds.at(endpoint), make(chan struct{})
	place := d.waiting.PushBack(admitted)
	d.admit()
	ds.mu.Unlock()

	if err = ds.await(ctx, d, admitted, timeout); err == nil {
		err = attempt()
	}

	ds.mu.Lock()
	defer ds.mu.Unlock()
	defer ds.tidy(endpoint, d)
	select {
	case <-admitted:
	default:
		d.waiting.Remove(place)
		return err
	}
	if d.inside--; err == nil {
		d.answered = time.Now()
	}
	d.admit()
	return err
}

func (ds *doors) await(ctx context.Context, d *door, admitted <-chan struct{}, timeout time.Duration) error {
	for left := timeout; left > 0; {
		select {
		case <-admitted:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(left):
		}
		ds.mu.Lock()
		left = timeout - time.Since(d.answered)
		ds.mu.Unlock()
	}
	return errSilent
}

// admit fills the room that there is. The lock is held.
func (d *door) admit() {
	for ; d.inside < doorWidth && d.waiting.Len() > 0; d.inside++ {
		close(d.waiting.Remove(d.waiting.Front()).(chan struct{}))
	}
}

// crowded reports whether any attempt is waiting behind others that succeed.
func (ds *doors) crowded() bool {
	if ds == nil {
		return false
	}
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for _, d := range ds.of {
		if d.waiting.Len() > 0 && time.Since(d.answered) < connectTimeout {
			return true
		}
	}
	return false
}

// knock calls dial, unless the endpoint has just refused many connections.
func (ds *doors) knock(endpoint string, dial func() error) error {
	if ds == nil {
		return dial()
	}
	ds.mu.Lock()
	if d := ds.of[endpoint]; d != nil && time.Until(d.refusedTo) > doorWidth*refusedEvery {
		defer ds.mu.Unlock()
		return d.refusal
	}
	ds.mu.Unlock()

	err := dial()

	ds.mu.Lock()
	defer ds.mu.Unlock()
	d := ds.at(endpoint)
	defer ds.tidy(endpoint, d)
	if errors.Is(err, syscall.ECONNREFUSED) {
		ahead := min(max(time.Until(d.refusedTo), 0), doorWidth*refusedEvery)
		d.refusedTo, d.refusal = time.Now().Add(ahead+refusedEvery), err
	} else if err == nil {
		d.refusedTo, d.refusal = time.Time{}, nil
	}
	return err
}
