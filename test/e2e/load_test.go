package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
)

const (
	loadWriters   = 8
	loadFollowers = 3
	// loadWindow is how many batches each writer keeps in flight at most.
	loadWindow = 32
)

// A load is writers that pipeline appends to an empty log, and readers that
// follow it. Each has its own client, and they start at different nodes.
type load struct {
	t         *testing.T
	stop      context.CancelFunc
	sending   sync.WaitGroup
	writers   []*loadWriter
	followers []*follower
}

func startLoad(t *testing.T, endpoints []string, log string) *load {
	logAt := func(i int) *client.Log { return dial(t, startingAt(endpoints, i)).Log(log) }
	ctx, stop := context.WithCancel(t.Context())
	l := &load{t: t, stop: stop}
	for i := range loadWriters {
		w := &loadWriter{name: fmt.Sprint("w", i)}
		var options []client.WriterOption
		if i%2 == 0 {
			options = append(options, client.Named(w.name, 0))
		}
		w.writer = logAt(i).NewWriter(options...)
		l.writers = append(l.writers, w)
		l.sending.Go(func() { w.run(ctx) })
	}
	for i := range loadFollowers {
		f, log := new(follower), logAt(i)
		l.followers = append(l.followers, f)
		go f.run(t.Context(), log)
	}
	l.advance()
	return l
}

// advance waits until each writer has had answers to batches that it sent after the call.
func (l *load) advance() {
	l.t.Helper()
	var targets []int
	for _, w := range l.writers {
		targets = append(targets, len(w.answered(l.t))+2*loadWindow)
	}
	for i, w := range l.writers {
		await(l.t, w.name+" makes progress", func() bool { return len(w.answered(l.t)) >= targets[i] })
	}
}

// finish stops the writers, and returns what their answers say that the log holds.
// It checks that those answers are dense, distinct and in each writer's order,
// and that the followers saw the same.
func (l *load) finish() []string {
	t := l.t
	t.Helper()
	l.stop()
	l.sending.Wait()

	byPosition := map[uint64]string{}
	for _, w := range l.writers {
		require.NoError(t, w.writer.Flush(bounded(t)))
		positions := w.answered(t)
		require.True(t, slices.IsSorted(positions), "%s's appends are out of order", w.name)
		for sequence, position := range positions {
			for i, entry := range w.batch(sequence).Entries {
				require.Empty(t, byPosition[position+uint64(i)], "%s got the position of another entry", entry)
				byPosition[position+uint64(i)] = string(entry)
			}
		}
	}
	want := make([]string, len(byPosition))
	for position := range want {
		want[position] = byPosition[uint64(position)]
		require.NotEmpty(t, want[position], "no append was told of position %d", position)
	}
	for _, f := range l.followers {
		await(t, "a follower reaches the tail", func() bool { return len(f.seen(t)) >= len(want) })
		requireEntries(t, want, f.seen(t), "a follower")
	}
	return want
}

type loadWriter struct {
	name   string
	writer *client.Writer

	mu        sync.Mutex
	positions []uint64 // by sequence number
	err       error
}

// batch has one to three entries, which no other batch has.
func (w *loadWriter) batch(sequence int) (b client.Batch) {
	for i := range 1 + sequence%3 {
		b.Entries = append(b.Entries, fmt.Appendf(nil, "%s/%d/%d", w.name, sequence, i))
	}
	return b
}

func (w *loadWriter) run(ctx context.Context) {
	window := make(chan struct{}, loadWindow)
	pace := time.NewTicker(2 * time.Millisecond) // leaves a small machine some time for the nodes
	defer pace.Stop()
	for sequence := 0; ; sequence++ {
		select {
		case window <- struct{}{}:
		case <-ctx.Done():
			return
		}
		done := func(position uint64, err error) {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.positions = append(w.positions, position)
			if w.err == nil {
				w.err = err
			}
			<-window
		}
		if err := w.writer.TrySend(w.batch(sequence), done); err != nil {
			done(0, err)
			return
		}
		<-pace.C
	}
}

func (w *loadWriter) answered(t *testing.T) []uint64 {
	t.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	require.NoError(t, w.err, "writer %s", w.name)
	return w.positions
}

type follower struct {
	mu      sync.Mutex
	entries []string
	err     error
}

func (f *follower) run(ctx context.Context, log *client.Log) {
	for entry, err := range log.Read(ctx, client.Follow()) {
		f.mu.Lock()
		if f.err = err; err == nil {
			f.entries = append(f.entries, string(entry.Data))
		}
		f.mu.Unlock()
	}
}

func (f *follower) seen(t *testing.T) []string {
	t.Helper()
	f.mu.Lock()
	defer f.mu.Unlock()
	require.NoError(t, f.err, "a follower")
	return f.entries
}
