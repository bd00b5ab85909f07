package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// An apiRecord is what the clients of an API server sent and got back.
type apiRecord struct {
	mu         sync.Mutex
	periods    []*period
	sightings  [watchers][]sighting
	newest     int64 // of the answered updates
	violations []error
}

// A period has the requests that were sent during one fault.
type period struct {
	title            string
	requests, failed int
	relists          int
	latency          Latencies
	updates          []sighting // those that were answered
}

// A sighting is a resource version, and when it was first seen. A list covers all earlier versions too.
type sighting struct {
	version int64
	at      time.Time
	listed  bool
}

func (r *apiRecord) begin(title string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.periods = append(r.periods, &period{title: title})
}

// request notes that one is being sent. The version of its answer is 0 unless it is an update.
func (r *apiRecord) request() (done func(version int64, err error)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	p, sent := r.periods[len(r.periods)-1], time.Now()
	return func(version int64, err error) {
		r.mu.Lock()
		defer r.mu.Unlock()
		p.requests++
		p.latency.record(time.Since(sent), 1)
		if err != nil {
			p.failed++
		} else if version != 0 {
			p.updates, r.newest = append(p.updates, sighting{version: version, at: time.Now()}), max(r.newest, version)
		}
	}
}

func (r *apiRecord) saw(watcher int, version int64, listed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if before := r.sightings[watcher]; len(before) > 0 {
		if last := before[len(before)-1].version; version < last || version == last && !listed {
			r.violations = append(r.violations, fmt.Errorf("a watch got version %d after %d", version, last))
			return
		}
		if listed {
			r.periods[len(r.periods)-1].relists++
		}
	}
	r.sightings[watcher] = append(r.sightings[watcher], sighting{version, time.Now(), listed})
}

func (r *apiRecord) violate(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.violations = append(r.violations, fmt.Errorf(format, args...))
}

func (r *apiRecord) caughtUp() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !slices.ContainsFunc(r.sightings[:], func(seen []sighting) bool { return seen[len(seen)-1].version < r.newest })
}

// judge checks that every watch got every answered update in time, and returns a row for each fault.
func (r *apiRecord) judge() (rows []string, violations error) {
	rows = []string{"Fault\tRequests\tFailed\tLatency\tWatches' lag\tWatches that listed again"}
	for _, p := range r.periods {
		var lags Latencies
		for _, update := range p.updates {
			for _, seen := range r.sightings {
				lag, err := lagOf(update, seen)
				if lags.record(lag, 1); err != nil {
					r.violate("%s: %w", p.title, err)
				}
			}
		}
		if p.title == "" {
			continue
		}
		if len(p.updates) == 0 {
			r.violate("%s: no update was answered", p.title)
		}
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%s\t%s\t%d", p.title, p.requests, p.failed, p.latency, lags, p.relists))
	}
	if n := len(r.violations); n > 0 {
		violations = fmt.Errorf("%d violations, from: %w", n, errors.Join(r.violations[:min(n, 3)]...))
	}
	return rows, violations
}

func lagOf(update sighting, seen []sighting) (lag time.Duration, err error) {
	i, exact := slices.BinarySearchFunc(seen, update.version, func(s sighting, version int64) int { return cmp.Compare(s.version, version) })
	if i == len(seen) {
		return longestLatency, fmt.Errorf("a watch never reached version %d", update.version)
	}
	switch lag = max(0, seen[i].at.Sub(update.at)); {
	case !exact && !seen[i].listed:
		err = fmt.Errorf("a watch missed version %d", update.version)
	case lag > staleAfter:
		err = fmt.Errorf("a watch got version %d only after %v", update.version, lag.Round(time.Millisecond))
	}
	return lag, err
}
