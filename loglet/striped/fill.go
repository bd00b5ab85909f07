package striped

import (
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// windowBytes is how much of the source a fill keeps for the stripes that are behind.
const windowBytes = 24 << 20

// Fill fills the stripes at once. The source gives consecutive batches, of which
// a stripe wants only its own, so they share each read.
func (l *Loglet) Fill(t *loop.Task, p loglet.Placement, length loglet.Offset, source loglet.Source) error {
	shared := &window{source: source}
	return loop.Each(t, stripes(p), func(t *loop.Task, _ int, s stripe) error {
		return l.child.Fill(t, s.Placement, s.below(length), func(t *loop.Task, from, to loglet.Offset) ([][]byte, error) {
			// Reading from the first stripe's batch on serves them all, whichever asks first.
			r := page{from: from * s.width}
			for r.end() <= s.outer(from) {
				var err error
				if r, err = shared.read(t, r.end(), min(to*s.width, length)); err != nil {
					return nil, err
				}
			}
			var own [][]byte
			for ; from < min(to, s.below(r.end())); from++ {
				own = append(own, r.batches[s.outer(from)-r.from])
			}
			return own, nil
		})
	})
}

// A page is one answer of a source.
type page struct {
	from    loglet.Offset
	batches [][]byte
}

func (r page) end() loglet.Offset { return r.from + loglet.Offset(len(r.batches)) }

func (r page) bytes() (n int) {
	for _, b := range r.batches {
		n += len(b)
	}
	return n
}

// A window asks a source one thing at a time, and keeps its last answers.
type window struct {
	source loglet.Source
	pages  []page // oldest first
	bytes  int
	busy   bool
	idle   loop.Signal
}

// read returns a page that holds offset from.
func (w *window) read(t *loop.Task, from, to loglet.Offset) (page, error) {
	for ; ; w.idle.Wait(t) {
		for _, r := range w.pages {
			if r.from <= from && from < r.end() {
				return r, nil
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
		return page{}, err
	}
	for ; w.bytes > windowBytes; w.pages = w.pages[1:] {
		w.bytes -= w.pages[0].bytes()
		w.pages[0] = page{}
	}
	r := page{from, batches}
	w.pages, w.bytes = append(w.pages, r), w.bytes+r.bytes()
	return r, nil
}
