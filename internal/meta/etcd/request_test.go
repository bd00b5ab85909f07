package etcd

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// At a quarter of a second the other timeouts grow by a third, and a read of a busy store took longer than that.
func TestAReadOutwaitsEverySyncThatCanHoldItUp(t *testing.T) {
	const sync = 250 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c := &Client{Slowdown: new(Slowdown), closed: t.Context()}
		c.Slowdown.Set(4 * time.Second / 3)
		c.Slowdown.SetTypical(sync)
		o := race(t.Context(), c, []*route{{}}, 0, func(ctx context.Context, _ *route) (any, error) {
			sleep.For(ctx, SyncsPerRead*sync)
			return nil, ctx.Err()
		})
		require.NoError(t, o.err)
	})
}
