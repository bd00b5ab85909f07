package localcluster

import "github.com/prometheus/procfs"

// PIDs returns the ids of those of the processes that are running.
func PIDs(processes []*Process) (pids []int) {
	for _, p := range processes {
		if p.Running() {
			pids = append(pids, p.PID())
		}
	}
	return pids
}

// A CPUMeter has the CPU time of each process when it was last asked about.
// Without /proc, it and [Memory] find nothing.
type CPUMeter map[int]float64

// Used returns the CPU seconds that the processes have used since the last call:
// all of them together, and the busiest.
func (m CPUMeter) Used(pids []int) (all, busiest float64) {
	eachProc(pids, func(p procfs.Proc) {
		if stat, err := p.Stat(); err == nil {
			used := stat.CPUTime() - m[p.PID]
			all, busiest, m[p.PID] = all+used, max(busiest, used), stat.CPUTime()
		}
	})
	return all, busiest
}

// Memory returns the most bytes that any one of the processes has resident now, and has ever had.
func Memory(pids []int) (now, ever uint64) {
	eachProc(pids, func(p procfs.Proc) {
		if status, err := p.NewStatus(); err == nil {
			now, ever = max(now, status.VmRSS), max(ever, status.VmHWM)
		}
	})
	return now, ever
}

// BytesRead returns how much the processes have read from their disks, together.
func BytesRead(pids []int) (bytes uint64) {
	eachProc(pids, func(p procfs.Proc) {
		if io, err := p.IO(); err == nil {
			bytes += io.ReadBytes
		}
	})
	return bytes
}

func eachProc(pids []int, f func(procfs.Proc)) {
	for _, pid := range pids {
		if p, err := procfs.NewProc(pid); err == nil {
			f(p)
		}
	}
}
