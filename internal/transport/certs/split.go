package certs

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"slices"

	"github.com/soheilhy/cmux"
)

// Split shares one port between HTTP/1 and gRPC, as etcd's clients expect. It adds TLS
// to the HTTP connections, on which a caller may show a certificate, and leaves the
// rest to the gRPC server's credentials. serve runs until either listener is closed.
func (id *Identity) Split(l net.Listener) (forHTTP, forGRPC net.Listener, serve func() error) {
	port := cmux.New(l)
	port.SetReadTimeout(handshakeTimeout)
	wantsHTTP := cmux.HTTP1Fast()
	if id != nil {
		wantsHTTP = offersHTTP1
	}
	forHTTP = id.listen(port.Match(wantsHTTP), false, func(c *tls.Config) { c.ClientAuth = tls.VerifyClientCertIfGiven })
	return forHTTP, port.Match(cmux.Any()), port.Serve
}

// offersHTTP1 reads a TLS ClientHello. Only gRPC offers h2 without HTTP/1.1.
//
// All that it reads is kept until the connection's turn for a handshake, and a ClientHello can be
// padded to megabytes. So it reads no more than that handshake would accept.
func offersHTTP1(from io.Reader) (offers bool) {
	_ = tls.Server(overheard{from: io.LimitReader(from, maxHandshakeBytes)}, &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		offers = !slices.Contains(hello.SupportedProtos, "h2") || slices.Contains(hello.SupportedProtos, "http/1.1")
		return nil, errors.New("that is all that was wanted")
	}}).Handshake()
	return offers
}

// An overheard connection is read, and never answered.
type overheard struct {
	net.Conn
	from io.Reader
}

func (o overheard) Read(p []byte) (int, error) { return o.from.Read(p) }
func (overheard) Write([]byte) (int, error)    { return 0, io.ErrClosedPipe }

// Shown returns the verified certificate of the caller on a connection that one of this
// package's listeners accepted, or nil.
func Shown(connection net.Conn) *x509.Certificate {
	if c, ok := connection.(*conn); ok {
		if secured, err := c.secured(); err == nil && len(secured.ConnectionState().VerifiedChains) > 0 {
			return secured.ConnectionState().VerifiedChains[0][0]
		}
	} else if wrapper, ok := connection.(interface{ NetConn() net.Conn }); ok {
		return Shown(wrapper.NetConn())
	}
	return nil
}
