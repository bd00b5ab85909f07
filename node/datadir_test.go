package node

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
)

// A build would take the batches of another format for damage.
func TestADataDirOfAnotherFormatIsRefused(t *testing.T) {
	for format, known := range map[int]bool{5: false, 6: false, 7: true, 8: true, 9: true, 10: true, 11: true, 12: false} {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(dir, memoryFile), fmt.Appendf(nil, `{"format": %d, "node": "a"}`, format), 0o600))
		f, err := openDataDir(dir, "a", "")
		if !known {
			require.ErrorContains(t, err, fmt.Sprint("has format ", format))
			continue
		}
		require.NoError(t, err)
		f.close()
		saved, err := os.ReadFile(filepath.Join(dir, memoryFile))
		require.NoError(t, err)
		require.Contains(t, string(saved), fmt.Sprint(`"format": `, format))
	}
}

// The segments may be on a volume of their own, which leaves an empty directory when it is replaced or not mounted.
func TestADataDirThatHasLostItsSegmentsGetsANewIdentity(t *testing.T) {
	dir := t.TempDir()
	identity := func() uint64 {
		f, err := openDataDir(dir, "a", "")
		require.NoError(t, err)
		defer f.close()
		return f.get().Disk
	}
	segments, first := filepath.Join(dir, segmentsDir), identity()
	require.Equal(t, first, identity())

	require.NoError(t, os.Rename(segments, segments+".away"))
	require.NoError(t, os.Mkdir(segments, 0o700))
	second := identity()
	require.NotEqual(t, first, second)
	require.Equal(t, second, identity())

	require.NoError(t, os.RemoveAll(segments))
	require.NoError(t, os.Rename(segments+".away", segments))
	third := identity()
	require.NotContains(t, []uint64{first, second}, third, "the old volume lacks what the new one was given")

	require.NoError(t, os.RemoveAll(segments))
	require.NotEqual(t, third, identity())
}

// The file has the members that the node may have voted with, so an older one would have it ask the wrong witnesses.
func TestADataDirWithAnOlderMemoryGetsANewIdentity(t *testing.T) {
	dir := t.TempDir()
	open := func(ticket uint64) uint64 {
		f, err := openDataDir(dir, "a", "")
		require.NoError(t, err)
		defer f.close()
		require.NoError(t, f.update(func(m *memory) { m.Ticket = ticket }))
		_, save := f.counter()
		require.NoError(t, save(vouch.Record{Parts: map[string]vouch.Extents{memoryFile: f.extents()}}.Encode()))
		return f.get().Disk
	}
	first := open(1)
	older, err := os.ReadFile(filepath.Join(dir, memoryFile))
	require.NoError(t, err)
	require.Equal(t, first, open(2))
	require.Equal(t, first, open(2))

	require.NoError(t, os.WriteFile(filepath.Join(dir, memoryFile), older, 0o600))
	second := open(2)
	require.NotEqual(t, first, second)
	require.Equal(t, second, open(2))
}

// With no cluster in it, the file looks like that of a new directory which has been given an old volume.
func TestAMemoryFromBeforeTheDataDirHadAClusterIsAnOlderOneToo(t *testing.T) {
	dir := t.TempDir()
	f, err := openDataDir(dir, "a", "")
	require.NoError(t, err)
	older, first := f.written, f.get().Disk
	require.NoError(t, f.update(func(m *memory) { m.Cluster = "live" }))
	require.NoError(t, f.adoptSegments())
	_, save := f.counter()
	require.NoError(t, save(vouch.Record{Parts: map[string]vouch.Extents{memoryFile: f.extents()}}.Encode()))
	f.close()

	require.NoError(t, os.WriteFile(filepath.Join(dir, memoryFile), older, 0o600))
	f, err = openDataDir(dir, "a", "")
	require.NoError(t, err)
	defer f.close()
	require.NotEqual(t, first, f.get().Disk)
}

// Other nodes act on what the file says of the members, the marks and the etcd protocol.
func TestNoFlippedBitChangesWhatADataDirRemembers(t *testing.T) {
	want := memory{Format: oldestDataDirFormat, Node: "a", Disk: 7, Retired: []string{"b"}}
	want.Etcd.Cluster.Generation = 1
	for bit := range 8 * len(want.text()) {
		var got memory
		text := want.text()
		text[bit/8] ^= 1 << (bit % 8)
		if got.parse(text) == nil {
			require.Equal(t, want, got, "from %s", text)
		}
	}
	require.NoError(t, new(memory).parse(want.text()))
}

func TestADataDirRefusesAnotherNodesSegments(t *testing.T) {
	a, b := t.TempDir(), t.TempDir()
	for name, dir := range map[string]string{"a": a, "b": b} {
		f, err := openDataDir(dir, name, "")
		require.NoError(t, err)
		f.close()
	}
	require.NoError(t, os.RemoveAll(filepath.Join(a, segmentsDir)))
	require.NoError(t, os.Rename(filepath.Join(b, segmentsDir), filepath.Join(a, segmentsDir)))
	_, err := openDataDir(a, "a", "")
	require.ErrorContains(t, err, "belong to node b")
}

func TestANewIdentityEndsBothMemberships(t *testing.T) {
	f, err := openDataDir(t.TempDir(), "a", "")
	require.NoError(t, err)
	defer f.close()
	require.NoError(t, f.update(func(m *memory) { m.Members.Own, m.Etcd.Members.Own = 1, 2 }))
	require.NoError(t, f.renew(true))
	require.Zero(t, f.get().Members.Own)
	require.Zero(t, f.get().Etcd.Members.Own)
}

func TestADirectoryThatLostItsCounterHasNotGoneBack(t *testing.T) {
	for _, lost := range []bool{false, true} {
		dir := t.TempDir()
		for run := range 3 { // Each run saves a counter, and only the last is refuted.
			f, err := openDataDir(dir, "a", "")
			require.NoError(t, err)
			require.NoError(t, f.update(func(m *memory) { m.Cluster, m.Members.Own = "c", 1 }))
			_, save := f.counter()
			require.NoError(t, save(vouch.NewState("a", f.get().Disk, 1, vouch.Record{}).Record().Encode()))
			if run == 2 {
				require.NoError(t, f.renew(true))
				require.Equal(t, !lost, len(f.get().WentBack) > 0)
				require.Equal(t, !lost, f.get().Members.Renewed)
			}
			if f.close(); lost && run == 0 {
				require.NoError(t, os.Remove(f.path(counterFile+".0")))
				require.NoError(t, os.Remove(f.path(counterFile+".1")))
			}
		}
	}
}

// A partner's empty log is believed only if its disk has gone back.
func TestADirectoryWhoseVolumeIsEmptyHasNotGoneBack(t *testing.T) {
	for name, goneBack := range map[string]bool{"an earlier label": true, "no label": false, "a garbled label": false} {
		f, err := openDataDir(t.TempDir(), "a", "")
		require.NoError(t, err)
		defer f.close()
		require.NoError(t, f.update(func(m *memory) { m.Cluster, m.Members.Own = "c", 1 }))
		if goneBack {
			require.NoError(t, f.labelSegments(labelFile, []byte("12345\n")))
		} else if name == "a garbled label" {
			require.NoError(t, f.labelSegments(labelFile, []byte("12\xff45\n")))
		} else {
			require.NoError(t, os.Remove(f.path(labelFile)))
		}
		require.NoError(t, f.takeSegments())
		require.Zero(t, f.get().Members.Own, name)
		require.Equal(t, goneBack, f.get().Members.Renewed, name)

		require.NoError(t, f.labelSegments(labelFile, []byte("12345\n"))) // The volume is mounted at last.
		require.NoError(t, f.takeSegments())
		require.Equal(t, goneBack, f.get().Members.Renewed, name)
	}
}

func TestADamagedOwnersFileIsMendedOnlyIfTheLabelIsThisDisks(t *testing.T) {
	f, err := openDataDir(t.TempDir(), "a", "")
	require.NoError(t, err)
	defer f.close()
	require.NoError(t, f.update(func(m *memory) { m.Cluster = "c" }))
	disk := f.get().Disk
	for _, damaged := range []string{"", "\x00\x00\x00\x00", "a b\n"} {
		require.NoError(t, f.labelSegments(ownerFile, []byte(damaged)))
		require.NoError(t, f.takeSegments())
		require.Equal(t, disk, f.get().Disk)
	}
	require.NoError(t, f.labelSegments(ownerFile, make([]byte, 4)))
	require.NoError(t, f.labelSegments(labelFile, []byte("12345\n")))
	require.ErrorContains(t, f.takeSegments(), "give that node its volume back")
}
