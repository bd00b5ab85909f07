package framing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFramesAreFollowedHoweverTheyAreCut(t *testing.T) {
	stream := slices.Concat(
		make([]byte, prefaceBytes),
		[]byte{0, 0, 0, Headers, EndStream, 0x80, 0, 0, 3},
		[]byte{0, 1, 0, continuation, endHeaders, 0, 0, 0, 3}, make([]byte, 256),
		[]byte{0, 0, 8, Ping, Ack, 0, 0, 0, 0}, []byte{7: 2},
	)
	for size := 1; size <= len(stream); size++ {
		f, seen, between := FromClient(), []Frame(nil), []bool(nil)
		for piece := range slices.Chunk(stream, size) {
			f.Follow(piece, func(frame Frame) { seen, between = append(seen, frame), append(between, f.Between()) })
		}
		require.Equal(t, []Frame{{Headers, EndStream, 3, 0}, {continuation, endHeaders, 3, 0}, {Ping, Ack, 0, 2}}, seen)
		require.Equal(t, []bool{false, true, true}, between)
	}
}
