package apijson

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
)

func TestJSONHasNumbersAsNumbersAndLeavesNothingOut(t *testing.T) {
	text, err := json.Marshal(Message(&api.GetChainResponse{
		Version: 7,
		Cursors: map[string]uint64{"backup": 0},
		Segments: []*api.Segment{
			{End: new(uint64(0)), Opened: timestamppb.New(time.Unix(60, 0)), Pause: durationpb.New(1500 * time.Microsecond)},
			{Number: 1, Nodes: []string{"n1"}},
		},
	}))
	require.NoError(t, err)

	var chain map[string]any
	require.NoError(t, json.Unmarshal(text, &chain))
	require.Subset(t, chain, map[string]any{"version": 7.0, "trim_point": 0.0, "cursors": map[string]any{"backup": 0.0}})
	segments := chain["segments"].([]any)
	require.Subset(t, segments[0], map[string]any{"start": 0.0, "end": 0.0, "nodes": []any{}, "opened": "1970-01-01T00:01:00Z", "pause_ms": 1.5})
	require.Subset(t, segments[1], map[string]any{"end": nil, "nodes": []any{"n1"}, "pause_ms": nil, "under_replicated": false})
}
