package client

import (
	"context"
	"testing"

	"github.com/switchyard-log/switchyard/api"
)

// A node cuts a call off when its access token expires, and turns the next attempt away.
func TestAChangeThatMayHaveBeenMadeIsNotReportedAsTurnedAway(t *testing.T) {
	virtually(t, 3, func(t *testing.T, _ *fakeCluster, log *Log) {
		for _, c := range []struct{ first, second, told error }{
			{ErrUnknown, ErrUnauthenticated, ErrUnknown},
			{ErrUnknown, ErrForbidden, ErrUnknown},
			{ErrRefused, ErrUnauthenticated, ErrUnknown},
			{ErrUnauthenticated, nil, ErrUnknown}, // A proxy may have sent an earlier copy.
			{ErrRefused, ErrForbidden, ErrForbidden},
			{ErrForbidden, nil, ErrForbidden},
		} {
			sent := 0
			_, err := changeCluster(t.Context(), log.client, func(_ context.Context, _ *conn, _ *api.Attempt) (any, error) {
				if sent++; sent == 1 {
					return nil, c.first
				}
				return nil, c.second
			})
			wantError(t, err, c.told)
		}
	})
}
