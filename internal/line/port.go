package line

import (
	"bytes"
	"io"
	"net"
	"syscall"

	"google.golang.org/grpc/credentials"
)

// Beside returns the credentials for a gRPC server that is to share its port with s.
// They make the handshake, and then pass on only the connections that are not lines.
func (s *Server) Beside(handshake credentials.TransportCredentials) credentials.TransportCredentials {
	return sharedPort{handshake, s}
}

type sharedPort struct {
	credentials.TransportCredentials
	lines *Server
}

func (p sharedPort) Clone() credentials.TransportCredentials { return p }

func (p sharedPort) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, auth, err := p.TransportCredentials.ServerHandshake(raw)
	if err != nil {
		return nil, nil, err
	}
	first, conn, err := peek(conn)
	if err != nil || first != preface[0] {
		return conn, auth, err
	}
	p.lines.adopt(raw, conn, auth)
	return nil, nil, credentials.ErrConnDispatched
}

// peek returns a connection's first byte, and a connection that still has it. A
// plain socket stays one, since both gRPC and lines do better with those.
func peek(conn net.Conn) (byte, net.Conn, error) {
	first := make([]byte, 1)
	plain, ok := conn.(*net.TCPConn)
	if !ok {
		_, err := io.ReadFull(conn, first)
		return first[0], replayed{conn, io.MultiReader(bytes.NewReader(first), conn)}, err
	}
	socket, err := plain.SyscallConn()
	if err == nil {
		err = socket.Read(func(fd uintptr) bool { // gRPC meets any other error again.
			_, _, err := syscall.Recvfrom(int(fd), first, syscall.MSG_PEEK)
			return err != syscall.EAGAIN
		})
	}
	return first[0], conn, err
}

type replayed struct {
	net.Conn
	input io.Reader
}

func (r replayed) Read(p []byte) (int, error) { return r.input.Read(p) }
