package batch

import (
	"bytes"
	"encoding/hex"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/compression"
	"github.com/switchyard-log/switchyard/loglet"
)

func opened(t testing.TB, b Batch) (all []Record) {
	t.Helper()
	records, err := b.Open()
	require.NoError(t, err)
	for r := range records {
		all = append(all, *r)
	}
	return all
}

// mixed has a record without tags, one that has lost its entries, and one with tags.
var mixed = append(slices.Clone(records), Record{
	Sequence: 1, Count: 2, Entries: PackEntries([][]byte{bytes.Repeat([]byte("ab"), 100), []byte("c")}), Tags: PackTags([]Tag{0, 0x0102}),
})

func compressed(description []byte, records []Record) Batch {
	return Prepare(description, records).Compress().Place(7, boundary, time.Unix(1, 0)).Batch
}

func resummed(b Batch) Batch {
	le.PutUint32(b, crc32.Checksum(b[4:], castagnoli))
	return b
}

// Batches stay on disk for as long as a log is kept, so these bytes must always mean this.
func TestFormat4Stays(t *testing.T) {
	const (
		plain = "ef9a416004030000070000000000000003000000000000002800000000000000f40100000000000040420f000000000004000000060000000000000000000000" +
			"6300000010000000d7000000000000006e340b9c95c27e782821685017da9a06050000000001ac0202ab02000004000209000000000000000000000000000000" +
			"000000000000010400000000290000000000000000000000000000000000000000000000000080000100000000000002ce010000000000000000000201000000" +
			"0000000a05656e7472790a000ac80161626162616261626162616261626162616261626162616261626162616261626162616261626162616261626162616261" +
			"62616261626162616261626162616261626162616261626162616261626162616261626162616261626162616261626162616261626162616261626162616261" +
			"62616261626162616261626162616261626162616261626162616261626162616261626162616261626162616261626162616261626162616261626162616261" +
			"62616261626162616261626162616261626162616261620a0163"
		// Another release of the library may make another frame, so this one is only read.
		zstd = "e63d6b1404030000070000000000000003000000000000002800000000000000f40100000000000040420f000000000004000000060000000000000000000000" +
			"6300000010000000d7000000010000006e340b9c95c27e782821685017da9a06050000000001ac0202ab02000004000209000000000000000000000000000000" +
			"000000000000010400000000290000000000000000000000000000000000000000000000000080000100000000000002ce010000000000000000000201000000" +
			"00000028b52ffd0400d5000014010a05656e7472790a000ac80161620a016301540e022bc3023c50f09f"
	)
	require.Equal(t, plain, hex.EncodeToString(Encode(7, boundary, time.Unix(1, 0), mixed)))
	for _, stored := range []string{plain, zstd} {
		raw, _ := hex.DecodeString(stored)
		b, err := Check(raw, 7, 3)
		require.NoError(t, err)
		require.Equal(t, mixed, opened(t, b))
		require.Equal(t, PackTags([]Tag{0, 0, 0, 0x0102}), b.Tags())
		require.Equal(t, len(plain)/2, b.PlainSize())
		require.Equal(t, Boundary{Offset: 4, Position: 44, Bytes: 500 + uint64(len(raw)), Sum: le.Uint32(raw), Time: 1e6}, b.End())
		_, isFrame := b.Frame()
		require.Equal(t, stored == zstd, isFrame)
	}
}

func TestEveryFormHasTheSameRecordsHeadsAndTags(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 200 {
		var (
			records []Record
			heads   Heads
			tags    []Tag
		)
		for range random.IntN(6) {
			entries, own := make([][]byte, random.IntN(4)), []Tag{}
			tagged := round%2 == 0 && random.IntN(2) == 0
			for i := range entries {
				entries[i], own = bytes.Repeat([]byte{byte(i)}, random.IntN(2000)), append(own, 0)
				if tagged {
					own[i] = Tag(random.Uint64N(3))
				}
			}
			r := Record{Sequence: random.Uint64(), Count: len(entries), Entries: append(Entries{}, PackEntries(entries)...), Tags: PackTags(own)}
			require.NoError(t, r.Check())
			records, heads, tags = append(records, r), r.AppendHead(heads), append(tags, own...)
		}
		plain, small := EncodePooled(7, boundary, time.Now(), []byte("d"), records).Batch, compressed([]byte("d"), records)
		require.Equal(t, PackTags(tags) != nil, plain.InColumns(), "only tags make a plain batch need format 4")
		for _, raw := range []Batch{plain, small, small.Relabelled([]byte("another"))} {
			b, err := Check(raw, 7, 3)
			require.NoError(t, err)
			require.Equal(t, records, opened(t, b))
			require.Equal(t, []byte(heads), append([]byte(nil), b.Heads()...))
			require.Equal(t, PackTags(tags), b.Tags())
		}
	}
}

func TestEntriesThatDoNotShrinkStayInFormat3(t *testing.T) {
	entry := make([]byte, 100<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(entry)
	records := []Record{{Count: 1, Entries: PackEntries([][]byte{entry})}}
	require.Equal(t, Encode(7, boundary, time.Unix(1, 0), records), compressed(nil, records))
}

// The batch's checksum would catch all of these. It is mended here, as if the damage had come before it was taken.
func TestDamageToAFrameIsAnErrorAndNeverAnotherEntry(t *testing.T) {
	intact := compressed(nil, mixed)
	frame, _ := intact.Frame()
	for bit := 8 * (len(intact) - len(frame.Data)); bit < 8*len(intact); bit++ {
		damaged := slices.Clone(intact)
		damaged[bit/8] ^= 1 << (bit % 8)
		for _, raw := range []Batch{damaged, slices.Clone(intact[:bit/8])} {
			b, err := Intact(resummed(raw))
			require.NoError(t, err)
			if _, err := b.Open(); err == nil {
				require.Equal(t, mixed, opened(t, b), "the bit meant nothing")
			}
		}
	}
}

func TestAFrameThatIsLargerThanItsBatchSaysIsRefused(t *testing.T) {
	b := compressed(nil, mixed)
	frame, _ := b.Frame()
	b, err := Intact(resummed(compression.Append(b[:len(b)-len(frame.Data)], make([]byte, 64<<20))))
	require.NoError(t, err)
	_, err = b.Open()
	require.Error(t, err)
}

func TestWhatThisVersionDoesNotKnowIsRefused(t *testing.T) {
	const verdict = headerSize + directorySize + 20
	for name, change := range map[string]func(Batch){
		"format 5":                  func(b Batch) { b[4] = 5 },
		"a checkpoint in columns":   func(b Batch) { b[5] = byte(CheckpointEnd) },
		"another count":             func(b Batch) { b[48]++ },
		"another plain size":        func(b Batch) { b[headerSize+8]++ },
		"codec 2":                   func(b Batch) { b[headerSize+12] = 2 },
		"the directory's last byte": func(b Batch) { b[headerSize+15] = 1 },
		"the reserved bit":          func(b Batch) { b[verdict] |= 1 << 6 },
		"tags that are not there":   func(b Batch) { b[verdict] |= taggedBit },
	} {
		b := compressed(nil, mixed)
		change(b)
		_, err := Intact(resummed(b))
		require.Error(t, err, name)
	}
	_, _, err := new(Record).ParseHead(mixed[2].AppendHead(nil))
	require.Error(t, err, "an encoding without a place for tags would drop them")
	for _, tags := range []Tags{make(Tags, 2*TagSize), PackTags([]Tag{1})} {
		r := mixed[2]
		r.Tags = tags
		require.Error(t, r.Check())
	}
}

func TestALookupNamesABatchInColumnsOnlyIfThatHasThePosition(t *testing.T) {
	for position, named := range map[uint64]bool{40: true, 43: true, 44: false} {
		q := loglet.Query{From: position, To: position + 1, Length: 4}
		e := Find(3, [][]byte{compressed(nil, mixed)}, q)
		piece, err := CheckExcerpt(e, 7, q)
		require.Equal(t, named, err == nil)
		require.Zero(t, piece.Count)
		require.EqualValues(t, 4, e.Next)
	}
}

// An append's tags count towards its limit. Without that it would not fit.
func TestTheLargestTaggedAppendFitsInABatch(t *testing.T) {
	entries := slices.Repeat([][]byte{make([]byte, api.MaxBatchBytes/api.MaxBatchEntries-TagSize)}, api.MaxBatchEntries)
	r := Record{Count: len(entries), Entries: PackEntries(entries), Tags: PackTags(slices.Repeat([]Tag{1}, len(entries)))}
	require.NoError(t, r.Check())
	require.LessOrEqual(t, len(Encode(7, boundary, time.Now(), []Record{r})), loglet.MaxBatch)
}

// FuzzColumns mends the checksum. Whatever then passes must be safe to look into, and must be what it says.
func FuzzColumns(f *testing.F) {
	for _, b := range []Batch{Encode(7, boundary, time.Unix(1, 0), mixed), compressed(nil, mixed)} {
		f.Add(uint32(b.count()), b.Body())
	}
	f.Fuzz(func(t *testing.T, count uint32, body []byte) {
		raw := append(begin(nil, len(body)), body...)
		raw[4] = columnFormat
		b, err := Intact(raw.finish(Records, 7, boundary, time.Unix(1, 0), int(count)))
		if err != nil {
			return
		}
		require.NoError(t, b.Heads().Check())
		require.LessOrEqual(t, b.PlainSize(), loglet.MaxBatch)
		tags, seen := b.Tags(), 0
		records, err := b.Open()
		if err != nil {
			return
		}
		for r := range records {
			for tag := range r.Tagged() {
				require.Equal(t, tags.At(seen), tag)
				seen++
			}
		}
		require.EqualValues(t, count, seen)
	})
}
