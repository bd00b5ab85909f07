package mesh

import (
	"io"
	"net"
	"syscall"
	"time"
)

type spinner struct {
	raw  syscall.RawConn
	most time.Duration
	gap  time.Duration
}

// spin polls a connection before it parks, if the last wait was short.
func spin(c net.Conn) io.Reader {
	t, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, _ := t.SyscallConn()
	return &spinner{raw: raw, most: 500 * time.Microsecond}
}

func (s *spinner) Read(p []byte) (n int, err error) {
	began := time.Now()
	e := s.raw.Read(func(fd uintptr) bool {
		for {
			if n, err = syscall.Read(int(fd), p); err != syscall.EAGAIN {
				return true
			} else if s.gap > s.most || time.Since(began) > s.most {
				return false
			}
		}
	})
	s.gap = time.Since(began)
	if e != nil || err != nil || n == 0 {
		return 0, io.EOF
	}
	return n, nil
}
