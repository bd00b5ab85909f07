package mesh

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// A connection carries frames one way. It opens with the magic, which holds the
// wire format's version, and a frame whose head is a hello in JSON. A frame is
//
//	| parts (4) | length of each part (4 each) | head | blobs |
const (
	magic = "switchyard mesh 3\n"

	maxParts = 1 << 17
	// maxFrameBytes has room for the largest checkpoint of a deduplication table, which a standby fetches in one frame.
	maxFrameBytes = 160 << 20
	maxHelloBytes = 4 << 10
	// Smaller parts are cheaper to copy than to give an entry in a gathered write.
	minGathered = 4 << 10
)

type hello struct {
	Cluster string `json:"cluster"`
	From    string `json:"from"`
	To      string `json:"to"`
	// Address is where the caller listens, for a receiver that has not heard of it.
	Address string `json:"address"`
	Epoch   epoch  `json:"epoch"`
	// Supports is [Config.Supports] of the caller.
	Supports uint32 `json:"supports,omitempty"`
}

func writeHello(w io.Writer, h hello) error {
	head, _ := json.Marshal(h)
	e := encoder{scratch: []byte(magic)}
	e.add(rpc.Frame{Head: head})
	return e.flush(w)
}

func readHello(r *bufio.Reader) (h hello, err error) {
	got := make([]byte, len(magic))
	if _, err := io.ReadFull(r, got); err != nil {
		return h, err
	}
	if string(got) != magic {
		return h, fmt.Errorf("it began with %q, not %q", got, magic)
	}
	f, err := readFrame(r, maxHelloBytes)
	if err != nil {
		return h, err
	}
	return h, json.Unmarshal(f.Head, &h)
}

var errTooLarge = errors.New("frame is over the limit")

// readFrame returns a frame whose parts share one pooled buffer.
func readFrame(r *bufio.Reader, limit int) (rpc.Frame, error) {
	count, err := readLength(r)
	if err != nil {
		return rpc.Frame{}, err
	}
	if count == 0 || count > min(maxParts, limit) {
		return rpc.Frame{}, errTooLarge
	}
	lengths, total := make([]int, count), 0
	for i := range lengths {
		if lengths[i], err = readLength(r); err != nil {
			return rpc.Frame{}, err
		}
		total += lengths[i]
		if total > limit {
			return rpc.Frame{}, errTooLarge
		}
	}
	b := buffer.Get(total)
	rest := b.B
	if _, err := io.ReadFull(r, rest); err != nil {
		return rpc.Frame{}, err
	}
	parts := make([][]byte, count)
	for i, n := range lengths {
		parts[i], rest = rest[:n:n], rest[n:]
	}
	return rpc.Frame{Head: parts[0], Blobs: parts[1:], Refs: b.Refs()}, nil
}

func readLength(r *bufio.Reader) (int, error) {
	b, err := r.Peek(4)
	if err != nil {
		return 0, err
	}
	n := binary.LittleEndian.Uint32(b)
	_, err = r.Discard(4)
	return int(n), err
}

// An encoder gathers frames into one write.
type encoder struct {
	parts   net.Buffers
	scratch []byte      // the small parts
	mark    int         // how much of scratch is in parts
	held    buffer.Refs // until the parts are written
}

func (e *encoder) add(f rpc.Frame) {
	e.scratch = binary.LittleEndian.AppendUint32(e.scratch, uint32(1+len(f.Blobs)))
	e.scratch = binary.LittleEndian.AppendUint32(e.scratch, uint32(len(f.Head)))
	for _, blob := range f.Blobs {
		e.scratch = binary.LittleEndian.AppendUint32(e.scratch, uint32(len(blob)))
	}
	e.scratch = append(e.scratch, f.Head...)
	for _, blob := range f.Blobs {
		if len(blob) < minGathered {
			e.scratch = append(e.scratch, blob...)
		} else {
			e.parts, e.mark = append(e.parts, e.scratch[e.mark:], blob), len(e.scratch)
		}
	}
}

func (e *encoder) flush(w io.Writer) error {
	e.parts = append(e.parts, e.scratch[e.mark:])
	parts := e.parts
	_, err := parts.WriteTo(w)
	clear(e.parts)
	e.held.Release()
	clear(e.held)
	e.held = e.held[:0]
	e.parts, e.scratch, e.mark = e.parts[:0], e.scratch[:0], 0
	return err
}

func frameSize(f rpc.Frame) int {
	size := len(f.Head) + 64
	for _, blob := range f.Blobs {
		size += len(blob)
	}
	return size
}
