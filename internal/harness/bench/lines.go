package bench

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"github.com/switchyard-log/switchyard/api"
)

// Lines are what a load's entries are made of, in the place of random bytes. They are drawn at random, since the entries
// that meet in a batch come from many clients. A file with few lines therefore repeats, and shrinks more than its kind of data would.
type Lines struct {
	all   [][]byte
	bytes int
}

// ReadLines keeps a file's lines that are not empty in memory.
func ReadLines(path string) (*Lines, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	l, number := new(Lines), 0
	for line := range bytes.Lines(text) {
		if number++; headerBytes+len(line) > api.MaxBatchBytes {
			return nil, fmt.Errorf("line %d of %s has more than the %d bytes that fit an entry", number, path, api.MaxBatchBytes-headerBytes)
		} else if len(bytes.TrimSpace(line)) > 0 {
			l.all, l.bytes = append(l.all, line), l.bytes+len(line)
		}
	}
	if len(l.all) == 0 {
		return nil, errors.New(path + " has no lines")
	}
	return l, nil
}

func (l *Lines) draw() []byte { return l.all[rand.N(len(l.all))] }

// meanEntry is the mean size of an entry that has one line.
func (l *Lines) meanEntry() int { return headerBytes + l.bytes/len(l.all) }

// fill overwrites all of b with lines, and cuts the last one short.
func (l *Lines) fill(b []byte) {
	for len(b) > 0 {
		b = b[copy(b, l.draw()):]
	}
}
