package health

import (
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
)

// One lost packet, or one bad cable, silences a node for one other while it serves all the rest. So no node acts
// on its own suspicion. It votes, at once and then with every heartbeat, and a majority decides. The
// nodes miss a frozen process at the same moment, so the vote adds half a round trip to the timeout.
//
// A node that has just been paused or cut off knows least. Its peers' frames may be queued behind
// a backlog, and its connections come back one by one. So it abstains for as long again as it was away,
// up to the time that connections take. That is why a whole cluster can freeze and resume without a failover.
const maxAbstention = timeouts.Reconnect

// review casts this node's votes, counts all of them, and announces whatever has changed.
func (t *Table) review() {
	t.notePause()
	var suspects, down, dependants []string
	for _, p := range t.peers {
		if p.Down {
			down = append(down, p.Name)
		} else if p != t.self && len(p.said.Down) > 0 && t.reach(p, t.peers) <= 2 {
			dependants = append(dependants, p.Name)
		}
		if t.suspects(p) {
			suspects = append(suspects, p.Name)
		}
	}
	if own := &t.self.said; !slices.Equal(own.Suspects, suspects) || !slices.Equal(own.Down, down) || !slices.Equal(own.Dependants, dependants) {
		own.Suspects, own.Down, own.Dependants = suspects, down, dependants
		t.broadcast(false)
	}
	if !t.CutOff() {
		t.cutOffAt = time.Time{}
	} else if t.cutOffAt.IsZero() {
		t.cutOffAt = t.endpoint.Now()
	}

	changed := false
	for _, p := range t.peers {
		votes := 0
		if slices.Contains(suspects, p.Name) {
			votes = t.count(func(voter *Peer) bool { return t.votesAgainst(voter, p) })
		}
		changed = changed || votes != p.votes && max(votes, p.votes) > 1 // One vote is never a majority.
		p.votes, p.Lost = votes, 2*votes > len(t.peers)
	}
	if changed {
		t.notify()
	}
}

func (t *Table) suspects(p *Peer) bool {
	return (p.Down || t.overdue(p) || t.concurs(p)) && (p.Lost || !t.abstainsOn(p))
}

// Doubted reports whether this node and another have voted against a node that is not yet down.
func (p *Peer) Doubted() bool { return p.votes > 1 && !p.Down }

// concurs reports whether a majority has voted against a node without this one, which has missed a heartbeat of it too.
// A takeover needs the votes of the standby and of two replicas, and would otherwise wait for the most patient of them.
// With fewer than five nodes there is no such majority.
func (t *Table) concurs(p *Peer) bool {
	return t.missed(p, minOverdue) && 2*t.count(func(voter *Peer) bool { return voter != t.self && t.votesAgainst(voter, p) }) > len(t.peers)
}

// votesAgainst counts only the vote of a node that is heard now.
//
// A late heartbeat takes back no vote against a node to which both links are down. Busy nodes are often
// late, and the verdict on a dead one would otherwise come and go while they take over its logs.
func (t *Table) votesAgainst(voter, p *Peer) bool {
	return voter.Up && (!t.overdue(voter) || p.Down && !voter.Reaches(p.Name)) && slices.Contains(voter.said.Suspects, p.Name)
}

func (t *Table) abstains() bool { return t.endpoint.Now().Before(t.abstainUntil) }

// abstainsOn is [Table.abstains] for the vote on one node.
//
// A loop that is taking over thousands of logs runs late again and again. If each such hiccup withdrew its vote, no majority would form.
// So a short pause casts no doubt on a connection that has closed, nor on a link that was down before it.
func (t *Table) abstainsOn(p *Peer) bool {
	now := t.endpoint.Now()
	return now.Before(t.awayUntil) || !p.Disconnected && now.Before(p.unjudgedUntil)
}

// abstainFor is called after an absence, which is a hiccup if it was a short pause.
func (t *Table) abstainFor(away time.Duration, hiccup bool) {
	until := t.endpoint.Now().Add(min(away, maxAbstention))
	extend := func(end *time.Time) {
		if until.After(*end) {
			*end = until
		}
	}
	if extend(&t.abstainUntil); !hiccup {
		extend(&t.awayUntil)
	}
	for _, p := range t.peers {
		if !p.Down {
			extend(&p.unjudgedUntil)
		}
	}
}

// notePause has this node abstain if its own tick is later than it would allow another's heartbeat to be.
func (t *Table) notePause() {
	if late := t.endpoint.Since(t.due); !t.due.IsZero() && late > minOverdue {
		t.abstainFor(late, late <= timeouts.ReplicaLag)
		if late > timeouts.ReplicaLag {
			t.resumed = t.endpoint.Now()
		}
	}
}

// Resumed is when this node last came back from a long pause. What it had been waiting for has had no chance before that.
func (t *Table) Resumed() time.Time { return t.resumed }

// RunningSince is like [Table.Resumed], but also counts a pause that has only just ended, and that the next tick will note.
func (t *Table) RunningSince() time.Time {
	if now := t.endpoint.Now(); !t.due.IsZero() && now.Sub(t.due) > timeouts.ReplicaLag {
		return now
	}
	return t.resumed
}

// noteReturn is called when a link that was down comes up.
func (t *Table) noteReturn() {
	if !t.cutOffAt.IsZero() {
		t.abstainFor(t.endpoint.Since(t.cutOffAt), false)
	}
}

// CutOff reports whether this node's links to half of the nodes or more are down.
// From the inside, that looks just like the loss of those nodes.
func (t *Table) CutOff() bool { return t.IsCutOff(t.self) }

// IsCutOff is [Table.CutOff] for any node that is up, by that node's own word.
func (t *Table) IsCutOff(p *Peer) bool { return 2*t.reach(p, t.peers) <= len(t.peers) }

// Reaches reports whether a node's link to another is not known to be down, by the first node's word.
func (p *Peer) Reaches(name string) bool { return !slices.Contains(p.said.Down, name) }

// reach counts the nodes of a group that a node reaches, itself included.
func (t *Table) reach(p *Peer, group []*Peer) (n int) {
	for _, other := range group {
		if p.Reaches(other.Name) && t.find(other.Name) != nil {
			n++
		}
	}
	return n
}

// HeardBy names the other nodes that are up and still hear a node. No node hears
// one that is not in the cluster, such as one that a restore has left out.
func (t *Table) HeardBy(name string) (names []string) {
	for _, p := range t.peers {
		if p.Up && p != t.self && p.Name != name && t.find(name) != nil && p.Reaches(name) && !slices.Contains(p.said.Suspects, name) {
			names = append(names, p.Name)
		}
	}
	return names
}

// Lost reports whether an incarnation is of no use to this node: it has ended, or its node is lost or out of
// reach. The incarnation was known to be going at the given time, so older reports say nothing of it.
func (t *Table) Lost(name string, incarnation uint64, known time.Time) bool {
	p := t.Get(name)
	return !t.predates(p, incarnation, known) && (p.Down || p.Lost || p.Up && p.Incarnation != incarnation)
}

// predates reports whether all that is known of a node may be older than one of its incarnations, and if so asks again.
func (t *Table) predates(p *Peer, incarnation uint64, known time.Time) bool {
	// A node that was taken for down before that incarnation began, as while a cluster starts, has a ping's time to answer.
	unheard := p.Down && t.find(p.Name) != nil && t.endpoint.Since(known) < downEvery+minTimeout
	old := p.Incarnation != incarnation && (unheard || p.Up && p.Asked.Before(known))
	if old && !p.waiting {
		t.ping(p)
	}
	return old
}

// A Quorum is what the sequencer of a segment must reach in order to commit.
type Quorum struct {
	// Replicas are the segment's nodes. If there are none or only one, all the cluster's nodes take their place.
	Replicas []string
	// Witnesses returns how many other nodes a replica must reach in order to acknowledge.
	Witnesses func() int
}

func (t *Table) voters(q Quorum) []*Peer {
	if len(q.Replicas) <= 1 {
		return t.peers
	}
	voters := make([]*Peer, len(q.Replicas))
	for i, name := range q.Replicas {
		voters[i] = t.Get(name)
	}
	return voters
}

// CanServe reports whether a node, by its own word, reaches a majority of a quorum's replicas and its witnesses.
func (t *Table) CanServe(p *Peer, q Quorum) bool {
	if len(p.said.Down) == 0 {
		return true
	}
	voters := t.voters(q)
	if len(p.said.Dependants) == 0 && t.reach(p, t.peers) > vouch.Holders { // It has as many witnesses as any node needs.
		return 2*t.reach(p, voters) > len(voters)
	}
	witnesses := q.Witnesses()
	useful := slices.DeleteFunc(slices.Clone(voters), func(voter *Peer) bool {
		// A replica that reaches only this node has too few witnesses to acknowledge anything.
		return witnesses > 1 && slices.Contains(p.said.Dependants, voter.Name)
	})
	return 2*t.reach(p, useful) > len(voters) && t.reach(p, t.peers) > witnesses
}

// Unwitnessed reports whether this node reaches fewer others than it needs as witnesses.
func (t *Table) Unwitnessed(witnesses func() int) bool {
	if len(t.self.said.Down) == 0 {
		return false
	}
	reached := t.reach(t.self, t.peers)
	return reached <= vouch.Holders && reached <= witnesses()
}

// A Verdict says whether a sequencer should be replaced.
type Verdict int

const (
	// Keep is the verdict on a sequencer that works, or that only a minority has lost.
	Keep Verdict = iota
	// Unheard means that no node which answers hears the sequencer, but that they are too few to
	// decide. Either most nodes are lost, or these are cut off and the sequencer works.
	Unheard
	// Replace means that the sequencer's incarnation has ended, that a majority of its replicas has lost it,
	// or that it cannot reach its quorum while this node can. The last is Raft's check-quorum, but the
	// sequencer only says what it reaches: it closes nothing, and goes on unless another takes over.
	Replace
)

// Judge gives the verdict on an incarnation that has been a segment's sequencer since a time.
func (t *Table) Judge(name string, incarnation uint64, since time.Time, q Quorum) Verdict {
	p := t.Get(name)
	switch {
	case t.predates(p, incarnation, since):
		return Keep
	case p.Up && p.Incarnation != incarnation || t.find(name) == nil:
		return Replace
	case len(q.Replicas) == 1 && q.Replicas[0] == name && !p.Down && p.Lost:
		return Keep // Nobody can seal its only copy until it is back, so haste would only move the log after a hiccup.
	case t.suspects(p) && t.outvoted(p, q):
		return Replace
	case p.Up && !t.CanServe(p, q) && t.CanServe(t.self, q) && !t.abstains():
		return Replace
	case p.Down && len(t.HeardBy(name)) == 0:
		return Unheard
	}
	return Keep
}

func (t *Table) outvoted(p *Peer, q Quorum) bool {
	voters, against := t.voters(q), 0
	for _, voter := range voters {
		if t.votesAgainst(voter, p) {
			against++
		}
	}
	return 2*against > len(voters)
}
