package heap

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

const (
	hugePage  = 2 << 20
	joinEvery = 5 * time.Second
	// A thread that touches a range while it is being joined waits. So each join is followed by a rest that is this many times as long.
	restFactor = 15
)

// KeepHuge has Linux join the process's memory into huge pages whenever wanted says so, until ctx ends.
//
// Thousands of connections lie scattered over a gigabyte, and with small pages a third of each cache miss goes on finding the page.
// Go leaves huge pages to the system's setting, and the common one gives them only to a process that asks. To ask for them
// beforehand would make the heap take more memory, and a page fault take milliseconds. So only memory that is resident already is joined.
func KeepHuge(ctx context.Context, wanted func() bool) {
	for joined := map[uintptr]bool{}; onRequest() && sleep.For(ctx, joinEvery); {
		if wanted() {
			joinAll(ctx, joined)
		}
	}
}

// onRequest reports whether the system gives huge pages of the usual size, and only to those who ask.
func onRequest() bool {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return bytes.Contains(setting, []byte("[madvise]")) && os.Getpagesize() == 4<<10
}

// joinAll notes the ranges that it has joined, and leaves those alone until the runtime has split one by giving a part back.
// Even a join that has nothing to do waits for every core of the machine, and takes from 0.2 to 8 ms.
func joinAll(ctx context.Context, joined map[uintptr]bool) {
	scratch, err := unix.Mmap(-1, 0, 2*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	defer unix.Munmap(scratch)
	spare := alignUp(uintptr(unsafe.Pointer(&scratch[0])))
	advise(spare, unix.MADV_HUGEPAGE)

	for _, at := range anonymousRanges() {
		if !isResident(at) {
			delete(joined, at)
			continue
		} else if joined[at] {
			continue
		}
		// A fresh page can be slow to touch, and threads would wait for that. The kernel deals out first the page that it was given back last.
		began := time.Now()
		advise(spare, unix.MADV_POPULATE_WRITE)
		advise(spare, unix.MADV_DONTNEED)
		joined[at] = advise(at, unix.MADV_COLLAPSE)
		if rest := restFactor * time.Since(began); rest > time.Millisecond && !sleep.For(ctx, rest) {
			return
		}
	}
}

// advise may fail: Linux joins pages only from 6.1 on, and only if it has a huge one free. The memory then stays as it is.
func advise(at uintptr, advice uintptr) bool {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, at, hugePage, advice)
	return errno == 0
}

func alignUp(at uintptr) uintptr { return (at + hugePage - 1) &^ (hugePage - 1) }

// anonymousRanges returns where a huge page could start, in the private memory that belongs to no file.
func anonymousRanges() (starts []uintptr) {
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x rw-p 00000000 00:00 0", &from, &to); err == nil {
			for at := alignUp(from); at+hugePage <= to; at += hugePage {
				starts = append(starts, at)
			}
		}
	}
	return starts
}

func isResident(at uintptr) bool {
	var pages [hugePage / (4 << 10)]byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, at, hugePage, uintptr(unsafe.Pointer(&pages)))
	return errno == 0 && !slices.ContainsFunc(pages[:], func(page byte) bool { return page&1 == 0 })
}
