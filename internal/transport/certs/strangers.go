package certs

import (
	"net"
	"sync"

	descriptors "github.com/switchyard-log/switchyard/internal/process/files"
	"github.com/switchyard-log/switchyard/internal/transport/lobby"
)

// strangers are the connections at the ports between nodes whose handshakes have not ended. Each has a descriptor
// that is meant for the disk and the peers, and up to 150 KiB. So all those ports together keep only a few.
type strangers struct {
	mu    sync.Mutex
	lobby lobby.Lobby[net.Conn]
}

var maxStrangers = sync.OnceValue(func() int { return min(256, max(16, descriptors.Limit()/16)) })

// A stranger is one of them. A nil one does nothing.
type stranger struct {
	all  *strangers
	seat *lobby.Seat[net.Conn]
}

func (s *strangers) add(raw net.Conn) *stranger {
	var expelled net.Conn
	s.mu.Lock()
	if s.lobby.Len() >= maxStrangers() {
		expelled, _ = s.lobby.Expel(raw.RemoteAddr())
	}
	seat := s.lobby.Enter(raw, raw.RemoteAddr())
	s.mu.Unlock()
	if expelled != nil {
		expelled.Close()
	}
	return &stranger{s, seat}
}

func (s *stranger) spoke() {
	if s != nil {
		s.all.mu.Lock()
		defer s.all.mu.Unlock()
		s.all.lobby.Spoke(s.seat)
	}
}

func (s *stranger) leave() {
	if s != nil {
		s.all.mu.Lock()
		defer s.all.mu.Unlock()
		s.all.lobby.Leave(s.seat)
	}
}
