// Package ping lets a gRPC server find out whether a caller still waits.
//
// A request may have been held up for any length of time, and the news that its caller has given up may be held up
// behind it. An HTTP/2 ping settles that: its answer follows all that the caller has sent before. gRPC has
// no way to send one, so this package puts it between gRPC's own frames.
package ping

import (
	"context"
	"encoding/binary"
	"net"
	"sync"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/switchyard-log/switchyard/internal/transport/framing"
)

// Credentials returns a server's credentials, for connections on which [Caller] works.
func Credentials(handshake credentials.TransportCredentials) credentials.TransportCredentials {
	return pingable{handshake}
}

// Caller returns nil if a call had not been given up when it was asked. The call's
// connection must be TCP, and come from [Credentials] or [Listen]. Otherwise it goes by what the server has heard so far.
func Caller(call context.Context) error {
	if err := pingForwarded(call); err != nil {
		return err
	}
	if p, ok := peer.FromContext(call); ok {
		if found, ok := open.Load(p.Addr); ok {
			c, answered := found.(*conn), make(chan struct{})
			id := c.ping(answered)
			defer c.waiting.Delete(id)
			select {
			case <-answered:
			case <-call.Done():
			}
		}
	}
	return call.Err()
}

// open has the connections by the pointer to their remote address, which gRPC gives to their calls.
// Those of HTTP/1 go by the pointer to their local address, and by the name of a call that is being forwarded.
var open sync.Map

type pingable struct {
	credentials.TransportCredentials
}

func (p pingable) Clone() credentials.TransportCredentials { return p }

func (p pingable) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, auth, err := p.TransportCredentials.ServerHandshake(raw)
	remote, isTCP := raw.RemoteAddr().(*net.TCPAddr)
	if err != nil || !isTCP {
		return secured, auth, err
	}
	c := &conn{Conn: secured, remote: new(*remote), in: framing.FromClient(), lastID: firstID}
	open.Store(c.RemoteAddr(), c)
	return c, auth, nil
}

// firstID is beyond those of gRPC's own pings.
const firstID = 1 << 63

type conn struct {
	net.Conn
	remote *net.TCPAddr
	// waiting has a channel for each ping, by ID.
	waiting sync.Map

	in       framing.Follower
	answered []uint64 // in what was read last

	writing sync.Mutex
	out     framing.Follower
	lastID  uint64
	unsent  []byte
}

func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) Close() error {
	open.Delete(c.RemoteAddr())
	return c.Conn.Close()
}

// Read passes on the answers that it read last time. gRPC deals with each whole frame
// before it reads again, so it has now ended the calls that were given up before those.
func (c *conn) Read(p []byte) (int, error) {
	for _, id := range c.answered {
		if answered, ok := c.waiting.LoadAndDelete(id); ok {
			close(answered.(chan struct{}))
		}
	}
	n, err := c.Conn.Read(p)
	c.answered = nil
	c.in.Follow(p[:n], func(f framing.Frame) {
		if f.Kind == framing.Ping && f.Flags&framing.Ack != 0 {
			c.answered = append(c.answered, f.Payload)
		}
	})
	return n, err
}

func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	n, err := c.Conn.Write(p)
	c.out.Follow(p[:n], func(framing.Frame) {})
	c.sendPings()
	return n, err
}

func (c *conn) ping(answered chan struct{}) (id uint64) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.lastID++
	c.waiting.Store(c.lastID, answered)
	c.unsent = binary.BigEndian.AppendUint64(append(c.unsent, 0, 0, 8, framing.Ping, 0, 0, 0, 0, 0), c.lastID)
	c.sendPings()
	return c.lastID
}

func (c *conn) sendPings() {
	if len(c.unsent) > 0 && c.out.Between() {
		if _, err := c.Conn.Write(c.unsent); err != nil {
			c.Conn.Close()
		}
		c.unsent = nil
	}
}
