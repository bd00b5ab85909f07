package disk_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
	"github.com/switchyard-log/switchyard/internal/storage/tagindex/tagtest"
	"github.com/switchyard-log/switchyard/loglet"
)

// left is how many batches of copy 1 a read of a tag must fetch.
func (r *rig) left(s tagtest.Segment, tag uint64) int {
	r.t.Helper()
	without, err := await(r, func(done func([]loglet.Run, error)) { r.store.Sift(1, s.Query(tag), done) })
	r.must(err)
	return s.Left(r.t, s.Query(tag), without)
}

func startTagged(t *testing.T, s tagtest.Segment) (*rig, *memfs.FS) {
	fs := memfs.New()
	r := startWith(t, fs, disk.Options{SidecarBytes: 1 << 20}, 1)
	r.store1(contents{batches: s.Batches})
	return r, fs
}

func TestACopyWithoutTagsNeedsNoIndexToSaySo(t *testing.T) {
	s := tagtest.New(10, 100, 1400, 10)
	r, fs := startTagged(t, s)
	r.rest()
	r.scrub(1)
	require.Empty(t, r.files("tags"))
	for _, r := range []*rig{r, r.next(fs)} {
		require.Zero(t, r.left(s, tagtest.Absent))
		require.Equal(t, 10, r.left(s, 0))
	}
}

func TestTagsAreIndexedAsTheyAreWrittenAndAgainByTheScrub(t *testing.T) {
	s := tagtest.New(40, 100, 1400, 5)
	rare := s.Tags[22][7]
	r, fs := startTagged(t, s)
	r.rest()
	r = r.next(fs)
	require.Equal(t, 1, r.left(s, rare))
	require.Equal(t, 35, r.left(s, tagtest.Common))
	require.Equal(t, 5+2, r.left(s, 0))

	r.tear(r.file(".tags").Name, 0)
	require.Equal(t, 40, r.left(s, rare))
	r.scrub(1)
	require.Equal(t, 1, r.left(s, rare))

	r.must(r.delete(1))
	require.Empty(t, r.files("tags"))
}

// The sidecar is from before the first tag, or is gone.
func TestACopyThatRestartsKnowsThatItHasTags(t *testing.T) {
	s := tagtest.New(6, 10, 100, 5)
	r, fs := startTagged(t, tagtest.Segment{Batches: s.Batches[:5]})
	r.rest()
	r.writeBatches(contents{batches: s.Batches}, 5, 6)
	require.Positive(t, r.next(fs).left(s, tagtest.Common))
	r.must(fs.Remove(r.file(".index").Name))
	require.Positive(t, r.next(fs).left(s, tagtest.Common))
}
