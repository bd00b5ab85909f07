package e2e

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"io"
	stdlog "log"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// retireForGood retires and kills a node, and returns once some others refuse its key.
func (c *secureCluster) retireForGood(t *testing.T, leaving *localcluster.Process, others ...*localcluster.Process) {
	c.command(t).ok("node", "retire", leaving.Name, "--as-node", others[0].Certs)
	for _, p := range others {
		await(t, p.Name+" remembers the retirement", func() bool {
			return bytes.Contains(must(os.ReadFile(filepath.Join(p.Dir, "node.json")))(t), []byte(`"retired"`))
		})
	}
	leaving.Kill()
}

func serveWithKeyOf(t *testing.T, p *localcluster.Process, address string, handle http.HandlerFunc) {
	server := &http.Server{ErrorLog: stdlog.New(io.Discard, "", 0), Handler: handle}
	t.Cleanup(func() { server.Close() })
	go server.Serve(must(tls.Listen("tcp", address, must(certs.Load(p.Certs, nil))(t).Config()))(t))
}

func TestARetiredMachinesKeyDoesNotPassForAMemberThatIsCalled(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 4})
	n3, n4 := c.Node("n3"), c.Node("n4")
	c.retireForGood(t, n4, c.Nodes()[:3]...)
	n3.Kill()
	var called atomic.Bool
	serveWithKeyOf(t, n4, port(n3, 3), func(http.ResponseWriter, *http.Request) { called.Store(true) })
	require.Never(t, called.Load, 20*time.Second, 50*time.Millisecond, "a member of the metadata store took the retired key for n3's")
}

func TestARetiredMachinesKeyTurnsNoNodeAgainstTheOthers(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 5})
	n1, away, n5 := c.Node("n1"), c.Node("n4"), c.Node("n5")
	c.command(t).ok("status", "--wait", "--as-node", n1.Certs)
	var info struct {
		Cluster string   `json:"cluster"`
		Retired []string `json:"retired"`
	}
	require.NoError(t, json.Unmarshal(must(os.ReadFile(filepath.Join(n5.Dir, "node.json")))(t), &info))
	require.NotEmpty(t, info.Cluster)
	info.Retired = []string{"n1", "n2", "n3"}

	away.Kill()
	c.retireForGood(t, n5, n1)
	serveWithKeyOf(t, n5, port(n5, 1), func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(info) })
	c.Node("n2").Kill() // A node that starts hears only the first two answers.
	c.Node("n3").Kill()
	require.NoError(t, away.Start())
	try := func(key *localcluster.Process) error {
		conn := dialTLS(t, away.Endpoint, must(certs.Load(key.Certs, nil))(t).Config())
		defer conn.Close()
		_, err := api.NewAdminClient(conn).Status(bounded(t), &api.StatusRequest{})
		return err
	}
	await(t, "it takes its own key", func() bool { return try(away) == nil })
	require.NoError(t, try(n1), "it refuses the key of a node that serves")
}

func TestAClientSendsNothingToARetiredMachinesKey(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "retired-key", "took the retired key") {
		return
	}
	c := startSecure(t, localcluster.Config{Nodes: 4})
	n4, token := c.Node("n4"), c.issue(t, "root", "cluster")
	c.retireForGood(t, n4, c.Nodes()[:3]...)
	config := must(certs.Load(n4.Certs, nil))(t).Config()
	config.NextProtos = []string{"h2"}
	listener := must(tls.Listen("tcp", n4.Endpoint, config))(t)
	defer listener.Close()
	c.command(t).lasting().start("log", "list", "--endpoints", n4.Endpoint, "--ca", c.Manifest().CA, "--access-token", token.text)
	conn := must(listener.Accept())(t)
	defer conn.Close()
	_, err := conn.Read(make([]byte, 1))
	require.Error(t, err, "the client took the retired key for a node's")
}
