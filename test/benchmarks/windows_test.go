package main

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/harness/bench"
)

const ms = time.Millisecond

var start = time.Unix(1000, 0)

func slotAt(i int) time.Time { return start.Add(time.Duration(i) * bench.SlotLength) }

// recorded returns a fleet whose processes have each reported some slots, which begin at start.
func recorded(each ...[]bench.Slot) *fleet {
	f := &fleet{slots: bench.Timeline{{Start: start}}}
	f.grew = sync.NewCond(&f.mu)
	for _, slots := range each {
		p := new(loadProcess)
		f.processes = append(f.processes, p)
		for i, s := range slots {
			s.Start = slotAt(i)
			f.record(p, s)
		}
	}
	return f
}

func slot(worst time.Duration, backlog uint64, silence time.Duration) bench.Slot {
	return bench.Slot{Latency: bench.Times{Max: worst}, Backlog: backlog, Silence: silence}
}

func TestAnEventLastsUntilAllThatItDelayedIsAnswered(t *testing.T) {
	calm := slot(5*ms, 100, 4*ms)
	for name, c := range map[string]struct {
		other []bench.Slot
		slots int
		worst float64
	}{
		"nothing is delayed":           {[]bench.Slot{calm, calm, calm, calm}, 1, 5},
		"a backlog takes time to go":   {[]bench.Slot{calm, slot(5*ms, 9000, 4*ms), slot(90*ms, 100, 4*ms), calm}, 2, 90},
		"one quiet client is stranded": {[]bench.Slot{calm, slot(5*ms, 101, 99*ms), slot(5*ms, 101, 199*ms), slot(250*ms, 100, 4*ms)}, 3, 250},
	} {
		t.Run(name, func(t *testing.T) {
			f := recorded([]bench.Slot{calm, calm, calm, calm}, c.other)
			drained, err := f.awaitDrained(baseline(f.between(slotAt(0), slotAt(1))), slotAt(1).Add(20*ms))
			require.NoError(t, err)
			window := f.between(slotAt(1), drained)
			require.Len(t, window, c.slots)
			require.Equal(t, c.worst, worst(window, latency))
		})
	}
}

func TestARollDuringTheRestDoesNotFlatterAnEvent(t *testing.T) {
	rest := baseline{slot(5*ms, 0, 0), slot(6*ms, 0, 0), slot(40*ms, 0, 0), slot(5*ms, 0, 0)}
	require.Equal(t, 5.0, rest.worst(1))
	require.Equal(t, 6.0, rest.worst(2))
}

func TestOnlyAFaultOfOneOfItsNodesExplainsASegmentsEnd(t *testing.T) {
	w := &chainWatch{outages: []outage{{"n1", slotAt(10), slotAt(20)}}, segments: map[uint64]segment{
		1: {Number: 1, Opened: slotAt(1), Reason: "swap", Nodes: []string{"n1", "n2", "n3"}},
		2: {Number: 2, Opened: slotAt(11), Reason: "sequencer n1 was lost", Nodes: []string{"n2", "n3", "n4"}},
		3: {Number: 3, Opened: slotAt(12), Reason: "sequencer n2 was lost", Nodes: []string{"n1", "n3", "n4"}},
		4: {Number: 4, Opened: slotAt(30), Reason: "replica n1 dropped out", Nodes: []string{"n2", "n3", "n4"}},
		5: {Number: 5, Opened: slotAt(40), Reason: "the segment was full"},
	}}
	require.Equal(t, []segment{w.segments[3], w.segments[4]}, w.unasked(slotAt(0), slotAt(50)))
}
