package loglet

import "github.com/switchyard-log/switchyard/loop"

// Shared returns a source for several fills that run at once. It asks s one thing at
// a time, and keeps about keepBytes of the last answers for the fills that are behind.
func (s Source) Shared(keepBytes int) Source { return (&window{source: s, keep: keepBytes}).read }

// A page is one answer of a source.
type page struct {
	from    Offset
	batches [][]byte
}

func (p page) end() Offset { return p.from + Offset(len(p.batches)) }

func (p page) bytes() (n int) {
	for _, b := range p.batches {
		n += len(b)
	}
	return n
}

type window struct {
	source      Source
	pages       []page // oldest first
	bytes, keep int
	busy        bool
	idle        loop.Signal
}

func (w *window) read(t *loop.Task, from, to Offset) ([][]byte, error) {
	for ; ; w.idle.Wait(t) {
		for _, p := range w.pages {
			if p.from <= from && from < p.end() {
				return p.batches[from-p.from : min(to, p.end())-p.from], nil
			}
		}
		if !w.busy {
			break
		}
	}
	w.busy = true
	defer func() {
		w.busy = false
		w.idle.Broadcast()
	}()
	batches, err := w.source(t, from, to)
	if err != nil {
		return nil, err
	}
	for ; w.bytes > w.keep; w.pages = w.pages[1:] {
		w.bytes -= w.pages[0].bytes()
		w.pages[0] = page{}
	}
	p := page{from, batches}
	w.pages, w.bytes = append(w.pages, p), w.bytes+p.bytes()
	return batches, nil
}
