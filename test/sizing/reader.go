package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Read follows the log with this machine's readers, each on a connection of its own, and
// counts every entry. They read through the given endpoints, or without any through all the servers.
func (r *Run) Read(ctx context.Context, endpoints []string) (*Report, error) {
	if len(endpoints) == 0 {
		endpoints = r.Plan.endpoints()
	}
	return r.conduct(ctx, func(ctx context.Context) error {
		if _, err := r.meet(ctx, stepCreated); err != nil {
			return err
		}
		logs := make([]*client.Log, r.Plan.ReadersEach)
		for i := range logs {
			c, err := client.Dial(endpoints)
			if err != nil {
				return err
			}
			defer c.Close()
			logs[i] = c.Log(logName)
			if err := r.setCursor(ctx, logs[i], i, 0); err != nil {
				return err
			}
		}
		start, err := r.begin(ctx)
		if err != nil {
			return err
		}

		following, written := context.WithCancel(ctx)
		defer written()
		var group errgroup.Group
		group.Go(func() error { r.watchUsage(ctx); return nil })
		r.report.Counts = make([]bench.Count, len(logs))
		for i, log := range logs {
			census := bench.NewCensus(log, 0, start, r.Plan.Warmup)
			group.Go(func() error {
				defer func() { r.report.Counts[i] = census.Count() }()
				if err := census.Read(following, client.Follow()); following.Err() == nil {
					return err
				}
				tail, err := r.tail(ctx, log)
				if err != nil {
					return err
				}
				return census.ReadTo(ctx, tail, r.Timeout)
			})
			group.Go(func() error {
				for sleep.For(following, time.Second) {
					if err := r.setCursor(ctx, log, i, census.Next()); err != nil {
						return err
					}
				}
				return nil
			})
		}
		_, met := r.meet(ctx, stepWritten)
		written()
		err = group.Wait()
		if met == nil {
			_, met = r.meet(ctx, stepDone)
		}
		return errors.Join(err, met)
	})
}

func (r *Run) setCursor(ctx context.Context, log *client.Log, reader int, position uint64) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	if err := log.SetCursor(ctx, fmt.Sprintf("reader-%d-%d", r.Me.Index, reader), position); err != nil {
		return fmt.Errorf("set a reader's cursor: %w", err)
	}
	return nil
}
