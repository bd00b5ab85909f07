package certs

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/switchyard-log/switchyard/internal/transport/dial"
)

// DialNode connects to a port that only nodes may use, and makes sure that a node answers.
func (id *Identity) DialNode(ctx context.Context, address string) (net.Conn, error) {
	return id.dial(ctx, address, func(c *tls.Config) {
		c.VerifyConnection, c.NextProtos = requireNode, append(c.NextProtos, nodeUnit)
	})
}

// DialOwnEtcd connects to an operator's etcd that has a node's certificate. It is no node, so it needs no admission.
func (id *Identity) DialOwnEtcd(ctx context.Context, address string) (net.Conn, error) {
	dialed, err := id.DialNode(ctx, address)
	if c, ok := dialed.(*conn); ok {
		c.outsider = true
	}
	return dialed, err
}

// Dial connects to a server that is not Switchyard's, such as an operator's etcd.
func (id *Identity) Dial(ctx context.Context, address string) (net.Conn, error) {
	return id.dial(ctx, address, func(c *tls.Config) { c.MinVersion = tls.VersionTLS12 })
}

func (id *Identity) dial(ctx context.Context, address string, adjust func(*tls.Config)) (net.Conn, error) {
	raw, err := dial.TCP(ctx, address)
	if err != nil || id == nil {
		return raw, err
	}
	return id.handshake(ctx, raw, address, adjust)
}

// SecurePeerCall makes the handshake of a connection by which an embedded etcd calls another member, in HTTP/1.
func (id *Identity) SecurePeerCall(ctx context.Context, raw net.Conn, address string) (net.Conn, error) {
	return id.handshake(ctx, raw, address, func(c *tls.Config) { c.VerifyConnection, c.NextProtos = requireNode, nil })
}

func (id *Identity) handshake(ctx context.Context, raw net.Conn, address string, adjust func(*tls.Config)) (net.Conn, error) {
	config := id.Config()
	config.ServerName, _, _ = net.SplitHostPort(address)
	config.NextProtos = []string{"h2"}
	adjust(config)
	out := &outlet{raw, raw}
	c := tls.Client(out, config)
	if err := c.HandshakeContext(ctx); err != nil {
		if ctx.Err() == nil {
			id.complaints.add("a TLS handshake failed", address, err)
		}
		raw.Close()
		return nil, err
	}
	return &conn{Conn: raw, id: id, outlet: out, secured: func() (*tls.Conn, error) { return c, nil }}, nil
}

// A conn reads and writes through TLS. All else goes to the socket, even Close:
// TLS would wait to say goodbye to a peer that is frozen.
type conn struct {
	net.Conn
	id      *Identity
	secured func() (*tls.Conn, error)
	outlet  *outlet // of a connection that this end made

	outsider bool // The other end needs no admission.
	// explains is set on a connection to the HTTP port until its first use, when a refusal can still be the response.
	explains atomic.Bool
	identify sync.Once
	node     string // at the other end, if it is one
}

func (c *conn) Read(p []byte) (int, error) {
	secured, err := c.secured()
	if err != nil {
		return 0, err
	}
	n, err := secured.Read(p)
	if err := c.checkStanding(); err != nil {
		return 0, err
	}
	// In TLS 1.3 the caller has finished its handshake before it hears that it was refused.
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		c.id.complaints.add("the other end refused this certificate", c.RemoteAddr().String(), alert.Err)
	}
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	secured, err := c.secured()
	if err != nil {
		return 0, err
	}
	if err := c.checkStanding(); err != nil {
		return 0, err
	}
	return secured.Write(p)
}

// NetConn returns the connection beneath TLS.
func (c *conn) NetConn() net.Conn { return c.Conn }

// An outlet is a socket whose output may go elsewhere.
type outlet struct {
	net.Conn
	to io.Writer
}

func (o *outlet) Write(p []byte) (int, error) { return o.to.Write(p) }

// Divert has a connection that [Identity.DialNode] has just made give its TLS records to w, which
// can then write several to the socket at once. It returns that socket, or false if there is no TLS.
func Divert(connection net.Conn, w io.Writer) (socket net.Conn, secure bool) {
	c, ok := connection.(*conn)
	if !ok {
		return connection, false
	}
	c.outlet.to = w
	return c.Conn, true
}

// CloseWrite lets an HTTP server end its answer to a request that it will not read.
func (c *conn) CloseWrite() error {
	secured, err := c.secured()
	if err != nil {
		return err
	}
	return secured.CloseWrite()
}

// Confirm fails unless a connection leads to the named node, or to any node if the
// name is empty. One that was made without an identity proves nothing, and passes.
func Confirm(connection net.Conn, node string) error {
	c, ok := connection.(*conn)
	if !ok {
		return nil
	}
	secured, err := c.secured()
	if err != nil {
		return err
	}
	holder, err := NodeOf(secured.ConnectionState())
	if err == nil && node != "" && holder != node {
		err = fmt.Errorf("it has the certificate of %q, not of %q", holder, node)
		host, _, _ := net.SplitHostPort(c.RemoteAddr().String())
		c.id.complaints.add("a peer is not the node that it should be", host, err)
	}
	return err
}
