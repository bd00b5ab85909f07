package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
)

// packEvery is how many bytes a run appends before those that it stores are packed.
// With large entries each full segment wakes the writers, who fill the next, so a rare
// run stores tens of gigabytes. Packing changes no byte and no event.
const packEvery = 64 << 20

// appended takes note of a batch that is on its way to being stored.
func (w *world) appended(batch []byte) {
	if w.unpacked += len(batch); w.unpacked < packEvery {
		return
	}
	w.unpacked = 0
	for _, m := range w.machines {
		m.fs.Pack(pack)
	}
}

// known is what nearly all stored bytes are cut from, and places finds any word of it.
var (
	known  = slices.Concat(checker.Filler, make([]byte, 4096))
	places = sync.OnceValue(func() map[uint64]int {
		places := map[uint64]int{}
		for at := len(known) - word; at >= 0; at-- {
			places[binary.LittleEndian.Uint64(known[at:])] = at
		}
		return places
	})
)

const word = 8

// pack returns a function that appends b to a slice, and holds only what known lacks.
// That is a series of: a length, so many bytes of b, and the start and length of a piece of known.
func pack(b []byte) (unpack func([]byte) []byte) {
	var packed []byte
	for places := places(); len(b) > 0; {
		own, at, n := 0, 0, 0
		for ; own < len(b); own++ {
			if own+word > len(b) {
				continue
			}
			if place, ok := places[binary.LittleEndian.Uint64(b[own:])]; ok {
				at, n = place, commonPrefix(b[own:], known[place:])
				break
			}
		}
		packed = append(binary.AppendUvarint(packed, uint64(own)), b[:own]...)
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(at)), uint64(n))
		b = b[own+n:]
	}
	return func(to []byte) []byte {
		rest := packed
		number := func() uint64 {
			n, size := binary.Uvarint(rest)
			rest = rest[size:]
			return n
		}
		for len(rest) > 0 {
			own := number()
			to, rest = append(to, rest[:own]...), rest[own:]
			at, n := number(), number()
			to = append(to, known[at:at+n]...)
		}
		return to
	}
}

func commonPrefix(a, b []byte) (n int) {
	for step := 512; step > 0; step /= 8 {
		for n+step <= min(len(a), len(b)) && bytes.Equal(a[n:n+step], b[n:n+step]) {
			n += step
		}
	}
	return n
}
