// Package timeouts is the table of what happens, and when, to an append that is not answered.
//
// Several parties watch such an append: the loglet, the sequencer, the other nodes, the gateway
// and the client. The one that is closest to the fault has the cheapest remedy, so it must
// act first, and the others must give it the time to. The package's test holds that order.
//
// Everything derives from two settings. No promise rests on any of it.
package timeouts

import "time"

const (
	// Silence is the shortest time after which the link to a node that does not answer is down. Package health
	// lengthens it for an unsteady node. While a log is in use, a majority of the nodes can find a node lost much sooner.
	Silence = 100 * time.Millisecond
	// Stall is how long a loglet may commit nothing, on nodes that do answer, before it is replaced.
	Stall = 1500 * time.Millisecond
)

// Fsync is the slowest fsync that this table allows for. A commit takes three in series, each of which may queue behind another.
// While most disks are slower, package health stretches the timeouts that wait for them in proportion, which keeps their order.
const Fsync = Stall / 8

// A handover that is under way.
const (
	// Drain is how long a sequencer that is asked to close waits for its batches in flight.
	Drain = Silence
	// Close is how long the next sequencer waits for that, before it seals the loglet instead.
	Close = 2 * Drain
	// LongDrain is the most that Drain is lengthened to when a busy sequencer hands over to its own node, and LongClose is Close for such a handover.
	LongDrain = 2 * Queueing
	LongClose = LongDrain + Drain
	// HalfDone is how long a sequencer that was closed or sealed leaves the rest to whoever did that.
	HalfDone = 5 * Silence / 2
	// Turn is how long a node leaves a takeover to each node that is before it in line.
	Turn = Stall / 2
	// Abandoned is how long a standby leaves another node's successor alone.
	Abandoned = 2 * Stall / 3
	// Delegation is how long a sequencer waits for the node that it has asked to take over.
	Delegation = Write
	// Invitation is how long other nodes wait for a successor to end the open segment, which may take a seal and its repair.
	Invitation = 2 * Write
)

// An append that is not answered, in the order in which they strike.
const (
	// StaleChain is when a node that its sequencer fails rereads the chain, and asks the successor.
	StaleChain = Silence
	// ReplicaLag is when a replica that is silent or behind the majority is replaced.
	ReplicaLag = Stall / 3
	// Queueing is when a sequencer's window closes again. The loglet has by then seen that its link is saturated.
	Queueing = Stall / 3
	// Backlog is when a gateway's window closes again. The sequencer has by then seen that its batches are queueing.
	Backlog = 2 * Stall / 3
	// Probe is when a node that its sequencer fails asks whether that is coping.
	Probe = 2 * Stall / 3
	// Resend is when a gateway starts its stream again.
	Resend = Stall
	// Reconnect is when the connections to a peer that says nothing are made again.
	// After a partition, TCP's own backoff would outlast it by seconds.
	Reconnect = Stall
	// Ask bounds a question to a sequencer that waits for no disk.
	Ask = Stall
	// Coping is how long a sequencer with a stalled loglet tells a probe that it is seeing to that itself.
	Coping = 2 * Stall
	// Read is when a reader that is kept waiting on failures is told to try another node.
	Read = 2 * Stall
	// Write bounds one call to a loglet's replicas that waits for their disks.
	Write = 10 * Stall / 3
	// GiveUp is when a gateway fails its appends as unknown, which frees their memory and sends their clients elsewhere.
	GiveUp = Write
	// Submit bounds a gateway's call to a sequencer. It is only a backstop, since a submission may queue behind a slow loglet.
	Submit = 20 * Stall
)
