package mesh

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
)

// A connection carries frames one way. It opens with the magic, which holds the
// wire format's version, and a frame whose head is a hello in JSON. A frame is
//
//	| parts (4) | length of each part (4 each) | head | blobs |
//
// Each frame has a stamp with its checksums: see checksum.go.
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
	// Stamped is set unless the caller is an earlier build, which sends no stamps.
	Stamped bool `json:"stamped,omitempty"`
}

func writeHello(w io.Writer, h hello) error {
	head, _ := json.Marshal(h)
	b := append(le.AppendUint32(le.AppendUint32([]byte(magic), 1), uint32(len(head))), head...)
	if h.Stamped {
		b = stampOf(head).appendTo(b)
	}
	_, err := w.Write(b)
	return err
}

func readHello(r *bufio.Reader) (h hello, err error) {
	got := make([]byte, len(magic))
	if _, err := io.ReadFull(r, got); err != nil {
		return h, err
	}
	if string(got) != magic {
		return h, fmt.Errorf("it began with %q, not %q", got, magic)
	}
	f, err := readFrame(r, maxHelloBytes, nil)
	if err != nil {
		return h, err
	}
	if err := json.Unmarshal(f.Head, &h); err != nil || !h.Stamped {
		return h, err
	}
	s, err := readStamp(r)
	if err == nil && s != stampOf(f.Head) {
		err = errChanged
	}
	return h, err
}

// next reads the next frame that the caller has sent.
func (h *hello) next(r *bufio.Reader) (rpc.Frame, error) {
	if !h.Stamped {
		return readFrame(r, maxFrameBytes, nil)
	}
	s, err := readStamp(r)
	if err != nil {
		return rpc.Frame{}, err
	}
	return readFrame(r, maxFrameBytes, &s)
}

var errTooLarge = errors.New("frame is over the limit")

// readFrame returns a frame whose parts share one pooled buffer. It must fit its stamp, if it has one.
func readFrame(r *bufio.Reader, limit int, s *stamp) (rpc.Frame, error) {
	count, err := readLength(r, new(uint32))
	if err != nil {
		return rpc.Frame{}, err
	}
	if s != nil && count != int(s.parts) {
		return rpc.Frame{}, errChanged
	}
	if count == 0 || count > min(maxParts, limit) {
		return rpc.Frame{}, errTooLarge
	}
	lengths, total, sum := make([]int, 0, 256), 0, uint32(0) // This much stays on the stack.
	for range count {
		n, err := readLength(r, &sum)
		if err != nil {
			return rpc.Frame{}, err
		}
		lengths, total = append(lengths, n), total+n
	}
	if s != nil && sum != s.lengths {
		return rpc.Frame{}, errChanged
	}
	if total > limit {
		return rpc.Frame{}, errTooLarge
	}
	b := buffer.Get(total)
	rest := b.B
	if _, err := io.ReadFull(r, rest); err != nil {
		return rpc.Frame{}, err
	}
	if s != nil && crc32.Checksum(rest, castagnoli) != s.contents {
		return rpc.Frame{}, errChanged
	}
	f := rpc.Frame{Head: rest[:lengths[0]:lengths[0]], Blobs: make([][]byte, count-1), Refs: b.Refs()}
	rest = rest[lengths[0]:]
	for i, n := range lengths[1:] {
		f.Blobs[i], rest = rest[:n:n], rest[n:]
	}
	return f, nil
}

// readLength also adds the length's bytes to a checksum.
func readLength(r *bufio.Reader, sum *uint32) (int, error) {
	b, err := r.Peek(4)
	if err != nil {
		return 0, err
	}
	n := le.Uint32(b)
	*sum = crc32.Update(*sum, castagnoli, b)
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
