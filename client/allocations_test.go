//go:build !race

package client

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"strings"
	"testing"
)

// serveBarely answers every call of a direct connection with an empty message, and every request of
// an append stream with position 0. Unlike a fake node it allocates nothing for an append.
func serveBarely(conn net.Conn) {
	defer conn.Close()
	const call, message, end, status = 1, 2, 3, 4
	var (
		in, frame = bufio.NewReader(conn), make([]byte, 4<<10)
		method    string
		empty     = []byte{message, 0, 0, 0, 0, status, 0, 0, 0, 0}
		outcome   = []byte{message, 2, 0, 0, 0, 0x0a, 0}
	)
	_, err := io.CopyN(conn, in, 24) // The preface is echoed.
	for err == nil {
		if _, err = io.ReadFull(in, frame[:5]); err != nil {
			return
		}
		kind, payload := frame[0], frame[:binary.LittleEndian.Uint32(frame[1:])]
		switch _, err = io.ReadFull(in, payload); {
		case kind == call:
			method = string(payload)
		case kind == end:
			_, err = conn.Write(empty[5:])
		case strings.HasSuffix(method, "AppendStream"):
			_, err = conn.Write(outcome)
		case strings.HasSuffix(method, "WatchNode"):
			_, err = conn.Write(empty[:5])
		default:
			_, err = conn.Write(empty)
		}
	}
}

func TestAnAppendAllocatesNothing(t *testing.T) {
	if onlyGRPC {
		t.Skip("gRPC allocates")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serveBarely(conn)
		}
	}()
	c, err := Dial([]string{listener.Addr().String()})
	must(t, err)
	defer c.Close()
	ctx, w, b := bounded(t), c.Log("log").NewWriter(), Batch{Entries: [][]byte{make([]byte, 1<<10)}}
	if n := testing.AllocsPerRun(1000, func() { _, err := w.Append(ctx, b); must(t, err) }); n > 0 {
		t.Errorf("an append makes %v allocations", n)
	}
}
