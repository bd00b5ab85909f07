package batch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFillersJoinTheEndsOfTheirHole(t *testing.T) {
	records := []Record{{Count: 1, Entries: PackEntries([][]byte{[]byte("entry")})}}
	originals := []Batch{Checkpoint(1, Boundary{Position: 10}, time.Unix(1, 0), []byte("description"), nil, false)}
	for i := range 4 {
		originals = append(originals, Encode(1, originals[i].End(), time.Unix(int64(2+i), 0), records))
	}
	hole := Hole{originals[0].Start(), originals[3].End()}
	at := hole.From
	for offset := range hole.To.Offset {
		filler, err := Check(hole.Filler(1, offset, []byte("description")), 1, offset)
		require.NoError(t, err)
		require.Equal(t, at, filler.Start())
		require.Equal(t, offset == 0, len(filler.Description()) > 0)
		require.True(t, originals[offset+1].Follows(filler), "an old copy may be read beside the new")
		header, _ := Header(filler)
		require.Equal(t, hole.To.Position, header.End().Position)
		at = filler.End()
	}
	require.Equal(t, originals[4].Start(), at)
	require.False(t, originals[4].Follows(originals[2]))
}
