package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// A router decides which node a client's calls go to.
//
// Suppose that a node with 12,000 clients says nothing for 100 ms. It may be dead, or the whole cluster may be
// busy, and then 12,000 reconnections would turn a pause into a collapse. A timeout cannot tell which it is, but the
// other nodes can. So a client keeps an idle spare connection to a second node, which says when the first is lost.
// Until then, waiting is free: it causes no connection, and no packet but a keepalive each second.
//
// There is one way to move, which is that the spare becomes the active connection. A new spare is made later, at a random time: see [turn].
//
//	idle ──> connecting ──> settled ──> asking ──> leaving ──> settled, at the spare
//	                                      │           ^
//	                                      └─> searching
//
// A settled router moves at once if the spare says so, or a call fails, and by choice if its node is too busy as a sequencer. The states to the right of it are for
// a node that is only suspected, because it is silent towards this client or says that it is cut off. Any
// ordinary response from that node settles the router again.
type router struct {
	nodes *nodes
	// heavy is set in a heavy writer's router. While that has no connection, the writer uses the client's.
	heavy bool

	mu    sync.Mutex
	state routerState
	// The timer runs in settled, asking and leaving.
	timer *time.Timer
	// searched is closed when the state is no longer searching, and is nil in the other states.
	searched chan struct{}
	// active is nil in idle and connecting. The candidate is being connected to.
	active, spare, candidate *conn
	// overdue is an earlier candidate whose attempt goes on beside the later ones, in connecting and searching.
	overdue *conn

	outage     outage
	sparePause time.Duration // it doubles while no spare is to be had
	// noSpareUntil leaves the nodes' handshakes to the clients that have no connection at all.
	noSpareUntil time.Time
	suspicion    suspicion
	// putOff is how often the next connection has yielded to a backlog.
	putOff int
	// usualWait is that of the last active connection.
	usualWait               time.Duration
	activeHomes, spareHomes homes
	// A heavy writer's router prefers the sequencer's endpoint, and keeps its spare at the standby's, which a pending swap's sequencer stands in for.
	sequencer, standby string

	// While there is no active connection, so many calls wait for one.
	waiters int
	outcome *outcome
}

type routerState int

const (
	idle       routerState = iota // No call has needed a connection.
	connecting                    // Calls wait while the nodes are tried in turn.
	settled                       // Calls go to the active connection.
	asking                        // The spare has been asked whether it does better.
	searching                     // It has not said so, and the nodes are tried in turn for another.
	leaving                       // It has, and the active node has a last moment to respond.
	closed
)

// A suspicion is a reason to leave the active node if another does better.
type suspicion struct {
	why   error
	among []string // the endpoints that might, if the node has named any
	// It lapses unless the calls go on reporting it.
	first, last time.Time
}

// An outcome is that of the attempts which calls are waiting for.
type outcome struct {
	known chan struct{}
	err   error
}

// acquire returns the active connection, and waits if there is none.
// An attempt that is under way when ctx ends goes on, for the next call.
func (r *router) acquire(ctx context.Context) (*conn, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.active == nil {
		if r.state == closed {
			return nil, ErrClosed
		} else if r.state == idle {
			r.connect()
		}
		outcome := r.outcome
		r.waiters++
		r.mu.Unlock()
		var err error
		select {
		case <-outcome.known:
			err = outcome.err
		case <-ctx.Done():
			err = ctx.Err()
		}
		r.mu.Lock()
		r.waiters--
		if err != nil {
			return nil, err
		}
	}
	return r.active, nil
}

// current returns the active connection, or nil.
func (r *router) current() *conn {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.active
}

// awaitSearch waits while the router is searching. A client has one attempt under way
// at a time, so another at the silent node would hold up the search for its whole timeout.
func (r *router) awaitSearch(ctx context.Context) {
	r.mu.Lock()
	searched := r.searched
	r.mu.Unlock()
	if searched != nil {
		select {
		case <-searched:
		case <-ctx.Done():
		}
	}
}

// prefer tells a heavy writer's router where the log's sequencer and its standby are.
func (r *router) prefer(sequencer, standby string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.sequencer, r.standby = sequencer, standby
	if r.state == idle {
		r.connect()
	} else if r.state == settled && r.candidate == nil && r.preferredSpare() != nil {
		r.improve()
	}
}

// heard notes a response to a call.
func (r *router) heard(c *conn, routing *api.Routing) {
	if routing.GetLeave() {
		r.suspect(c, errCutOff, routing.Endpoints)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if c != r.active {
		return
	}
	if routing != nil {
		r.nodes.list(routing.Endpoints)
	}
	if r.state != settled && r.suspicion.why == errSilent {
		r.settle()
	}
	if r.state == settled {
		r.outage.end()
		c.trusted.Store(true)
	}
	switch {
	case routing == nil:
	case r.spare != nil && r.nodes.isGone(r.spare.node):
		r.loseSpare(errLost)
	case routing.UseSpare && r.spare != nil && r.state == settled && !r.heavy:
		r.invite()
	case r.spare != nil && r.state == settled && r.timer == nil && r.candidate == nil: // A node may have come back.
		r.settle()
	case r.spare == nil && r.state == settled && r.sparePause > forgiveAfter: // A node may have come back.
		r.sparePause = 0
		r.settle()
	}
}

// suspect notes that a call has found its node silent, or has been told to leave.
func (r *router) suspect(c *conn, why error, among []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c != r.active {
		return
	}
	c.trusted.Store(false)
	now := time.Now()
	r.suspicion.last = now
	if r.state == searching && why == errSilent {
		// The nodes that it had named may be out of this client's reach, and only the search can now come back to it.
		r.suspicion.why, r.suspicion.among = why, nil
	}
	if r.state != settled {
		return
	}
	r.suspicion = suspicion{why, among, now, now}
	r.outage.begin(now.Add(-silence))
	if r.spare == nil {
		r.search()
		return
	}
	r.drop(&r.candidate)
	r.spare.watch.ask()
	r.enter(asking, spareTimeout+mostlyLate(min(3*r.nodes.currentSpread(), maxSearchSpread)))
}

// failed notes that a call has failed, and reports whether its connection was still the active one.
// That begins no outage: an idle writer's stream fails too, and no answer would end it.
func (r *router) failed(c *conn, why error) (active bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	active = c == r.active
	if active {
		r.move(why)
	}
	return active
}

func (r *router) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drop(&r.active)
	r.drop(&r.spare)
	r.drop(&r.candidate)
	r.wake(ErrClosed)
	r.enter(closed, never)
}

// The lock is held in the rest of this file.

const never = -1

// enter changes the state, and sets the timer.
func (r *router) enter(state routerState, timeout time.Duration) {
	if r.timer != nil {
		r.timer.Stop()
	}
	r.state, r.timer = state, nil
	if state != connecting && state != searching {
		r.drop(&r.overdue)
	}
	if state == searching && r.searched == nil {
		r.searched = make(chan struct{})
	} else if state != searching && r.searched != nil {
		close(r.searched)
		r.searched = nil
	}
	if timeout == never {
		return
	}
	var timer *time.Timer
	timer = time.AfterFunc(timeout, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.timer == timer {
			r.timeOut()
		}
	})
	r.timer = timer
}

func (r *router) timeOut() {
	switch r.state {
	case settled:
		if !r.yields() {
			r.improve()
		}
	case asking:
		r.nodes.blame(r.spare.node, errSilent)
		r.search()
	case leaving:
		r.move(r.suspicion.why)
	}
}

// connect tries the next node for an active connection.
func (r *router) connect() {
	if r.outcome == nil {
		r.outcome = &outcome{known: make(chan struct{})}
	}
	r.enter(connecting, never)
	r.outage.begin(time.Now())
	to := r.nodes.usable(r.sequencer)
	if to == nil {
		to = r.nodes.next(nil)
	}
	r.try(to)
}

// search tries the next node for a spare that does better than the active node.
func (r *router) search() {
	if time.Since(r.suspicion.last) > 2*silence {
		r.settle()
		return
	}
	if r.state != searching {
		r.nodes.blame(r.active.node, r.suspicion.why)
	}
	r.enter(searching, never)
	r.try(r.nodes.next(r.suspicion.among))
}

// settle has calls go to the active connection, and sees to the spare later.
func (r *router) settle() {
	r.drop(&r.candidate)
	if r.spare != nil && r.spare.name == r.active.name { // A search has come round to the node, which cannot report its own loss.
		r.drop(&r.spare)
	}
	if r.spare != nil {
		r.enter(settled, r.untilGoingBack())
		return
	}
	r.sparePause = min(max(2*r.sparePause, linger), maxSparePause)
	now, pause, wait := time.Now(), max(jitter(r.sparePause), time.Until(r.noSpareUntil)), r.randomSpread()
	r.active.setTurn(turn{barred: r.noSpareUntil, opens: now.Add(pause + r.nodes.currentSpread()/backlogShare), due: now.Add(pause + wait)})
	r.enter(settled, pause+wait)
}

// improve gets a settled router the spare that it should have. If that is at the sequencer, the router moves there.
func (r *router) improve() {
	r.active.setTurn(turn{})
	to := r.preferredSpare()
	if to == nil && r.spare == nil && r.active.awaited.Load() == 0 {
		to = r.nodes.spareFor(r.active)
	}
	switch {
	case to == nil && r.spare != nil:
		r.goBack()
	case to == nil:
		r.settle()
	case r.spare != nil && r.spare.node == to:
		r.move(errMoving)
	default:
		r.enter(settled, never)
		r.try(to)
	}
}

// preferredSpare returns the sequencer's node if the router is not there, and otherwise the standby's if the spare is not there.
func (r *router) preferredSpare() *node {
	if n := r.nodes.usable(r.sequencer); !r.nodes.same(r.active, n) {
		return n
	}
	if n := r.nodes.usable(r.standby); !r.nodes.same(r.active, n) && !r.nodes.same(r.spare, n) {
		return n
	}
	return nil
}

// move leaves the active node for the spare's.
func (r *router) move(why error) {
	closeAfter := linger
	if why != errMoving {
		r.nodes.blame(r.active.node, why)
		r.activeHomes.note(r.active.node)
		closeAfter += r.randomSpread()
	}
	r.active.leave(why, closeAfter)
	r.activate(r.spare)
	r.spare = nil
	r.drop(&r.candidate)
	switch {
	case r.active == nil:
		r.enter(idle, never)
	case r.preferredSpare() != nil:
		r.enter(settled, 0)
	default:
		r.settle()
	}
}

// invite asks the spare whether it would take the client, which then moves if it is idle.
func (r *router) invite() {
	r.spare.invited = true
	r.spare.watch.ask()
}

// doesBetter reports whether a node that has given this response is worth moving to. If a majority is lost,
// no node is serving. One that answers is then still better than one that is silent, and may take the call that mends the cluster.
//
// Nor may any be serving when a few links are cut, if each has lost the sequencer of some log. The active node then names those that reach this one's.
func (r *router) doesBetter(c *conn, response *api.WatchNodeResponse) bool {
	switch {
	case response.GetServing():
		return true
	case response == nil || r.state == settled:
		return false
	case r.suspicion.why == errSilent:
		return r.state == searching
	}
	return response.InTouch && slices.Contains(r.suspicion.among, r.nodes.knownAs(c.node))
}

// told acts on a response to the spare's watch.
func (r *router) told(c *conn, response *api.WatchNodeResponse) {
	if c == r.spare || c == r.active {
		c.noteTouch(response)
	}
	if c != r.spare {
		return
	}
	r.learn(response)
	invited := c.invited
	c.invited = false
	switch {
	case response.Leave:
		r.move(errLost)
	case r.state == settled && r.nodes.knownAs(c.node) == r.sequencer:
		r.move(errMoving)
	case r.state == settled && invited && response.Serving && r.active.isIdle():
		r.move(errMoving)
	case r.state == settled, r.state == leaving:
	case !r.doesBetter(c, response) && r.state == asking:
		r.nodes.blame(c.node, errCutOff)
		r.search()
	case !r.doesBetter(c, response):
	case r.suspicion.why == errCutOff:
		r.move(errCutOff)
	default:
		// If the spare was slow too, the whole cluster has been paused, and the active node has a backlog to get through.
		// And an overloaded node takes longer to get round to a request, the more clients it has.
		r.drop(&r.candidate)
		r.enter(leaving, grace+min(time.Since(r.suspicion.first)+r.nodes.currentSpread(), stall))
	}
}

func (r *router) learn(response *api.WatchNodeResponse) {
	if response != nil {
		r.nodes.list(response.Endpoints)
		r.nodes.setSpread(time.Duration(response.SpreadMs) * time.Millisecond)
	}
}

func (r *router) watchFailed(c *conn, why error) {
	if c == r.spare {
		r.loseSpare(why)
	} else if c == r.active && final(why) == nil {
		r.move(why)
	}
}

func (r *router) loseSpare(why error) {
	r.nodes.blame(r.spare.node, why)
	r.spareHomes.note(r.spare.node)
	r.spare.leave(why, linger+r.randomSpread())
	r.spare = nil
	switch r.state {
	case settled:
		r.sparePause = 0
		r.settle()
	case asking, leaving:
		r.search()
	}
}

// wake tells the calls that wait for a connection to look again, or why they cannot have one.
func (r *router) wake(err error) {
	if r.outcome != nil {
		r.outcome.err = err
		close(r.outcome.known)
		r.outcome = nil
	}
}

func (r *router) drop(c **conn) {
	if *c != nil {
		(*c).close()
		*c = nil
	}
}

// A handshake costs as much as ten appends, so the first eighth of the spread is left to the appends that a failover has held up.
const backlogShare = 8

// randomSpread is how long to put off what thousands of clients must do when a node is lost, and no call waits for.
func (r *router) randomSpread() time.Duration {
	spread := r.nodes.currentSpread()
	return spread - rand.N(spread-spread/backlogShare+1)
}
