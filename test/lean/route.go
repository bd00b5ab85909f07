//go:build linux

package main

import (
	"crypto/x509"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/switchyard-log/switchyard/api"
)

// linger is how long a connection stays open after it has been left, so that closing it does not delay the move.
const linger = 100 * time.Millisecond

// A cluster is what all the writers of a process know of the nodes.
type cluster struct {
	endpoints []string
	trusted   *x509.CertPool // nil without TLS
	poller    *poller

	mu     sync.Mutex
	up     []string
	spread time.Duration
}

func (c *cluster) hear(response *api.WatchNodeResponse) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.spread = time.Duration(response.SpreadMs) * time.Millisecond; response.Serving {
		c.up = response.Endpoints
	}
}

// pick returns a node other than the one given: one that is said to be up, or after a failure any.
func (c *cluster) pick(not string, failures int) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	others := func(all []string) []string {
		return slices.DeleteFunc(slices.Clone(all), func(e string) bool { return e == not })
	}
	choices := others(c.up)
	if len(choices) == 0 || failures%2 == 1 {
		choices = others(c.endpoints)
	}
	return choices[rand.N(len(choices))]
}

// pause is how long to wait before something that is not urgent, so that the clients do not all do it at once.
func (c *cluster) pause() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return rand.N(c.spread + linger)
}

// The writer's lock is held in the methods below, other than in those that take it.

// leave gives up a connection. If it was the active one, the spare takes its place, and is sent all that is unanswered in one write.
func (w *writer) leave(c *conn) {
	w.hangUp(c)
	if c == w.active {
		w.active, w.sent = w.spare, 0
	}
	w.spare = nil
	w.send()
	w.replenish()
}

func (w *writer) hangUp(c *conn) {
	if c != nil {
		c.left = true
		w.cluster.poller.remove(c)
		time.AfterFunc(linger+w.cluster.pause(), func() { unix.Close(c.socket.fd) })
	}
}

// replenish makes the connections that are missing: an active one at once, and a spare at leisure.
func (w *writer) replenish() {
	if w.closed || w.spare != nil {
		return
	}
	if w.dialer == nil {
		w.dialer = time.AfterFunc(time.Hour, w.dial)
	}
	var pause time.Duration
	if w.active != nil && !w.opening || w.failures > 0 {
		pause = w.cluster.pause()
	}
	w.dialer.Reset(pause)
}

func (w *writer) dial() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.dialing || w.spare != nil {
		return
	}
	beside, failures := w.active, w.failures
	var not, watched string
	if beside != nil {
		not, watched = beside.endpoint, beside.node
	}
	w.dialing = true
	w.mu.Unlock()
	c, err := w.connect(w.cluster.pick(not, failures), watched)
	w.mu.Lock()
	w.dialing = false
	defer w.replenish()
	if err != nil {
		w.failures++
		return
	}
	w.failures = 0
	w.cluster.poller.add(c)
	switch {
	case w.closed:
		w.hangUp(c)
	case w.active == nil:
		w.active = c
	default:
		if w.spare, w.opening = c, false; c.lost {
			w.leave(w.active)
		}
	}
	w.send()
	// TLS may have read more than the watch's first response, and the poller would not know.
	w.receive(c, make([]byte, 512))
}
