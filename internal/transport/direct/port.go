package direct

import (
	"net"
	"syscall"

	"google.golang.org/grpc/credentials"

	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

// Beside returns the credentials for a gRPC server that is to share its port with s.
// They make the handshake, and then pass on only the connections that are not direct.
func (s *Server) Beside(handshake credentials.TransportCredentials) credentials.TransportCredentials {
	return sharedPort{handshake, s}
}

type sharedPort struct {
	credentials.TransportCredentials
	conns *Server
}

func (p sharedPort) Clone() credentials.TransportCredentials { return p }

func (p sharedPort) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	l, beneath := &serverConn{raw: raw}, raw
	if plain, ok := raw.(*net.TCPConn); ok && p.Info().SecurityProtocol == "tls" {
		l.beneathTLS = &switchable{halfCloser: plain}
		beneath = l.beneathTLS
	}
	conn, auth, err := p.TransportCredentials.ServerHandshake(beneath)
	if err != nil {
		return nil, nil, err
	}
	first, conn, err := peek(conn)
	if err != nil || first != preface[0] {
		return conn, auth, err
	}
	p.conns.adopt(l, conn, auth)
	return nil, nil, credentials.ErrConnDispatched
}

// peek is [tcp.Peek], but a plain socket stays one, since both gRPC and direct connections do better with those.
func peek(conn net.Conn) (byte, net.Conn, error) {
	plain, ok := conn.(*net.TCPConn)
	if !ok {
		return tcp.Peek(conn)
	}
	first := make([]byte, 1)
	socket, err := plain.SyscallConn()
	if err == nil {
		err = socket.Read(func(fd uintptr) bool { // gRPC meets any other error again.
			_, _, err := syscall.Recvfrom(int(fd), first, syscall.MSG_PEEK)
			return err != syscall.EAGAIN
		})
	}
	return first[0], conn, err
}
