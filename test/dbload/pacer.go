package main

import (
	"sync"
	"time"
)

const (
	// maxCallers bounds a pacer's operations in flight, and maxBacklog those that wait behind them.
	maxCallers = 4096
	maxBacklog = 100_000
)

// A pacer makes requests at a set rate, whether or not earlier ones are answered.
// It runs until the process ends.
type pacer struct {
	mu         sync.Mutex
	interval   time.Duration // 0 while stopped
	next       time.Time
	unanswered sync.WaitGroup
}

// startPacer takes requests that each count as weight operations.
func startPacer(m *meter, weight int, request func(due time.Time)) *pacer {
	p := new(pacer)
	backlog := make(chan time.Time, maxBacklog/weight)
	for range maxCallers / weight {
		go func() {
			for due := range backlog {
				request(due)
				p.unanswered.Done()
			}
		}()
	}
	go func() {
		for range time.Tick(time.Millisecond) {
			p.mu.Lock()
			for now := time.Now(); p.interval > 0 && p.next.Before(now); p.next = p.next.Add(p.interval) {
				if len(backlog) == cap(backlog) {
					m.add(Sample{Shed: int64(weight)})
					continue
				}
				p.unanswered.Add(1)
				backlog <- p.next
			}
			p.mu.Unlock()
		}
	}()
	return p
}

func (p *pacer) set(rate float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.interval == 0 {
		p.next = time.Now()
	}
	if p.interval = 0; rate > 0 {
		p.interval = time.Duration(float64(time.Second) / rate)
	}
}

// drain waits for the answers of a pacer that has been stopped.
func (p *pacer) drain() { p.unanswered.Wait() }
