package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/switchyard-log/switchyard/blob"
)

// A snapshot is cut into frames, so that a state machine can restore from a stream
// and yet never see a damaged byte:
//
//	length (4 bytes) | CRC-32C (4) | data
//
// Each CRC continues the one before, which fixes the frames' order. An empty
// frame ends the snapshot.
const (
	frameHeader = 8
	frameData   = 1 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errDamaged = errors.New("the snapshot is damaged")
)

func frameCRC(previous uint32, frame []byte) uint32 {
	return crc32.Update(crc32.Update(previous, castagnoli, frame[:4]), castagnoli, frame[frameHeader:])
}

type frameWriter struct {
	to      io.Writer
	frame   []byte
	crc     uint32
	written int64
}

func newFrameWriter(to io.Writer) *frameWriter {
	return &frameWriter{to: to, frame: make([]byte, frameHeader, frameHeader+frameData)}
}

func (w *frameWriter) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		n := min(len(data)-written, cap(w.frame)-len(w.frame))
		w.frame = append(w.frame, data[written:written+n]...)
		written += n
		if len(w.frame) == cap(w.frame) {
			err = w.flush()
		}
	}
	w.written += int64(written)
	return written, err
}

func (w *frameWriter) flush() error {
	binary.LittleEndian.PutUint32(w.frame, uint32(len(w.frame)-frameHeader))
	w.crc = frameCRC(w.crc, w.frame)
	binary.LittleEndian.PutUint32(w.frame[4:], w.crc)
	_, err := w.to.Write(w.frame)
	w.frame = w.frame[:frameHeader]
	return err
}

func (w *frameWriter) Close() error {
	if len(w.frame) > frameHeader {
		if err := w.flush(); err != nil {
			return err
		}
	}
	return w.flush()
}

type frameReader struct {
	from   io.Reader
	buffer []byte
	unread []byte
	crc    uint32
	err    error
}

func newFrameReader(from io.Reader) *frameReader {
	return &frameReader{from: from, buffer: make([]byte, frameHeader+frameData)}
}

func (r *frameReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		r.unread, r.err = r.next()
	}
	if r.err != nil {
		return 0, r.err
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

func (r *frameReader) next() ([]byte, error) {
	if err := r.fill(r.buffer[:frameHeader]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(r.buffer)
	if length > frameData {
		return nil, errDamaged
	}
	frame := r.buffer[:frameHeader+length]
	if err := r.fill(frame[frameHeader:]); err != nil {
		return nil, err
	}
	r.crc = frameCRC(r.crc, frame)
	if r.crc != binary.LittleEndian.Uint32(frame[4:]) {
		return nil, errDamaged
	}
	if length == 0 {
		return nil, io.EOF
	}
	return frame[frameHeader:], nil
}

// fill never returns io.EOF, which a state machine could take for the snapshot's end.
// A transfer that breaks says nothing of the snapshot, so it is not damage.
func (r *frameReader) fill(p []byte) error {
	for len(p) > 0 {
		n, err := r.from.Read(p)
		switch p = p[n:]; {
		case err == nil || len(p) == 0:
		case err == io.EOF:
			return errDamaged
		case errors.Is(err, blob.ErrStalled):
			return err
		default:
			return fmt.Errorf("the transfer broke: %v", err) // It may wrap io.EOF.
		}
	}
	return nil
}
