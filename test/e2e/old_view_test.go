package e2e

import (
	"context"
	"crypto/tls"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func TestANodeThatIsCutOffFromTheStoreLetsNoAppenderIntoAReservedLog(t *testing.T) {
	t.Parallel()
	endpoints, asNode, _, cut := startWithStoreCut(t)
	operator := dialWith(t, endpoints[:2], client.WithTLS(asNode))
	require.NoError(t, operator.CreateLog(bounded(t), "config", &api.Layout{Nodes: []string{"a", "b"}, Pin: new(true)}))
	var token *api.CreateAccessTokenResponse
	await(t, "a makes a token", func() bool {
		token, _ = api.NewAccessClient(dialTLS(t, endpoints[0], asNode)).CreateAccessToken(bounded(t), &api.CreateAccessTokenRequest{Principal: "app", Grants: []string{"append:config"}})
		return token != nil
	})
	atC := dialWith(t, endpoints[2:], client.WithTLS(&tls.Config{RootCAs: asNode.RootCAs}), client.WithAccessToken(token.Text)).Log("config")
	requireAppend(t, atC, "before", 0)

	cut()
	must(operator.Log("config").EditPolicy(bounded(t), func(p *api.Policy) { p.AdminsOnly = true }))(t)
	_, err := atC.Append(bounded(t), []byte("after"))
	requireError(t, api.Error_FORBIDDEN, err)
	requireAppend(t, operator.Log("config"), "an admin's", 1)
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
