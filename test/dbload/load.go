package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/spf13/cobra"
)

// newLoadCommand runs one machine's share of the clients. Whoever runs it starts
// the servers and causes the faults.
func newLoadCommand(ctx context.Context, s *settings) *cobra.Command {
	var duration time.Duration
	cmd := &cobra.Command{
		Use:   "load REPLICA...",
		Short: "Run --scale of the scenario's services and peak writes against replicas at host:port",
		Args:  cobra.MinimumNArgs(1),
		RunE:  func(_ *cobra.Command, endpoints []string) error { return runLoad(ctx, *s, endpoints, duration) },
	}
	cmd.Flags().DurationVar(&duration, "duration", time.Minute, "how long to keep it up")
	return cmd
}

func runLoad(ctx context.Context, s settings, endpoints []string, duration time.Duration) error {
	size := s.size()
	size.keys = fullKeys // All the machines use the same ones.
	c := &clients{size: size}
	defer func() { c.everyone().dismiss() }()
	if err := c.hire(ctx, endpoints); err != nil {
		return err
	}
	if err := errors.Join(c.begin(), c.write(c.peakRate)); err != nil {
		return err
	}

	var whole Sample
	for began, last := time.Now(), time.Now(); time.Since(began) < duration; {
		interrupted := pause(ctx, min(s.phase, duration))
		sample, err := c.everyone().take()
		if err := errors.Join(interrupted, err); err != nil {
			return err
		}
		seconds := time.Since(last).Seconds()
		last = time.Now()
		whole.add(sample)
		log.Printf("%.0f puts/s, waiting %s ms; visible on all in %s ms; %.0f events/s",
			float64(sample.Puts.count())/seconds, sample.Puts, sample.Probes, float64(sample.Events)/seconds)
	}
	checksums, err := c.settle(ctx, endpoints)
	rest, restErr := c.everyone().take()
	whole.add(rest)
	fmt.Printf("- Puts: %d answered, %d shed; p50 / p99 / max %s ms\n%s\n- Checksums: %q\n",
		whole.Puts.count(), whole.Shed, whole.Puts, whole.findings(), slices.Compact(checksums))
	return errors.Join(err, restErr, whole.broken())
}
