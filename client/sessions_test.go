package client

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials"

	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// identityAt issues a certificate for one host, which is also the holder's name.
func identityAt(t testing.TB, authority, host string, node bool) *certs.Identity {
	a, err := certs.OpenAuthority(authority)
	require.NoError(t, err)
	dir, err := a.Issue(certs.Request{Name: host, Hosts: []string{host}, Node: node, Expires: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	id, err := certs.Load(dir, nil)
	require.NoError(t, err)
	return id
}

// shakeHands has a server answer for a host, and reads a byte so that its ticket has arrived.
func shakeHands(t testing.TB, client *trust, host string, server *certs.Identity) (resumed bool, _ error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	raw, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer raw.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	go func() {
		if conn, _, err := server.ForGRPC().ServerHandshake(accepted); err == nil {
			_, _ = conn.Write([]byte{1})
		}
	}()
	conn, info, err := client.ClientHandshake(t.Context(), host+":7400", raw)
	if err != nil {
		return false, err
	}
	_, err = conn.Read(make([]byte, 1))
	return info.(credentials.TLSInfo).State.DidResume, err
}

func trusting(id *certs.Identity) *trust {
	config := &tls.Config{RootCAs: id.Config().RootCAs}
	return newTrust(func() *tls.Config { return config })
}

func TestASessionResumesAtANodeWithAnotherHost(t *testing.T) {
	t.Parallel()
	require.Equal(t, certs.NodeHost, nodeHost)
	for name, areNodes := range map[string]bool{"nodes": true, "other servers": false} {
		authority := t.TempDir()
		a, b := identityAt(t, authority, "a", areNodes), identityAt(t, authority, "b", areNodes)
		b.BorrowTicketKeys("a", a.TicketKeys())
		client := trusting(a)
		for i, step := range []struct {
			host    string
			server  *certs.Identity
			resumes bool
		}{{"a", a, false}, {"a", a, true}, {"b", b, areNodes}, {"b", b, true}} {
			resumed, err := shakeHands(t, client, step.host, step.server)
			require.NoError(t, err)
			assert.Equal(t, step.resumes, resumed, "%s, step %d", name, i)
		}
	}
}

func TestAServerThatDoesNotResumeNeedsACertificateForItsHost(t *testing.T) {
	t.Parallel()
	authority := t.TempDir()
	a, b := identityAt(t, authority, "a", true), identityAt(t, authority, "b", true)
	client := trusting(a)
	_, err := shakeHands(t, client, "a", a)
	require.NoError(t, err)

	var refusal *tls.CertificateVerificationError
	_, err = shakeHands(t, client, "c", b)
	assert.ErrorAs(t, err, &refusal, "another host's")
	_, err = shakeHands(t, client, "b", identityAt(t, t.TempDir(), "b", true))
	assert.ErrorAs(t, err, &refusal, "another authority's")

	resumed, err := shakeHands(t, client, "b", b)
	require.NoError(t, err)
	assert.False(t, resumed)
}

// Each of these servers has borrowed the key of the client's ticket.
func TestANodeThatTheClientWouldRefuseDoesNotResume(t *testing.T) {
	t.Parallel()
	authority := t.TempDir()
	a, b := identityAt(t, authority, "a", true), identityAt(t, authority, "b", true)
	issuer, err := certs.OpenAuthority(authority)
	require.NoError(t, err)
	dir, err := issuer.Issue(certs.Request{Name: "old", Hosts: []string{"old"}, Node: true, Expires: time.Now().Add(-time.Second)})
	require.NoError(t, err)
	expired, err := certs.Load(dir, nil)
	require.NoError(t, err)

	for name, c := range map[string]struct {
		host   string
		server *certs.Identity
	}{
		"another host's name":    {"c", b},
		"another host's address": {"127.0.0.9", a},
		"no host":                {"", b},
		"another authority":      {"b", identityAt(t, t.TempDir(), "b", true)},
		"an expired certificate": {"old", expired},
	} {
		c.server.BorrowTicketKeys("a", a.TicketKeys())
		client := trusting(a)
		_, err := shakeHands(t, client, "a", a)
		require.NoError(t, err)
		_, err = shakeHands(t, client, c.host, c.server)
		assert.Error(t, err, name)
	}
}

// BenchmarkHandshake is a client's move between two nodes, with both ends in this process.
func BenchmarkHandshake(b *testing.B) {
	for name, lends := range map[string]bool{"full": false, "resumed": true} {
		b.Run(name, func(b *testing.B) {
			authority := b.TempDir()
			nodes := map[string]*certs.Identity{"a": identityAt(b, authority, "a", true), "b": identityAt(b, authority, "b", true)}
			if lends {
				nodes["a"].BorrowTicketKeys("b", nodes["b"].TicketKeys())
				nodes["b"].BorrowTicketKeys("a", nodes["a"].TicketKeys())
			}
			client := trusting(nodes["a"])
			for host, other := "a", "b"; b.Loop(); host, other = other, host {
				_, err := shakeHands(b, client, host, nodes[host])
				require.NoError(b, err)
			}
		})
	}
}
