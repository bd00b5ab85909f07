package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	fullKeys          = 200_000
	servicesPerWorker = 10_000
	requestsPerWorker = 20_000
	// readInterval is how often a service reads, on average.
	readInterval = 10 * time.Second
)

// A size is how large a scenario is.
type size struct{ replicas, connections, keys, calmRate, peakRate, putsPerRequest int }

func (s settings) size() size {
	return size{
		replicas:       s.scaled(12, 3),
		connections:    s.scaled(60_000, 30),
		keys:           s.scaled(fullKeys, 200),
		calmRate:       s.scaled(5_000, 50),
		peakRate:       s.scaled(150_000, 100),
		putsPerRequest: min(max(s.batch, 1), 128),
	}
}

// clients are everyone who uses Kestrel's database.
type clients struct {
	size
	services, writers, prober crew
}

func (c *clients) everyone() crew { return slices.Concat(c.services, c.writers, c.prober) }

func (c *clients) hire(ctx context.Context, endpoints []string) (err error) {
	log.Printf("connecting %d services", c.connections)
	job := Job{Endpoints: endpoints, Keys: c.keys, Batch: c.putsPerRequest}
	if c.writers, err = hire(ctx, 1+c.peakRate/c.putsPerRequest/requestsPerWorker, job); err != nil {
		return err
	}
	if c.prober, err = hire(ctx, 1, Job{Endpoints: endpoints, Keys: 1, Batch: 1, Probe: true}); err != nil {
		return err
	}
	job.Services = c.connections
	c.services, err = hire(ctx, 1+(c.connections-1)/servicesPerWorker, job)
	return err
}

// begin starts the load that does not change.
func (c *clients) begin() error {
	return errors.Join(c.services.set(Load{ReadRate: float64(c.connections) / readInterval.Seconds()}), c.prober.set(Load{PutRate: probeRate}))
}

// write sets the rate of puts. The writers read too, from all replicas in turn,
// which checks reads against the newest answered puts.
func (c *clients) write(rate int) error {
	return c.writers.set(Load{PutRate: float64(rate), ReadRate: float64(rate) / 200})
}

// settle ends the load, has the services check that they missed nothing at the
// end, and returns each replica's checksum.
func (c *clients) settle(ctx context.Context, endpoints []string) (checksums []string, err error) {
	if err := errors.Join(c.everyone().drain(), c.services.call("Settle", time.Minute)); err != nil {
		return nil, err
	}
	for _, endpoint := range endpoints {
		checksum, err := checksumOf(ctx, endpoint)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", endpoint, err)
		}
		checksums = append(checksums, checksum)
	}
	return checksums, nil
}

// checksumOf has a replica's rolling checksum, and a hash of its keys made afresh.
func checksumOf(ctx context.Context, endpoint string) (string, error) {
	conn, err := dial(endpoint)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	replica := pb.NewMaintenanceClient(conn)
	rolling, rollingErr := replica.Hash(ctx, &pb.HashRequest{})
	keys, keysErr := replica.HashKV(ctx, &pb.HashKVRequest{})
	status, err := replica.Status(ctx, &pb.StatusRequest{})
	if len(status.GetErrors()) > 0 {
		err = errors.New(strings.Join(status.Errors, "; "))
	}
	return fmt.Sprintf("%08x, keys %08x at revision %d", rolling.GetHash(), keys.GetHash(), keys.GetHashRevision()), errors.Join(rollingErr, keysErr, err)
}
