package bench_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/bench"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
)

func TestAgainstACluster(t *testing.T) {
	endpoints := localtest.Start(t, localcluster.Config{Nodes: 3}).Endpoints()
	c, err := client.Dial(endpoints)
	require.NoError(t, err)
	defer c.Close()

	t.Run("loads that share a log each check their own entries", func(t *testing.T) {
		var loads sync.WaitGroup
		configs := []bench.Config{
			{Rate: 1000, Clients: 20, Skew: 1, Readers: 2, TailRate: 100},
			{Rate: 1000, Mixed: true, Burst: 50 * time.Millisecond},
		}
		results, errs := make([]*bench.Result, 2), make([]error, 2)
		for i, config := range configs {
			config.Endpoints, config.Log, config.Duration = endpoints, "shared", time.Second
			loads.Go(func() { results[i], errs[i] = bench.Run(t.Context(), config) })
		}
		loads.Wait()
		for i, r := range results {
			require.NoError(t, errs[i])
			require.Empty(t, r.Examples)
			require.Zero(t, r.Unacknowledged, r.Failure)
			require.InDelta(t, 1000, r.Checked, 1)
		}
		require.Positive(t, results[0].ReaderLag.Max)
	})

	t.Run("shards between them check every entry", func(t *testing.T) {
		r, err := bench.Run(t.Context(), bench.Config{Endpoints: endpoints, Log: "tagged", Rate: 1000, Clients: 3, Tags: 50, FirstTag: 1, Readers: 4, Duration: time.Second})
		require.NoError(t, err)
		require.Empty(t, r.Examples)
		require.InDelta(t, 1000, r.Checked, 1)
		counts := map[uint64]int{}
		for e, err := range c.Log("tagged").Read(t.Context()) {
			require.NoError(t, err)
			counts[e.Tag]++
		}
		require.Zero(t, counts[0]+counts[51])
		require.Greater(t, counts[1], 3*counts[50])
	})

	t.Run("lookups check what an earlier load wrote", func(t *testing.T) {
		config := bench.Config{Endpoints: endpoints, Log: "looked-up", Rate: 1000, LookupRate: 200, Duration: 300 * time.Millisecond}
		_, err := bench.Run(t.Context(), config)
		require.ErrorContains(t, err, "fill it first")
		_, err = c.Log(config.Log).Append(t.Context(), make([]byte, 100))
		require.NoError(t, err)
		r, err := bench.Run(t.Context(), config)
		require.NoError(t, err)
		require.EqualValues(t, 60, r.Violations+r.LookupsFailed, "no bench wrote the one entry that there was")

		_, err = c.Log(config.Log).Trim(t.Context(), 1)
		require.NoError(t, err)
		r, err = bench.Run(t.Context(), config)
		require.NoError(t, err)
		require.Empty(t, r.Examples)
		require.Positive(t, r.LookupsPerSecond)
	})

	t.Run("trimming stays behind the check", func(t *testing.T) {
		load, err := bench.Start(t.Context(), bench.Config{
			Endpoints: endpoints, Log: "trimmed", Logs: 2, Rate: 1000, Retain: 100 * time.Millisecond,
		})
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			bounds, err := c.Log("trimmed-1").Bounds(t.Context())
			return err == nil && bounds.TrimPoint > 0
		}, time.Minute, 10*time.Millisecond)
		load.Stop()
		r, err := load.Wait()
		require.NoError(t, err)
		require.Empty(t, r.Examples)
		require.Equal(t, r.Checked, load.Window(r.Started, time.Now()).Appends)
	})

	t.Run("a reader that stays behind reads only what is old", func(t *testing.T) {
		const behind = 200 * time.Millisecond
		load, err := bench.Start(t.Context(), bench.Config{
			Endpoints: endpoints, Log: "replayed", Rate: 1000, Readers: 1, Behind: behind, Retain: 10 * time.Millisecond,
		})
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			bounds, err := c.Log("replayed").Bounds(t.Context())
			return err == nil && bounds.TrimPoint > 500
		}, time.Minute, 10*time.Millisecond)
		stopped := time.Now()
		load.Stop()
		r, err := load.Wait()
		require.NoError(t, err)
		require.Empty(t, r.Examples)
		require.Equal(t, r.Checked, load.Window(r.Started, time.Now()).Appends)
		require.GreaterOrEqual(t, load.Window(r.Started, stopped).ReaderLag.P99, float64(behind.Milliseconds()))
	})

	t.Run("a cursor keeps another load from trimming what is yet to be checked", func(t *testing.T) {
		trimmer, err := bench.Start(t.Context(), bench.Config{Endpoints: endpoints, Log: "held", Rate: 1000, Retain: 10 * time.Millisecond})
		require.NoError(t, err)
		laggard, err := bench.Start(t.Context(), bench.Config{
			Endpoints: endpoints, Log: "held", Rate: 1000, Behind: 500 * time.Millisecond, Cursor: "laggard",
		})
		require.NoError(t, err)
		trimmedPast := func(position uint64) func() bool {
			return func() bool {
				bounds, err := c.Log("held").Bounds(t.Context())
				return err == nil && bounds.TrimPoint > position
			}
		}
		finish := func(load *bench.Load) {
			load.Stop()
			r, err := load.Wait()
			require.NoError(t, err)
			require.Empty(t, r.Examples)
		}
		require.Eventually(t, trimmedPast(2000), time.Minute, 10*time.Millisecond, "the cursor must move")
		finish(laggard)
		tail, err := c.Log("held").Tail(t.Context())
		require.NoError(t, err)
		require.Eventually(t, trimmedPast(tail), time.Minute, 10*time.Millisecond, "the cursor must be gone")
		finish(trimmer)
	})

	t.Run("a false position is caught", func(t *testing.T) {
		var lied atomic.Bool
		lie := func(ctx context.Context, desc *grpc.StreamDesc, cc *grpc.ClientConn, method string, open grpc.Streamer, opts ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, cc, method, opts...)
			return &lyingStream{stream, &lied}, err
		}
		load, err := bench.Start(t.Context(), bench.Config{
			Endpoints: endpoints, Log: "lies", Size: 64,
			Options: []client.Option{client.WithDialOptions(grpc.WithStreamInterceptor(lie))},
		})
		require.NoError(t, err)
		require.Eventually(t, lied.Load, time.Minute, time.Millisecond)
		load.Stop()
		r, err := load.Wait()
		require.NoError(t, err)
		require.EqualValues(t, 1, r.Violations)
		require.Contains(t, r.Examples[0], "not at their acknowledged positions")
	})
}

// A lyingStream gives one batch the wrong position.
type lyingStream struct {
	grpc.ClientStream
	lied *atomic.Bool
}

func (s *lyingStream) RecvMsg(m any) error {
	err := s.ClientStream.RecvMsg(m)
	if response, ok := m.(*api.AppendStreamResponse); ok {
		for _, outcome := range response.Outcomes {
			if outcome.Position > 0 && !s.lied.Swap(true) {
				outcome.Position++
			}
		}
	}
	return err
}
