package bench

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A loadedLog is one of the logs under load.
type loadedLog struct {
	*client.Log
	opened  *api.TailResponse // before any writer had connected
	start   uint64            // the tail before the load
	told    [][]*answers      // by shard, and then by writer
	readers []*reader
	covered atomic.Uint64 // what a tail check that begins now must reach
}

func (l *loadedLog) acknowledged(position uint64) {
	for old := l.covered.Load(); old <= position && !l.covered.CompareAndSwap(old, position+1); {
		old = l.covered.Load()
	}
}

// A reader reads one log from where the load began, and checks it.
type reader struct {
	config  *Config
	log     *client.Log
	filter  []client.ReadOption
	checker *checker
	checked uint64
	next    atomic.Uint64
}

// read measures the lag if it is given a meter.
func (r *reader) read(ctx context.Context, m *meter, opts ...client.ReadOption) error {
	var dues []time.Duration
	for chunk, err := range r.log.ReadChunks(ctx, append(slices.Concat(opts, r.filter), client.From(r.next.Load()), client.Borrow())...) {
		if err != nil {
			return fmt.Errorf("read %s back at %d: %w", r.log.Name(), r.next.Load(), err)
		}
		var arrived time.Duration
		if m != nil {
			arrived = m.now()
		}
		dues = dues[:0]
		for i, entry := range chunk.Entries {
			position, tag := chunk.Position+uint64(i), uint64(0)
			if len(chunk.Positions) > 0 {
				position = chunk.Positions[i]
			}
			if len(chunk.Tags) > 0 {
				tag = chunk.Tags[i]
			}
			if h, ours := r.checker.see(position, entry); ours {
				dues = append(dues, h.due)
				if sent, _ := r.config.tagOf(h); tag != sent {
					r.checker.found.add(1, "%s: the entry at %d has the tag %d, and was sent with %d", r.log.Name(), position, tag, sent)
				}
			}
		}
		if m != nil {
			m.since(m.lag, arrived, dues...)
		}
		r.checked += uint64(len(dues))
		r.next.Store(chunk.Next())
	}
	return nil
}

// follow reads until ctx ends, but no entry that is younger than behind.
func (r *reader) follow(ctx context.Context, m *meter, behind time.Duration) error {
	if behind == 0 {
		return r.read(ctx, m, client.Follow())
	}
	for {
		tail, err := r.log.Tail(ctx)
		if err != nil {
			return fmt.Errorf("check the tail of %s: %w", r.log.Name(), err)
		}
		if !sleep.For(ctx, behind) {
			return ctx.Err()
		}
		if err := r.read(ctx, m, client.To(tail)); err != nil {
			return err
		}
	}
}

// keepUp follows the log until following ends, and then reads what is left. By
// then every append has its answer, so the tail covers all that must be there.
func (l *Load) keepUp(ctx, following context.Context, r *reader, turns chan struct{}) error {
	var lag *meter
	if l.config.Readers > 0 {
		lag = l.meter
	}
	if l.config.Readers > 0 || l.config.Retain > 0 || l.config.Cursor != "" {
		if err := r.follow(following, lag, l.config.Behind); following.Err() == nil {
			return err
		}
	}
	<-following.Done()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	turns <- struct{}{}
	defer func() { <-turns }()
	ctx, cancel := whileProgress(ctx, l.config.Timeout, r.next.Load)
	defer cancel()
	if err := r.read(ctx, lag); err != nil {
		return err
	}
	r.checker.finish()
	return nil
}

// maxTailChecks bounds those in progress. The pacer waits beyond that, which
// the latencies then show.
const maxTailChecks = 50_000

// checkTails checks that each tail covers what was acknowledged before its check began.
func (l *Load) checkTails(ctx context.Context) error {
	var (
		unanswered atomic.Int64
		n          int
	)
	err := schedule{rate: l.config.TailRate, end: l.end}.pace(ctx, l.meter, func(due time.Duration) {
		log := l.logs[n%len(l.logs)]
		through := l.tailClients[n/len(l.logs)%len(l.tailClients)].Log(log.Name())
		n++
		for unanswered.Load() >= maxTailChecks && sleep.For(ctx, time.Millisecond) {
		}
		unanswered.Add(1)
		covered := log.covered.Load()
		answered := func(tail uint64, err error) {
			defer unanswered.Add(-1)
			if err != nil {
				return
			}
			l.meter.since(l.meter.tailLatency, l.meter.now(), due)
			if tail < covered {
				l.found.add(1, "%s: a tail check gave %d after position %d was acknowledged", log.Name(), tail, covered-1)
			}
		}
		if err := through.SendTail(answered); err != nil {
			answered(0, err)
		}
	})
	for unanswered.Load() > 0 && sleep.For(ctx, time.Millisecond) {
	}
	return err
}
