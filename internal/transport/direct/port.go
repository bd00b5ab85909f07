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
	l, beneath := &link{raw: raw}, raw
	secure := p.Info().SecurityProtocol == "tls"
	if secure {
		beneath = l
	}
	conn, auth, err := p.TransportCredentials.ServerHandshake(beneath)
	if err != nil {
		return nil, nil, err
	}
	first, whole, err := peek(conn)
	if err != nil || first != preface[0] {
		return whole, auth, err
	}
	if l.auth = auth; secure {
		l.secured = conn
	}
	if whole != conn {
		l.early = []byte{first}
	}
	p.conns.adopt(l)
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
