package main

import (
	"fmt"
	"sync"
)

// A table has a run's figures beside their targets. A miss does not fail the run, since the targets are for a quiet machine.
type table struct {
	mu   sync.Mutex
	rows []string
}

func (t *table) atMost(what string, figure, target float64) {
	t.add(what, figure, target, figure <= target)
}

func (t *table) atLeast(what string, figure, target float64) {
	t.add(what, figure, target, figure >= target)
}

func (t *table) add(what string, figure, target float64, met bool) {
	verdict := "MISSED"
	if met {
		verdict = "met"
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.rows = append(t.rows, fmt.Sprintf("%-57s %8.1f  target %3.0f  %s", what, figure, target, verdict))
}

func (t *table) print() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, row := range t.rows {
		fmt.Println(row)
	}
}
