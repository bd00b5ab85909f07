//go:build linux

package main

import (
	"log"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// A poller reads all of the process's connections on one goroutine, for as long as the process lives.
type poller struct {
	fd int

	mu    sync.Mutex
	conns map[int32]*conn
}

func startPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		return nil, err
	}
	// The goroutine waits in Go's own poller, and so holds no thread while there is nothing to read.
	raw, err := os.NewFile(uintptr(fd), "epoll").SyscallConn()
	if err != nil {
		return nil, err
	}
	p := &poller{fd: fd, conns: map[int32]*conn{}}
	events, scratch := make([]unix.EpollEvent, 256), make([]byte, 16<<10)
	go func() {
		log.Fatal(raw.Read(func(uintptr) bool {
			for p.round(events, scratch) {
			}
			return false
		}))
	}()
	return p, nil
}

// round reports whether there may be more to do.
func (p *poller) round(events []unix.EpollEvent, scratch []byte) bool {
	n, _ := unix.EpollWait(p.fd, events, 0) // It is -1 after a signal.
	for _, e := range events[:max(n, 0)] {
		p.mu.Lock()
		c := p.conns[e.Fd]
		p.mu.Unlock()
		if c != nil {
			c.owner.serve(c, scratch)
		}
	}
	return n != 0
}

func (p *poller) add(c *conn) {
	p.mu.Lock()
	p.conns[int32(c.socket.fd)] = c
	p.mu.Unlock()
	p.control(unix.EPOLL_CTL_ADD, c, unix.EPOLLIN)
}

// awaitRoom has the connection served when it can be written to as well, or no longer.
func (p *poller) awaitRoom(c *conn, on bool) {
	events := uint32(unix.EPOLLIN)
	if on {
		events |= unix.EPOLLOUT
	}
	p.control(unix.EPOLL_CTL_MOD, c, events)
}

func (p *poller) remove(c *conn) {
	p.control(unix.EPOLL_CTL_DEL, c, 0)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.conns, int32(c.socket.fd))
}

func (p *poller) control(operation int, c *conn, events uint32) {
	if err := unix.EpollCtl(p.fd, operation, c.socket.fd, &unix.EpollEvent{Events: events, Fd: int32(c.socket.fd)}); err != nil {
		log.Fatal("epoll: ", err)
	}
}
