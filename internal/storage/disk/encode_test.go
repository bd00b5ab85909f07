package disk

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
)

// groupOf lays out one batch for each count, with that many entries of a size.
func groupOf(entryBytes int, counts ...int) *group {
	g, options := &group{identity: identity{3, 5 << 40}, start: 7 * blockSize, commit: 2}, Options{}.withDefaults()
	random, at := rand.NewChaCha8([32]byte{}), batch.Boundary{}
	for i, count := range counts {
		records := make([]batch.Record, count)
		for i := range records {
			entry := make([]byte, entryBytes)
			_, _ = random.Read(entry) // It never fails.
			records[i] = batch.Record{Sequence: uint64(i), Count: 1, Entries: batch.PackEntries([][]byte{entry})}
		}
		b := batch.Encode(1, at, time.Unix(1, 0), records)
		g.add(loglet.Offset(i), b, options.GroupBytes, &options)
		at = b.End()
	}
	return g
}

// The digest is of what 0.3.0 writes, whatever the buffer held before. Its directories are four bytes
// longer than those of earlier releases. 'make upgrade-check' has those releases read them.
func TestAGroupHasTheBytesOfTheReleasedFormat(t *testing.T) {
	all := sha256.New()
	for entryBytes := 0; entryBytes < 1100; entryBytes += 7 {
		g := groupOf(entryBytes, 0, 1, 3, 100, 2, 17, 900, 1)
		buf := bytes.Repeat([]byte{0xff}, int(g.end()-g.start+blockSize))
		g.encode(buf)
		all.Write(buf)
	}
	require.Equal(t, "8bec847bcfe298e8f5de9527e1ff116352973f0e8966e8d2cbfc854c4a707fb1", fmt.Sprintf("%x", all.Sum(nil)))
}

// BenchmarkEncode times what comes between a batch of 100 KB and its write.
func BenchmarkEncode(b *testing.B) {
	g := groupOf(1024, 100)
	buf := aligned(g.end() - g.start)
	b.SetBytes(int64(len(buf)))
	for b.Loop() {
		g.encode(buf)
	}
}
