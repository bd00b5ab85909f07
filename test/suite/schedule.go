package main

import (
	"cmp"
	"context"
	"math"
	"slices"
)

// A budget is what the running jobs may take together.
type budget struct {
	cores           float64
	megabytes, disk int
}

// A claim is what a job holds of the budget while it runs.
//
// The cores are counted twice. Busy cores are those that the job is expected to use. Reserved cores
// include room for its bursts, and no other job that reads a real clock is given them. A computing
// job reserves none: it runs at the lowest priority, in whatever time the others leave.
type claim struct {
	busy, reserved  float64
	megabytes, disk int
}

// clusterDisk is less than one member of etcd takes.
const clusterDisk = 100

// claimOf never exceeds the budget, so a job that is too large for the machine runs by itself.
func claimOf(j *job, b budget) claim {
	c := claim{busy: max(j.cost.cores, 0.2), megabytes: max(j.cost.megabytes, 50), disk: j.cost.disk}
	switch j.class {
	case ordinary:
		c.reserved = c.busy * 1.25
		if c.disk >= clusterDisk {
			// Clusters also wait for each other's syncs, so there are at most two to a core.
			c.reserved = max(c.reserved, 0.5)
		}
	case bounded:
		c.reserved = max(2, math.Ceil(c.busy*1.25))
	case lone:
		c.busy, c.reserved = b.cores, b.cores
	}
	return claim{min(c.busy, b.cores), min(c.reserved, b.cores), min(c.megabytes, b.megabytes), min(c.disk, b.disk)}
}

// schedule runs jobs until all have ended or ctx has. Each job must come after those that it needs.
// It calls ended with each result, one at a time.
func schedule(ctx context.Context, jobs []*job, b budget, run func(context.Context, *job) result, ended func(*job)) {
	type end struct {
		job    *job
		result result
	}
	waiting, running, ends := longestFirst(jobs), map[*job]claim{}, make(chan end)
	for {
		var held claim
		for _, c := range running {
			held.add(c)
		}
		// Once a job does not fit, no later one may take what it waits for, or it would start last.
		full, reservedFull := ctx.Err() != nil, false
		waiting = slices.DeleteFunc(waiting, func(j *job) bool {
			if slices.ContainsFunc(j.needs, func(need *job) bool { return need.result == nil }) {
				return false
			}
			if i := slices.IndexFunc(j.needs, func(need *job) bool { return need.result.verdict == failed }); i >= 0 {
				j.result = &result{verdict: failed, blockedBy: j.needs[i]}
				ended(j)
				return true
			}
			c := claimOf(j, b)
			switch {
			case full, reservedFull && c.reserved > 0:
			case held.reserved+c.reserved > b.cores:
				reservedFull = true
			case held.busy+c.busy > b.cores, held.megabytes+c.megabytes > b.megabytes, held.disk+c.disk > b.disk:
				full = true
			default:
				held.add(c)
				running[j] = c
				go func() { ends <- end{j, run(ctx, j)} }()
				return true
			}
			return false
		})
		if len(running) == 0 {
			return
		}
		e := <-ends
		delete(running, e.job)
		if ctx.Err() == nil {
			e.job.result = &e.result
			ended(e.job)
		}
	}
}

func (c *claim) add(other claim) {
	*c = claim{c.busy + other.busy, c.reserved + other.reserved, c.megabytes + other.megabytes, c.disk + other.disk}
}

// longestFirst orders the jobs by the longest chain that each begins, which keeps a job ahead of
// those that need it. Builds go before all else, and lone jobs last, when the machine empties anyway.
func longestFirst(jobs []*job) []*job {
	chain := map[*job]float64{}
	for _, j := range slices.Backward(jobs) {
		chain[j] += j.cost.seconds
		for _, need := range j.needs {
			chain[need] = max(chain[need], chain[j])
		}
	}
	rank := func(j *job) int {
		switch {
		case j.isBuild():
			return 0
		case j.class == lone:
			return 2
		}
		return 1
	}
	return slices.SortedStableFunc(slices.Values(jobs), func(a, b *job) int {
		return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(chain[b], chain[a]))
	})
}
