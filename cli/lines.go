package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"iter"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/serve/apijson"
)

// A lineFormat says how a line of input stands for an entry.
type lineFormat struct {
	maxBytes int
	decode   func(line []byte) (entry []byte, tag *uint64, _ error)
	// tag, if set, is that of every line.
	tag *uint64
}

var lineFormats = map[string]lineFormat{
	"text": {maxBytes: api.MaxBatchBytes, decode: func(line []byte) ([]byte, *uint64, error) { return bytes.Clone(line), nil, nil }},
	// An escaped byte takes up to six, and the entry's other fields take far less than a seventh.
	"json": {maxBytes: 7 * api.MaxBatchBytes, decode: apijson.ParseEntry},
}

// eachLine yields each line's entry as a batch of its own. It takes off the newline and nothing else.
func (f lineFormat) eachLine(input io.Reader) iter.Seq2[client.Batch, error] {
	return func(yield func(client.Batch, error) bool) {
		reader := bufio.NewReaderSize(input, f.maxBytes+1)
		for number := 1; ; number++ {
			line, end := reader.ReadSlice('\n')
			if end != nil && end != io.EOF && end != bufio.ErrBufferFull {
				yield(client.Batch{}, fmt.Errorf("reading line %d: %w", number, end))
				return
			} else if len(line) == 0 {
				return
			}
			b, err := f.entry(bytes.TrimSuffix(line, []byte("\n")), number)
			if !yield(b, err) || err != nil || end == io.EOF {
				return
			}
		}
	}
}

func (f lineFormat) entry(line []byte, number int) (client.Batch, error) {
	if len(line) <= f.maxBytes {
		switch entry, tag, err := f.decode(line); {
		case err != nil:
			return client.Batch{}, fmt.Errorf("line %d: %w", number, err)
		case tag != nil && f.tag != nil && *tag != *f.tag:
			return client.Batch{}, fmt.Errorf("line %d has the tag %d, and --tag says %d", number, *tag, *f.tag)
		case len(entry) <= api.MaxBatchBytes:
			return client.Batch{Entries: [][]byte{entry}, Tags: []uint64{*cmp.Or(tag, f.tag, new(uint64))}}, nil
		}
	}
	return client.Batch{}, api.Errorf(api.Error_TOO_LARGE, "line %d is too large: the limit for an entry is %d bytes", number, api.MaxBatchBytes)
}

// allLines yields one batch of all the lines.
func (f lineFormat) allLines(input io.Reader) iter.Seq2[client.Batch, error] {
	return func(yield func(client.Batch, error) bool) {
		var all client.Batch
		size := 0
		for line, err := range f.eachLine(input) {
			if err != nil {
				yield(client.Batch{}, err)
				return
			}
			all.Entries, all.Tags, size = append(all.Entries, line.Entries...), append(all.Tags, line.Tags...), size+len(line.Entries[0])
			if size > api.MaxBatchBytes || len(all.Entries) > api.MaxBatchEntries {
				yield(client.Batch{}, api.Errorf(api.Error_TOO_LARGE, "the input is too large: the limit for an atomic batch is %d lines and %d bytes", api.MaxBatchEntries, api.MaxBatchBytes))
				return
			}
		}
		yield(all, nil)
	}
}
