package certs

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

// handshakeTimeout bounds how long a stranger can hold a connection without finishing a handshake.
const handshakeTimeout = 5 * time.Second

var errClear = errors.New("it does not use TLS")

// ForNodes returns a listener whose connections carry nothing unless the other end is a node.
func (id *Identity) ForNodes(l net.Listener) net.Listener {
	return id.listen(l, true, func(c *tls.Config) {
		admitOnlyNodes(c)
		c.NextProtos = []string{"http/1.1", "h2"} // Only gRPC offers h2 alone.
	})
}

func admitOnlyNodes(c *tls.Config) {
	c.ClientAuth, c.VerifyConnection = tls.RequireAndVerifyClientCert, requireNode
}

// ForHTTP returns a listener for anyone. It asks for a certificate only if the caller
// says that it is a node, since a browser would pass the question on to its user.
// A node that has been retired, or was never admitted, is answered with that reason.
func (id *Identity) ForHTTP(l net.Listener) net.Listener {
	return id.listen(l, false, func(c *tls.Config) {
		c.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if slices.Contains(hello.SupportedProtos, nodeUnit) {
				admitOnlyNodes(c)
			}
			return c, nil
		}
	})
}

// ForGRPC returns a server's credentials. A caller may show a certificate: see [NodeOf].
// Clients come in tens of thousands, so their handshakes take turns and may be resumed.
func (id *Identity) ForGRPC() credentials.TransportCredentials {
	return grpcServer{credentials.NewTLS(nil), id}
}

type grpcServer struct {
	credentials.TransportCredentials
	id *Identity
}

func (s grpcServer) Clone() credentials.TransportCredentials { return s }

func (s grpcServer) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	c, err := s.id.accept(raw, nil, func(whole net.Conn) (net.Conn, *tls.Config, error) {
		whole, err := s.id.handshakes.awaitFor(whole)
		return whole, s.id.current().forClients, err
	})
	if err != nil {
		return nil, nil, err
	}
	return c, credentials.TLSInfo{State: c.ConnectionState(), CommonAuthInfo: credentials.CommonAuthInfo{SecurityLevel: credentials.PrivacyAndIntegrity}}, nil
}

func (id *Identity) listen(l net.Listener, forNodes bool, adjust func(*tls.Config)) net.Listener {
	if id == nil {
		return l
	}
	return listener{l, id, forNodes, adjust}
}

type listener struct {
	net.Listener
	id       *Identity
	forNodes bool
	adjust   func(*tls.Config)
}

// Accept leaves the handshake to the connection's first use, so that a slow one holds up no other.
func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	var caller *stranger
	if l.forNodes { // The clients' ports count their own.
		caller = l.id.strangers.add(raw)
	}
	c := &conn{Conn: raw, id: l.id, secured: sync.OnceValues(func() (*tls.Conn, error) { return l.id.accept(raw, caller, l.config) })}
	c.explains.Store(!l.forNodes)
	return c, nil
}

func (l listener) config(whole net.Conn) (net.Conn, *tls.Config, error) {
	config := l.id.Config()
	l.adjust(config)
	return whole, config, nil
}

// accept makes the server's half of a handshake, and logs why if it fails.
// It calls begin once the caller has begun its own half.
func (id *Identity) accept(raw net.Conn, caller *stranger, begin func(net.Conn) (net.Conn, *tls.Config, error)) (_ *tls.Conn, err error) {
	defer caller.leave()
	timer := time.AfterFunc(handshakeTimeout, func() { raw.Close() })
	first, whole, err := tcp.Peek(raw)
	if err != nil {
		timer.Stop()
		return nil, err // Probes of the port say nothing, and are not worth a line.
	}
	caller.spoke()
	defer func() {
		if !timer.Stop() && !errors.Is(err, errClear) {
			err = os.ErrDeadlineExceeded
		}
		if err != nil && !errors.Is(err, net.ErrClosed) {
			host, _, _ := net.SplitHostPort(raw.RemoteAddr().String())
			id.complaints.add("refused a connection to "+raw.LocalAddr().String(), host, err)
			if errors.Is(err, errBusy) { // Thousands of clients behind one address would run out of ports.
				tcp.Reset(raw)
			} else {
				linger(raw)
			}
		}
	}()

	const handshakeRecord = 22
	if first != handshakeRecord {
		demandTLS(whole)
		return nil, errClear
	}
	whole, config, err := begin(whole)
	if err != nil {
		return nil, err
	}
	input := &rationed{Conn: whole, left: maxHandshakeBytes}
	c := tls.Server(input, config)
	err = c.Handshake()
	input.Conn, input.free = raw, true // The first byte has been read again.
	return c, err
}

// maxHandshakeBytes keeps an unfinished handshake to about the memory that the node reckons for any connection.
// A ClientHello takes about 2 KiB, and each certificate that follows it one or two.
const maxHandshakeBytes = 16 << 10

var errLongHandshake = errors.New("its handshake is longer than 16 KiB")

// A rationed connection gives only so many bytes until it is set free.
type rationed struct {
	net.Conn
	left int
	free bool
}

func (r *rationed) Read(p []byte) (int, error) {
	if r.free {
		return r.Conn.Read(p)
	} else if r.left == 0 {
		return 0, errLongHandshake
	}
	n, err := r.Conn.Read(p[:min(len(p), r.left)])
	r.left -= n
	return n, err
}

// linger closes a connection once the other end has had time to read why. To
// close it with input unread would reset it, and the reason could be lost.
func linger(raw net.Conn) {
	defer raw.Close()
	if socket, ok := raw.(interface{ CloseWrite() error }); ok && socket.CloseWrite() == nil && raw.SetReadDeadline(time.Now().Add(time.Second)) == nil {
		_, _ = io.CopyN(io.Discard, raw, 256<<10)
	}
}
