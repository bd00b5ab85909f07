//go:build !race

package grpcapi_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
)

// The whole cluster runs in this process, so the test counts only what is allocated beneath the two functions that each request passes.
func TestAStreamsRequestsAndAnswersMakeNoGarbage(t *testing.T) {
	defer func(rate int) { runtime.MemProfileRate = rate }(runtime.MemProfileRate)
	d := startAlone(t)
	d.LogClient = api.NewLogClient(directStreams{d.conn})
	stream, sequence := d.send("w"), uint64(0)
	appendSome := func(requests int) {
		for range requests / 20 {
			for range 20 {
				require.NoError(t, stream.Send(&api.AppendStreamRequest{Settled: sequence, Batches: []*api.Batch{{
					Sequence: sequence, ExpectTail: new(sequence), Entries: [][]byte{make([]byte, 1000)},
				}}}))
				sequence++
			}
			for answered := 0; answered < 20; {
				response, err := stream.Recv()
				require.NoError(t, err)
				answered += len(response.Outcomes)
			}
		}
	}
	appendSome(200)
	runtime.MemProfileRate = 1
	before := allocationsBeneath("(*polledStream).Receive", "(*appendRequest).Answered")
	appendSome(2000)
	require.Less(t, allocationsBeneath("(*polledStream).Receive", "(*appendRequest).Answered")-before, int64(1000), "in 2,000 appends")
}

func allocationsBeneath(functions ...string) (objects int64) {
	runtime.GC()
	n, _ := runtime.MemProfile(nil, true)
	records := make([]runtime.MemProfileRecord, 2*n+1000)
	n, _ = runtime.MemProfile(records, true)
	for _, r := range records[:n] {
		for frames, more := runtime.CallersFrames(r.Stack()), true; more; {
			var frame runtime.Frame
			frame, more = frames.Next()
			for _, f := range functions {
				if strings.HasSuffix(frame.Function, f) {
					objects, more = objects+r.AllocObjects, false
				}
			}
		}
	}
	return objects
}
