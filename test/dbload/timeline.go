package main

import (
	"cmp"
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

const tickInterval = 500 * time.Millisecond

// A stretch is what happened between two times, in seconds from the scenario's start.
type stretch struct {
	title    string // of a chapter
	from, to float64
	Sample
	// CPU seconds.
	nodeTime, replicaTime, loadTime float64
	// memory is the most that any replica had resident.
	memory uint64
}

func (s *stretch) extend(next stretch) {
	s.to, s.memory = next.to, max(s.memory, next.memory)
	s.add(next.Sample)
	s.nodeTime += next.nodeTime
	s.replicaTime += next.replicaTime
	s.loadTime += next.loadTime
}

func (s stretch) perSecond(n int64) float64 { return float64(n) / (s.to - s.from) }

// A timeline divides a scenario twice: into ticks, and into chapters.
type timeline struct {
	scenario *scenario
	started  time.Time
	stop     chan struct{}
	ticker   sync.WaitGroup

	mu              sync.Mutex
	cpu             localcluster.CPUMeter
	ticks, chapters []stretch
	tick, chapter   stretch // under way
	err             error
}

func startTimeline(s *scenario) *timeline {
	t := &timeline{scenario: s, started: time.Now(), stop: make(chan struct{}), cpu: localcluster.CPUMeter{}}
	t.ticker.Go(func() {
		for {
			select {
			case <-time.After(tickInterval):
				t.cut(&t.tick, &t.ticks, "")
			case <-t.stop:
				return
			}
		}
	})
	return t
}

// begin ends one chapter and begins another. The first is the setting up.
func (t *timeline) begin(title string) error { return t.cut(&t.chapter, &t.chapters, title) }

func (t *timeline) end() error {
	close(t.stop)
	t.ticker.Wait()
	return t.begin("")
}

func (t *timeline) cut(current *stretch, finished *[]stretch, title string) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.scenario
	sample, err := s.everyone().take()
	latest := stretch{to: time.Since(t.started).Seconds(), Sample: sample}
	latest.nodeTime, _ = t.cpu.Used(localcluster.PIDs(s.cluster.Processes()))
	latest.replicaTime, _ = t.cpu.Used(localcluster.PIDs(s.servers))
	latest.loadTime, _ = t.cpu.Used(s.everyone().pids())
	latest.memory, _ = localcluster.Memory(localcluster.PIDs(s.servers))
	t.tick.extend(latest)
	t.chapter.extend(latest)
	*finished, *current = append(*finished, *current), stretch{title: title, from: latest.to, to: latest.to}
	t.err = cmp.Or(t.err, err)
	return t.err
}
