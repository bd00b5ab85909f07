package localcluster

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
	"github.com/switchyard-log/switchyard/internal/transport/dial"
)

const (
	pollInterval = 20 * time.Millisecond
	probeTimeout = time.Second
	// portTimeout covers the processes of a parent that was killed a moment ago.
	portTimeout = 2 * time.Second
)

// awaitPorts makes sure that whatever answers at p's address later is p.
func (p *Process) awaitPorts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, portTimeout)
	defer cancel()
	for {
		err := checkFree(p.port, p.ports)
		if err == nil {
			return nil
		}
		if !sleep.For(ctx, pollInterval) {
			return fmt.Errorf("%s needs a port that is not free: %w", p.Name, err)
		}
	}
}

func awaitReady(ctx context.Context, processes []*Process) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range processes {
		group.Go(func() error { return p.WaitReady(ctx) })
	}
	return group.Wait()
}

// WaitReady waits until the process says that it is ready, and fails if it exits first.
func (p *Process) WaitReady(ctx context.Context) error {
	r := p.latest()
	for {
		attempt, cancel := context.WithTimeout(ctx, probeTimeout)
		err := p.probe(attempt)
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-time.After(pollInterval):
		case <-r.exited:
			return fmt.Errorf("%s ended (%s); %s ends with: %s", p.Name, r.cmd.ProcessState, p.Log, lastLine(p.Log))
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%v); see %s: %w", p.Name, err, p.Log, context.Cause(ctx))
		}
	}
}

// retired reports whether the process has ended by saying that its node is retired.
func (p *Process) retired() bool {
	return !p.Running() && strings.Contains(lastLine(p.Log), p.Name+" has been retired")
}

// probeEtcd makes a linearizable read, which needs a leader.
func probeEtcd(ctx context.Context, endpoint string, secure *tls.Config) error {
	transport := insecure.NewCredentials()
	if secure != nil {
		transport = credentials.NewTLS(secure)
	}
	conn, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(transport))
	if err != nil {
		return err
	}
	defer conn.Close()
	_, err = etcdserverpb.NewKVClient(conn).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("ready")})
	return err
}

func probeHTTP(ctx context.Context, url string, secure *tls.Config) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	// It ignores proxy settings, and leaves no connection open.
	connect := func(_ context.Context, _, address string) (net.Conn, error) { return dial.TCP(ctx, address) }
	prober := http.Client{Transport: &http.Transport{DialContext: connect, DisableKeepAlives: true, TLSClientConfig: secure}}
	response, err := prober.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 512))
		return fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(reason)))
	}
	return nil
}

func lastLine(path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	text := strings.TrimSpace(string(content))
	return text[strings.LastIndexByte(text, '\n')+1:]
}
