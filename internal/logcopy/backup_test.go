package logcopy

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// storePart adds a part with some positions of a log whose atomic batches have two entries, and whose entries are their positions.
func storePart(t *testing.T, dir string, from, to uint64, tags ...uint64) {
	b := &Backup{Store: blob.Directory(dir)}
	if of, _, _ := b.find(t.Context()); of == nil {
		require.NoError(t, b.create(t.Context(), &api.Source{Log: "orders", LogId: 1}))
	}
	_, _, err := b.find(t.Context())
	require.NoError(t, err)
	run := &api.Run{Position: from, BatchStart: from, BatchSize: 2, Time: int64(from), SegmentId: 7, AfterSegmentId: 7}
	if run.Tags = tags; len(tags) > 0 {
		run.BatchSize |= api.HasTags
	}
	for p := from; p < to; p++ {
		run.Entries = batch.Entries(run.Entries).Append(fmt.Append(nil, p))
	}
	pieces := make(chan *Piece, 1)
	pieces <- &Piece{Runs: []*api.Run{run}}
	close(pieces)
	require.NoError(t, b.write(t.Context(), pieces, func(*Piece) {}))
}

func readBack(t *testing.T, dir string, to uint64) (entries string, _ error) {
	b := &Backup{Store: blob.Directory(dir)}
	if _, _, err := b.look(t.Context()); err != nil {
		return "", err
	} else if err := b.reaches(to); err != nil {
		return "", err
	}
	err := b.read(t.Context(), Place{}, to, func(p *Piece) error {
		for _, run := range p.Runs {
			for entry := range batch.Entries(run.Entries).All() {
				entries += string(entry)
			}
		}
		return nil
	})
	return entries, err
}

func TestPartsThatOverlapGiveEachEntryOnceAndNoHalfBatch(t *testing.T) {
	dir := t.TempDir()
	for _, bounds := range [][2]uint64{{0, 4}, {0, 2}, {8, 10}, {2, 6}} {
		storePart(t, dir, bounds[0], bounds[1])
	}
	_, err := readBack(t, dir, 10)
	require.ErrorContains(t, err, "no part with position 6")
	storePart(t, dir, 4, 8)
	for to := range uint64(11) {
		entries, err := readBack(t, dir, to)
		require.NoError(t, err)
		require.Equal(t, "0123456789"[:to/2*2], entries)
	}
}

// Earlier releases refuse a manifest whose format is above 1, and a piece that has no positions.
func TestABackupShutsEarlierReleasesOutFromItsFirstTagOn(t *testing.T) {
	dir := t.TempDir()
	last := func() (format int, beginsWithAnEmptyPiece bool) {
		b := &Backup{Store: blob.Directory(dir)}
		_, _, err := b.look(t.Context())
		require.NoError(t, err)
		p := b.parts[len(b.parts)-1]
		object, err := b.Store.GetRange(t.Context(), b.manifest.folder()+p.name(), 0, p.size)
		require.NoError(t, err)
		plain, err := decompressor().DecodeAll(object, nil)
		require.NoError(t, err)
		return b.manifest.Format, plain[0] == 0
	}
	for i, want := range []struct {
		tags   []uint64
		format int
	}{{nil, 1}, {[]uint64{7, 0}, 2}, {nil, 2}} {
		storePart(t, dir, uint64(2*i), uint64(2*i+2), want.tags...)
		format, marked := last()
		require.Equal(t, want.format, format)
		require.Equal(t, want.tags != nil, marked)
	}
	entries, err := readBack(t, dir, 6)
	require.NoError(t, err)
	require.Equal(t, "012345", entries)
}

func TestATimeIsFoundInAnyPart(t *testing.T) {
	b := &Backup{Store: blob.Directory(t.TempDir())}
	for from := uint64(0); from < 10; from += 2 {
		storePart(t, string(b.Store.(blob.Directory)), from, from+2)
	}
	_, _, err := b.look(t.Context())
	require.NoError(t, err)
	for micros, want := range []uint64{0, 2, 2, 4, 4, 6, 6, 8, 8, endless} {
		found, err := b.seek(t.Context(), time.UnixMicro(int64(micros)))
		require.NoError(t, err)
		require.Equal(t, want, found)
	}
}

func TestNoDamagedByteOfABackupGivesOtherEntries(t *testing.T) {
	dir := t.TempDir()
	storePart(t, dir, 0, 4)
	storePart(t, dir, 4, 8)
	files, err := filepath.Glob(filepath.Join(dir, "*", "*.*"))
	require.NoError(t, err)
	require.Len(t, files, 3)
	for _, file := range files {
		intact, err := os.ReadFile(file)
		require.NoError(t, err)
		for i := range intact {
			flipped := []byte(string(intact))
			flipped[i] ^= 1
			for _, damaged := range [][]byte{flipped, intact[:i]} {
				require.NoError(t, os.WriteFile(file, damaged, 0o600))
				if entries, err := readBack(t, dir, 8); err == nil {
					require.Equal(t, "01234567", entries)
				} else {
					require.Regexp(t, "damaged|later version", err.Error())
				}
			}
		}
		require.NoError(t, os.WriteFile(file, intact, 0o600))
	}
}

func TestACopierGoesOnFromAWholePartThatIsSmallerThanAnotherCopiers(t *testing.T) {
	dir := t.TempDir()
	storePart(t, dir, 0, 4)
	sizes, err := filepath.Glob(filepath.Join(dir, "*", "*-bytes"))
	require.NoError(t, err)
	larger, _ := parseSize(filepath.Base(sizes[0]))
	larger.size++
	require.NoError(t, os.Rename(sizes[0], filepath.Join(filepath.Dir(sizes[0]), larger.sizeName())))
	_, end, err := (&Backup{Store: blob.Directory(dir)}).find(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 4, end.Position)
}

func TestACopierWithNoKeyTellsAnotherCopiersSmallerPartFromACutOne(t *testing.T) {
	key, err := age.GenerateHybridIdentity()
	require.NoError(t, err)
	dir, other := t.TempDir(), t.TempDir()
	end := func() uint64 {
		_, end, err := (&Backup{Store: blob.Directory(dir), Recipients: []string{key.Recipient().String()}}).find(t.Context())
		require.NoError(t, err)
		return end.Position
	}
	m, p := manifest{Format: backupFormat, LogID: 1, Recipients: []string{key.Recipient().String()}}, part{to: Place{Position: 4}}
	require.NoError(t, m.save(t.Context(), blob.Directory(dir)))
	put := func(dir string, pieces ...*Piece) []byte {
		require.NoError(t, putPart(t.Context(), blob.Directory(dir), m.folder(), p, pieces, []age.Recipient{key.Recipient()}))
		object, err := os.ReadFile(filepath.Join(dir, m.folder(), p.name()))
		require.NoError(t, err)
		return object
	}
	own, smaller := put(dir, &Piece{LogId: 1}, &Piece{LogId: 1}), put(other, &Piece{LogId: 1})
	require.Less(t, len(smaller), len(own))
	put(dir, &Piece{LogId: 1}, &Piece{LogId: 1}) // A third copier records the same size, and its part is replaced.

	file := filepath.Join(dir, m.folder(), p.name())
	for size := range own {
		require.NoError(t, os.WriteFile(file, own[:size], 0o600))
		require.Zero(t, end(), "cut to %d bytes", size)
	}
	require.NoError(t, os.WriteFile(file, smaller, 0o600))
	require.EqualValues(t, 4, end())
}
