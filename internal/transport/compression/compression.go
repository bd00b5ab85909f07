// Package compression makes and opens the zstd frames in which a batch's entries are stored and sent to readers.
// Its functions may be called from any goroutine. They take up to milliseconds, so a node calls them off its loop.
package compression

import (
	"fmt"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/switchyard-log/switchyard/loglet"
)

// MaxPlain is the most that a frame holds.
const MaxPlain = loglet.MaxBatch

// maxEncoders bounds how many frames are made at once. Each encoder keeps about 2 MiB, and takes 200 to 400 MB a second.
const maxEncoders = 8

var encoder = sync.OnceValue(func() *zstd.Encoder {
	return must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true),
		zstd.WithEncoderConcurrency(min(runtime.GOMAXPROCS(0), maxEncoders))))
})

var decoder = sync.OnceValue(func() *zstd.Decoder {
	return must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxMemory(2*MaxPlain)))
})

func must[T any](v T, err error) T {
	if err != nil {
		panic(err) // The options are constants.
	}
	return v
}

// Append adds to b one frame, which has a checksum of the plain bytes.
func Append(b, plain []byte) []byte { return encoder().EncodeAll(plain, b) }

// Bound is the most that [Append] adds for so many plain bytes.
func Bound(plain int) int { return encoder().MaxEncodedSize(plain) }

// Slack is the spare capacity with which [Expand] is fastest. It may overwrite those bytes.
const Slack = 16

// Expand fills plain from a frame. It fails unless the frame is intact and has exactly that many bytes, and takes no memory for more.
func Expand(plain, frame []byte) error {
	got, err := decoder().DecodeAll(frame, plain[:0:min(cap(plain), len(plain)+Slack)])
	if err != nil {
		return fmt.Errorf("compressed entries are damaged: %w", err)
	} else if len(got) != len(plain) {
		return fmt.Errorf("compressed entries are damaged: they have %d bytes instead of %d", len(got), len(plain))
	}
	copy(plain, got) // They are nearly always the same memory, and then this costs nothing.
	return nil
}
