//go:build !race

package e2e

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
)

func TestACommandThatGivesUpBesideADeadNodeNamesTheVouchThatItNeeds(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	c.awaitAllHealthy(t)
	c.createLog(t, "orders", on(), "first")
	c.cutPower()
	for _, p := range c.Nodes()[:2] {
		require.NoError(t, p.Start())
	}
	awaitProblem(t, at(t, c.Node("n1")), "switchyard node vouch n1")
	cmd := command{t: t, endpoints: c.Endpoints()[:1]}
	require.Contains(t, cmd.fails("read", "orders", "--timeout", "15s"), "switchyard node vouch --all")
}

// The restarted node is the sequencer, so that no segment can have been opened without the dead one.
func TestAMajorityThatWaitsForAVouchServesReadsByIDAndTellsOtherCallersWhy(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	c.awaitAllHealthy(t)
	log := c.createLog(t, "orders", on("n1", "n2", "n3"), "first")
	must(log.Swap(bounded(t), on("n1", "n2", "n3")))(t)
	restarted, survivor := c.Node("n1"), c.Node("n2")
	id := must(at(t, survivor).Log("orders").Bounds(bounded(t)))(t).LogId
	c.awaitAllHealthy(t)
	restarted.Kill()
	restarted.LoseMemo()
	c.Node("n3").Kill()
	require.NoError(t, restarted.Start())

	var got []string
	for entry, err := range log.Only(id).Read(bounded(t), client.To(1)) {
		require.NoError(t, err)
		got = append(got, string(entry.Data))
	}
	require.Equal(t, []string{"first"}, got)

	const remedy = "switchyard node vouch --all"
	for _, p := range c.Nodes()[:2] {
		log := at(t, p, c.Node("n3")).Log("orders")
		await(t, "a tail check at "+p.Name+" names the remedy", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			_, err := log.Tail(ctx)
			require.Error(t, err)
			return strings.Contains(err.Error(), remedy)
		})
		response := must(http.Get(p.HTTP + "/v1/logs/orders/tail"))(t)
		require.Contains(t, string(must(io.ReadAll(response.Body))(t)), remedy)
		response.Body.Close()
	}
	response := must(http.DefaultClient.Do(keyedAppend(t, survivor, "key", "second")))(t)
	defer response.Body.Close()
	require.Contains(t, string(must(io.ReadAll(response.Body))(t)), remedy)
}
