package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// pretend schedules jobs that only sleep for their seconds, and fail if their names say so. It
// returns the second at which each started, and calls check whenever one does.
func pretend(t *testing.T, jobs []*job, b budget, idle float64, check func(running map[*job]bool)) map[string]int {
	starts := map[string]int{}
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		began, running := time.Now(), map[*job]bool{}
		schedule(t.Context(), choose(jobs, full, regexp.MustCompile("")), b, func() float64 { return idle }, func(_ context.Context, j *job) result {
			mu.Lock()
			assert.NotContains(t, starts, j.name)
			starts[j.name], running[j] = int(time.Since(began).Seconds()), true
			check(running)
			mu.Unlock()
			time.Sleep(time.Duration(j.cost.seconds) * time.Second)
			mu.Lock()
			defer mu.Unlock()
			delete(running, j)
			if strings.HasPrefix(j.name, "broken") {
				return result{verdict: failed}
			}
			return result{verdict: passed}
		}, func(*job) {})
	})
	return starts
}

// plenty is more idle cores than any budget has.
const plenty = 1000

func made(name string, c class, seconds, cores float64, needs ...*job) *job {
	return &job{name: name, tiers: full, class: c, cost: cost{seconds: seconds, cores: cores}, needs: needs}
}

func TestEveryJobRunsOnceAndWithinTheBudget(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := budget{float64(1 + random.IntN(32)), 1000 + random.IntN(8000), 1000 + random.IntN(8000)}
		var jobs []*job
		for i := range 200 {
			j := made(fmt.Sprint(i), []class{computing, ordinary, ordinary, bounded, lone}[random.IntN(5)], float64(random.IntN(10)), 6*random.Float64())
			if j.cost.megabytes, j.cost.disk = random.IntN(3000), random.IntN(3000); i > 0 && random.IntN(3) == 0 {
				j.needs = []*job{jobs[random.IntN(i)]}
				j.needs[0].class, j.needs[0].needs = computing, nil // Only builds are needed.
			}
			jobs = append(jobs, j)
		}
		starts := pretend(t, jobs, b, plenty*float64(seed%2), func(running map[*job]bool) {
			var cores float64
			var megabytes, disk int
			for j := range running {
				cores, megabytes = cores+min(j.cost.cores, b.cores), megabytes+min(j.cost.megabytes, b.megabytes)
				disk += min(j.cost.disk, b.disk)
				assert.True(t, j.class != lone || len(running) == 1, "a lone job has company")
			}
			assert.LessOrEqual(t, cores, b.cores+1e-9)
			assert.LessOrEqual(t, megabytes, b.megabytes)
			assert.LessOrEqual(t, disk, b.disk)
		})
		require.Len(t, starts, len(jobs))
		for _, j := range jobs {
			for _, need := range j.needs {
				require.GreaterOrEqual(t, starts[j.name], starts[need.name]+int(need.cost.seconds))
			}
		}
	}
}

func TestTheLongestJobStartsFirstAndAWideOneIsNotOvertaken(t *testing.T) {
	jobs := []*job{made("short", computing, 1, 1), made("wide", computing, 10, 2), made("long", computing, 100, 1)}
	require.Equal(t, map[string]int{"long": 0, "wide": 100, "short": 110}, pretend(t, jobs, budget{2, 1000, 1000}, plenty, func(map[*job]bool) {}))
}

func TestNoJobBorrowsTheCoresOfABoundedOne(t *testing.T) {
	jobs := []*job{made("bounded", bounded, 30, 0.5), made("ordinary", ordinary, 20, 0.5)}
	require.Equal(t, map[string]int{"bounded": 0, "ordinary": 30}, pretend(t, jobs, budget{2, 1000, 1000}, plenty, func(map[*job]bool) {}))
}

func TestNoJobReadsARealClockBesideAComputingOrALoneOne(t *testing.T) {
	build := made("build", computing, 5, 1)
	build.tiers = 0
	jobs := []*job{build, made("lone", lone, 10, 1, build), made("ordinary", ordinary, 100, 1), made("computing", computing, 50, 1)}
	require.Equal(t, map[string]int{"build": 0, "computing": 0, "lone": 50, "ordinary": 60}, pretend(t, jobs, budget{32, 1000, 1000}, plenty, func(map[*job]bool) {}))
}

func TestFewerJobsStartOnAMachineWithNoIdleCore(t *testing.T) {
	var jobs []*job
	for i := range 24 {
		jobs = append(jobs, made(fmt.Sprint(i), computing, float64(100-i), 1))
	}
	most := func(idle float64) (most int) {
		pretend(t, jobs, budget{12, 10_000, 1000}, idle, func(running map[*job]bool) { most = max(most, len(running)) })
		return most
	}
	require.Equal(t, 12, most(plenty))
	require.Equal(t, 6, most(0))
}

func TestATestWhoseBuildFailedCountsAsFailed(t *testing.T) {
	build := made("broken build", computing, 1, 1)
	link := made("link", computing, 1, 1, build)
	jobs := []*job{build, link, made("blocked", ordinary, 1, 1, link), made("other", ordinary, 1, 1)}
	require.Equal(t, map[string]int{"broken build": 0, "other": 1}, pretend(t, jobs, budget{4, 1000, 1000}, plenty, func(map[*job]bool) {}))

	var out strings.Builder
	require.ErrorIs(t, newReport(&out, jobs).finish(""), errFailed)
	require.Contains(t, out.String(), "FAIL broken build")
	require.True(t, strings.HasSuffix(out.String(), "\n1 passed, 3 failed, 0 skipped\n"), out.String())
}

func TestAnInterruptedRunFails(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	jobs := []*job{made("first", ordinary, 2, 1), made("second", ordinary, 1, 1)}
	schedule(ctx, jobs, budget{1, 1000, 1000}, func() float64 { return plenty }, func(context.Context, *job) result { interrupt(); return result{} }, func(*job) {})
	var out strings.Builder
	require.ErrorIs(t, newReport(&out, jobs).finish(""), errFailed)
	require.Contains(t, out.String(), "2 had not ended")
}
