package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/stamps"
)

// openBoard gives every process that is started from now on a board of stamps, if -stages asks for that.
// The board is in memory, since a write to a page that is being written back would wait for the disk.
func openBoard() (_ *stamps.Board, remove func(), _ error) {
	if !*stages {
		return nil, func() {}, nil
	}
	path := filepath.Join("/dev/shm", fmt.Sprint("switchyard-stamps-", os.Getpid()))
	board, err := stamps.Create(path)
	if err == nil {
		err = os.Setenv(stamps.Variable, path)
	}
	return board, func() { os.Remove(path) }, err
}

// explain prints where the appends of some period waited: all of them unless the period is an event's, and the slowest hundredth.
func (r *rig) explain(from, to time.Time, all bool) {
	if r.board == nil {
		return
	}
	trips := r.board.Trips(from, to)
	slices.SortFunc(trips, func(a, b stamps.Trip) int {
		return cmp.Compare(a[stamps.Done]-a[stamps.Due], b[stamps.Done]-b[stamps.Due])
	})
	if all {
		fmt.Printf("  %s, all:%s\n", r.report.phase(), stageTimes(trips))
	}
	fmt.Printf("  %s, slowest 1%%:%s\n", r.report.phase(), stageTimes(trips[len(trips)*99/100:]))
}

// stageTimes gives the mean milliseconds that it took to reach each stage from the one before.
// If a stage noted nothing, or only an attempt before the last, its time counts towards the next.
func stageTimes(trips []stamps.Trip) (text string) {
	var means [stamps.Stages]float64
	var total float64
	for _, trip := range trips {
		previous := trip[stamps.Due]
		for stage, at := range trip {
			if at >= previous {
				ms := float64(at-previous) / 1e6 / float64(len(trips))
				means[stage], total, previous = means[stage]+ms, total+ms, at
			}
		}
	}
	for stage, mean := range means {
		if mean != 0 {
			text += fmt.Sprintf(" %s=%s", stamps.Stage(stage), rounded(mean))
		}
	}
	return text + " total=" + rounded(total)
}
