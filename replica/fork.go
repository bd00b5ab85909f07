package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/switchyard-log/switchyard/client"
)

// A readPoint is the position after the last entry that a replica has read, and that entry's segment.
type readPoint struct{ position, segment uint64 }

// segmentBefore returns the segment of the entry before a position, or zero if that is not the last entry which was read.
func (r *Replica[R]) segmentBefore(position uint64) uint64 {
	if last := r.lastRead.Load(); last != nil && last.position == position {
		return last.segment
	}
	return 0
}

// checkFork stops the replica if a restored log has other entries than the replica has applied. Its follower would find that
// out too, but a linearizable read could meanwhile see a tail that the replica has already reached, and answer from the wrong state.
func (r *Replica[R]) checkFork(ctx context.Context) error {
	last := r.lastRead.Load()
	if last == nil {
		return nil
	}
	for _, err := range r.config.Log.ReadChunks(ctx, client.From(last.position), client.AfterSegment(last.segment), client.Limit(0)) {
		if errors.Is(err, client.ErrForked) {
			r.stop(fmt.Errorf("%w: %w", ErrStopped, err))
			return r.Err()
		} else if !errors.Is(err, client.ErrTrimmed) { // The replica then starts again from a snapshot.
			return err
		}
	}
	return nil
}
