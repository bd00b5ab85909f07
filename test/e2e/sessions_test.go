package e2e

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// resumesAt reports whether a session that begins at one node is resumed at another, after something has happened in between.
func resumesAt(t *testing.T, trust *tls.Config, first, second *localcluster.Process, between func()) (resumed bool) {
	config := trust.Clone()
	config.ClientSessionCache, config.NextProtos = tls.NewLRUClientSessionCache(1), []string{"h2"}
	visit := func(p *localcluster.Process) bool {
		conn := must(tls.Dial("tcp", p.Endpoint, config))(t)
		defer conn.Close()
		must(io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"))(t)
		must(conn.Read(make([]byte, 1)))(t) // The ticket comes before the server's settings.
		return conn.ConnectionState().DidResume
	}
	require.False(t, visit(first))
	between()
	return visit(second)
}

func TestATLSSessionResumesAtAnyNode(t *testing.T) {
	t.Parallel()
	c := startSecure(t, small)
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	awaitResumption := func(first, second *localcluster.Process) {
		await(t, "a session of "+first.Name+" resumes at "+second.Name, func() bool { return resumesAt(t, c.trust, first, second, func() {}) })
	}
	awaitResumption(n1, n2)
	require.True(t, resumesAt(t, c.trust, n1, n2, n1.Kill), "the node that began it is dead")

	require.NoError(t, n1.Start())
	require.NoError(t, n1.WaitReady(bounded(t)))
	awaitResumption(n3, n1)
	awaitResumption(n1, n3)
}

// forward passes connections at a host that no certificate names on to a node.
func forward(t *testing.T, to *localcluster.Process) (endpoint string) {
	listener := must(net.Listen("tcp", "127.0.0.9:0"))(t)
	t.Cleanup(func() { listener.Close() })
	pass := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(to, from)
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			} else if node, err := net.Dial("tcp", to.Endpoint); err != nil {
				caller.Close()
			} else {
				go pass(caller, node)
				go pass(node, caller)
			}
		}
	}()
	return listener.Addr().String()
}

func TestASessionLetsNoWrongHostOrRevokedTokenPass(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 5})
	n1, n2 := c.Node("n1"), c.Node("n2")
	c.createLog(t, "orders", nil, "first")
	await(t, "n2 has n1's key", func() bool { return resumesAt(t, c.trust, n1, n2, func() {}) })
	sound, revoked := c.issue(t, "sound", "cluster"), c.issue(t, "revoked", "cluster")
	misled := c.as(t, client.WithAccessToken(sound.text), n1.Endpoint, forward(t, n2)).Log("orders")
	shutOut := c.as(t, client.WithAccessToken(revoked.text), n1.Endpoint, n2.Endpoint).Log("orders")
	must(misled.Tail(bounded(t)))(t)
	must(shutOut.Tail(bounded(t)))(t)
	await(t, "every node confirms the revocation", func() bool { return len(c.revoke(t, revoked)) == 0 })
	n1.Kill()

	_, err := shutOut.Tail(bounded(t))
	require.ErrorIs(t, err, client.ErrUnauthenticated)
	await(t, "the client refuses the certificate", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := misled.Tail(ctx)
		require.Error(t, err, "n2 has answered at a host that is not its own")
		return strings.Contains(err.Error(), "not 127.0.0.9")
	})
}
