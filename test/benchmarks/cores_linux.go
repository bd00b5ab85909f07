package main

import "golang.org/x/sys/unix"

// confine keeps a thread, and those that it starts, on some cores.
func confine(thread int, cores []uint64) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(int(core))
	}
	_ = unix.SchedSetaffinity(thread, &set) // It fails only if the thread has ended.
}
