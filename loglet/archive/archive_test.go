package archive_test

import (
	"bytes"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/blob/blobtest"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loglet/archive"
	"github.com/switchyard-log/switchyard/loglet/loglettest"
	"github.com/switchyard-log/switchyard/loop"
)

func startNode(t *testing.T) loglettest.Node {
	l := loop.Start()
	t.Cleanup(l.Stop)
	return loglettest.Node{Loop: l, Store: archive.New(l.Loop)}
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
			return n.Store.Place(loglet.Request{Location: c.location, Mirror: c.mirror})
		})
		if c.same {
			require.ErrorContains(t, err, "its own mirror", "%+v", c)
		} else {
			require.NoError(t, err, "%+v", c)
		}
	}
}
