package client

import (
	"context"

	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
)

// From stopVersion on every sequencer keeps to [api.StopFence], and from heirVersion on a log records its heir.
const stopVersion, heirVersion = 4, 5

// Stop makes the log refuse every new append with [ErrFenced], and returns the tail at which it
// ends. The stop is as durable as an append, and lasts until [Log.ResetFence]. It takes the admin
// grant, and fails with [ErrInvalid] below cluster version 4.
func (l *Log) Stop(ctx context.Context) (tail uint64, _ error) { return l.StopFor(ctx, nil) }

// StopFor is [Log.Stop], and also records the one log that takes this one's place, unless heir is
// nil. It fails with [ErrSuperseded] if another has been recorded, and needs cluster version 5.
func (l *Log) StopFor(ctx context.Context, heir *api.Heir) (tail uint64, _ error) {
	needed, what := uint32(stopVersion), "stop a log"
	if heir != nil {
		needed, what = heirVersion, "name an heir"
	}
	var log *api.IdentifyResponse
	err := l.client.Do(ctx, func(ctx context.Context, to grpc.ClientConnInterface) (err error) {
		log, err = api.NewLogClient(to).Identify(ctx, &api.IdentifyRequest{Log: l.name})
		return err
	})
	if err != nil {
		return 0, err
	} else if log.ClusterVersion < needed {
		return 0, api.Errorf(api.Error_INVALID, "to %s takes cluster version %d: upgrade every node there, and run 'switchyard upgrade confirm'", what, needed)
	} else if l.id == 0 {
		l = l.Only(log.LogId)
	}
	// Another reset may come before this one, or just after it, so only a tail check proves the stop.
	for reset := (*api.ResetFenceResponse)(nil); ; {
		bounds, err := l.Bounds(ctx)
		switch {
		case err != nil:
			return 0, err
		case bounds.LogId != l.id:
			return 0, api.Errorf(api.Error_NO_SUCH_LOG, "log %q has been deleted, and another has its name", l.name)
		case reset != nil && bounds.Fence == api.StopFence && (heir == nil || reset.HasHeir && reset.Generation == bounds.Generation):
			return bounds.Tail, nil
		}
		if reset, err = l.resetFence(ctx, bounds.Generation, api.StopFence, heir); err != nil {
			return 0, err
		}
	}
}
