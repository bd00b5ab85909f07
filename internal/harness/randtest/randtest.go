// Package randtest gives tests their random numbers. The seed is fixed, so that the checks before a
// merge try the same cases each time. The variable TEST_SEED names another, as `make sweep` does.
//
// A seed fixes what is drawn. It cannot fix which goroutine draws first, or how long real nodes take.
// What must differ between tests, such as a port or the name of a log, does not come from here.
package randtest

import (
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"sync"
)

// Seeds returns the seeds that a test is to run with: the usual ones, unless TEST_SEED names another.
// A seed that has failed is added to the test's usual ones.
func Seeds(usual ...uint64) []uint64 {
	text := os.Getenv("TEST_SEED")
	if text == "" {
		return usual
	}
	seed, err := strconv.ParseUint(text, 10, 64)
	if err != nil || seed == 0 {
		panic(fmt.Sprintf("TEST_SEED is %q; give a number above zero", text))
	}
	return []uint64{seed}
}

// Seed is 1, unless TEST_SEED names another.
func Seed() uint64 { return Seeds(1)[0] }

// SeedRapid gives the seed to package rapid, unless the flag -rapid.seed has given it one.
// Each test that uses rapid calls it first.
func SeedRapid() { seedRapid() }

var seedRapid = sync.OnceFunc(func() {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		_ = seed.Set(fmt.Sprint(Seed()))
	}
})

var (
	mu sync.Mutex
	// streams has one for each function that draws, so that no test's numbers depend on which others run.
	streams = map[string]*rand.Rand{}
)

// draw calls f with the stream of the function that called this package.
func draw[T any](f func(*rand.Rand) T) T {
	var caller [1]uintptr
	runtime.Callers(3, caller[:])
	frame, _ := runtime.CallersFrames(caller[:]).Next()

	mu.Lock()
	defer mu.Unlock()
	stream := streams[frame.Function]
	if stream == nil {
		name := fnv.New64a()
		name.Write([]byte(frame.Function))
		stream = rand.New(rand.NewPCG(Seed(), name.Sum64()))
		streams[frame.Function] = stream
	}
	return f(stream)
}

// N is like [rand.N]. It and the functions below are safe for concurrent use.
func N[Int ~int | ~int64 | ~uint64](n Int) Int {
	if n <= 0 {
		panic("randtest.N needs a positive bound")
	}
	return draw(func(r *rand.Rand) Int { return Int(r.Uint64N(uint64(n))) })
}

// Uint64 is like [rand.Uint64].
func Uint64() uint64 { return draw((*rand.Rand).Uint64) }

// Float64 is like [rand.Float64].
func Float64() float64 { return draw((*rand.Rand).Float64) }

// Perm is like [rand.Perm].
func Perm(n int) []int { return draw(func(r *rand.Rand) []int { return r.Perm(n) }) }
