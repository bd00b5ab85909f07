package main

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// sectors returns sound sectors for a position, which hold zeros but for a counter every so many bytes.
func sectors(size, at, every int) []byte {
	data := make([]byte, size)
	for i, n := 7, byte(0); i/sectorData*sectorSize+i%sectorData < size; i, n = i+every, n+1 {
		data[i/sectorData*sectorSize+i%sectorData] = n
	}
	for i := 0; i+sectorSize <= size; i += sectorSize {
		le.PutUint32(data[i+sectorData:], sectorCRC(data[i:], int64(at+i)))
	}
	return data
}

func TestAFileReadsAsPlainMemoryDoes(t *testing.T) {
	const span, most = 4 << 20, 600 << 10
	var (
		file   contents
		model  []byte
		random = rand.New(rand.NewPCG(1, 2))
	)
	resize := func(size int) { model = append(model, make([]byte, max(0, size-len(model)))...)[:size] }
	for round := range 3000 {
		unit := []int{1, 512, 4096, 4096}[random.IntN(4)]
		draw := func(n int) int { return random.IntN(n) / unit * unit }
		at := draw(span)
		data := sectors(unit+draw(most), at, []int{stride, stride, 1, 1 + random.IntN(900)}[random.IntN(4)])
		for range random.IntN(4) {
			data[random.IntN(len(data))] ^= byte(random.Uint32())
		}
		clear(data[min(len(data), draw(2*most)):])
		file.write(data, int64(at))
		resize(max(len(model), at+len(data)))
		copy(model[at:], data)
		if random.IntN(40) == 0 {
			resize(draw(span))
			file.truncate(int64(len(model)))
		}
		at, buf := draw(span), bytes.Repeat([]byte{0xdb}, draw(most))
		if !bytes.Equal(file.read(buf, int64(at)), model[min(at, len(model)):min(at+len(buf), len(model))]) {
			t.Fatalf("round %d: the %d bytes at %d differ", round, len(buf), at)
		}
	}
}

func TestNumberedEntriesTakeAlmostNoRoom(t *testing.T) {
	if size := len(encode(sectors(maxChunk, 4096, stride), 4096)); size > 32 {
		t.Fatalf("a chunk takes %d bytes", size)
	}
}
