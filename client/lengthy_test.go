package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

const takingArchivesLasts = 5 * time.Minute

func (n *fakeNode) TakeArchives(ctx context.Context, _ *api.TakeArchivesRequest) (*api.TakeArchivesResponse, error) {
	sleep(ctx, takingArchivesLasts)
	return &api.TakeArchivesResponse{}, ctx.Err()
}

func TestALengthyChangeGoesOnWhileItsNodeServes(t *testing.T) {
	for _, freezes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := startInMemory(t, 3, 0)
			ctx, cancel := context.WithTimeout(t.Context(), 2*takingArchivesLasts)
			defer cancel()
			began, want := time.Now(), takingArchivesLasts
			if freezes {
				want += time.Minute
				time.AfterFunc(time.Minute, f.nodes[0].frozen.shut)
			}
			require.NoError(t, f.dial(t).TakeArchives(ctx, ""))
			require.InDelta(t, want, time.Since(began), float64(10*time.Second))
		})
	}
}

// Every node takes itself to be cut off once half of them are gone, which is when a loss must be accepted.
func TestALengthyChangeEndsThoughNoNodeServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startInMemory(t, 2, 0)
		for _, n := range f.nodes {
			n.cutOff.Store(&api.Routing{})
		}
		ctx, cancel := context.WithTimeout(t.Context(), takingArchivesLasts+time.Minute)
		defer cancel()
		require.NoError(t, f.dial(t).TakeArchives(ctx, ""))
	})
}
