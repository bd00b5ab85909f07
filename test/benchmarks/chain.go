package main

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A segment is as `switchyard chain` prints it.
type segment struct {
	Number    uint64    `json:"number"`
	Opened    time.Time `json:"opened"`
	Reason    string    `json:"reason"`
	Sequencer string    `json:"sequencer"`
	Nodes     []string  `json:"nodes"`
	Holders   []string  `json:"holders"`
	Pause     float64   `json:"pause_ms"`
}

func (c *cluster) segments(ctx context.Context, log string) ([]segment, error) {
	var chain struct {
		Segments []segment `json:"segments"`
	}
	err := c.command(ctx, &chain, "chain", log)
	return chain.Segments, err
}

func (r *rig) openSegment() (segment, error) {
	segments, err := r.segments(r.ctx, logName)
	if err != nil {
		return segment{}, err
	}
	return segments[len(segments)-1], nil
}

// swap gives the log a segment on some nodes, of which the first is the sequencer.
func (r *rig) swap(nodes ...string) error {
	defer r.dealer.noteSwap()
	return r.command(r.ctx, nil, "swap", logName, "--yes", "--nodes", strings.Join(nodes, ","))
}

// A chainWatch remembers every segment that the log has had, since trimming removes them from the chain.
type chainWatch struct {
	cluster *cluster
	stop    func()

	mu       sync.Mutex
	segments map[uint64]segment
	outages  []outage
}

// An outage is a time in which a node had been made to fail.
type outage struct {
	node     string
	from, to time.Time
}

func watchChain(ctx context.Context, c *cluster) *chainWatch {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	w := &chainWatch{cluster: c, segments: map[uint64]segment{}, stop: func() { cancel(); watching.Wait() }}
	watching.Go(func() {
		// The period is no multiple of a slot, so these calls do not keep falling into the same windows.
		for w.poll(ctx); sleep.For(ctx, 1330*time.Millisecond); {
			w.poll(ctx)
		}
	})
	return w
}

func (w *chainWatch) poll(ctx context.Context) {
	segments, _ := w.cluster.segments(ctx, logName) // The next poll makes up for a failure.
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range segments {
		if _, seen := w.segments[s.Number]; !seen {
			verbosef("%s segment %d on %s %v, pause %.1f ms: %s", stamp(s.Opened), s.Number, s.Sequencer, s.Nodes, s.Pause, s.Reason)
		}
		w.segments[s.Number] = s
	}
}

func (w *chainWatch) note(o outage) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.outages = append(w.outages, o)
}

// planned are the reasons for a swap and for a roll.
var planned = []string{"swap", "the segment was full", "most of the segment was trimmed"}

// unplanned returns the segments that were opened between two times, other than by a swap or a roll.
func (w *chainWatch) unplanned(from, to time.Time) (found []segment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, number := range slices.Sorted(maps.Keys(w.segments)) {
		s := w.segments[number]
		if s.Opened.After(from) && s.Opened.Before(to) && !slices.Contains(planned, s.Reason) {
			found = append(found, s)
		}
	}
	return found
}

// unasked returns those of them that no fault explains either.
// A fault explains the end of a segment that had the failed node in it.
func (w *chainWatch) unasked(from, to time.Time) (unexplained []segment) {
	found := w.unplanned(from, to)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range found {
		ended, known := w.segments[s.Number-1]
		explained := slices.ContainsFunc(w.outages, func(o outage) bool {
			involved := !known || ended.Sequencer == o.node || slices.Contains(ended.Nodes, o.node) || slices.Contains(ended.Holders, o.node)
			return involved && s.Opened.After(o.from) && s.Opened.Before(o.to)
		})
		if !explained {
			unexplained = append(unexplained, s)
		}
	}
	return unexplained
}
