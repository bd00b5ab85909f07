package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"iter"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

// A lineFormat says how a line of input stands for an entry.
type lineFormat struct {
	maxBytes int
	decode   func(line []byte) ([]byte, error)
}

var lineFormats = map[string]lineFormat{
	"text": {api.MaxBatchBytes, func(line []byte) ([]byte, error) { return bytes.Clone(line), nil }},
	// An escaped byte takes up to six, and the entry's other fields take far less than a seventh.
	"json": {7 * api.MaxBatchBytes, apijson.ParseEntry},
}

// eachLine yields each line's entry as a batch of its own. It takes off the newline and nothing else.
func (f lineFormat) eachLine(input io.Reader) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		reader := bufio.NewReaderSize(input, f.maxBytes+1)
		for number := 1; ; number++ {
			line, end := reader.ReadSlice('\n')
			if end != nil && end != io.EOF && end != bufio.ErrBufferFull {
				yield(nil, fmt.Errorf("reading line %d: %w", number, end))
				return
			} else if len(line) == 0 {
				return
			}
			entry, err := f.entry(bytes.TrimSuffix(line, []byte("\n")), number)
			if !yield([][]byte{entry}, err) || err != nil || end == io.EOF {
				return
			}
		}
	}
}

func (f lineFormat) entry(line []byte, number int) (entry []byte, err error) {
	if len(line) <= f.maxBytes {
		if entry, err = f.decode(line); err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		} else if len(entry) <= api.MaxBatchBytes {
			return entry, nil
		}
	}
	return nil, api.Errorf(api.Error_TOO_LARGE, "line %d is too large: the limit for an entry is %d bytes", number, api.MaxBatchBytes)
}

// allLines yields one batch of all the lines.
func (f lineFormat) allLines(input io.Reader) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		var entries [][]byte
		size := 0
		for line, err := range f.eachLine(input) {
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
