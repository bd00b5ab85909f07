package sim

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

func TestPackingChangesNoByte(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		stored := append(new(checker.History).Log("log").Entries(7, 1, random.IntN(200<<10))[0], make([]byte, random.IntN(10<<10))...)
		for range random.IntN(300) {
			stored[random.IntN(len(stored))]++
		}
		if !bytes.Equal(pack(stored)(nil), stored) {
			t.Fatalf("%d bytes differ once unpacked", len(stored))
		}

		fs, read := memfs.New(), make([]byte, len(stored))
		f, _ := fs.Create("copy")
		_, _ = f.WriteAt(stored, 0)
		fs.Pack(pack)
		stored[5]++
		_, _ = f.WriteAt(stored[5:6], 5)
		if _, err := f.ReadAt(read, 0); err != nil || !bytes.Equal(read, stored) {
			t.Fatalf("a packed file of %d bytes differs, or fails with %v", len(stored), err)
		}
	}
}
