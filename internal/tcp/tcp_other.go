//go:build !linux

package tcp

import (
	"net"
	"syscall"
	"time"
)

func hasten(string, string, syscall.RawConn) error { return nil }

// GiveUpAfter does nothing but on Linux, and leaves the system's own limits.
func GiveUpAfter(net.Conn, time.Duration) {}
