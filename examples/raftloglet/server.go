package raftloglet

import (
	"bytes"
	"encoding/gob"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// A Server is one member of the Raft group.
type Server struct {
	raft     *raft.Raft
	segments *segments
	// closers are run last to first.
	closers []func() error
}

// StartServer starts the member of a group that has one of its addresses, each an IP address
// and a port. Commands come by HTTP at that port, and Raft uses the next.
func StartServer(dir, address string, group []string, logs io.Writer) (_ *Server, err error) {
	s := &Server{segments: &segments{byID: map[uint64]segment{}}}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	var members raft.Configuration
	for _, member := range group {
		at, err := netip.ParseAddrPort(member)
		if err != nil {
			return nil, err
		}
		next := netip.AddrPortFrom(at.Addr(), at.Port()+1)
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(member), Address: raft.ServerAddress(next.String())})
	}
	self := slices.Index(group, address)
	if self < 0 {
		return nil, errors.New(address + " is not in the group")
	}

	snapshots, err := raft.NewFileSnapshotStore(dir, 2, logs)
	if err != nil {
		return nil, err
	}
	store, err := raftboltdb.NewBoltStore(filepath.Join(dir, "raft.db"))
	if err != nil {
		return nil, err
	}
	s.closers = append(s.closers, store.Close)
	transport, err := raft.NewTCPTransport(string(members.Servers[self].Address), nil, 3, callTimeout, logs)
	if err != nil {
		return nil, err
	}
	s.closers = append(s.closers, transport.Close)

	config := raft.DefaultConfig()
	config.LocalID, config.LogOutput, config.LogLevel = raft.ServerID(address), logs, "info"
	config.HeartbeatTimeout, config.ElectionTimeout = 500*time.Millisecond, 500*time.Millisecond
	s.raft, err = raft.NewRaft(config, s.segments, store, store, snapshots, transport)
	if err != nil {
		return nil, err
	}
	s.closers = append(s.closers, func() error { return s.raft.Shutdown().Error() })
	if err := s.raft.BootstrapCluster(members).Error(); err != nil && !errors.Is(err, raft.ErrCantBootstrap) {
		return nil, err
	}

	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	web := &http.Server{Handler: s}
	s.closers = append(s.closers, web.Close)
	go web.Serve(listener)
	return s, nil
}

// Leads reports whether the server takes itself for the leader.
func (s *Server) Leads() bool { return s.raft.State() == raft.Leader }

// ServeHTTP carries out one command. Any status but 200 sends the caller to the next server.
func (s *Server) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	r, err := s.execute(request.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = gob.NewEncoder(w).Encode(r) // A caller that does not get it asks again.
}

func (s *Server) execute(body io.Reader) (result, error) {
	encoded, err := io.ReadAll(body)
	if err != nil {
		return result{}, err
	}
	var c command
	if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&c); err != nil {
		return result{}, err
	}
	if c.Op != opRead {
		future := s.raft.Apply(encoded, callTimeout)
		if err := future.Error(); err != nil {
			return result{}, err
		}
		return future.Response().(result), nil
	}
	// A new leader may not have applied all that is committed, so a miss counts only after a barrier.
	if r := s.segments.read(c); r.Refusal == "" && s.Leads() {
		return r, nil
	}
	err = s.raft.Barrier(callTimeout).Error()
	return s.segments.read(c), err
}

// Close stops the server.
func (s *Server) Close() (err error) {
	for _, closer := range slices.Backward(s.closers) {
		err = errors.Join(err, closer())
	}
	s.closers = nil
	return err
}
