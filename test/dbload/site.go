package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

const (
	logName = "config"
	// coresPerProcess limits the workers, and replicas when there are many. Otherwise
	// each would take the whole machine to collect its garbage.
	coresPerProcess = 4
)

// A site is the servers of one run. Their data goes when it closes; their logs stay.
type site struct {
	settings
	dir     string
	ports   *localcluster.Ports
	servers []*localcluster.Process // of etcd's API

	cluster *localcluster.Cluster
	client  *client.Client
}

func newSite(s settings, name string) (*site, error) {
	dir, err := filepath.Abs(filepath.Join(s.out, name))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return nil, err
	}
	ports, err := localcluster.ReservePorts()
	return &site{settings: s, dir: dir, ports: ports}, err
}

func (s *site) close() {
	for _, server := range s.servers {
		server.Kill()
	}
	if s.client != nil {
		s.client.Close()
	}
	if s.cluster != nil {
		s.cluster.Kill()
		s.cluster.Stop()
	}
	s.ports.Release()
	entries, _ := os.ReadDir(s.dir)
	for _, entry := range entries {
		if entry.IsDir() {
			os.RemoveAll(filepath.Join(s.dir, entry.Name()))
		}
	}
}

// startSwitchyard starts five nodes with one log. It makes the replicas, but does not start them.
func (s *site) startSwitchyard(ctx context.Context, protocol string, replicas int, args ...string) (err error) {
	if s.cluster, err = localcluster.Start(ctx, localcluster.Config{Binary: s.binary, Dir: s.dir}); err != nil {
		return err
	}
	if s.client, err = client.Dial(s.cluster.Endpoints()); err != nil {
		return err
	}
	if err := s.client.CreateLog(ctx, logName, &api.Layout{Protocol: protocol}); err != nil {
		return err
	}
	for i := range replicas {
		p := localcluster.Database(fmt.Sprint("db", i+1), s.dir, s.ports.First+i)
		p.Command = append([]string{
			s.binary, "db", "--log", logName, "--listen", p.Endpoint, "--endpoints", strings.Join(s.cluster.Endpoints(), ","),
			"--snapshots", "file://" + filepath.Join(s.dir, "snapshots"),
		}, args...)
		s.servers = append(s.servers, p)
	}
	return nil
}

// startEtcd starts three members with etcd's defaults, which sync every write,
// but with room for a benchmark's history.
func (s *site) startEtcd(ctx context.Context, binary string) error {
	var peers []string
	for i := range 3 {
		peers = append(peers, fmt.Sprintf("etcd%d=http://127.0.0.1:%d", i+1, s.ports.First+10+i))
	}
	for i, peer := range peers {
		name, url, _ := strings.Cut(peer, "=")
		p := localcluster.Database(name, s.dir, s.ports.First+i)
		p.Command = []string{
			binary, "--name", name, "--data-dir", p.Dir, "--initial-cluster", strings.Join(peers, ","),
			"--listen-peer-urls", url, "--initial-advertise-peer-urls", url,
			"--listen-client-urls", "http://" + p.Endpoint, "--advertise-client-urls", "http://" + p.Endpoint,
			"--quota-backend-bytes", fmt.Sprint(int64(16) << 30), "--log-level", "error",
		}
		s.servers = append(s.servers, p)
	}
	return start(ctx, s.servers...)
}

func start(ctx context.Context, processes ...*localcluster.Process) error {
	for _, p := range processes {
		if err := p.Start(); err != nil {
			return err
		}
	}
	for _, p := range processes {
		if err := p.WaitReady(ctx); err != nil {
			return err
		}
	}
	return nil
}

// limitCores holds from the next start of the processes.
func limitCores(cores int, processes []*localcluster.Process) {
	for _, p := range processes {
		if p.Command[0] == "env" {
			p.Command = p.Command[2:]
		}
		p.Command = append([]string{"env", fmt.Sprint("GOMAXPROCS=", min(cores, runtime.NumCPU()))}, p.Command...)
	}
}

// pause fails if ctx cuts it short.
func pause(ctx context.Context, d time.Duration) error {
	sleep.For(ctx, d)
	return context.Cause(ctx)
}
