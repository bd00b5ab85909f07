package sim

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// failedSeeds has a line for each seed that has ever failed. The line holds the plan that the seed
// drew at the time, since a change to the generator gives every seed another. The order of a run's
// events cannot be kept like that, because it changes with the engine. So a fix also needs a scenario.
const failedSeeds = "testdata/failed_seeds.jsonl"

var pinFlag = flag.Bool("pin", false, "with -seed, add that seed and its plan to "+failedSeeds)

type failedSeed struct {
	Seed uint64
	// Page is where the journal tells of it, if it does.
	Page string `json:",omitempty"`
	// Cuts is set for a seed of [TestRandomCutsHeldInPlace].
	Cuts bool `json:",omitempty"`
	Plan plan
}

func pin(t *testing.T, seed uint64, restores int) {
	p, _ := planOf(seed)
	p.Restores = max(p.Restores, restores)
	file, err := os.OpenFile(failedSeeds, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	require.NoError(t, json.NewEncoder(file).Encode(failedSeed{Seed: seed, Plan: p}))
	require.NoError(t, file.Close())
}

func TestEverySeedThatHasFailed(t *testing.T) {
	t.Parallel()
	file, err := os.ReadFile(failedSeeds)
	require.NoError(t, err)
	lines := json.NewDecoder(bytes.NewReader(file))
	lines.DisallowUnknownFields() // A field of the plan that is renamed must not drop out of the pinned ones.
	for lines.More() {
		var failed failedSeed
		require.NoError(t, lines.Decode(&failed))
		t.Run(fmt.Sprint(failed.Seed), func(t *testing.T) {
			t.Parallel()
			switch {
			case failed.Seed == 101914:
				if knownbug.Sometimes(t, "restore-question-flickers", "service resumes:", "the repairers did not repair") {
					return
				}
			case failed.Seed == 440000015256 || failed.Seed == 440000017293:
				if knownbug.Sometimes(t, "memo-takes-older-for-damaged", "service resumes:", "the repairers did not repair") {
					return
				}
			}
			_, random := planOf(failed.Seed)
			trace, play := tracer{t.Output(), Silent}, plan.run
			if *seedsFlag == 1 {
				trace.detail = Detail(*detailFlag)
			}
			if failed.Cuts {
				play = plan.holdRandomCuts
			}
			for _, v := range play(failed.Plan, random, trace).Violations {
				t.Errorf("%s\ntrace it with: go -C test test ./sim -run '%s$' -seeds 1", v, t.Name())
			}
		})
	}
}
