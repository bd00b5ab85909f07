//go:build !linux

package main

// confine is never reached, since [allowedCores] fails without Linux's /proc.
func confine(int, []uint64) {}
