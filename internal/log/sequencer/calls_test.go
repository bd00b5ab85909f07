package sequencer

import (
	"testing"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

func TestASubmissionMustHoldExactlyTheEntriesThatItCounts(t *testing.T) {
	for entries, sound := range map[string]bool{
		"\x0a\x01a\x0a\x00":         true,
		"\x0a\x01a":                 false,
		"\x0a\x01a\x0a\x00\x0a\x00": false,
		"\x0a\x01a\x0a\x05b":        false,
		"\x0a\x01a\x0a\x00\x0a":     false,
	} {
		record := batch.Record{Count: 2, Entries: batch.Entries(entries)}
		request := submitRequest{Heads: record.AppendHead(nil)}
		request.Blobs = [][]byte{record.Entries}
		if err := request.parse(make([]batch.Record, 1)); (err == nil) != sound {
			t.Errorf("%q gave %v", entries, err)
		}
	}
}
