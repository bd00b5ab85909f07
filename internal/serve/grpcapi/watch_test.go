package grpcapi_test

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// watch returns a call that watches a node, with its first request sent.
func (d *bareConn) watch(node string) api.Log_WatchNodeClient {
	stream, err := d.WatchNode(d.ctx)
	require.NoError(d.t, err)
	require.NoError(d.t, stream.Send(&api.WatchNodeRequest{Node: node}))
	return stream
}

// awaitLeave waits, without asking, until a watch says to leave.
func (d *bareConn) awaitLeave(stream api.Log_WatchNodeClient) {
	for leave := false; !leave; {
		response, err := stream.Recv()
		require.NoError(d.t, err)
		leave = response.Leave
	}
}

func TestAWatchSaysWhenItsNodeIsLostOrStopping(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*bareConn){
		"killed":   func(d *bareConn) { d.cluster.Kill("n3") },
		"stopping": func(d *bareConn) { d.cluster.Shutdown("n3") },
	} {
		t.Run(name, func(t *testing.T) {
			byEither(t, func(t *testing.T, d *bareConn) {
				ofLost, ofNone := d.watch("n3"), d.watch("")
				for _, stream := range []api.Log_WatchNodeClient{ofLost, ofNone} {
					first, err := stream.Recv()
					require.NoError(t, err)
					require.Equal(t, "n1", first.Node)
				}
				lose(d)
				d.awaitLeave(ofLost)
				d.awaitLeave(d.watch("n3")) // A client that comes later is told too.

				require.NoError(t, ofNone.CloseSend())
				_, err := ofNone.Recv()
				require.Equal(t, io.EOF, err, "a call that watches no node was told something")
			})
		})
	}
}

func TestAnEarlyWatchLearnsThatTheFleetHasGrown(t *testing.T) {
	d := start(t)
	early := d.watch("n3")
	response, err := early.Recv()
	require.NoError(t, err)
	require.Zero(t, response.SpreadMs)
	for range 600 {
		d.watch("n2")
	}
	for response.SpreadMs < 100 {
		response, err = early.Recv()
		require.NoError(t, err)
	}
}

func TestANodeThatIsCutOffTellsNobodyToLeave(t *testing.T) {
	byEither(t, func(t *testing.T, d *bareConn) {
		d.cluster.Kill("n2", "n3")
		stream := d.watch("n3")
		for serving := true; serving; {
			response, err := stream.Recv()
			require.NoError(t, err)
			serving = response.Serving
			require.False(t, response.Leave && !serving)
			require.NoError(t, stream.Send(&api.WatchNodeRequest{Node: "n3"}))
		}
	})
}

func TestAWriterIsToldOfASwapsSequencerBeforeThatTakesOver(t *testing.T) {
	d := start(t)
	stream, log := d.send("", &api.Batch{}), d.cluster.Client().Log("log")
	var sequencer, next string
	receive := func() {
		response, err := stream.Recv()
		require.NoError(t, err)
		if response.SequencerEndpoint != "" {
			sequencer, next = response.SequencerEndpoint, response.StandbyEndpoint
		}
		require.NoError(t, stream.Send(&api.AppendStreamRequest{Batches: []*api.Batch{{}}}))
	}
	receive()
	// On a busy machine a swap may come and go between two answers.
	for told, endpoints := false, d.cluster.Endpoints(); !told; {
		before, to := sequencer, slices.IndexFunc(endpoints, func(e string) bool { return e != sequencer && e != next })
		swapped := make(chan error, 1)
		go func() {
			_, err := log.Swap(d.ctx, &api.Layout{Nodes: d.cluster.Names()[to : to+1]}, client.Confirmed)
			swapped <- err
		}()
		for ; len(swapped) == 0; receive() {
			told = told || next == endpoints[to] && sequencer == before
		}
		require.NoError(t, <-swapped)
		receive()
		receive()
		told = told && sequencer == endpoints[to] // A node that has just started may decline.
	}
}
