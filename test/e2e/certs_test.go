package e2e

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster/localtest"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// The steps are those of docs/security.md.
func TestAClusterMovesToANewAuthority(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	c.createLog(t, "a", nil, "0")
	run, next, token := c.command(t), t.TempDir(), c.issue(t, "root", "cluster")
	run.ok("certs", "--dir", next, "n1=127.0.0.1", "n2=127.0.0.1", "n3=127.0.0.1")
	read := func(path ...string) []byte { return must(os.ReadFile(filepath.Join(path...)))(t) }
	oldCA, nextCA := read(c.Manifest().CA), read(next, "ca.crt")
	install := func(name string, content func(node string) []byte) {
		for _, node := range c.Nodes() {
			require.NoError(t, os.WriteFile(filepath.Join(node.Certs, name), content(node.Name), 0o600))
		}
	}
	c.trust = &tls.Config{RootCAs: c.trust.RootCAs.Clone()}
	require.True(t, c.trust.RootCAs.AppendCertsFromPEM(nextCA))
	log := c.as(t, token.option()).Log("a")
	restartInTurn := func() {
		for _, node := range c.Nodes() {
			node.Stop()
			require.NoError(t, node.Start())
			await(t, node.Name+" serves again", func() bool {
				conn, err := tls.Dial("tcp", node.Endpoint, c.trust)
				return err == nil && conn.Close() == nil
			})
			swap(t, c.as(t, token.option(), node.Endpoint).Log("a"), "quorum")
		}
	}

	install("ca.crt", func(string) []byte { return slices.Concat(nextCA, oldCA) })
	restartInTurn()
	requireAppend(t, log, "1", 1)

	install("tls.key", func(node string) []byte { return read(next, node, "tls.key") })
	install("tls.crt", func(node string) []byte { return read(next, node, "tls.crt") })
	onlyNext := &tls.Config{RootCAs: must(certs.ReadAuthorities(filepath.Join(next, "ca.crt")))(t)}
	for _, node := range c.Nodes() {
		await(t, node.Name+" shows its new certificate", func() bool {
			conn, err := tls.Dial("tcp", node.Endpoint, onlyNext)
			return err == nil && conn.Close() == nil
		})
	}

	install("ca.crt", func(string) []byte { return nextCA })
	restartInTurn()
	requireAppend(t, log, "2", 2)
	stolen := must(must(certs.OpenAuthority(filepath.Dir(c.Manifest().CA)))(t).Issue(certs.Request{Name: "n9", Node: true, Expires: time.Now().Add(time.Hour)}))(t)
	thief := must(certs.Load(stolen, nil))(t).Config()
	thief.RootCAs = c.trust.RootCAs
	require.Contains(t, exchange(t, port(c.Node("n1"), 2), thief, "x"), "unknown certificate authority")
}

func TestAWrongAuthorityIsReportedAtOnce(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	run, other := c.command(t).with("entry\n"), t.TempDir()
	run.ok("certs", "--dir", other, "n1=127.0.0.1")
	for _, args := range [][]string{{"status"}, {"log", "create", "a"}, {"append", "a"}, {"read", "a"}, {"tail", "a"}} {
		line := run.fails(append(args, "--ca", filepath.Join(other, "ca.crt"), "--timeout", "1h")...)
		require.Regexp(t, "unknown authority.*--ca", line)
	}
}

func TestANodeGoesByTheNamesInItsCertificate(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	node, token := c.Node("n1"), c.issue(t, "root", "cluster")
	ask := func(host string) int {
		request := must(http.NewRequestWithContext(bounded(t), "GET", node.HTTP+"/v1/logs", nil))(t)
		request.Host = host
		request.Header.Set("Authorization", "Bearer "+token.text)
		response := must((&http.Transport{TLSClientConfig: c.trust, DisableKeepAlives: true}).RoundTrip(request))(t)
		defer response.Body.Close()
		return response.StatusCode
	}
	require.Equal(t, http.StatusForbidden, ask("logs.example:7401"))
	c.command(t).ok("certs", "--dir", filepath.Dir(node.Certs), "n1=127.0.0.1,logs.example")
	await(t, "the new name is served", func() bool { return ask("logs.example:7401") == http.StatusOK })
	require.Equal(t, http.StatusForbidden, ask("other.example:7401"))
}

// startEtcdWithTLS returns the URL of an etcd that has an authority of its own, and the directory of a certificate that it accepts.
func startEtcdWithTLS(t *testing.T) (url, identity string) {
	t.Helper()
	return startEtcdOf(t, t.TempDir())
}

// startEtcdOf is startEtcdWithTLS for the authority in a directory.
func startEtcdOf(t *testing.T, theirs string) (url, identity string) {
	t.Helper()
	run, first := command{t: t}, localtest.Ports(t)
	run.ok("certs", "--dir", theirs, "etcd=127.0.0.1", "user=127.0.0.1")
	store, peer := fmt.Sprint("https://127.0.0.1:", first+100), fmt.Sprint("http://127.0.0.1:", first+101)
	binary := localtest.Tool(t, "etcd", "server")
	etcd := exec.CommandContext(t.Context(), binary, "--data-dir", t.TempDir(), "--listen-client-urls", store, "--advertise-client-urls", store,
		"--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default="+peer, "--client-cert-auth",
		"--trusted-ca-file", theirs+"/ca.crt", "--cert-file", theirs+"/etcd/tls.crt", "--key-file", theirs+"/etcd/tls.key")
	require.NoError(t, etcd.Start())
	t.Cleanup(func() { _ = etcd.Wait() }) // the end of the test has killed it
	return store, theirs + "/user"
}

func TestAnOperatorsEtcdHasAnAuthorityOfItsOwn(t *testing.T) {
	t.Parallel()
	run, ours, first := command{t: t}, t.TempDir(), localtest.Ports(t)
	run.ok("certs", "--dir", ours, "a=127.0.0.1", "b=127.0.0.1", "c=127.0.0.1")
	store, identity := startEtcdWithTLS(t)

	var endpoints []string
	for i, name := range []string{"a", "b", "c"} {
		endpoints = append(endpoints, fmt.Sprint("127.0.0.1:", first+10*i))
		run.start("node", "--name", name, "--dir", t.TempDir(), "--listen", endpoints[i], "--certs", filepath.Join(ours, name),
			"--metadata", store, "--metadata-certs", identity)
	}
	node := must(client.Dial(endpoints, client.WithTLS(must(certs.Load(ours+"/a", nil))(t).Config())))(t)
	defer node.Close()
	await(t, "all three have joined", func() bool { return len(must(node.Status(bounded(t)))(t).Nodes) == 3 })
	log := (&cluster{client: node}).createLog(t, "a", &api.Layout{Protocol: "etcd"}, "0")
	swap(t, log, "quorum")
	requireAppend(t, log, "1", 1)
}

func TestTheCertificateForAnOperatorsEtcdIsWatchedToo(t *testing.T) {
	t.Parallel()
	store, identity := startEtcdWithTLS(t)
	c := start(t, localcluster.Config{Nodes: 3, Metadata: []string{store}, NodeArgs: []string{"--metadata-certs", identity}})
	warns := func() bool { return strings.Contains(strings.Join(c.status(t).Warnings, "\n"), "--metadata-certs") }
	require.False(t, warns())
	authority := must(certs.OpenAuthority(filepath.Dir(identity)))(t)
	must(authority.Issue(certs.Request{Name: "user", Node: true, Hosts: []string{"127.0.0.1"}, Expires: time.Now().Add(24 * time.Hour)}))(t)
	await(t, "status warns", warns)
}

func TestExpiriesAreWarningsUntilACertificateHasExpired(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	authority := must(certs.OpenAuthority(filepath.Dir(c.Manifest().CA)))(t)
	renew := func(lifetime time.Duration) {
		must(authority.Issue(certs.Request{Name: "n3", Node: true, Hosts: []string{"127.0.0.1"}, Expires: time.Now().Add(lifetime)}))(t)
	}
	warns := func(text string) bool { return strings.Contains(strings.Join(c.status(t).Warnings, "\n"), text) }
	c.awaitHealthy(t)
	require.Empty(t, c.status(t).Warnings)

	renew(24 * time.Hour)
	token := c.issueFor(t, time.Hour, "billing", "metrics")
	await(t, "status warns", func() bool {
		return warns("certificate of node n3 expires") && warns("access token of billing expires")
	})
	require.Contains(t, c.command(t).ok("status", "--wait", "--ca", c.Manifest().CA, "--access-token-file", c.Manifest().AccessTokenFile), "Warning: the certificate of node n3")
	await(t, "/healthz passes", func() bool {
		code, _ := c.fetch(t, c.Node("n1"), token, "GET /healthz", "")
		return code == http.StatusOK
	})
	_, metrics := c.fetch(t, c.Node("n1"), token, "GET /metrics", "")
	require.Contains(t, metrics, "\nswitchyard_warnings 2\n")

	c.issueFor(t, 30*24*time.Hour, "billing", "metrics")
	await(t, "the token's successor ends its warning", func() bool { return !warns("access token") })
	renew(-time.Minute)
	c.awaitProblem(t, "the certificate of node n3 expired")
	c.command(t).ok("certs", "--dir", filepath.Dir(c.Node("n3").Certs), "n3=127.0.0.1")
	c.awaitHealthy(t)
	require.Empty(t, c.status(t).Warnings)
}
