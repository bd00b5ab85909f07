package main

import (
	"context"
	"errors"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

// In these cases the log under load is never trimmed, so replay and repair share the disks with appends that fill new files.
func init() {
	growing := load{rate: peak, clients: 12, untrimmed: true}
	cases = append(cases,
		benchmark{
			name: "retire", about: "a machine dies at peak and is retired, while the log that it held is not trimmed", load: growing,
			phases: []phase{calm("calm", 40*second), retire("retire")},
		},
		benchmark{
			name: "far-behind", about: "a follower begins 20 GB behind a log at peak", before: []phase{fill(logName, 20)}, load: growing,
			phases: []phase{calm("calm", 10*second), followFromStart("behind", 30*second)},
		},
	)
}

// retire kills a replica of the first segment. The figures begin after the failover, which other cases measure.
func retire(name string) phase {
	return phase{name, func(r *rig) error {
		holder, err := r.formerHolder(logName)
		if err != nil {
			return err
		}
		began := time.Now()
		r.report.mark(name)
		defer func() { r.chain.note(outage{holder, began, time.Now()}) }()
		if err := down(holder).run(r); err != nil {
			return err
		}
		r.sleep(time.Second)
		return r.during(func() error {
			defer func(from time.Time) { r.add("repair_s", time.Since(from).Seconds()) }(time.Now())
			return r.command(r.ctx, nil, "node", "retire", holder, "--wait")
		})
	}}
}

// followFromStart reports how many times the log's rate a follower gains, until it is level or its time is up.
func followFromStart(name string, d time.Duration) phase {
	return phase{name, func(r *rig) error {
		c, err := r.dial()
		if err != nil {
			return err
		}
		defer c.Close()
		r.report.mark(name)
		return r.during(func() error {
			ctx, cancel := context.WithTimeout(r.ctx, scaled(d))
			defer cancel()
			began, entries := time.Now(), 0
			defer func() { r.add("gain", float64(entries)/time.Since(began).Seconds()/r.fleet.rate-1) }()
			for chunk, err := range c.Log(logName).ReadChunks(ctx, client.From(0), client.Follow(), client.Borrow()) {
				if errors.Is(err, context.DeadlineExceeded) {
					break
				} else if err != nil {
					return err
				}
				entries += len(chunk.Entries)
				for first := range chunk.All() {
					if time.Since(first.Time) < 100*time.Millisecond {
						return nil
					}
					break
				}
			}
			return nil
		})
	}}
}
