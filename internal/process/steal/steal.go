// Package steal measures how much of the processor time that a virtual machine asks for its host gives to others.
package steal

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// The figure is of the last readings of /proc/stat.
const every, readings = 500 * time.Millisecond, 4

// A Meter follows the machine's steal time. Its figure is zero on a physical machine, and where there is no /proc.
type Meter struct {
	percent atomic.Int64
	recent  []procfs.CPUStat
}

// Percent returns the share of the time that was stolen in the last two seconds. Any goroutine may call it.
func (m *Meter) Percent() int { return int(m.percent.Load()) }

// Run measures until ctx ends.
func (m *Meter) Run(ctx context.Context) {
	proc, err := procfs.NewDefaultFS()
	for err == nil && sleep.For(ctx, every) {
		stat, _ := proc.Stat() // A reading that fails is all zeros, and so is the figure while that is at either end.
		m.add(stat.CPUTotal)
	}
}

// add takes a reading. A machine is taken to have asked for at least one core, since the share of nearly nothing is noise.
func (m *Meter) add(now procfs.CPUStat) {
	m.recent = append(m.recent[max(len(m.recent)-readings, 0):], now)
	asked := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ + s.Steal }
	var share float64
	if before := m.recent[0]; asked(before) > 0 {
		share = (now.Steal - before.Steal) / max(asked(now)-asked(before), (readings*every).Seconds())
	}
	m.percent.Store(int64(100 * max(share, 0)))
}
