package cli

import (
	"context"
	"io"
	"iter"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
)

// Ctrl-C ends the producer, and so the input, a moment before it reaches this command.
func TestAnInterruptThatComesJustAfterTheInputsEndCompletesNoLineOrBatch(t *testing.T) {
	text := lineFormats["text"]
	for _, test := range []struct {
		input  string
		atomic bool
		want   [][]string
	}{
		{"pay 1000000\npay 10", false, [][]string{{"pay 1000000"}}},
		{"debit\n", true, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			defer cancel()
			batches, err := collect(func(io.Reader) iter.Seq2[client.Batch, error] {
				input := &pipedInput{Reader: strings.NewReader(test.input), ctx: ctx, oneBatch: test.atomic}
				if test.atomic {
					return text.allLines(input)
				}
				return text.eachLine(input)
			}, "")
			require.ErrorIs(t, err, errInterrupted)
			require.Equal(t, test.want, batches)
		})
	}
}
