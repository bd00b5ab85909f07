package disk_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

// An earlier release stored whatever arrived, under checksums of the disk's own.
func TestABatchThatWasStoredWrongIsNeverServedAndCanBeMended(t *testing.T) {
	meet := map[string]func(*rig, contents){
		"a scrub": func(r *rig, _ contents) { r.scrub(1) },
		"a read":  func(r *rig, _ contents) { r.wantReadErr(1, 2, disk.ErrDamaged) },
		"a lookup": func(r *rig, c contents) {
			r.wantErr(r.find(c, len(c.entries)-1, len(c.entries)), disk.ErrDamaged)
		},
	}
	for size, last := range map[string][]int{"small": {100}, "with a directory": {3000, 3000, 3000}} {
		for name, meet := range meet {
			t.Run(size+", met by "+name, func(t *testing.T) {
				c, fs := segment([][]int{{100}, {100}, last}), memfs.New()
				wrong := c
				wrong.batches = append(slices.Clone(c.batches[:2]), slices.Clone(c.batches[2]))
				wrong.batches[2][len(wrong.batches[2])-1] ^= 1
				r := startExactly(t, fs, memfs.SmallOptions(), 1)
				require.Error(t, r.store.Verify(wrong.batches))
				r.store1(wrong)

				r = r.next(fs.Crash(r.rand))
				require.Equal(t, []disk.Range{{From: 0, To: 3}}, r.inspect(1).Stored, "an acknowledged batch is no torn write")
				meet(r, c)
				require.Equal(t, disk.Contents{Stored: []disk.Range{{From: 0, To: 2}}, Damaged: true}, r.inspect(1))

				r.writeBatches(c, 2, 3)
				r.rest()
				r.store.Close()
				r = r.next(r.fs)
				require.Equal(t, []disk.Range{{From: 0, To: 3}}, r.scrub(1).Stored)
				r.must(r.find(c, len(c.entries)-1, len(c.entries)))
			})
		}
	}
}
