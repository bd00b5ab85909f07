package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// Write sends this machine's share of the load. The first writer also makes the log, and
// swaps and trims it. If the plan has no readers, each writer then reads a share of the log back.
func (r *Run) Write(ctx context.Context) (*Report, error) {
	return r.conduct(ctx, func(ctx context.Context) error {
		c, err := client.Dial(r.Plan.endpoints())
		if err != nil {
			return err
		}
		defer c.Close()
		log := c.Log(logName)
		if r.hosts() {
			if err := r.create(ctx, c); err != nil {
				return err
			}
		}
		if _, err := r.meet(ctx, stepCreated); err != nil {
			return err
		}
		writers := len(r.Plan.Writers)
		clients := (r.Plan.Clients + writers - 1 - r.Me.Index) / writers
		config := bench.Config{
			Endpoints: r.Plan.endpoints(), Timeout: r.Timeout, Log: logName, Size: r.Plan.Size,
			Clients: clients, Rate: r.Plan.Rate * float64(clients) / float64(r.Plan.Clients),
			Warmup: r.Plan.Warmup, Duration: r.Plan.Duration, Begin: r.begin, Apart: true, Skew: r.Plan.Skew,
			Progress: func(f bench.Figures) { r.Logger.Info("a second", "rate", f.AppendsPerSecond, "latency", f.Latency) },
		}
		bench.TuneRuntime(ctx, config)
		load, err := bench.Start(ctx, config)
		if err != nil {
			return err
		}

		var beside errgroup.Group
		beside.Go(func() error { r.watchUsage(ctx); return nil })
		if r.hosts() {
			beside.Go(func() error { return r.swap(ctx, log) })
			beside.Go(func() error { return r.tend(ctx, log) })
		}
		r.report.Load, err = load.Wait()
		err = errors.Join(err, beside.Wait())
		_, met := r.meet(ctx, stepWritten)
		if met == nil && len(r.Plan.Readers) == 0 {
			err = errors.Join(err, r.readShare(ctx, log))
		}
		if met == nil {
			_, met = r.meet(ctx, stepDone)
		}
		return errors.Join(err, met)
	})
}

// create waits until every server's node is up, so that the log's placement can use them all.
func (r *Run) create(ctx context.Context, c *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	for {
		status, err := c.Status(ctx)
		if err == nil && status.GetHealthy() && len(status.GetNodes()) == len(r.Plan.Servers) {
			return c.CreateLog(ctx, logName, r.Plan.Layout)
		}
		if !sleep.For(ctx, 200*time.Millisecond) {
			return fmt.Errorf("the cluster did not become healthy: %d of %d nodes have joined, with the problems %q: %w",
				len(status.GetNodes()), len(r.Plan.Servers), status.GetProblems(), errors.Join(err, ctx.Err()))
		}
	}
}

// swap moves the log along the servers by one each time, so that every swap has another sequencer.
func (r *Run) swap(ctx context.Context, log *client.Log) error {
	var nodes []string
	for _, m := range r.Plan.machines(Server) {
		nodes = append(nodes, m.node())
	}
	if pinned := r.Plan.Layout.GetNodes(); len(pinned) > 0 {
		nodes = slices.Clone(pinned)
	}
	every := r.Plan.SwapEvery
	for at := r.Plan.Warmup + every/2; every > 0 && at < r.Plan.end() && r.until(ctx, at); at += every {
		if at >= r.Plan.KillAt {
			nodes = slices.DeleteFunc(nodes, func(name string) bool { return name == r.Plan.Kill })
		}
		nodes = append(nodes[1:], nodes[0])
		r.note(eventSwap, nodes[0])
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		_, err := log.Swap(ctx, &api.Layout{Nodes: nodes, Pin: r.Plan.Layout.Pin})
		if cancel(); err != nil {
			// During a deploy the node may be down just then.
			r.Logger.Warn("a swap failed", "to", nodes[0], "error", err)
			r.note(eventFailedSwap, nodes[0])
		}
	}
	return nil
}

// tend records each segment before it is trimmed away. With readers it trims the log as far
// as their cursors allow, so that a run of any length fits on the disks.
func (r *Run) tend(ctx context.Context, log *client.Log) error {
	var next uint64
	for at := time.Second; at <= r.Plan.end() && r.until(ctx, at); at += time.Second {
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		chain, err := log.Chain(ctx)
		segments := chain.GetSegments()
		for _, s := range segments {
			if s.GetNumber() >= next {
				next = s.GetNumber() + 1
				r.report.Segments = append(r.report.Segments, Segment{
					SeenAt: time.Since(r.start).Seconds(), Reason: s.GetReason(), Sequencer: s.GetSequencer(), Nodes: s.GetNodes(),
					Pause: s.GetPause().AsDuration().Seconds() * 1000,
				})
			}
		}
		if err == nil && len(r.Plan.Readers) > 0 && len(segments) > 1 {
			_, err = log.Trim(ctx, segments[len(segments)-1].GetStart())
		}
		if cancel(); err != nil {
			return fmt.Errorf("list and trim the segments: %w", err)
		}
	}
	return nil
}

func (r *Run) readShare(ctx context.Context, log *client.Log) error {
	tail, err := r.tail(ctx, log)
	if err != nil {
		return err
	}
	// One read of old entries is no faster than one connection.
	const parts = 4
	var group errgroup.Group
	r.report.Counts = make([]bench.Count, parts)
	for i := range parts {
		group.Go(func() error {
			part, all := uint64(r.Me.Index*parts+i), uint64(len(r.Plan.Writers)*parts)
			c, err := client.Dial(r.Plan.endpoints())
			if err != nil {
				return err
			}
			defer c.Close()
			census := bench.NewCensus(c.Log(logName), tail*part/all, time.Time{}, 0)
			err = census.ReadTo(ctx, tail*(part+1)/all, r.Timeout)
			r.report.Counts[i] = census.Count()
			return err
		})
	}
	return group.Wait()
}

func (r *Run) tail(ctx context.Context, log *client.Log) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	return log.Tail(ctx)
}
