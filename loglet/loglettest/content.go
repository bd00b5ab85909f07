package loglettest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A content gives the batch that belongs at each offset of a segment.
type content func(loglet.Offset) []byte

// sized returns a new content of noise, whose batches take the sizes in turn.
func sized(sizes ...int) content {
	identity := rand.Uint64()
	return func(offset loglet.Offset) []byte {
		var seed [32]byte
		binary.LittleEndian.PutUint64(seed[:], identity)
		binary.LittleEndian.PutUint64(seed[8:], uint64(offset))
		batch := make([]byte, sizes[int(offset)%len(sizes)])
		_, _ = rand.NewChaCha8(seed).Read(batch)
		return batch
	}
}

func small() content { return sized(100, 1, 700, 4096, 17, 1000, 33) }

func largest() content { return sized(loglet.MaxBatch, loglet.MaxBatch, 1, loglet.MaxBatch, 600<<10) }

// source hands out data in pages of uneven length, and waits before each as a real one would.
func (c *testCase) source(data content, length loglet.Offset) loglet.Source {
	return func(t *loop.Task, from, to loglet.Offset) ([][]byte, error) {
		if from >= to || to > length {
			c.errorf("Fill asked its source for [%d, %d) of %d batches", from, to, length)
			return nil, errors.New("no such batches")
		}
		t.Sleep(0)
		var batches [][]byte
		for offset := from; offset < min(to, from+3+from*7%200); offset++ {
			batches = append(batches, data(offset))
		}
		return batches, nil
	}
}

// read makes one successful Read, checks all that it promises, and returns how
// many batches came.
func (c *testCase) read(n Node, p loglet.Placement, data content, from, to loglet.Offset, limit int) loglet.Offset {
	var batches [][]byte
	c.must(n, "Read", func(t *loop.Task) (err error) {
		batches, err = n.Store.Read(t, p, loglet.Range{From: from, To: to, Limit: limit})
		return err
	})
	count := loglet.Offset(len(batches))
	if count == 0 || from+count > to {
		c.fatalf("Read of [%d, %d) returned %d batches", from, to, count)
	}
	size := 0
	for i, batch := range batches {
		if i > 0 && size >= limit {
			c.fatalf("Read went on after %d bytes, with a limit of %d", size, limit)
		}
		if offset := from + loglet.Offset(i); !bytes.Equal(batch, data(offset)) {
			c.fatalf("Read returned the wrong batch at offset %d", offset)
		}
		size += len(batch)
	}
	return count
}

// expect checks that every node reads data from p, up to length.
func (c *testCase) expect(p loglet.Placement, data content, length loglet.Offset) {
	c.onEach(func(_ int, n Node) { c.expectOn(n, p, data, length) })
}

func (c *testCase) expectOn(n Node, p loglet.Placement, data content, length loglet.Offset) {
	for from := loglet.Offset(0); from < length; {
		from += c.read(n, p, data, from, length, 1<<20)
	}
}

// expectEveryCopy checks that each member alone is enough to read from. The members
// of a composed placement hold only parts, so there it checks the whole.
func (c *testCase) expectEveryCopy(p loglet.Placement, data content, length loglet.Offset) {
	c.expect(p, data, length)
	if len(p.Children) > 0 {
		return
	}
	for _, only := range p.Members {
		c.expectOn(c.away, p.Filter(func(m loglet.Member) bool { return m == only }), data, length)
	}
}

// expectGone checks that no node reads anything from p.
func (c *testCase) expectGone(p loglet.Placement) {
	c.onEach(func(_ int, n Node) {
		err := c.try(n, "Read", func(t *loop.Task) error {
			_, err := n.Store.Read(t, p, loglet.Range{To: 1, Limit: 1})
			return err
		})
		if err == nil {
			c.errorf("Read succeeded after Delete")
		}
	})
}
