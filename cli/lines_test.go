package cli

import (
	"io"
	"iter"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func collect(split func(io.Reader) iter.Seq2[client.Batch, error], input string) (batches [][]string, err error) {
	for b, err := range split(strings.NewReader(input)) {
		if err != nil {
			return batches, err
		}
		batch := []string{}
		for _, entry := range b.Entries {
			batch = append(batch, string(entry))
		}
		batches = append(batches, batch)
	}
	return batches, nil
}

func TestALineLosesOnlyItsNewline(t *testing.T) {
	batches, err := collect(lineFormats["text"].eachLine, "a\r\n\n\x00b\nlast")
	require.NoError(t, err)
	require.Equal(t, [][]string{{"a\r"}, {""}, {"\x00b"}, {"last"}}, batches)
}

func TestALineMayBeAsLongAsAnEntryAndNoLonger(t *testing.T) {
	longest := strings.Repeat("x", api.MaxBatchBytes)
	for _, end := range []string{"", "\n"} {
		batches, err := collect(lineFormats["text"].eachLine, "first\n"+longest+end)
		require.NoError(t, err)
		require.True(t, batches[1][0] == longest)

		batches, err = collect(lineFormats["text"].eachLine, "first\n"+longest+"x"+end)
		require.ErrorIs(t, err, client.ErrTooLarge)
		require.ErrorContains(t, err, "line 2")
		require.Equal(t, [][]string{{"first"}}, batches)
	}
}

func TestAtomicInputIsOneBatchOrNone(t *testing.T) {
	batches, err := collect(lineFormats["text"].allLines, "a\nb\n")
	require.NoError(t, err)
	require.Equal(t, [][]string{{"a", "b"}}, batches)

	batches, err = collect(lineFormats["text"].allLines, "")
	require.NoError(t, err)
	require.Equal(t, [][]string{{}}, batches, "an empty batch can still raise the fence")

	for _, input := range []string{strings.Repeat("\n", api.MaxBatchEntries+1), "a\n" + strings.Repeat("x", api.MaxBatchBytes)} {
		batches, err = collect(lineFormats["text"].allLines, input)
		require.ErrorIs(t, err, client.ErrTooLarge)
		require.Empty(t, batches)
	}
}
