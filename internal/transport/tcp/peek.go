package tcp

import (
	"bytes"
	"io"
	"net"
)

// Peek waits for a connection's first byte, and returns it with a connection that still has it.
func Peek(conn net.Conn) (byte, net.Conn, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(conn, first); err != nil {
		return 0, nil, err
	}
	return first[0], replayed{conn, io.MultiReader(bytes.NewReader(first), conn)}, nil
}

type replayed struct {
	net.Conn
	input io.Reader
}

func (r replayed) Read(p []byte) (int, error) { return r.input.Read(p) }
