// Package summed gives checksums to a connection without TLS whose messages are not ours to change.
//
// etcd's members send each other batches and metadata, and acknowledge whatever arrives. TCP's checksum
// misses some damage, so the bytes travel in records, as they would under TLS:
//
//	| length (2) | its complement (2) | CRC32C of the bytes (4) | bytes |
//
// The caller first sends an offer, which has the form of an HTTP request. A member of an earlier release
// answers with an error, and the caller then connects again without checksums.
package summed

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net"
	"slices"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
)

const (
	offer  = "GET /switchyard-summed-1 HTTP/1.0\r\n\r\n"
	accept = "switchyard summed 1\n"

	headerSize = 8
	maxRecord  = 32 << 10
	// maxWrite is the most that is copied for one system call.
	maxWrite = 8 * maxRecord
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// ErrChanged fails every read from a damaged record on.
	ErrChanged = errors.New("bytes have changed on their way: check the network, and the memory of both machines")
)

// Dial makes a connection that has checksums if the other end is a [Listener].
func Dial(ctx context.Context, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	raw, err := connect(ctx)
	if err != nil {
		return nil, err
	}
	c := newConn(raw)
	inTime := context.AfterFunc(ctx, func() { raw.Close() })
	if _, err = io.WriteString(raw, offer); err == nil {
		c.summed, err = c.takes(accept)
	}
	if !inTime() {
		err = ctx.Err()
	}
	if err == nil && c.summed {
		return c, nil
	}
	if raw.Close(); err != nil {
		return nil, err
	}
	return connect(ctx)
}

// Listener serves callers with and without checksums. A server must read from a connection before it writes.
func Listener(l net.Listener) net.Listener { return listener{l} }

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := newConn(raw)
	c.undecided = true
	return c, nil
}

// A conn only peeks at a record until it is whole, so a read that has timed out can be repeated.
type conn struct {
	net.Conn
	in                *bufio.Reader
	undecided, summed bool
	// checked is how many of the buffered bytes are left of a record that fits its checksum.
	checked int
}

func newConn(raw net.Conn) *conn {
	return &conn{Conn: raw, in: bufio.NewReaderSize(raw, headerSize+maxRecord)}
}

// takes consumes the next bytes if they are some text. It waits for no more once one differs.
func (c *conn) takes(text string) (bool, error) {
	for i := range len(text) {
		if start, err := c.in.Peek(i + 1); err != nil || start[i] != text[i] {
			return false, err
		}
	}
	_, err := c.in.Discard(len(text))
	return true, err
}

func (c *conn) Read(p []byte) (n int, err error) {
	if c.undecided {
		if c.summed, err = c.takes(offer); c.summed {
			_, err = io.WriteString(c.Conn, accept)
		}
		if err != nil {
			return 0, err
		}
		c.undecided = false
	}
	if !c.summed {
		return c.in.Read(p)
	}
	if c.checked == 0 {
		if c.checked, err = c.checkRecord(); err != nil {
			return 0, err
		}
	}
	n, err = c.in.Read(p[:min(len(p), c.checked)])
	c.checked -= n
	return n, err
}

// checkRecord consumes the next record's header, and returns the length of its bytes.
func (c *conn) checkRecord() (int, error) {
	record, err := c.in.Peek(headerSize)
	if err != nil {
		return 0, err
	}
	length := le.Uint16(record)
	if length != ^le.Uint16(record[2:]) || length == 0 || length > maxRecord {
		return 0, ErrChanged
	}
	if record, err = c.in.Peek(headerSize + int(length)); err != nil {
		return 0, err
	}
	if le.Uint32(record[4:]) != crc32.Checksum(record[headerSize:], castagnoli) {
		return 0, ErrChanged
	}
	_, err = c.in.Discard(headerSize)
	return int(length), err
}

func (c *conn) Write(p []byte) (written int, _ error) {
	if !c.summed {
		return c.Conn.Write(p)
	}
	records := buffer.Get(min(len(p), maxWrite) + maxWrite/maxRecord*headerSize)
	defer records.Release()
	for part := range slices.Chunk(p, maxWrite) {
		b := records.B[:0]
		for bytes := range slices.Chunk(part, maxRecord) {
			b = le.AppendUint16(le.AppendUint16(b, uint16(len(bytes))), ^uint16(len(bytes)))
			b = append(le.AppendUint32(b, crc32.Checksum(bytes, castagnoli)), bytes...)
		}
		if _, err := c.Conn.Write(b); err != nil {
			c.Close() // Part of a record may have gone.
			return written, err
		}
		written += len(part)
	}
	return written, nil
}
