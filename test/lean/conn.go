//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
)

// The framing is that of docs/direct-transport.md.
const (
	preface     = "switchyard direct 1\r\n\r\n\n"
	headerBytes = 5

	kindCall, kindMessage, kindEnd, kindStatus = 1, 2, 3, 4
)

const connectTimeout = 3 * time.Second

func appendFrame(b []byte, kind byte, payload string) []byte {
	return append(binary.LittleEndian.AppendUint32(append(b, kind), uint32(len(payload))), payload...)
}

func appendMessage(b []byte, m proto.Message) []byte {
	start := len(b) + headerBytes
	b, err := proto.MarshalOptions{}.MarshalAppend(appendFrame(b, kindMessage, ""), m)
	if err != nil {
		panic(err) // Every string in a request is valid.
	}
	binary.LittleEndian.PutUint32(b[start-4:], uint32(len(b)-start))
	return b
}

// cutFrame returns kind zero if the first frame has not all arrived.
func cutFrame(b []byte) (kind byte, payload, rest []byte) {
	if len(b) < headerBytes || len(b) < headerBytes+int(binary.LittleEndian.Uint32(b[1:])) {
		return 0, nil, b
	}
	end := headerBytes + binary.LittleEndian.Uint32(b[1:])
	return b[0], b[headerBytes:end], b[end:]
}

// A conn begins with a watch, as the library's do, and may then go on to an append stream. Its writer's lock guards it.
type conn struct {
	owner          *writer
	endpoint, node string
	socket         socket
	stream         io.ReadWriter // the socket, or TLS over it
	unparsed       []byte
	// watching is set until the watch's status has come, and appending once the stream has been asked for.
	watching, appending bool
	// serving is what the watch last said of its own node, and lost what it first said of the watched one.
	serving, lost bool
	left          bool
}

// connect returns a connection whose watch has answered. Only the poller reads it from then on.
func (w *writer) connect(endpoint, watched string) (*conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	blocking, err := w.caller.Dial(ctx, endpoint)
	if err != nil {
		return nil, err
	}
	defer blocking.Close() // The socket lives on in a copy of its descriptor, which Go's own poller does not watch.
	c := &conn{owner: w, endpoint: endpoint, socket: socket{Conn: blocking}, watching: true}
	if c.stream = &c.socket; w.cluster.trusted != nil {
		host, _, _ := net.SplitHostPort(endpoint)
		c.stream = tls.Client(&c.socket, &tls.Config{RootCAs: w.cluster.trusted, ServerName: host, NextProtos: []string{"h2"}})
	}
	if err := blocking.SetDeadline(time.Now().Add(connectTimeout)); err != nil {
		return nil, err
	}
	if err := c.greet(watched); err != nil {
		return nil, err
	}
	return c, c.socket.detach()
}

func (c *conn) greet(watched string) error {
	call := c.owner.appendCall([]byte(preface), api.Log_WatchNode_FullMethodName)
	if _, err := c.stream.Write(appendMessage(call, &api.WatchNodeRequest{Node: watched})); err != nil {
		return err
	}
	head := make([]byte, len(preface)+headerBytes)
	if _, err := io.ReadFull(c.stream, head); err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(head[len(preface)+1:])
	if string(head[:len(preface)]) != preface || head[len(preface)] != kindMessage || size > api.MaxMessageBytes {
		return fmt.Errorf("%s answered a watch with %q", c.endpoint, head)
	}
	payload, response := make([]byte, size), new(api.WatchNodeResponse)
	_, err := io.ReadFull(c.stream, payload)
	if err := cmp.Or(err, proto.Unmarshal(payload, response)); err != nil {
		return err
	}
	c.node, c.serving, c.lost = response.Node, response.Serving, response.Leave
	c.owner.cluster.hear(response)
	return nil
}

// receive reads the socket once, and gives each whole frame to a function.
func (c *conn) receive(scratch []byte, handle func(c *conn, kind byte, payload []byte) error) error {
	c.socket.mayRead = true
	for !c.left {
		n, err := c.stream.Read(scratch)
		data := scratch[:n]
		if len(c.unparsed) > 0 {
			data = append(c.unparsed, data...)
		}
		for kind, payload, rest := cutFrame(data); kind != 0 && !c.left; kind, payload, rest = cutFrame(data) {
			if err := handle(c, kind, payload); err != nil {
				return err
			}
			data = rest
		}
		c.unparsed = append(c.unparsed[:0], data...)
		if errors.Is(err, unix.EAGAIN) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

// A socket blocks until it is detached from its Conn, and never after that.
type socket struct {
	net.Conn
	fd int
	// mayRead allows one system call. The poller comes back if that has left anything.
	mayRead bool
	// unsent is what the kernel had no room for. TLS cannot go on after a write that has failed.
	unsent []byte
}

func (s *socket) detach() error {
	raw, err := s.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	s.Conn = nil
	controlErr := raw.Control(func(fd uintptr) { s.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return cmp.Or(controlErr, err)
}

func (s *socket) Read(b []byte) (int, error) {
	if s.Conn != nil {
		return s.Conn.Read(b)
	} else if !s.mayRead {
		return 0, unix.EAGAIN
	}
	s.mayRead = false
	n, err := unix.Read(s.fd, b)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return max(n, 0), err
}

func (s *socket) Write(b []byte) (int, error) {
	if s.Conn != nil {
		return s.Conn.Write(b)
	}
	sent := 0
	if len(s.unsent) == 0 {
		sent = s.send(b)
	}
	s.unsent = append(s.unsent, b[sent:]...)
	return len(b), nil
}

func (s *socket) flush() {
	if len(s.unsent) > 0 {
		s.unsent = s.unsent[s.send(s.unsent):]
	}
}

// send returns how much the kernel took. If the connection has broken, a read says so.
func (s *socket) send(b []byte) int {
	n, _ := unix.Write(s.fd, b)
	return max(n, 0)
}

// SetWriteDeadline is called by TLS before it sends an alert.
func (s *socket) SetWriteDeadline(time.Time) error { return nil }
