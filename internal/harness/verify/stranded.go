package verify

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// In these faults a node is of no use to its clients, though it is alive. Each only ever opens a round.

// cutClients cuts the Go clients off from a node that the others still reach, so the cluster sees nothing wrong.
// Half the time only its answers are lost, and what a hedge sends again has then landed already.
func (n *nemesis) cutClients(rng *rand.Rand) (string, func()) {
	w := n.workload
	if n.inForce > 0 || !w.settle(fork(rng)) {
		return "", nil
	}
	p, role := n.victim(rng)
	onlyAnswers, heal := oneIn(rng, 2), func() {}
	w.requireEscape(p, "cut off from its clients", func() { heal = w.clientLinks.Cut(p.Endpoint, onlyAnswers) })
	if onlyAnswers {
		role += ", only its answers"
	}
	return p.Name + role, heal
}

// strand cuts a node off from the others but not from clients. It must say so to a writer that waits there.
func (n *nemesis) strand(rng *rand.Rand) (string, func()) {
	w := n.workload
	if n.inForce > 0 || n.guest != nil || !w.settle(fork(rng)) || !w.awaitRedundancy() {
		return "", nil
	}
	stranded, rest := n.split(rng, 1)
	var (
		what string
		heal func()
	)
	w.requireEscape(stranded[0], "cut off from the other nodes", func() { what, heal = n.cut(rng, stranded, rest, true) })
	w.promptly(checker.NoOutage, stranded[0].Name+" was cut off and did not tell its clients to leave", func(ctx context.Context) error {
		return w.awaitAdvice(ctx, stranded[0])
	})
	return what, heal
}

// awaitAdvice has an append wait at a node until that says to leave. The batch is empty, so it is in no history.
func (w *workload) awaitAdvice(ctx context.Context, p *localcluster.Process) error {
	g := w.gateways[slices.IndexFunc(w.gateways, func(g *gateway) bool { return g.name == p.Name })]
	return retry(ctx, func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := g.AppendStream(ctx)
		if err != nil {
			return err
		}
		_ = stream.Send(&api.AppendStreamRequest{Log: w.audit.name, Batches: []*api.Batch{{}}}) // Recv says what went wrong.
		for {
			// An answer means that the node can serve the log after all, as it can if it has the only replica.
			if response, err := stream.Recv(); err != nil || response.Routing.GetLeave() || len(response.Outcomes) > 0 {
				return err
			}
		}
	})
}

// requireEscape connects a new client to a node, and then harms the node. The client must go on to append, check the tail and read.
func (w *workload) requireEscape(bad *localcluster.Process, how string, harm func()) {
	endpoints := w.cluster.Endpoints()
	first := slices.Index(endpoints, bad.Endpoint)
	endpoints = slices.Concat(endpoints[first:], endpoints[:first])
	c, err := client.Dial(endpoints, append(w.cluster.ClientOptions(), client.InOrder(), client.WithDialer(w.clientLinks.Dial))...)
	if !w.insist(err, "dialling %v", endpoints) {
		harm()
		return
	}
	defer c.Close()
	t, through := w.orders, &gateway{client: c}
	use := func(ctx context.Context) error {
		id := t.BeginAppend(w.now(), checker.Batch{Entries: 1})
		position, err := c.Log(t.name).AppendBatch(ctx, t.batch(id, 1, 0))
		if t.EndAppend(id, w.now(), position, err); err != nil {
			return fmt.Errorf("appending: %w", err)
		}
		check := t.BeginTail(w.now())
		bounds, err := c.Log(t.name).Bounds(ctx)
		if t.EndTail(check, w.now(), bounds, err); err != nil {
			return fmt.Errorf("checking the tail: %w", err)
		}
		err = w.read(ctx, t, through.readAnywhere, &api.ReadRequest{From: &position, To: new(position + 1)}, new(atomic.Uint64))
		if api.AsError(err).Retryable() { // It may have been trimmed by now.
			return fmt.Errorf("reading: %w", err)
		}
		return nil
	}
	served := w.promptly(checker.ServiceResumes, "no service with every fault undone", use)
	if harm(); served {
		w.promptly(checker.NoOutage, "a client did not leave "+bad.Name+", "+how, use)
	}
}
