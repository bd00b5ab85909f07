// Package bubbletest runs a test on a simulated clock, beside a cluster that lives in memory. It is
// for tests of what is built on a log, if they fault no node. Their waits then cost no time, and a
// slow machine cannot make a timeout pass.
//
// The clock moves only while every goroutine of the test waits for another, or for the clock: see
// [synctest]. It stands still while one waits for a socket, a process or a mutex. A test that does
// that, such as one that holds up a state machine while the log must go on, needs real nodes.
package bubbletest

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// simulated is the test that is inside [Run], if one is.
var simulated atomic.Pointer[testing.T]

// Run runs a test on a simulated clock. Neither t nor its parents may be parallel, and the test may
// have no subtests: each subtest calls Run instead.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	// On a simulated clock, Go 1.26's race detector crashes if two threads start timers that are
	// already due. One thread would starve any test beside this one, and Setenv refuses a parallel test.
	t.Setenv("GOMAXPROCS", "1")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))

	synctest.Test(t, func(t *testing.T) {
		simulated.Store(t)
		t.Cleanup(func() {
			time.Sleep(time.Minute) // The clock stops when the test ends, and gRPC needs it to finish closing.
			simulated.Store(nil)
		})
		test(t)
	})
}
