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

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// stepTimeout bounds each step of a run.
const stepTimeout = 5 * time.Minute

// A scenario is one run: the log moves to a faster protocol, the load rises, a
// storage machine is lost, and a replica is left behind.
type scenario struct {
	*site
	clients
	timeline  *timeline
	checksums []string
}

func runScenario(ctx context.Context, settings settings) error {
	site, err := newSite(settings, "scenario")
	if err != nil {
		return err
	}
	defer site.close()
	s := &scenario{site: site, clients: clients{size: settings.size()}}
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
		{"history fills", s.fill},
		{"load rises", s.rise},
		{"peak", s.hold},
		{"node killed and retired", s.loseNode},
		{"replica stopped, trimmed past", s.leaveReplicaBehind},
		{"replica brought back", s.bringReplicaBack},
		{"peak again", s.hold},
		{"load ends", s.end},
	} {
		log.Print(chapter.title)
		if err = s.timeline.begin(chapter.title); err == nil {
			ctx, cancel := context.WithTimeout(ctx, stepTimeout)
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

func (s *scenario) setUp(ctx context.Context) (err error) {
	log.Printf("starting 5 nodes and %d replicas", s.replicas)
	// Snapshots come about as often, and history reaches as far back, at any scale.
	peakBytes := s.peakRate * valueBytes
	err = s.startSwitchyard(ctx, "etcd", s.replicas, "--snapshot-every", fmt.Sprint(int(float64(peakBytes)*0.7*s.phase.Seconds()), "B"), "--history", fmt.Sprint(max(3*peakBytes, 32<<20), "B"))
	if err != nil {
		return err
	}
	limitCores(coresPerProcess, s.servers)
	if err := start(ctx, s.servers...); err != nil {
		return err
	}
	return s.hire(ctx, localcluster.Endpoints(s.servers))
}

func (s *scenario) hold(ctx context.Context) error { return pause(ctx, s.phase) }

func (s *scenario) calm(ctx context.Context) error {
	return errors.Join(s.begin(), s.write(s.calmRate), s.hold(ctx))
}

func (s *scenario) swap(ctx context.Context) error {
	if _, err := s.client.Log(logName).Swap(ctx, &api.Layout{Protocol: "quorum"}); err != nil {
		return err
	}
	return pause(ctx, s.phase/2)
}

// fill brings the replicas' memory to its full size, as in a database that has been
// running for a while. Some virtual machines hand out fresh memory at only half a
// gigabyte a second, and at the peak twelve growing replicas would want two.
func (s *scenario) fill(ctx context.Context) error {
	return errors.Join(s.write(s.peakRate/5), pause(ctx, 5*s.phase))
}

func (s *scenario) rise(ctx context.Context) (err error) {
	const steps = 20
	for step := steps / 5; step <= steps && err == nil; step++ {
		err = errors.Join(s.write(s.peakRate*step/steps), pause(ctx, 2*s.phase/steps))
	}
	return err
}

// loseNode kills one of the nodes that only store: the sequencer's if it can, since
// its loss costs most, or else one that holds the open segment.
func (s *scenario) loseNode(ctx context.Context) error {
	chain, err := s.client.Log(logName).Chain(ctx)
	if err != nil {
		return err
	}
	open, storage := chain.Segments[len(chain.Segments)-1], []string{"n4", "n5"}
	choices := slices.Concat([]string{open.Sequencer}, open.Nodes, storage)
	victim := choices[slices.IndexFunc(choices, func(name string) bool { return slices.Contains(storage, name) })]
	log.Printf("killing %s; the sequencer is on %s", victim, open.Sequencer)
	s.cluster.Node(victim).Kill()
	retire := exec.CommandContext(ctx, s.binary, "node", "retire", victim, "--wait", "--timeout", stepTimeout.String(), "--endpoints", strings.Join(s.cluster.Endpoints(), ","))
	if output, err := retire.CombinedOutput(); err != nil {
		return fmt.Errorf("retire %s: %w: %s", victim, err, output)
	}
	return pause(ctx, s.phase/2)
}

func (s *scenario) straggler() *localcluster.Process { return s.servers[len(s.servers)-1] }

func (s *scenario) leaveReplicaBehind(ctx context.Context) error {
	s.straggler().Stop()
	log := s.client.Log(logName)
	reached, err := log.Tail(ctx) // at most
	for err == nil {
		var bounds *api.TailResponse
		if bounds, err = log.Bounds(ctx); bounds.GetTrimPoint() > reached {
			return nil
		}
		err = errors.Join(err, pause(ctx, 100*time.Millisecond))
	}
	return err
}

func (s *scenario) bringReplicaBack(ctx context.Context) error { return start(ctx, s.straggler()) }

func (s *scenario) end(ctx context.Context) (err error) {
	s.checksums, err = s.settle(ctx, localcluster.Endpoints(s.servers))
	return err
}
