// Package metrics watches a node for people and for Prometheus: whether it makes
// progress, what it has served, and the same from the other nodes.
//
// It only looks. Nothing that a node decides depends on it.
package metrics

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/members"
	"github.com/switchyard-log/switchyard/internal/serve/grpcapi"
	"github.com/switchyard-log/switchyard/loop"
)

// A loop that takes nothing new for this long is hung.
const hungAfter = 3 * time.Second

// ErrHung means that the node's loop does not turn, which only a restart mends.
var ErrHung = fmt.Errorf("the node's loop has not turned for %v", hungAfter)

// Metadata is what a node knows of the metadata store.
type Metadata struct {
	// Requests counts those that the node has made. It may be called from any goroutine.
	Requests func() uint64
	// Usage is called on the loop.
	Usage func() members.Usage
}

// A Monitor watches one node. Its methods may be called from any goroutine.
type Monitor struct {
	server         *grpcapi.Server
	metadata       Metadata
	pauses, fsyncs *prometheus.HistogramVec
	probes         singleflight.Group
	// arrived is set once the node has been linked to all the others that are in use. It belongs to the loop.
	arrived bool
}

// Start starts to watch the node behind a server.
func Start(ctx context.Context, s *grpcapi.Server, metadata Metadata) (*Monitor, error) {
	m := &Monitor{server: s, metadata: metadata, pauses: newPauses(), fsyncs: newFsyncs()}
	return m, s.Loop.Do(ctx, func(*loop.Task) error {
		s.Engine.Controller.Handovers.OnHandover = func(kind chain.Kind, pause time.Duration) {
			m.pauses.WithLabelValues(string(kind)).Observe(pause.Seconds())
		}
		s.Engine.Peers.OnChange(m.noteArrival)
		m.noteArrival()
		activityMethod.Serve(s.Engine.Endpoint, m.serveActivity)
		count, segment := m.fsyncs.WithLabelValues("count"), m.fsyncs.WithLabelValues("segment")
		s.Engine.OnFsync = func(took time.Duration) { count.Observe(took.Seconds()) }
		s.Engine.DiskMeter().OnSync = func(took time.Duration) { segment.Observe(took.Seconds()) }
		return nil
	})
}

// look runs f on the loop, and gives up on a loop that is hung. Those who ask
// under one key share a look, so that a hung loop gathers no queue of them.
func look[T any](m *Monitor, key string, f func(*loop.Task) T) (T, error) {
	return lookFor(m, key, hungAfter, f)
}

func lookFor[T any](m *Monitor, key string, timeout time.Duration, f func(*loop.Task) T) (value T, err error) {
	result := m.probes.DoChan(key, func() (any, error) {
		return loop.Run(context.Background(), m.server.Loop, func(t *loop.Task) (T, error) { return f(t), nil })
	})
	select {
	case r := <-result:
		return r.Val.(T), r.Err
	case <-time.After(timeout):
		return value, ErrHung
	}
}

// Live fails only for what a restart of this node would mend.
func (m *Monitor) Live() error {
	_, err := look(m, "live", func(*loop.Task) bool { return true })
	return err
}

// Ready fails if clients would be better off at another node, or a rolling restart must not yet go on to the next.
//
// A node that restarts at a new address is out of each peer's reach until that peer's cache of names expires, and stands in
// for no other node meanwhile. It waits for its peers only once, so that no later fault of another node makes it unready.
func (m *Monitor) Ready() error {
	whyNot, err := look(m, "ready", func(*loop.Task) string {
		peers := m.server.Engine.Peers
		if m.noteArrival(); peers.Alone() {
			return "this node reaches no other"
		} else if !m.arrived {
			return "this node has started, and is not yet linked to " + strings.Join(peers.Unmet(), ", ")
		}
		return ""
	})
	if whyNot != "" {
		return errors.New(whyNot)
	}
	return err
}

func (m *Monitor) noteArrival() {
	peers := m.server.Engine.Peers
	m.arrived = m.arrived || !peers.Alone() && len(peers.Unmet()) == 0
}

// Healthy fails if `status` would name a problem, whoever is at fault.
func (m *Monitor) Healthy() error {
	report, err := m.status()
	if err != nil || report.Healthy() {
		return err
	}
	var lines []string
	for _, f := range report.Findings {
		if f.Severity != finding.Warning {
			lines = append(lines, fmt.Sprintf("%v [%s]", f, f.Code))
		}
	}
	return errors.New(strings.Join(lines, "\n"))
}

func (m *Monitor) status() (*engine.ClusterStatus, error) {
	if err := m.Live(); err != nil {
		return nil, err
	}
	return lookFor(m, "status", 2*hungAfter, m.server.ClusterStatus)
}
