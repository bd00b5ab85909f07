package replica

import (
	"context"
	"math"
	"slices"

	"github.com/switchyard-log/switchyard/client"
)

// A replica from before release 0.2.0 obeys a correction without a [question], and so turns verdicts unasked. Its
// messages look like those of 0.2.0, so every replica whose reports lack AsksFirst counts as older. Three things restrain it:
//
//   - The operator's skip is refused while it runs: see [Older].
//   - At a gap, the others promise it a snapshot that never comes, so that it appends no correction. Nor do they.
//   - If it comes back behind a correction that has AsksFirst, its report does not stand in for the operator's consent.

// Older names the running replicas that may obey a [Skip] without a [Question]. It hears them as [Running] does.
func Older(ctx context.Context, log *client.Log) ([]string, error) {
	reports, err := callCheck(ctx, log)
	var names []string
	for _, r := range reports {
		if !r.AsksFirst {
			names = append(names, r.Name)
		}
	}
	slices.Sort(names)
	return names, err
}

// holdBack is that promise.
var holdBack = saved{Position: math.MaxUint64, Intended: true}

// olderReplicas has, by name, how many more rounds an older replica at a gap counts as running.
type olderReplicas map[string]int

func (o olderReplicas) hear(other report) {
	if delete(o, other.Name); !other.AsksFirst {
		o[other.Name] = recoveryRounds
	}
}

func (o olderReplicas) endRound() {
	for name := range o {
		if o[name]--; o[name] == 0 {
			delete(o, name)
		}
	}
}
