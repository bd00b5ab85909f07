package mesh

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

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
	e := encoder{copied: []byte(magic)}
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
	lengths, total := make([]int, 0, 256), 0 // This much stays on the stack.
	for range count {
		n, err := readLength(r)
		if err != nil {
			return rpc.Frame{}, err
		}
		lengths, total = append(lengths, n), total+n
		if total > limit {
			return rpc.Frame{}, errTooLarge
		}
	}
	b := buffer.Get(total)
	rest := b.B
	if _, err := io.ReadFull(r, rest); err != nil {
		return rpc.Frame{}, err
	}
	f := rpc.Frame{Head: rest[:lengths[0]:lengths[0]], Blobs: make([][]byte, count-1), Refs: b.Refs()}
	rest = rest[lengths[0]:]
	for i, n := range lengths[1:] {
		f.Blobs[i], rest = rest[:n:n], rest[n:]
	}
	return f, nil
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

func frameSize(f rpc.Frame) int {
	size := len(f.Head) + 64
	for _, blob := range f.Blobs {
		size += len(blob)
	}
	return size
}
