package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// Every node has heard of the revocation, and keeps its disk.
func TestATokenThatWasRevokedAfterTheBackupStaysRevoked(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	c.createLog(t, "orders", nil)
	run, n1, backup := c.command(t), c.Node("n1"), filepath.Join(t.TempDir(), "backup")
	kept, revoked := c.issue(t, "shop", "read:orders"), c.issue(t, "guest", "read:orders")
	run.ok("metadata", "backup", backup, "--as-node", n1.Certs)
	c.revoke(t, revoked)

	c.restore(t, c.Nodes(), backup)
	const tail = "GET /v1/logs/orders/tail"
	await(t, "n1 has read the access tokens", func() bool {
		_, body := c.fetch(t, c.Node("n1"), kept, tail, "")
		return strings.Contains(body, "is disabled")
	})
	run.ok("access", "confirm", kept.id, "--as-node", n1.Certs)
	require.ErrorContains(t, c.confirm(t, &api.ConfirmAccessTokensRequest{Ids: []string{revoked.id}}), "has been revoked")
	require.Contains(t, run.fails("access", "confirm", kept.id, revoked.id, "--as-node", n1.Certs), "such as "+revoked.id+"; the other 1 are enabled")
	await(t, "the other token is good again", func() bool {
		code, _ := c.fetch(t, c.Node("n1"), kept, tail, "")
		return code == http.StatusOK
	})
	code, _ := c.fetch(t, c.Node("n1"), revoked, tail, "")
	require.Equal(t, http.StatusUnauthorized, code)
}

// The majority that saved it is one disk that is lost, and two nodes that are down.
func TestNoTokenIsConfirmedWhileThoseThatKnowOfARevocationAreDownOrWiped(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 5})
	run, n1, backup := c.command(t), c.Node("n1"), filepath.Join(t.TempDir(), "backup")
	run.ok("status", "--wait", "--as-node", n1.Certs)
	revoked := c.issue(t, "guest", "read:orders")
	run.ok("metadata", "backup", backup, "--as-node", n1.Certs)
	c.Node("n4").Kill()
	c.Node("n5").Kill()
	c.revoke(t, revoked)

	c.Kill()
	require.NoError(t, os.RemoveAll(n1.Dir))
	for range 2 { // A second restore does not make n1's new disk an old one.
		c.restore(t, []*localcluster.Process{n1, c.Node("n4"), c.Node("n5")}, backup)
		await(t, "it is refused for want of n2 and n3", func() bool {
			err := c.confirm(t, &api.ConfirmAccessTokensRequest{Ids: []string{revoked.id}})
			require.Error(t, err)
			return strings.Contains(err.Error(), "[n2 n3] do not answer")
		})
	}
}

// With the two that were down, the older copy makes a majority that remembers the cluster and not the revocation.
func TestNoTokenIsConfirmedWhileThoseThatKnowOfARevocationAreDownOrRolledBack(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 5})
	run, n1, backup := c.command(t), c.Node("n1"), filepath.Join(t.TempDir(), "backup")
	run.ok("status", "--wait", "--as-node", n1.Certs)
	revoked := c.issue(t, "guest", "read:orders")
	run.ok("metadata", "backup", backup, "--as-node", n1.Certs)
	c.Node("n4").Kill()
	c.Node("n5").Kill()
	putBack := must(n1.Snapshot())(t)
	c.revoke(t, revoked)

	c.Kill()
	require.NoError(t, putBack())
	c.restore(t, []*localcluster.Process{n1, c.Node("n4"), c.Node("n5")}, backup)
	await(t, "it is refused for want of n2 and n3", func() bool {
		err := c.confirm(t, &api.ConfirmAccessTokensRequest{Ids: []string{revoked.id}})
		require.Error(t, err)
		return strings.Contains(err.Error(), "[n2 n3] do not answer")
	})
}

// What is left is the same as if the token had never been revoked.
func TestATokenStaysRevokedWhenEveryDiskThatKnewIsLost(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	c.createLog(t, "orders", nil)
	run, n1, backup := c.command(t), c.Node("n1"), filepath.Join(t.TempDir(), "backup")
	kept, revoked := c.issue(t, "shop", "read:orders"), c.issue(t, "guest", "read:orders")
	run.ok("metadata", "backup", backup, "--as-node", n1.Certs)
	c.revoke(t, revoked)

	c.Kill()
	for _, p := range c.Nodes() {
		require.NoError(t, os.RemoveAll(p.Dir))
	}
	c.restore(t, c.Nodes(), backup)
	require.ErrorContains(t, c.confirm(t, &api.ConfirmAccessTokensRequest{All: true}), "by their IDs")
	run.ok("access", "confirm", kept.id, "--as-node", n1.Certs)
	await(t, "n1 takes the token that was named", func() bool {
		code, _ := c.fetch(t, n1, kept, "GET /v1/logs", "")
		return code == http.StatusOK
	})
	code, body := c.fetch(t, n1, revoked, "GET /v1/logs", "")
	require.NotEqual(t, http.StatusOK, code)
	require.Contains(t, body, "is disabled")
}

func (c *secureCluster) confirm(t *testing.T, request *api.ConfirmAccessTokensRequest) error {
	n1 := c.Node("n1")
	conn := dialTLS(t, n1.Endpoint, must(certs.Load(n1.Certs, nil))(t).Config())
	_, err := api.NewAccessClient(conn).ConfirmAccessTokens(bounded(t), request)
	return err
}

// confirmTheRest names every access token that is still disabled.
func confirmTheRest(operator func(args ...string) string) {
	args := []string{"access", "confirm"}
	for line := range strings.Lines(operator("access", "list")) {
		if strings.HasSuffix(line, " disabled\n") {
			args = append(args, strings.Fields(line)[0])
		}
	}
	operator(args...)
}
