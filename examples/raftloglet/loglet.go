// Package raftloglet is a replication protocol from outside Switchyard: it keeps
// the batches in a hashicorp/raft group, which runs beside the cluster.
//
// This file is the loglet, which is a client of that group. segments.go is the
// group's state machine, and server.go is one of its servers.
//
// It is an example. The servers hold every batch in memory, and have no TLS. One that has lost its disk refuses
// to start, and cannot be replaced. One that starts waits for the others, in case its disk is an older copy: see rejoin.go.
package raftloglet

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// callTimeout outlasts an election, and attemptTimeout is how long one server may be silent.
	callTimeout    = 5 * time.Second
	attemptTimeout = 2 * time.Second
	// groupBytes bounds the batches that go into one entry of Raft's log.
	groupBytes = 1 << 20
)

// httpClient ignores HTTP_PROXY, which a node may have been given for its archive.
var httpClient = &http.Client{Transport: &http.Transport{IdleConnTimeout: time.Minute}}

// A Loglet is one node's client of the group.
type Loglet struct {
	loop    *loop.Loop
	servers []string
	// leader is the index of the server that answered last.
	leader atomic.Int32
}

// New returns the loglet of a node, given the address of each server.
func New(l *loop.Loop, servers []string) *Loglet { return &Loglet{loop: l, servers: servers} }

// call has the leader carry out a command. Every command is idempotent, so it is sent to one
// server after another until one answers. The node's loop runs other tasks meanwhile.
func (l *Loglet) call(t *loop.Task, c command) (result, error) {
	return loop.Block(t, callTimeout, func(ctx context.Context) (result, error) {
		var request bytes.Buffer
		if err := gob.NewEncoder(&request).Encode(c); err != nil {
			return result{}, err
		}
		for i := int(l.leader.Load()); ; i = (i + 1) % len(l.servers) {
			r, err := post(ctx, l.servers[i], request.Bytes())
			if err == nil {
				l.leader.Store(int32(i))
				return r, r.Refusal.err()
			}
			select {
			case <-ctx.Done():
				return result{}, fmt.Errorf("the Raft group has no leader within reach: %w", err)
			case <-time.After(5 * time.Millisecond):
			}
		}
	})
}

func post(ctx context.Context, server string, body []byte) (r result, _ error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+server, bytes.NewReader(body))
	if err != nil {
		return r, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return r, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return r, errors.New(server + " says " + response.Status)
	}
	err = gob.NewDecoder(response.Body).Decode(&r)
	return r, err
}

// Place needs only a name for the segment, since one group holds them all.
func (l *Loglet) Place(loglet.Request) (loglet.Placement, error) {
	return loglet.Placement{ID: l.loop.NewID()}, nil
}

// Prepare has nothing to write. It fails if the group is down, so that no log swaps to it then.
func (l *Loglet) Prepare(t *loop.Task, p loglet.Placement) error { return l.CheckOpen(t, p) }

// CheckOpen goes through Raft's log, so a deposed leader cannot answer it.
func (l *Loglet) CheckOpen(t *loop.Task, p loglet.Placement) error {
	_, err := l.call(t, command{Op: opCheck, Segment: p.ID})
	return err
}

// Seal is one more command in Raft's log. Each append is before it and counted, or after it and refused.
func (l *Loglet) Seal(t *loop.Task, p loglet.Placement) (loglet.Offset, error) {
	r, err := l.call(t, command{Op: opSeal, Segment: p.ID})
	return r.Tail, err
}

// Read implements [loglet.Store].
func (l *Loglet) Read(t *loop.Task, p loglet.Placement, span loglet.Range) ([][]byte, error) {
	r, err := l.call(t, command{Op: opRead, Segment: p.ID, From: span.From, To: span.To, Limit: span.Limit})
	return r.Batches, err
}

// Fill is how a sealed segment migrates here from another protocol.
func (l *Loglet) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	tail, err := l.Seal(t, p)
	for err == nil && tail < length {
		var batches [][]byte
		batches, err = source(t, tail, length)
		if err != nil {
			return err
		}
		var r result
		r, err = l.call(t, command{Op: opFill, Segment: p.ID, From: tail, Batches: batches[:groupLength(batches)]})
		tail = r.Tail
	}
	return err
}

// Delete implements [loglet.Store].
func (l *Loglet) Delete(t *loop.Task, p loglet.Placement) error {
	_, err := l.call(t, command{Op: opDelete, Segment: p.ID})
	return err
}

// groupLength is how many of the batches go into the next command: at least one.
func groupLength(batches [][]byte) (n int) {
	for size := 0; n < len(batches) && size < groupBytes; n++ {
		size += len(batches[n])
	}
	return n
}

// An appender keeps one command in flight, and whatever arrives meanwhile goes into the next.
// It needs no lock, since its task and its methods all run on the node's loop.
type appender struct {
	task    *loop.Task
	batches [][]byte
	dones   []func(error)
	arrived loop.Signal
	closed  bool
}

// Open implements [loglet.Loglet].
func (l *Loglet) Open(p loglet.Placement) loglet.Appender {
	a := new(appender)
	a.task = l.loop.Go(func(t *loop.Task) {
		var failure error // Once an append has failed, so do all later ones. Switchyard then seals the segment.
		for next := loglet.Offset(0); !a.closed; {
			for len(a.batches) == 0 {
				a.arrived.Wait(t)
			}
			n := groupLength(a.batches)
			group, dones := a.batches[:n], a.dones[:n]
			a.batches, a.dones = a.batches[n:], a.dones[n:]
			if failure == nil {
				_, failure = l.call(t, command{Op: opAppend, Segment: p.ID, From: next, Batches: group})
				next += loglet.Offset(n)
			}
			for _, done := range dones {
				if !a.closed { // An earlier done may have closed the appender.
					done(failure)
				}
			}
		}
	})
	return a
}

func (a *appender) Append(batch []byte, done func(error)) {
	a.batches, a.dones = append(a.batches, batch), append(a.dones, done)
	a.arrived.Broadcast()
}

func (a *appender) Close() {
	a.closed = true
	a.task.Cancel()
}

// Locations, List and Inspect make the loglet a [loglet.Lister], so that the metadata can be restored without a loss.
func (l *Loglet) Locations() []string { return []string{"raft"} }

// List implements [loglet.Lister].
func (l *Loglet) List(t *loop.Task, _ string) (all []loglet.Placement, _ error) {
	r, err := l.call(t, command{Op: opList})
	for _, id := range r.Segments {
		all = append(all, loglet.Placement{ID: id})
	}
	return all, err
}

// Inspect implements [loglet.Lister].
func (l *Loglet) Inspect(t *loop.Task, p loglet.Placement) (loglet.Extent, error) {
	r, err := l.call(t, command{Op: opInspect, Segment: p.ID})
	return loglet.Extent{Tail: r.Tail, Commit: r.Commit}, err
}
