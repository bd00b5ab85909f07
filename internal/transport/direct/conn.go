// Package direct carries gRPC calls over a connection that has one call at a time.
//
// HTTP/2 lets many calls share a connection, and so needs a goroutine to read it
// and another to write it. Each message is then handed between threads four
// times, which takes longer than a disk's sync. On a direct connection the caller and the
// handler use the socket themselves, TCP does the flow control, and to cancel is
// to hang up. The port, the handshake, the messages and the handlers are gRPC's.
//
// docs/direct-transport.md specifies it for other clients. Both ends first send the preface. After it come frames:
//
//	| kind (1) | length (4) | payload |
//
// A client sends a call, its messages, and for a stream of them an end. A server
// sends its messages and a status. The connection then takes another call, unless the
// call was an append stream. The server may serve a stream without a goroutine: see [PolledConn].
package direct

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/tcp"
)

// preface holds the format's version. It is as long as HTTP/2's, so a server that
// knows only that has read all that was sent when it hangs up.
const preface = "switchyard direct 1\r\n\r\n\n"

const (
	// The method's name, and then a key and a value for each header, with a zero byte between any two.
	kindCall = iota + 1
	kindMessage
	kindEnd
	// A google.rpc.Status.
	kindStatus

	headerSize   = 5
	maxCallBytes = 16 << 10
	// readBuffer lets a small message be read with one system call. There is one for each connection.
	readBuffer = 2 << 10
	// firstCredit is the most memory that a new connection is given on a header's word.
	firstCredit = 16 << 10
	// A smaller write is cheaper to copy together than to gather.
	minGathered = 16 << 10
)

// Carries reports whether a method goes by the direct transport: those that are worth it, and those that a client sends ahead
// of them. A named writer begins with an Append, and would otherwise keep a gRPC connection as well.
func Carries(method string) bool {
	switch method {
	case api.Log_AppendStream_FullMethodName, api.Log_Read_FullMethodName, api.Log_Tail_FullMethodName, api.Log_Import_FullMethodName,
		api.Log_Append_FullMethodName, api.Log_WatchNode_FullMethodName, grpc_health_v1.Health_Check_FullMethodName:
		return true
	}
	return false
}

// reusable reports whether a connection takes another call after one that has succeeded.
func reusable(method string) bool {
	return method != api.Log_AppendStream_FullMethodName && method != api.Log_Import_FullMethodName
}

var errTooLarge = errors.New("a frame is over the limit")

func tooLarge(limit int) error {
	return api.Errorf(api.Error_TOO_LARGE, "%v of %d bytes", errTooLarge, limit)
}

func notAMessage(kind byte) error {
	return api.Errorf(api.Error_INVALID, "a frame of kind %d is not a message", kind)
}

func parseHeader(header []byte) (kind byte, size int) {
	return header[0], int(min(binary.LittleEndian.Uint32(header[1:]), math.MaxInt32))
}

func putHeader(header []byte, kind byte, size int) {
	header[0] = kind
	binary.LittleEndian.PutUint32(header[1:], uint32(size))
}

// A framedConn is either end of a connection. One goroutine may read while another writes.
type framedConn struct {
	conn   net.Conn // perhaps through TLS
	codec  encoding.CodecV2
	in     *bufio.Reader
	stamps *stamping
	// credit is the most memory that a header alone is given. It grows by what has been received.
	credit int
	// reserve is [Guards.Reserve], if there is one.
	reserve func(bytes int)
	// beneath is set at a server's end of a connection with TLS.
	beneath *link
	// quick is for the large messages of such a connection.
	quick net.Conn
}

func newFramedConn(conn net.Conn, codec encoding.CodecV2, stamps *stamping) framedConn {
	return framedConn{conn: conn, codec: codec, stamps: stamps, in: bufio.NewReaderSize(conn, readBuffer), credit: firstCredit}
}

// readPreface reports whether the other end began as a direct connection does.
func (l *framedConn) readPreface() (bool, error) {
	for i := range len(preface) {
		if b, err := l.in.ReadByte(); err != nil || b != preface[i] {
			return false, err
		}
	}
	return true, nil
}

// read returns the next frame, without any stamp. Its payload is from pool, if there is one.
func (l *framedConn) read(limit int, pool mem.BufferPool) (kind byte, payload mem.Buffer, err error) {
	header, err := l.in.Peek(headerSize)
	if err != nil {
		return 0, nil, err
	}
	kind, size := parseHeader(header)
	if size > limit {
		return 0, nil, fmt.Errorf("%w of %d bytes", errTooLarge, limit)
	}
	_, _ = l.in.Discard(headerSize) // They are in the buffer.
	stamp := make([]byte, 0, stampSize)
	if size >= stampSize {
		start, err := l.in.Peek(stampSize)
		if err != nil {
			return 0, nil, err
		} else if isStamped(start) {
			stamp, size = append(stamp, start...), size-stampSize
			_, _ = l.in.Discard(stampSize)
		}
	}
	if pool == nil || mem.IsBelowBufferPoolingThreshold(size) {
		payload, err = l.readOnCredit(size)
	} else {
		payload = mem.NewBuffer(pool.Get(size), pool)
		_, err = io.ReadFull(l.in, payload.ReadOnlyData())
	}
	if err == nil {
		err = l.stamps.check(kind, stamp, payload.ReadOnlyData())
	}
	return kind, payload, err
}

// readOnCredit takes memory only as fast as bytes arrive, so a caller cannot hold much
// by sending little. A busy connection soon has the credit to read every message in place.
func (l *framedConn) readOnCredit(size int) (payload mem.SliceBuffer, err error) {
	reserve := l.reserve
	if reserve == nil || size <= firstCredit {
		reserve = func(int) {}
	}
	defer reserve(0)
	for len(payload) < size && err == nil {
		length := min(size, len(payload)+l.credit)
		reserve(length)
		grown := make(mem.SliceBuffer, length)
		var n int
		n, err = io.ReadFull(l.in, grown[copy(grown, payload):])
		payload, l.credit = grown, min(l.credit+n, api.MaxMessageBytes)
	}
	return payload, err
}

func (l *framedConn) decode(payload mem.Buffer, message any) error {
	defer payload.Free()
	return l.codec.Unmarshal(mem.BufferSlice{payload}, message)
}

// frames gathers what is to be written at once.
type frames mem.BufferSlice

func (f frames) add(kind byte, payload ...mem.Buffer) frames {
	header := make([]byte, headerSize)
	putHeader(header, kind, mem.BufferSlice(payload).Len())
	return append(append(f, mem.SliceBuffer(header)), payload...)
}

func (l *framedConn) encode(f frames, message any) (frames, error) {
	payload, err := l.codec.Marshal(message)
	if err == nil && payload.Len() > api.MaxMessageBytes {
		payload.Free()
		err = errTooLarge
	}
	if err != nil {
		return f, err
	}
	return l.stamps.add(f, kindMessage, payload...), nil
}

// write sends frames, and frees them.
func (l *framedConn) write(f frames) error {
	pieces := mem.BufferSlice(f)
	defer pieces.Free()
	if _, gathers := l.conn.(*net.TCPConn); gathers && pieces.Len() >= minGathered {
		buffers := make(net.Buffers, len(pieces))
		for i, piece := range pieces {
			buffers[i] = piece.ReadOnlyData()
		}
		_, err := buffers.WriteTo(l.conn)
		return err
	}
	if l.beneath != nil && pieces.Len() >= minGathered {
		if l.quick == nil {
			l.quick = tcp.Raw(l.beneath.raw)
		}
		return l.beneath.writeCorked(l.quick, pieces)
	}
	whole := Buffers.Get(pieces.Len())
	defer Buffers.Put(whole)
	pieces.CopyTo(*whole)
	_, err := l.conn.Write(*whole)
	return err
}
