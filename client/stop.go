package client

import (
	"context"

	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
)

// stopVersion is the cluster version from which every sequencer keeps to [api.StopFence].
const stopVersion = 4

// Stop makes the log refuse every new append with [ErrFenced], and returns the tail at which it
// ends. The stop is as durable as an append, and lasts until [Log.ResetFence]. It takes the admin
// grant, and fails with [ErrInvalid] below cluster version 4.
func (l *Log) Stop(ctx context.Context) (tail uint64, _ error) {
	var log *api.IdentifyResponse
	err := l.client.Do(ctx, func(ctx context.Context, to grpc.ClientConnInterface) (err error) {
		log, err = api.NewLogClient(to).Identify(ctx, &api.IdentifyRequest{Log: l.name})
		return err
	})
	if err != nil {
		return 0, err
	} else if log.ClusterVersion < stopVersion {
		return 0, api.Errorf(api.Error_INVALID, "to stop a log takes cluster version %d: upgrade every node there, and run 'switchyard upgrade confirm'", stopVersion)
	} else if l.id == 0 {
		l = l.Only(log.LogId)
	}
	// Another reset may come before this one, or just after it, so only a tail check proves the stop.
	for reset := false; ; reset = true {
		bounds, err := l.Bounds(ctx)
		switch {
		case err != nil:
			return 0, err
		case bounds.LogId != l.id:
			return 0, api.Errorf(api.Error_NO_SUCH_LOG, "log %q has been deleted, and another has its name", l.name)
		case reset && bounds.Fence == api.StopFence:
			return bounds.Tail, nil
		}
		if _, err := l.ResetFence(ctx, bounds.Generation, api.StopFence); err != nil {
			return 0, err
		}
	}
}
