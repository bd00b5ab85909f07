package bench

import (
	"crypto/aes"
	"crypto/cipher"
	cryptorand "crypto/rand"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/api"
)

// An entry says where it came from, so a reader can check it without a copy:
//
//	| checksum 4 | load 8 | writer 4 | sequence 8 | due 8 | random bytes, or lines ... |
const headerBytes = 32

type header struct {
	load     uint64 // tells this load's entries from any other's
	writer   uint32
	sequence uint64
	due      time.Duration // since the load began
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (h header) stamp(entry []byte) {
	binary.LittleEndian.PutUint64(entry[4:], h.load)
	binary.LittleEndian.PutUint32(entry[12:], h.writer)
	binary.LittleEndian.PutUint64(entry[16:], h.sequence)
	binary.LittleEndian.PutUint64(entry[24:], uint64(h.due))
	binary.LittleEndian.PutUint32(entry, crc32.Checksum(entry[4:], castagnoli))
}

// parseHeader returns the zero header for an entry too short to have one.
func parseHeader(entry []byte) header {
	if len(entry) < headerBytes {
		return header{}
	}
	return header{
		load:     binary.LittleEndian.Uint64(entry[4:]),
		writer:   binary.LittleEndian.Uint32(entry[12:]),
		sequence: binary.LittleEndian.Uint64(entry[16:]),
		due:      time.Duration(binary.LittleEndian.Uint64(entry[24:])),
	}
}

func intact(entry []byte) bool {
	return binary.LittleEndian.Uint32(entry) == crc32.Checksum(entry[4:], castagnoli)
}

// A source makes entries that no compressor or deduplicator can shrink. It uses
// a cipher because the processor makes that the fastest generator there is.
type source struct {
	size   int
	mixed  bool
	random cipher.Stream
	// With lines, it makes its entries of those instead.
	lines   *Lines
	oneLine bool
	scratch [1][]byte
	tag     [1]uint64
}

func newSource(size int, mixed bool) *source {
	seed := make([]byte, 2*aes.BlockSize)
	cryptorand.Read(seed)
	block, err := aes.NewCipher(seed[:aes.BlockSize])
	if err != nil {
		panic(err) // the key's size is right
	}
	return &source{size: size, mixed: mixed, random: cipher.NewCTR(block, seed[aes.BlockSize:])}
}

func (c *Config) newSource() *source {
	s := newSource(c.Size, c.Mixed)
	s.lines, s.oneLine = c.Data, c.oneLine
	return s
}

// next returns a batch of one entry without its header, which is valid until the next call.
func (s *source) next() [][]byte {
	if s.oneLine {
		s.scratch[0] = append(slices.Grow(s.scratch[0][:0], headerBytes)[:headerBytes], s.lines.draw()...)
		return s.scratch[:]
	}
	size := s.nextSize()
	entry := slices.Grow(s.scratch[0][:0], size)[:size]
	if s.lines != nil {
		s.lines.fill(entry[headerBytes:])
	} else {
		s.random.XORKeyStream(entry, entry)
	}
	s.scratch[0] = entry
	return s.scratch[:]
}

// nextSize draws mixed sizes from a log-normal, and one in 2,000 from the six
// doublings below the limit, which a log-normal would never reach.
func (s *source) nextSize() int {
	if !s.mixed {
		return s.size
	}
	size := float64(s.size) * math.Exp(rand.NormFloat64())
	if rand.N(2000) == 0 {
		size = api.MaxBatchBytes * math.Exp2(0.25-6*rand.Float64())
	}
	return min(max(int(size), headerBytes), api.MaxBatchBytes)
}
