package embedded

import (
	"context"
	"time"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A member that starts proposes its name and address, and counts as caught up once it has applied that entry. A new
// one often never sees the entry, since the leader is sending it a snapshot just then. etcd would try again only
// after seven seconds, and for that long the member could not be promoted. So the proposal is repeated
// sooner. It may be applied any number of times.

const announceEvery = 500 * time.Millisecond

// Propose repeats an announcement until ctx ends, as it does once etcd has an answer or has stopped waiting for one.
func (g *gate) Propose(ctx context.Context, request []byte) error {
	err := g.Node.Propose(ctx, request)
	if err == nil && hasField(request, announcementField) {
		go func() {
			for sleep.For(ctx, g.slowdown.Stretch(announceEvery)) {
				_ = g.Node.Propose(ctx, request) // Raft may drop any proposal.
			}
		}()
	}
	return err
}
