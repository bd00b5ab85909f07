package certs_test

import (
	"crypto/tls"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/transport/certs"
)

// twoNodes are n1 and n2, and a client that keeps its sessions.
type twoNodes struct {
	*testing.T
	n1, n2   *party
	at1, at2 string
	client   *tls.Config
}

func startTwoNodes(t *testing.T) twoNodes {
	t.Parallel()
	authority := t.TempDir()
	n1, n2 := load(t, issue(t, authority, node("n1"))), load(t, issue(t, authority, node("n2")))
	return twoNodes{t, n1, n2, n1.serveClients(t), n2.serveClients(t), anonymous(n1.remembering())}
}

func (c twoNodes) resumesAt(address string) bool {
	resumed, err := visit(c, address, c.client)
	require.NoError(c, err)
	return resumed
}

func (c twoNodes) exchange() {
	theirs, err := c.n2.ExchangeTicketKeys("n1", c.n1.TicketKeys())
	require.NoError(c, err)
	c.n1.BorrowTicketKeys("n2", theirs)
}

func TestASessionResumesAtANodeThatHasBorrowedTheKey(t *testing.T) {
	c := startTwoNodes(t)
	require.False(t, c.resumesAt(c.at1))
	require.False(t, c.resumesAt(c.at2))
	c.exchange()
	assert.True(t, c.resumesAt(c.at1))
	assert.True(t, c.resumesAt(c.at2))
}

func TestTicketKeysRotateAndThenExpire(t *testing.T) {
	c := startTwoNodes(t)
	first := c.n1.TicketKeys().Keys[0]
	require.False(t, c.resumesAt(c.at1))
	certs.AgeTicketKeys(c.n1.Identity, 1)
	require.NotEqual(t, first, c.n1.TicketKeys().Keys[0])
	c.exchange()
	assert.True(t, c.resumesAt(c.at2), "under the earlier key")

	certs.AgeTicketKeys(c.n1.Identity, 8)
	assert.False(t, c.resumesAt(c.at1))
	assert.Len(t, c.n1.TicketKeys().Keys, 1)
}

func TestNoKeyThatARetiredNodeMayHaveOpensATicket(t *testing.T) {
	c := startTwoNodes(t)
	c.exchange()
	require.False(t, c.resumesAt(c.at1))
	c.n2.SetRetired([]string{"n3"})
	c.exchange()
	assert.False(t, c.resumesAt(c.at2), "n1 has not heard of the retirement")

	before := c.n1.TicketKeys().Keys[0]
	c.n1.SetRetired([]string{"n3"})
	assert.NotContains(t, c.n1.TicketKeys().Keys, before)
	c.exchange()
	c.n1.SetRetired([]string{"n3"})
	assert.True(t, c.resumesAt(c.at1))

	_, err := c.n1.ExchangeTicketKeys("n3", c.n2.TicketKeys())
	assert.ErrorContains(t, err, "retired")
}

func TestATicketNeverStandsForACertificate(t *testing.T) {
	c := startTwoNodes(t)
	c.client = c.n2.remembering()
	require.False(t, c.resumesAt(c.at1))
	require.False(t, c.resumesAt(c.at1))

	// Whoever has n1's key seals a ticket that names n2's certificate.
	key, forger := c.n1.TicketKeys().Keys[0], c.n1.Config()
	forger.SessionTicketsDisabled, forger.ClientAuth = false, tls.RequireAndVerifyClientCert
	forger.SetSessionTicketKeys([][32]byte{key.Secret})
	forger.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		sealed, err := forger.EncryptTicket(state, session)
		return slices.Concat(key.Name[:], sealed), err
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", forger)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			echoByte(conn)
		}
	}()
	require.False(t, c.resumesAt(listener.Addr().String()))

	_, err = visit(t, c.at1, c.client)
	assert.Error(t, err)
	c.n1.requireLogged(t, "claims a certificate")
}

func echoByte(conn net.Conn) {
	_, _ = conn.Read(make([]byte, 1))
	_, _ = conn.Write([]byte{1})
}
