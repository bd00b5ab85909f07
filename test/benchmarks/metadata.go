package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

const (
	accessTokens     = 60_000
	databaseReplicas = 12
	databaseLog      = "config"
)

// metadataLoad measures the appends' p99 and the sequencer's failover three times on one cluster:
// with nothing else going on, with the access tokens and the database, and with the cursors as well.
func metadataLoad(r *rig) error {
	config := peak()
	config.Readers = *readers
	_, err := r.load(config, func(load *bench.Load) error {
		if err := r.latencyAndFailover(load, "calm"); err != nil {
			return err
		}
		stopDatabase, err := r.issueTokensToADatabase()
		defer stopDatabase()
		if err == nil {
			err = r.latencyAndFailover(load, "tokens")
		}
		if err != nil {
			return err
		}
		stopCursors, err := r.startCursors()
		if err != nil {
			return err
		}
		r.sleep(cursorWarmup)
		return errors.Join(r.latencyAndFailover(load, "cursors"), stopCursors())
	})
	return err
}

func (r *rig) latencyAndFailover(load *bench.Load, name string) error {
	r.mark(name)
	var worst []float64
	for range scaled(20) {
		open, err := r.openSegment()
		if err != nil {
			return err
		}
		kill, restart := killed(r, r.cluster.Node(open.Sequencer))
		from := time.Now()
		if err := kill(); err != nil {
			return err
		}
		worst = append(worst, load.Window(from, from.Add(500*time.Millisecond)).Wait.Max)
		if err := errors.Join(restart(), r.cluster.WaitReady(r.ctx)); err != nil {
			return err
		}
		r.sleep(2500 * time.Millisecond) // until the others trust the node again
	}
	r.addSummary(name+"_failover_median", median(worst))
	r.addSummary(name+"_failover_max", slices.Max(worst))

	// The p99 comes second, so that each is taken as long after a restart as the others.
	r.sleep(2 * time.Second)
	from, cost := time.Now(), r.meter()
	r.addSummary(name+"_p99", load.Window(from, from.Add(scaled(30*time.Second))).Wait.P99)
	cores, _ := cost()
	r.add(name+"_cores", cores)
	return nil
}

// issueTokensToADatabase makes the access tokens, and starts the replicas that each keep a mirror of them.
func (r *rig) issueTokensToADatabase() (stop func(), _ error) {
	stop = func() {}
	var issuing errgroup.Group
	issuing.SetLimit(256)
	began := time.Now()
	for i := range accessTokens {
		issuing.Go(func() error {
			return r.client.Do(r.ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
				_, err := api.NewAccessClient(conn).CreateAccessToken(ctx, &api.CreateAccessTokenRequest{
					Principal: fmt.Sprint("service", i), Grants: []string{"db-write:" + databaseLog}, Ttl: durationpb.New(90 * 24 * time.Hour),
				})
				return err
			})
		})
	}
	if err := errors.Join(issuing.Wait(), r.client.CreateLog(r.ctx, databaseLog, nil)); err != nil {
		return stop, err
	}
	r.add("issue_seconds", time.Since(began).Seconds())

	authority := filepath.Dir(r.cluster.Manifest().CA)
	if output, err := exec.Command(*binary, "certs", "--dir", authority, "--server-only", "db=127.0.0.1").CombinedOutput(); err != nil {
		return stop, fmt.Errorf("making the database's certificate: %w: %s", err, output)
	}
	ports, err := localcluster.ReservePorts()
	if err != nil {
		return stop, err
	}
	var replicas []*localcluster.Process
	stop = func() {
		for _, p := range replicas {
			p.Kill()
		}
		ports.Release()
	}
	for i := range databaseReplicas {
		p := localcluster.Database(fmt.Sprint("db", i+1), r.cluster.Dir(), ports.First+i)
		p.Command = append([]string{
			*binary, "db", "--log", databaseLog, "--dir", p.Dir, "--listen", p.Endpoint, "--certs", filepath.Join(authority, "db"),
			"--endpoints", strings.Join(r.cluster.Endpoints(), ","),
		}, r.cluster.ClientFlags()...)
		if err := p.Start(); err != nil {
			return stop, err
		}
		replicas = append(replicas, p)
	}
	// A replica listens once it has all the tokens.
	for _, p := range replicas {
		for !listens(p.Endpoint) {
			if !p.Running() || !sleep.For(r.ctx, 50*time.Millisecond) {
				return stop, fmt.Errorf("%s did not start; see %s", p.Name, p.Log)
			}
		}
	}
	r.sleep(2 * time.Second)
	return stop, nil
}

func listens(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}
