package batch

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var dataFile = flag.String("data", "", "a file whose lines fill the entries of BenchmarkCompress, in the place of random bytes")

// BenchmarkCompress gives the ratio of batches of entries of 1 KiB, and the time to compress and to expand one.
func BenchmarkCompress(b *testing.B) {
	fill := func(entry []byte) {
		_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%32d", rand.Uint64()))).Read(entry)
	}
	if *dataFile != "" {
		text, err := os.ReadFile(*dataFile)
		require.NoError(b, err)
		lines := slices.Collect(bytes.Lines(text))
		fill = func(entry []byte) {
			for len(entry) > 0 {
				entry = entry[copy(entry, lines[rand.N(len(lines))]):]
			}
		}
	}
	for _, count := range []int{1, 10, 150} {
		var (
			all           [64][]Record
			frames        []Frame
			plain, stored int
		)
		for i := range all {
			for range count {
				entry := make([]byte, 1<<10)
				fill(entry)
				all[i] = append(all[i], Record{Count: 1, Entries: PackEntries([][]byte{entry})})
			}
			made := compressed(nil, all[i])
			if frame, ok := made.Frame(); ok {
				frames = append(frames, frame)
			}
			plain, stored = plain+made.PlainSize(), stored+len(made)
		}
		b.Run(fmt.Sprint(count, "/compress"), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				Prepare(nil, all[i%len(all)]).Compress().Place(1, Boundary{}, time.Time{}).Release()
			}
			b.ReportMetric(float64(plain)/float64(stored), "ratio")
		})
		if len(frames) > 0 {
			b.Run(fmt.Sprint(count, "/expand"), func(b *testing.B) {
				room := make([]byte, frames[0].Room())
				for i := 0; b.Loop(); i++ {
					if _, err := frames[i%len(frames)].Expand(room); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
