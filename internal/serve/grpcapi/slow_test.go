package grpcapi_test

import (
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/node"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

type slowLine struct {
	Msg, Log                                  string
	Count                                     int
	Slowest, Loop, Credit, Gateway, Sequencer time.Duration
}

// slowLines takes a node's log as JSON, and keeps what it says of slow appends.
type slowLines chan slowLine

func (lines slowLines) Write(text []byte) (int, error) {
	var line slowLine
	if json.Unmarshal(text, &line) == nil && line.Msg == "slow appends" {
		select {
		case lines <- line:
		default:
		}
	}
	return len(text), nil
}

func TestASlowAppendIsLoggedWithTheTimeOfEachStage(t *testing.T) {
	t.Parallel()
	const outage = 2 * time.Second
	lines := make(slowLines, 100)
	cluster := switchyardtest.Start(t, switchyardtest.Configure(func(c *node.Config) { c.Logger = slog.New(slog.NewJSONHandler(lines, nil)) }))
	c := cluster.Client(client.InOrder())
	require.NoError(t, c.CreateLog(t.Context(), "log", &api.Layout{Nodes: []string{"n1"}}))
	w := c.Log("log").NewWriter()
	defer w.Close()
	_, err := w.Append(t.Context(), client.Batch{})
	require.NoError(t, err)

	cluster.Kill("n2", "n3")
	require.NoError(t, w.Send(t.Context(), client.Batch{Entries: [][]byte{[]byte("late")}}, nil))
	time.Sleep(outage)
	cluster.Restart("n2", "n3")
	require.NoError(t, w.Flush(t.Context()))

	// On a busy machine the first append may have had a line too.
	for deadline := time.After(time.Minute); ; {
		select {
		case line := <-lines:
			require.Equal(t, "log", line.Log)
			require.Positive(t, line.Count)
			require.InDelta(t, line.Slowest, line.Loop+line.Credit+line.Gateway+line.Sequencer, float64(3*time.Millisecond))
			if line.Gateway+line.Sequencer >= outage/2 {
				return
			}
		case <-deadline:
			t.Fatal("no line accounts for the outage")
		}
	}
}
