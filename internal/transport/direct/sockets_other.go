//go:build !linux

package direct

import (
	"errors"
	"net"
	"time"
)

// Only Linux polls connections. Elsewhere no socketSet can be made, and each call keeps its goroutine.
type socketSet struct{}

func newSocketSet() (*socketSet, error)                 { return nil, errors.ErrUnsupported }
func (*socketSet) change(int, interest, interest) error { return errors.ErrUnsupported }
func (*socketSet) wait() ([]int, error)                 { return nil, errors.ErrUnsupported }
func (*socketSet) sleep(time.Duration)                  {}
func (*socketSet) interrupt()                           {}
func (*socketSet) close()                               {}

func duplicate(net.Conn) (int, error)     { return -1, errors.ErrUnsupported }
func receiveNow(int, []byte) (int, error) { return 0, errors.ErrUnsupported }
func sendNow(int, []byte) (int, error)    { return 0, errors.ErrUnsupported }
func closeSocket(int, bool)               {}
