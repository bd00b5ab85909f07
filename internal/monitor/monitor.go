// Package monitor watches a node for people and for Prometheus: whether it makes
// progress, what it has served, and the same from the other nodes.
//
// It only looks. Nothing that a node decides depends on it.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/internal/server"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// A loop that takes nothing new for this long is hung.
	hungAfter = 3 * time.Second
	// A handover takes milliseconds. One that has been due for this long is stuck.
	stuckAfter = 3 * time.Second
)

// ErrHung means that the node's loop does not turn, which only a restart mends.
var ErrHung = fmt.Errorf("the node's loop has not turned for %v", hungAfter)

// A Monitor watches one node. Its methods may be called from any goroutine.
type Monitor struct {
	server           *server.Server
	metadataRequests func() uint64
	pauses           *prometheus.HistogramVec
	probes           singleflight.Group

	// due is when each open segment that should be replaced was first seen so, by its ID. Used on the loop.
	due map[uint64]time.Time
}

// Start starts to watch the node behind a server.
func Start(ctx context.Context, s *server.Server, metadataRequests func() uint64) (*Monitor, error) {
	m := &Monitor{server: s, metadataRequests: metadataRequests, pauses: newPauses()}
	return m, s.Loop.Do(ctx, func(t *loop.Task) error {
		s.Engine.Controller.OnHandover = func(kind chain.Kind, pause time.Duration) {
			m.pauses.WithLabelValues(string(kind)).Observe(pause.Seconds())
		}
		activityMethod.Handle(s.Engine.Endpoint, m.serveActivity)
		t.Every(time.Second, m.review)
		return nil
	})
}

// look runs f on the loop, and gives up on a loop that is hung. Those who ask
// under one key share a look, so that a hung loop gathers no queue of them.
func look[T any](m *Monitor, key string, f func(*loop.Task) T) (value T, err error) {
	result := m.probes.DoChan(key, func() (any, error) {
		return loop.Run(context.Background(), m.server.Loop, func(t *loop.Task) (T, error) { return f(t), nil })
	})
	select {
	case r := <-result:
		return r.Val.(T), r.Err
	case <-time.After(hungAfter):
		return value, ErrHung
	}
}

// Live fails only for what a restart of this node would mend.
func (m *Monitor) Live() error {
	_, err := look(m, "live", func(*loop.Task) bool { return true })
	return err
}

// Ready fails if clients would be better off at another node.
func (m *Monitor) Ready() error {
	alone, err := look(m, "ready", func(*loop.Task) bool { return m.server.Engine.Peers.Alone() })
	if alone {
		return errors.New("this node reaches no other")
	}
	return err
}

// Healthy fails if anything that this node sees is making no progress, whoever is at fault.
func (m *Monitor) Healthy() error {
	stuck, err := look(m, "healthy", func(*loop.Task) []string { return m.stuck() })
	for _, what := range stuck {
		err = errors.Join(err, errors.New(what))
	}
	return err
}

func (m *Monitor) stuck() []string {
	e := m.server.Engine
	stuck := append(e.Gateway.Problems(), e.Keeper.Problems()...)
	say := func(format string, args ...any) { stuck = append(stuck, fmt.Sprintf(format, args...)) }
	if sick := e.Peers.Get(e.Name).Sick; sick != "" {
		say("the disk takes no new segments: %s", sick)
	}
	for _, c := range e.Store.Chains() {
		since, due := m.due[c.Open().ID]
		if why := m.whyDue(c); due && why != "" && e.Since(since) > stuckAfter {
			say("log %q has needed a new segment for %v: %s", c.Name, e.Since(since).Round(time.Second), why)
		} else if troubled := e.Logs.Get(c.Name).Troubled(); troubled > stuckAfter {
			say("the sequencer of log %q has not served this node for %v", c.Name, troubled.Round(time.Second))
		}
	}
	return stuck
}

// whyDue says why a log's open segment must be replaced, if it must.
func (m *Monitor) whyDue(c *chain.Chain) string {
	e := m.server.Engine
	log, open := e.Logs.Get(c.Name), c.Open()
	switch own := e.Sequencers.Sequencer(log); {
	case e.Peers.Lost(open.Sequencer, open.Run, log.Opened):
		return "its sequencer on " + open.Sequencer + " is lost"
	case own != nil && own.Err != nil:
		return own.Err.Error()
	case c.Wish != nil:
		return "its swap to " + c.Wish.Layout.Protocol + " is half done"
	}
	return ""
}

func (m *Monitor) review() {
	due := map[uint64]time.Time{}
	for _, c := range m.server.Engine.Store.Chains() {
		if m.whyDue(c) == "" {
			continue
		}
		since, seen := m.due[c.Open().ID]
		if !seen {
			since = m.server.Engine.Now()
		}
		due[c.Open().ID] = since
	}
	m.due = due
}
