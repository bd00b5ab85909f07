package main

import (
	"math"
	"time"

	"github.com/prometheus/procfs"
)

// An idleMeter tells how many of the cores that this process may use have nothing to do.
type idleMeter struct {
	at      time.Time
	seconds float64
}

// cores is the average since the last call. It is infinite at first, and where there is no /proc.
func (m *idleMeter) cores() float64 {
	seconds, err := idleSeconds()
	if err != nil {
		return math.Inf(1)
	}
	last := *m
	if *m = (idleMeter{time.Now(), seconds}); last.at.IsZero() {
		return math.Inf(1)
	}
	return (seconds - last.seconds) / m.at.Sub(last.at).Seconds()
}

func idleSeconds() (seconds float64, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return 0, err
	}
	self, err := fs.Self()
	if err != nil {
		return 0, err
	}
	status, err := self.NewStatus()
	for _, core := range status.CpusAllowedList {
		seconds += stat.CPU[int64(core)].Idle + stat.CPU[int64(core)].Iowait
	}
	return seconds, err
}
