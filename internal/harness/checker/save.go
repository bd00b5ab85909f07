package checker

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
)

// A saved history is a stream of gobs: a header, and for each log its sparse
// part and then its lists, a page at a time.
const format = "switchyard history 2"

type header struct {
	Format   string
	Logs     []string
	Events   []Event
	Reported []Violation
	Probed   []Promise
}

// Save writes the history in the form that Load reads.
func (h *History) Save(w io.Writer) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	head := header{Format: format, Events: h.events, Reported: h.reported, Probed: h.probed}
	for _, l := range h.logs {
		head.Logs = append(head.Logs, l.name)
	}
	enc := gob.NewEncoder(w)
	err := enc.Encode(head)
	for _, l := range h.logs {
		l.mu.Lock()
		err = errors.Join(err, enc.Encode(l.sparse), l.appends.save(enc), l.chunks.save(enc), l.firstSeen.save(enc), l.times.save(enc))
		l.mu.Unlock()
	}
	return err
}

// Load reads a saved history.
func Load(r io.Reader) (*History, error) {
	dec := gob.NewDecoder(r)
	var head header
	if err := dec.Decode(&head); err != nil || head.Format != format {
		return nil, fmt.Errorf("not a history in the format %q", format)
	}
	h := &History{events: head.Events, reported: head.Reported, probed: head.Probed}
	for _, name := range head.Logs {
		l := h.Log(name)
		if err := errors.Join(dec.Decode(&l.sparse), l.appends.load(dec), l.chunks.load(dec), l.firstSeen.load(dec), l.times.load(dec)); err != nil {
			return nil, fmt.Errorf("the history of log %s is damaged: %w", name, err)
		}
	}
	return h, nil
}

func (l *list[T]) save(enc *gob.Encoder) error {
	for _, page := range l.pages {
		if err := enc.Encode(page); err != nil {
			return err
		}
	}
	return enc.Encode([]T{})
}

func (l *list[T]) load(dec *gob.Decoder) error {
	for {
		var page []T
		if err := dec.Decode(&page); err != nil || len(page) == 0 {
			return err
		}
		l.pages = append(l.pages, page)
	}
}
