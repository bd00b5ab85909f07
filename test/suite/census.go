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

// A census adds up the memory of each session. The running jobs share it, since it reads all of /proc.
type census struct {
	mu    sync.Mutex
	taken time.Time
	pages map[session]int
}

// megabytes leaves out mapped files, of which most are programs that the jobs share.
func (c *census) megabytes(s session) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.taken) >= censusEvery {
		c.taken, c.pages = time.Now(), map[session]int{}
		eachProcess(func(p procfs.Proc, of session) {
			if m, err := p.Statm(); err == nil {
				c.pages[of] += int(m.Resident) - int(m.Shared)
			}
		})
	}
	return c.pages[s] * os.Getpagesize() >> 20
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
