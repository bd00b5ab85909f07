package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"iter"

	"github.com/switchyard-log/switchyard/api"
)

// eachLine yields each line as a batch of its own. It takes off the newline and
// nothing else.
func eachLine(input io.Reader) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		reader := bufio.NewReaderSize(input, api.MaxBatchBytes+1)
		for number := 1; ; number++ {
			line, err := reader.ReadSlice('\n')
			entry := bytes.TrimSuffix(line, []byte("\n"))
			switch {
			case len(entry) > api.MaxBatchBytes:
				yield(nil, api.Errorf(api.Error_TOO_LARGE, "line %d is too large: the limit for an entry is %d bytes", number, api.MaxBatchBytes))
				return
			case err != nil && err != io.EOF:
				yield(nil, fmt.Errorf("reading line %d: %w", number, err))
				return
			case len(line) == 0 || !yield([][]byte{bytes.Clone(entry)}, nil) || err == io.EOF:
				return
			}
		}
	}
}

// allLines yields one batch of all the lines.
func allLines(input io.Reader) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		var entries [][]byte
		size := 0
		for line, err := range eachLine(input) {
			if err != nil {
				yield(nil, err)
				return
			}
			entries, size = append(entries, line[0]), size+len(line[0])
			if size > api.MaxBatchBytes || len(entries) > api.MaxBatchEntries {
				yield(nil, api.Errorf(api.Error_TOO_LARGE, "the input is too large: the limit for an atomic batch is %d lines and %d bytes", api.MaxBatchEntries, api.MaxBatchBytes))
				return
			}
		}
		yield(entries, nil)
	}
}
