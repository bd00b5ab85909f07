package archive

import (
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/internal/storage/tagindex/tagtest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
	"github.com/switchyard-log/switchyard/loop/looptest"
)

func TestAnArchiveIndexesTagsAndItsScrubMendsTheIndex(t *testing.T) {
	segment := tagtest.New(70, 8000, 10, 3) // It has two chunks.
	looptest.Run(t, func(task *loop.Task) {
		dir, s := t.TempDir(), New(task.Loop, "cluster", archivetest.Cluster{})
		p, err := s.Place(loglet.Request{Location: (&url.URL{Scheme: "file", Path: dir}).String()})
		require.NoError(t, err)
		require.NoError(t, s.Fill(task, p, 70, func(_ *loop.Task, from, _ loglet.Offset) ([][]byte, error) { return segment.Batches[from:], nil }))
		left := func() int {
			q := segment.Query(segment.Tags[10][1], segment.Tags[69][1])
			without, err := s.Sift(task, p, q)
			require.NoError(t, err)
			return segment.Left(t, q, without)
		}
		require.Equal(t, 2, left())

		first, second := filepath.Join(dir, tagsPrefix(p)+"000000"), filepath.Join(dir, tagsPrefix(p)+"000001")
		require.NoError(t, os.Truncate(first, 8192))
		require.NoError(t, os.Remove(second))
		require.Equal(t, 70, left())
		require.NoError(t, s.Fill(task, p, 70, func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) { return nil, errors.New("a scrub") }))
		require.Equal(t, 2, left())

		require.NoError(t, s.Delete(task, p))
		require.NoFileExists(t, first)
	})
}

func TestAnArchivedSegmentWithoutTagsSaysSoInItsIndex(t *testing.T) {
	segment := tagtest.New(5, 10, 10, 5)
	looptest.Run(t, func(task *loop.Task) {
		dir, s := t.TempDir(), New(task.Loop, "cluster", archivetest.Cluster{})
		p, err := s.Place(loglet.Request{Location: (&url.URL{Scheme: "file", Path: dir}).String()})
		require.NoError(t, err)
		require.NoError(t, s.Fill(task, p, 5, func(_ *loop.Task, from, _ loglet.Offset) ([][]byte, error) { return segment.Batches[from:], nil }))
		require.NoFileExists(t, filepath.Join(dir, tagsPrefix(p)+"000000"))
		for tag, left := range map[uint64]int{tagtest.Absent: 0, 0: 5} {
			without, err := s.Sift(task, p, segment.Query(tag))
			require.NoError(t, err)
			require.Equal(t, left, segment.Left(t, segment.Query(tag), without))
		}
	})
}
