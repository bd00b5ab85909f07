package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// The balancer runs with its defaults here, so the test spends about 40 seconds under a light load.
func TestBusyLogsLeaveTheNodeThatHasThemAll(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 3})
	var (
		logs []*client.Log
		want []string
	)
	for i := range 15 {
		logs = append(logs, c.createLog(t, fmt.Sprint("log", i), &api.Layout{Nodes: []string{"n1"}}))
	}
	for began, most := time.Now(), len(logs); most > 7; time.Sleep(time.Second) {
		require.Less(t, time.Since(began), 2*time.Minute, "a node still has %d of the logs", most)
		entry := fmt.Sprint("entry ", len(want))
		for _, log := range logs {
			requireAppend(t, log, entry, len(want))
		}
		want, most = append(want, entry), 0
		count := map[string]int{}
		for _, log := range c.status(t).Logs {
			count[log.Sequencer]++
			most = max(most, count[log.Sequencer])
		}
	}
	for _, log := range logs {
		requireEntries(t, want, readAll(t, log), log.Name())
	}
}
