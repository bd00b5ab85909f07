package grpcapi_test

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

func TestAStreamThatIsOpenedBeforehandIsSilentUntilItsFirstAppend(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		spare := d.send("w")
		// The other stream's keepalives show that the sweeps have run.
		d.cluster.Kill("n2", "n3")
		held := d.send("other", batch(0, "held"))
		for range 2 {
			_, err := held.Recv()
			require.NoError(t, err)
		}
		d.cluster.Restart("n2", "n3")
		_, err := d.Append(d.ctx, &api.AppendRequest{Log: "log", Writer: &api.Writer{Name: "other"}, Batch: batch(0, "held")})
		require.NoError(t, err)

		require.NoError(t, spare.Send(&api.AppendStreamRequest{Batches: []*api.Batch{batch(0, "moved")}}))
		first, err := spare.Recv()
		require.NoError(t, err)
		require.Len(t, first.Outcomes, 1)
		require.NotEmpty(t, first.SequencerEndpoint)
		require.Equal(t, []string{"held", "moved"}, d.readAll())
	})
}

// Together the backlogs are many times the log's credit and the node's read-ahead, and each mixes requests that need credit with small ones.
func TestBacklogsBeyondTheCreditLandWholeAndInOrder(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		const streams, each = 24, 30
		entry := func(stream, i int) string {
			name := fmt.Sprintf("%d/%d/", stream, i)
			return string(slices.Repeat([]byte(name), []int{1, 50_000, 2000}[(stream+i)%3]))
		}
		var (
			writers sync.WaitGroup
			answers [streams][]string
		)
		for s := range streams {
			stream := d.send(fmt.Sprint("w", s))
			writers.Go(func() {
				for i := range each {
					assert.NoError(t, stream.Send(&api.AppendStreamRequest{Batches: []*api.Batch{batch(uint64(i), entry(s, i))}}))
				}
				var end api.Error_Code
				answers[s], end = outcomes(stream)
				assert.Zero(t, end)
			})
		}
		writers.Wait()
		var found [streams][]string
		for position, got := range d.readAll() {
			var s int
			_, err := fmt.Sscanf(got[:3], "%d", &s)
			require.NoError(t, err)
			require.True(t, got == entry(s, len(found[s])), "position %d has the wrong entry", position)
			found[s] = append(found[s], fmt.Sprint(position))
		}
		require.Equal(t, found, answers)
		require.EqualValues(t, streams*each, d.tail())
	})
}

// The question waits at the gateway for another writer's answer, and the batch behind it would not have to.
func TestAQuestionThatTheNodeAnswersByItselfIsNotOvertaken(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		d.cluster.Kill("n2", "n3")
		held := d.send("other", batch(0, "held"))
		_, err := held.Recv() // The keepalive shows that the gateway has the append.
		require.NoError(t, err)
		stream, err := d.AppendStream(d.ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&api.AppendStreamRequest{
			Log: "log", Writer: &api.Writer{Name: "named"}, Batches: []*api.Batch{{Sequence: math.MaxUint64}}, OnlyAsks: true, Independent: true,
		}))
		require.NoError(t, stream.Send(&api.AppendStreamRequest{Batches: []*api.Batch{batch(0, "behind")}}))
		_, err = stream.Recv()
		require.NoError(t, err)
		d.cluster.Restart("n2", "n3")
		answers, end := outcomes(stream)
		require.Zero(t, end)
		require.Equal(t, []string{"OUT_OF_SEQUENCE", "1"}, answers)
	})
}

func TestAProbeIsAnsweredWhileAnAppendWaits(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		const probes = 50 // Keepalives alone would take longer than the node holds an append.
		d.cluster.Kill("n2", "n3")
		stream, err := d.AppendStream(d.ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&api.AppendStreamRequest{Log: "log", Writer: &api.Writer{Name: "w"}, Batches: []*api.Batch{batch(0, "held")}}))
		for range probes {
			require.NoError(t, stream.Send(new(api.AppendStreamRequest)))
		}
		for range probes {
			response, err := stream.Recv()
			require.NoError(t, err)
			require.Empty(t, response.Outcomes)
		}
	})
}
