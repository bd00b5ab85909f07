package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os/exec"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/local"
)

const (
	servicesPerWorker = 10_000
	putsPerWorker     = 40_000
	// readInterval is how often a service reads, on average.
	readInterval = 10 * time.Second
	// patience bounds each step of the story.
	patience = 5 * time.Minute
)

// A size is how large a story is.
type size struct{ replicas, connections, keys, calmRate, peakRate int }

// A story is one run: the log moves to a faster protocol, the load rises, a
// storage machine is lost, and a replica is left behind.
type story struct {
	*site
	size
	services, writers, prober crew
	timeline                  *timeline
	checksums                 []string
}

func runStory(ctx context.Context, settings settings) error {
	site, err := newSite(settings, "story")
	if err != nil {
		return err
	}
	defer site.close()
	s := &story{site: site, size: size{
		replicas:    settings.scaled(12, 3),
		connections: settings.scaled(60_000, 30),
		keys:        settings.scaled(200_000, 100),
		calmRate:    settings.scaled(5_000, 50),
		peakRate:    settings.scaled(150_000, 100),
	}}
	defer func() { s.everyone().dismiss() }()
	if err := s.setUp(ctx); err != nil {
		return err
	}

	s.timeline = startTimeline(s)
	for _, chapter := range []struct {
		title string
		tell  func(context.Context) error
	}{
		{"on etcd", s.calm},
		{"swap to quorum", s.swap},
		{"load rises", s.rise},
		{"peak", s.hold},
		{"node killed and retired", s.loseNode},
		{"replica stopped, trimmed past", s.leaveReplicaBehind},
		{"replica brought back", s.bringReplicaBack},
		{"peak again", s.hold},
		{"load ends", s.settle},
	} {
		log.Print(chapter.title)
		if err = s.timeline.begin(chapter.title); err == nil {
			ctx, cancel := context.WithTimeout(ctx, patience)
			// A worker waits for ever on a database that does not answer.
			stop := context.AfterFunc(ctx, s.everyone().kill)
			err = errors.Join(chapter.tell(ctx), ctx.Err())
			stop()
			cancel()
		}
		if err != nil {
			err = fmt.Errorf("%s: %w; the logs are in %s", chapter.title, err, s.dir)
			break
		}
	}
	return s.report(errors.Join(err, s.timeline.end()))
}

func (s *story) everyone() crew { return slices.Concat(s.services, s.writers, s.prober) }

func (s *story) setUp(ctx context.Context) (err error) {
	log.Printf("starting 5 nodes and %d replicas", s.replicas)
	// Snapshots come about as often, and history reaches as far back, at any scale.
	peakBytes := s.peakRate * valueBytes
	err = s.startSwitchyard(ctx, "etcd", s.replicas, "--snapshot-every", fmt.Sprint(int(float64(peakBytes)*0.7*s.phase.Seconds())), "--history", fmt.Sprint(max(3*peakBytes, 32<<20)))
	if err != nil {
		return err
	}
	limitCores(coresPerProcess, s.servers)
	if err := start(ctx, s.servers...); err != nil {
		return err
	}
	log.Printf("connecting %d services", s.connections)
	job := Job{Endpoints: endpointsOf(s.servers), Keys: s.keys}
	if s.writers, err = hire(ctx, 1+s.peakRate/putsPerWorker, job); err != nil {
		return err
	}
	if s.prober, err = hire(ctx, 1, Job{Endpoints: job.Endpoints, Keys: 1, Probe: true}); err != nil {
		return err
	}
	job.Services = s.connections
	s.services, err = hire(ctx, 1+(job.Services-1)/servicesPerWorker, job)
	return err
}

// write sets the rate of puts. The writers read too, from all replicas in turn,
// which checks reads against the newest answered puts.
func (s *story) write(rate int) error {
	return s.writers.set(Load{PutRate: float64(rate), ReadRate: float64(rate) / 200})
}

func (s *story) hold(ctx context.Context) error { return sleep(ctx, s.phase) }

func (s *story) calm(ctx context.Context) error {
	return errors.Join(
		s.services.set(Load{ReadRate: float64(s.connections) / readInterval.Seconds()}),
		s.prober.set(Load{PutRate: probeRate}),
		s.write(s.calmRate),
		s.hold(ctx),
	)
}

func (s *story) swap(ctx context.Context) error {
	if _, err := s.client.Log(logName).Swap(ctx, &api.Layout{Protocol: "quorum"}); err != nil {
		return err
	}
	return sleep(ctx, s.phase/2)
}

func (s *story) rise(ctx context.Context) (err error) {
	const steps = 20
	for step := 1; step <= steps && err == nil; step++ {
		err = errors.Join(s.write(s.calmRate+(s.peakRate-s.calmRate)*step/steps), sleep(ctx, 2*s.phase/steps))
	}
	return err
}

// loseNode kills the sequencer's node, which is the storage node whose loss costs most.
func (s *story) loseNode(ctx context.Context) error {
	chain, err := s.client.Log(logName).Chain(ctx)
	if err != nil {
		return err
	}
	victim := chain.Segments[len(chain.Segments)-1].Sequencer
	s.cluster.Node(victim).Kill()
	retire := exec.CommandContext(ctx, s.binary, "node", "retire", victim, "--wait", "--timeout", patience.String(), "--endpoints", strings.Join(s.cluster.Endpoints(), ","))
	if output, err := retire.CombinedOutput(); err != nil {
		return fmt.Errorf("retire %s: %w: %s", victim, err, output)
	}
	return sleep(ctx, s.phase/2)
}

func (s *story) straggler() *local.Process { return s.servers[len(s.servers)-1] }

func (s *story) leaveReplicaBehind(ctx context.Context) error {
	s.straggler().Stop()
	log := s.client.Log(logName)
	reached, err := log.Tail(ctx) // at most
	for err == nil {
		var bounds *api.TailResponse
		if bounds, err = log.Bounds(ctx); bounds.GetTrimPoint() > reached {
			return nil
		}
		err = errors.Join(err, sleep(ctx, 100*time.Millisecond))
	}
	return err
}

func (s *story) bringReplicaBack(ctx context.Context) error { return start(ctx, s.straggler()) }

func (s *story) settle(ctx context.Context) error {
	if err := errors.Join(s.everyone().drain(), s.services.call("Settle", time.Minute)); err != nil {
		return err
	}
	for _, server := range s.servers {
		checksum, err := checksumOf(ctx, server.Endpoint)
		if err != nil {
			return fmt.Errorf("%s: %w", server.Name, err)
		}
		s.checksums = append(s.checksums, checksum)
	}
	return nil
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
