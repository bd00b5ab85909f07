package tagindex_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/storage/tagindex"
	"github.com/switchyard-log/switchyard/internal/storage/tagindex/tagtest"
	"github.com/switchyard-log/switchyard/loglet"
)

const owner = 5

// index makes a chunk of each so many batches, in an order.
func index(s tagtest.Segment, order []int, each int) (file []byte) {
	for offsets := range slices.Chunk(order, each) {
		var b tagindex.Builder
		for _, o := range offsets {
			b.Add(loglet.Offset(o), s.Batches[o])
		}
		file = append(file, b.Encode(owner)...)
	}
	return file
}

func inOrder(s tagtest.Segment) (order []int) {
	for o := range s.Batches {
		order = append(order, o)
	}
	return order
}

func search(file []byte, owner uint64, q loglet.TagQuery) (without []loglet.Run, read int64) {
	without = tagindex.Search(tagindex.File{Size: int64(len(file)), Read: func(at, size int64) ([]byte, error) {
		read += size
		return file[at : at+size], nil
	}}, owner, q)
	return tagindex.Merge(without, q.Run), read
}

func TestEveryTagIsFoundForAFewPages(t *testing.T) {
	s := tagtest.New(200, 100, 700, 20)
	file := index(s, inOrder(s), 100)
	for _, tags := range s.Tags[20:] {
		for _, tag := range tags[1:99] {
			q := s.Query(tag)
			without, read := search(file, owner, q)
			require.Equal(t, 2, s.Left(t, q, without), "a cell has two of these batches")
			require.LessOrEqual(t, read, int64(5*tagindex.PageSize))
		}
	}
	for tag, left := range map[uint64]int{tagtest.Common: 180, tagtest.Absent: 0, 0: 20 + 2*11} {
		without, _ := search(file, owner, s.Query(tag))
		require.Equal(t, left, s.Left(t, s.Query(tag), without), "tag %d", tag)
	}
}

// In any order each batch is a cell, so that the head and the common tag both take several pages.
func TestBatchesMayComeInAnyOrderAndTwice(t *testing.T) {
	s, random := tagtest.New(3000, 3, 1, 10), rand.New(rand.NewPCG(3, 4))
	order := append(random.Perm(3000), random.Perm(3000)[:500]...)
	file := index(s, order, 3200)
	for range 200 {
		var tags []uint64
		for range 1 + random.IntN(300) {
			tags = append(tags, s.Tags[random.IntN(3000)][1+random.IntN(2)])
		}
		if random.IntN(10) == 0 {
			tags = append(tags, tagtest.Common)
		}
		q := s.Query(tags...)
		q.From, q.To = loglet.Offset(random.IntN(1000)), loglet.Offset(2000+random.IntN(1000))
		without, _ := search(file, owner, q)
		if left := s.Left(t, q, without); !slices.Contains(tags, tagtest.Common) {
			require.Less(t, left, 600)
		}
	}
}

func TestDamageNeverHidesAnEntry(t *testing.T) {
	s := tagtest.New(16, 100, 1400, 2)
	file, q := index(s, inOrder(s), 8), s.Query(s.Tags[3][5], s.Tags[12][50], 0)
	noticed := 0
	judge := func(file []byte) {
		without, _ := search(file, owner, q)
		if s.Left(t, q, without) > 4 {
			noticed++
		}
	}
	judge(file)
	require.Zero(t, noticed)
	for i := range file {
		file[i] ^= 1 << (i % 8)
		judge(file)
		file[i] ^= 1 << (i % 8)
	}
	for a := 0; a < len(file); a += tagindex.PageSize {
		judge(file[:a])
		for b := 0; b < len(file); b += tagindex.PageSize {
			misplaced := bytes.Clone(file)
			copy(misplaced[a:], file[b:][:tagindex.PageSize])
			judge(misplaced)
		}
	}
	require.Greater(t, noticed, len(file)/2)
	without, _ := search(file, owner+1, q)
	require.Empty(t, without, "it is another copy's index")
}

func TestADamagedBatchIsNotIndexed(t *testing.T) {
	s := tagtest.New(3, 10, 10, 0)
	s.Batches[1][100] ^= 1
	require.False(t, tagindex.Untagged(s.Batches[1]))
	without, _ := search(index(s, inOrder(s), 3), owner, s.Query(tagtest.Absent))
	require.Equal(t, []loglet.Run{{From: 0, To: 1}, {From: 2, To: 3}}, without)
}

func FuzzSearch(f *testing.F) {
	s := tagtest.New(4, 10, 10, 1)
	f.Add(index(s, inOrder(s), 4))
	f.Fuzz(func(t *testing.T, file []byte) {
		q := s.Query(s.Tags[2][3])
		without, _ := search(file, owner, q)
		s.Left(t, q, without)
	})
}
