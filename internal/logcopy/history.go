package logcopy

import (
	"context"
	"sync"
)

// A placeCheck reports whether the source is known to have another history than one that leads to a place.
type placeCheck func(context.Context, Place) (forks bool, _ error)

// A history remembers the places that the source has been seen to have, so that it is asked only about another copier's.
type history struct {
	source Source
	mu     sync.Mutex
	// ends has the furthest such position for each segment's ID.
	ends map[uint64]uint64
}

func (h *history) add(p Place) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ends[p.Segment] = max(h.ends[p.Segment], p.Position)
}

// forks is a [placeCheck].
func (h *history) forks(ctx context.Context, p Place) (bool, error) {
	h.mu.Lock()
	known := p.Segment == 0 || p.Position <= h.ends[p.Segment]
	h.mu.Unlock()
	if known {
		return false, nil
	}
	forks, err := h.source.forks(ctx, p)
	if !forks && err == nil {
		h.add(p)
	}
	return forks, err
}
