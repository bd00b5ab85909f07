//go:build !linux

package direct

import (
	"errors"
	"net"
)

// Only Linux polls connections. Elsewhere no socketSet can be made, and each call keeps its goroutine.
type socketSet struct{}

func newSocketSet() (*socketSet, error)                 { return nil, errors.ErrUnsupported }
func (*socketSet) change(int, interest, interest) error { return errors.ErrUnsupported }
func (*socketSet) wait() []int                          { return nil }
func (*socketSet) news(int) (arrived, hungUp bool)      { return false, false }
func (*socketSet) interrupt()                           {}
func (*socketSet) rearm()                               {}
func (*socketSet) close()                               {}

func descriptor(*net.TCPConn) (int, error) { return -1, errors.ErrUnsupported }
func duplicate(int) (int, error)           { return -1, errors.ErrUnsupported }
func receiveNow(int, []byte) (int, error)  { return 0, errors.ErrUnsupported }
func sendNow(int, []byte) (int, error)     { return 0, errors.ErrUnsupported }
func resetOnClose(int)                     {}
func closeSocket(int)                      {}
