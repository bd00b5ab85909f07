package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const censusEvery = 500 * time.Millisecond

// A census adds up the memory and the processor time of each session. The running jobs share it, since it reads all of /proc.
type census struct {
	mu    sync.Mutex
	taken time.Time
	pages map[session]int
	// seconds is by process, and keeps those that have ended.
	seconds map[session]map[int]float64
}

// of returns a session's memory, without mapped files, of which most are programs that the jobs share. Its
// processor time includes nodes that a shell has left in the background, which no parent accounts for.
func (c *census) of(s session) (megabytes int, seconds float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.taken) >= censusEvery {
		c.taken, c.pages = time.Now(), map[session]int{}
		eachProcess(func(p procfs.Proc, of session) {
			if m, err := p.Statm(); err == nil {
				c.pages[of] += int(m.Resident) - int(m.Shared)
			}
			if stat, err := p.Stat(); err == nil {
				if c.seconds[of] == nil {
					c.seconds[of] = map[int]float64{}
				}
				c.seconds[of][p.PID] = stat.CPUTime()
			}
		})
	}
	for _, took := range c.seconds[s] {
		seconds += took
	}
	return c.pages[s] * os.Getpagesize() >> 20, seconds
}

// diskMegabytes is the space that a directory's files take, which for a sparse file is less than its size.
func diskMegabytes(dir string) int {
	var blocks int64
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil { // The test removes files meanwhile.
			blocks += info.Sys().(*syscall.Stat_t).Blocks
		}
		return nil
	})
	return int(blocks * 512 >> 20)
}
