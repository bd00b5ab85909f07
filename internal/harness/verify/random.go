package verify

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// between draws evenly over the orders of magnitude from least to most, since
// each scale of time races with a different timer.
func between(rng *rand.Rand, least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), rng.Float64()))
}

func oneIn(rng *rand.Rand, n int) bool { return rng.IntN(n) == 0 }

func oneOf[T any](rng *rand.Rand, all []T) T { return all[rng.IntN(len(all))] }

func shuffled[T any](rng *rand.Rand, all []T) []T {
	all = slices.Clone(all)
	rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// fork returns a stream of its own, so that however much is drawn from it, the
// parent's next draw is the same.
func fork(rng *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(rng.Uint64(), rng.Uint64())) }
