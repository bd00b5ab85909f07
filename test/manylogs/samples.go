package main

import (
	"slices"
	"sync"
	"time"
)

type samples struct {
	mu  sync.Mutex
	all durations
}

func (s *samples) add(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = append(s.all, d)
}

func (s *samples) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.all)
}

// take returns the samples so far, sorted, and forgets them.
func (s *samples) take() durations {
	s.mu.Lock()
	all := s.all
	s.all = nil
	s.mu.Unlock()
	slices.Sort(all)
	return all
}

type durations []time.Duration

func (d durations) ms(quantile float64) float64 {
	if len(d) == 0 {
		return -1
	}
	return d[int(quantile*float64(len(d)-1))].Seconds() * 1000
}
