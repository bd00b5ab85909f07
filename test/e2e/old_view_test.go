package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

func TestANodeThatWasCutOffLetsNoAppenderIntoAReservedLog(t *testing.T) {
	t.Parallel()
	var secure *secureCluster
	c := cuttableOf(t, localcluster.Config{Nodes: 4}, func(t *testing.T, config localcluster.Config) *cluster {
		secure = startSecure(t, config)
		return secure.cluster
	})
	c.awaitHealthy(t)
	c.createLog(t, "config", &api.Layout{Nodes: []string{"n1", "n2", "n3"}, Pin: new(true)})
	gateway, app := c.Node("n4"), secure.issue(t, "app", "append:config")
	requireAppend(t, secure.as(t, app.option(), gateway.Endpoint).Log("config"), "before", 0)
	stream := must(api.NewLogClient(dialTLS(t, gateway.Endpoint, secure.trust)).AppendStream(app.on(bounded(t))))(t)

	heal := c.cutOff(gateway)
	log := dialWith(t, c.Endpoints()[:3], c.ClientOptions()...).Log("config")
	must(log.EditPolicy(bounded(t), func(p *api.Policy) { p.AdminsOnly = true }))(t)
	late := &api.AppendStreamRequest{Log: "config", Writer: &api.Writer{Name: "till"}, Bind: true, Batches: []*api.Batch{{Entries: [][]byte{[]byte("after")}}}}
	_, _ = stream.Send(late), stream.CloseSend() // The node may have ended the stream, for being cut off.
	response, err := stream.Recv()
	for err == nil && response.StreamId == 0 { // The ID comes as the node lets the batch in.
		response, err = stream.Recv()
	}
	for heal(); err == nil; {
		_, err = stream.Recv()
	}

	must(log.Append(bounded(t), []byte("an admin's")))(t)
	require.Equal(t, []string{"before", "an admin's"}, readAll(t, log))
}

func TestANodeThatIsCutOffFromTheStoreListsNoOldQuotas(t *testing.T) {
	t.Parallel()
	endpoints, asNode, _, cut := startWithStoreCut(t)
	cut()
	must(dialWith(t, endpoints[:2], client.WithTLS(asNode)).SetQuota(bounded(t), "acme-*", client.BytesPerSecond(1<<20)))(t)

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := api.NewAdminClient(dialTLS(t, endpoints[2], asNode)).ListQuotas(ctx, new(api.ListQuotasRequest))
	require.Error(t, err)
}
