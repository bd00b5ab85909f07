package dedup

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// checksummed returns a writer's first record, whose entry ends in its own CRC-32C.
func checksummed(text string) batch.Record {
	entry := binary.LittleEndian.AppendUint32([]byte(text), crc32.Checksum([]byte(text), crc32.MakeTable(crc32.Castagnoli)))
	r := batch.Record{Writer: batch.WriterID{1}, Named: true, Count: 1, Entries: batch.PackEntries([][]byte{entry})}
	r.Sign()
	return r
}

func TestAReusedTokenIsNoticedThoughTheEntriesEndInTheirOwnChecksum(t *testing.T) {
	r := newRig(DefaultLimits)
	landed := r.send(checksummed("pay alice 100"))
	require.Equal(t, api.Error_TOKEN_REUSED, r.send(checksummed("pay carol 999")).Code)
	require.Equal(t, landed, r.send(checksummed("pay alice 100")))
}

func TestARetryOfWhatAnOlderVersionRecordedGetsItsPosition(t *testing.T) {
	r, first := newRig(DefaultLimits), checksummed("pay alice 100")
	r.draft.Decide(&first)
	first.Digest = checksummed("pay alice 100").Digest // 0.1.0 recorded the digest as it was sent.
	r.commit(first)

	require.Equal(t, Answer{}, r.send(checksummed("pay alice 100")))
	require.Equal(t, api.Error_TOKEN_REUSED, r.send(checksummed("pay bob 1")).Code)
}

// Among a hundred thousand entries, two are likely to share a digest of 32 bits.
func TestAReusedTokenIsNoticedAmongAMillionEntries(t *testing.T) {
	texts := map[uint64]string{}
	for i := range 1 << 20 {
		text := fmt.Sprint("pay alice ", i)
		record := checksummed(text)
		digest := uint64(record.FullDigest())
		if other, ok := texts[digest]; ok {
			r := newRig(DefaultLimits)
			r.send(checksummed(other))
			require.Equal(t, api.Error_TOKEN_REUSED, r.send(record).Code, "%q was taken for %q", text, other)
		}
		texts[digest] = text
	}
}
