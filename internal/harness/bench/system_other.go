//go:build !linux

package bench

import (
	"syscall"
	"time"
)

type alarm struct{}

func newAlarm() (*alarm, error) { return &alarm{}, nil }

func (*alarm) sleep(d time.Duration) error {
	time.Sleep(d)
	return nil
}

func (*alarm) close() {}

var deferPortChoice func(network, address string, c syscall.RawConn) error
