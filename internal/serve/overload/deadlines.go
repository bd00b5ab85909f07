package overload

import (
	"sync/atomic"
	"time"
	_ "unsafe" // for go:linkname
)

// gRPC's server gives each call with a deadline a timer, which refers to the call and so to all that
// it has received and not read. Go keeps a stopped timer, and its function, until a quarter of a
// processor's timers are stopped. Closing a greedy connection would then free nothing.
//
// gRPC has no option for this, only a variable for its own tests. The timers that it gets here let
// go of their functions as they stop.

type stopper interface{ Stop() bool }

//go:linkname grpcAfterFunc google.golang.org/grpc/internal.TimeAfterFunc
var grpcAfterFunc func(time.Duration, func()) stopper

func init() {
	if grpcAfterFunc == nil {
		return // A program may embed a node with a later gRPC. This package's tests fail with such a one.
	}
	grpcAfterFunc = func(d time.Duration, f func()) stopper {
		t := new(releasingTimer)
		t.f.Store(&f)
		t.timer = time.AfterFunc(d, t.fire)
		return t
	}
}

type releasingTimer struct {
	timer *time.Timer
	f     atomic.Pointer[func()] // nil once it has fired or been stopped
}

func (t *releasingTimer) fire() {
	if f := t.f.Swap(nil); f != nil {
		(*f)()
	}
}

func (t *releasingTimer) Stop() bool {
	t.timer.Stop()
	return t.f.Swap(nil) != nil
}
