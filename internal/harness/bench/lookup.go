package bench

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

const (
	// lookupTimeout counts from when a lookup was due.
	lookupTimeout = time.Second
	// maxLookups bounds those in progress, each of which has a connection. Any more fail at once.
	maxLookups = 2048
)

// lookups are reads of single old entries, spread over the nodes.
type lookups struct {
	logs     []*client.Log // the same one, through a client for each node
	from, to uint64
	failed   atomic.Uint64
}

func (l *Load) connectLookups(ctx context.Context) error {
	name := cmp.Or(l.config.LookupLog, l.config.logName(0))
	for i, endpoints := 0, l.config.Endpoints; i < len(endpoints); i++ {
		c, err := client.Dial(slices.Concat(endpoints[i:], endpoints[:i]), append(slices.Clip(l.config.Options), client.InOrder())...)
		if err != nil {
			return err
		}
		l.clients, l.lookups.logs = append(l.clients, c), append(l.lookups.logs, c.Log(name))
	}
	ctx, cancel := context.WithTimeout(ctx, l.config.Timeout)
	defer cancel()
	bounds, err := l.lookups.logs[0].Bounds(ctx)
	if err != nil {
		return fmt.Errorf("check the tail of %s: %w", name, err)
	}
	if l.lookups.from, l.lookups.to = bounds.TrimPoint, bounds.Tail; l.lookups.from == l.lookups.to {
		return fmt.Errorf("log %s has no entries to look up: fill it first, with a bench that has no lookups", name)
	}
	return nil
}

// lookUp starts lookups until sending ends, and waits for them.
func (l *Load) lookUp(ctx, sending context.Context) error {
	var running sync.WaitGroup
	defer running.Wait()
	room, n := make(chan struct{}, maxLookups), 0
	return schedule{rate: l.config.LookupRate, end: l.end}.pace(sending, l.meter, func(due time.Duration) {
		n++
		log := l.lookups.logs[n%len(l.lookups.logs)]
		select {
		case room <- struct{}{}:
		default:
			l.lookups.failed.Add(1)
			return
		}
		running.Go(func() {
			defer func() { <-room }()
			ctx, cancel := context.WithDeadline(ctx, l.meter.start.Add(due+lookupTimeout))
			defer cancel()
			if l.lookUpOne(ctx, log) == nil {
				l.meter.since(l.meter.lookupLatency, l.meter.now(), due)
			} else {
				l.lookups.failed.Add(1)
			}
		})
	})
}

// lookUpOne takes the log to have been filled by a bench, whose entries carry checksums.
func (l *Load) lookUpOne(ctx context.Context, log *client.Log) error {
	position, count := l.lookups.from+rand.Uint64N(l.lookups.to-l.lookups.from), 0
	for entry, err := range log.Read(ctx, client.From(position), client.To(position+1), client.Borrow()) {
		if err != nil {
			return err
		}
		if count++; entry.Position != position || len(entry.Data) < headerBytes || !intact(entry.Data) {
			l.found.add(1, "%s: the lookup of position %d gave an entry that no bench wrote there", log.Name(), position)
		}
	}
	if count != 1 {
		l.found.add(1, "%s: the lookup of position %d gave %d entries", log.Name(), position, count)
	}
	return nil
}
