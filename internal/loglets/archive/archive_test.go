package archive_test

import (
	"bytes"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loglet/loglettest"
	"github.com/switchyard-log/switchyard/loop"
)

func startNode(t *testing.T) loglettest.Node { return startNodeOf(t, "live") }

func startNodeOf(t *testing.T, cluster string) loglettest.Node {
	l := loop.Start()
	t.Cleanup(l.Stop)
	return loglettest.Node{Loop: l, Store: archive.New(l.Loop, cluster, archivetest.Cluster{})}
}

func TestConformance(t *testing.T) {
	blobtest.Each(t, func(t *testing.T, location string) {
		loglettest.TestStore(t, loglettest.Harness{
			Nodes:   []loglettest.Node{startNode(t), startNode(t)},
			Request: func() loglet.Request { return loglet.Request{Location: location} },
		})
	})
}

// A segment has several parts, whose damage is not served and goes no further.
func TestDamagedPart(t *testing.T) {
	const length = 200
	dir, n := t.TempDir(), startNode(t)
	content := func(o loglet.Offset) []byte { return bytes.Repeat([]byte{byte(o)}, 100_000) }
	p, err := loop.Run(t.Context(), n.Loop, func(task *loop.Task) (loglet.Placement, error) {
		p, err := n.Store.Place(loglet.Request{Location: (&url.URL{Scheme: "file", Path: dir}).String()})
		if err != nil {
			return p, err
		}
		return p, n.Store.Fill(task, p, length, func(_ *loop.Task, from, _ loglet.Offset) ([][]byte, error) {
			return [][]byte{content(from)}, nil
		})
	})
	require.NoError(t, err)
	parts, err := filepath.Glob(filepath.Join(dir, "*", "*.0*"))
	require.NoError(t, err)
	require.Len(t, parts, 3)
	data, err := os.ReadFile(parts[0])
	require.NoError(t, err)
	data[10] ^= 1
	require.NoError(t, os.WriteFile(parts[0], data, 0o600))

	read := func(from loglet.Offset) ([][]byte, error) {
		return loop.Run(t.Context(), n.Loop, func(task *loop.Task) ([][]byte, error) {
			return n.Store.Read(task, p, loglet.Range{From: from, To: length, Limit: 1 << 20})
		})
	}
	_, err = read(0)
	require.ErrorContains(t, err, "checksum")
	for at := loglet.Offset(3); at < length; {
		batches, err := read(at)
		require.NoError(t, err)
		for _, b := range batches {
			require.True(t, bytes.Equal(content(at), b), "batch %d", at)
			at++
		}
	}
}

func TestAnArchiveIsNotItsOwnMirrorHoweverItIsSpelt(t *testing.T) {
	n := startNode(t)
	for _, c := range []struct {
		location, mirror string
		same             bool
	}{
		{"file:///mnt/a", "file:///mnt/a/", true},
		{"file:///mnt/a", "file:/mnt//a", true},
		{"file:///mnt/a", "file:///mnt/b/../a", true},
		{"s3://bucket/a?region=r", "s3://bucket/a/?region=r", true},
		{"s3://bucket?region=r&endpoint=http://e", "s3://bucket/?endpoint=http://e/&region=r", true},
		{"s3://bucket/a", "s3://bucket/a?region=r", true},
		{"s3://bucket/a", "s3://bucket/a?endpoint=http://e", false},
		{"s3://bucket/a", "s3://other/a", false},
		{"file:///mnt/a", "file:///mnt/b", false},
		{"file:///", "", false},
	} {
		_, err := loop.Run(t.Context(), n.Loop, func(*loop.Task) (loglet.Placement, error) {
			return n.Store.(chain.Archive).PlaceLog(1, chain.Destination{Location: c.location, Mirror: c.mirror})
		})
		if c.same {
			require.ErrorContains(t, err, "its own mirror", "%+v", c)
		} else {
			require.NoError(t, err, "%+v", c)
		}
	}
}

func TestOnlyALogsOwnerWritesAndDeletes(t *testing.T) {
	blobtest.Each(t, func(t *testing.T, location string) {
		live, restored := startNodeOf(t, "live"), startNodeOf(t, "restored")
		do := func(n loglettest.Node, f func(*loop.Task, *archive.Store) error) error {
			return n.Loop.Do(t.Context(), func(task *loop.Task) error { return f(task, n.Store.(*archive.Store)) })
		}
		fill := func(n loglettest.Node, p loglet.Placement) error {
			return do(n, func(task *loop.Task, s *archive.Store) error {
				return s.Fill(task, p, 1, func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) { return [][]byte{{1}}, nil })
			})
		}
		remove := func(n loglettest.Node, p loglet.Placement) error {
			return do(n, func(task *loop.Task, s *archive.Store) error { return s.Delete(task, p) })
		}
		ownedBy := func(owner string) error { return errors.Join(&chain.NotOwnerError{Location: location, Owner: owner}) }
		p, next := chain.Archived{Log: 7}.At(1, location), chain.Archived{Log: 7}.At(2, location)
		require.NoError(t, fill(live, p))

		require.Equal(t, ownedBy("live"), remove(restored, p))
		require.Equal(t, ownedBy("live"), fill(restored, next))
		require.NoError(t, fill(restored, p), "a scrub writes nothing")
		require.NoError(t, fill(restored, chain.Archived{Log: 8}.At(3, location)), "another log shares the archive")

		// The owner's scrub replaces a record that is damaged.
		blobs, err := blob.Open(t.Context(), location)
		require.NoError(t, err)
		require.NoError(t, blobs.Put(t.Context(), "owners/0000000000000007", strings.NewReader("junk 00000000\n")))
		require.Equal(t, ownedBy("live"), remove(restored, p), "one damaged object gave the log away")
		require.NoError(t, fill(live, p))
		require.NoError(t, blobs.Delete(t.Context(), "owners/0000000000000007.copy"))
		require.Equal(t, ownedBy("live"), remove(restored, p))

		require.Error(t, do(restored, func(task *loop.Task, s *archive.Store) error { return s.Claim(task, p, "a third") }))
		require.NoError(t, do(restored, func(task *loop.Task, s *archive.Store) error { return s.Claim(task, p, "live") }))
		require.Equal(t, ownedBy("restored"), remove(live, p))
		require.NoError(t, remove(restored, p))
	})
}

func TestAListingThatFailsSaysWhyOnce(t *testing.T) {
	file, n := filepath.Join(t.TempDir(), "file"), startNode(t)
	require.NoError(t, os.WriteFile(file, nil, 0o600))
	_, err := loop.Run(t.Context(), n.Loop, func(task *loop.Task) ([]loglet.Placement, error) {
		return n.Store.(loglet.Lister).List(task, "file://"+file)
	})
	require.Error(t, err)
	require.Equal(t, 1, strings.Count(err.Error(), "not a directory"), err)
}
