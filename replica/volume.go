package replica

import (
	"context"

	"github.com/switchyard-log/switchyard/blob"
)

// beginStore marks a new directory, so that the replica notices if that goes before it has seen a snapshot there. The replica must have caught up.
func (r *Replica[R]) beginStore(ctx context.Context) {
	if dir, ok := r.config.Snapshots.(blob.Directory); ok {
		if err := dir.Begin(blob.WithPatience(ctx, restartPatience)); err != nil {
			r.config.Logger.Warn("cannot write to the store of snapshots", "error", err)
		}
	}
}
