package raftloglet

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// A Server is one member of the Raft group.
type Server struct {
	// raft is nil until the other servers have answered. See rejoin.go.
	raft     atomic.Pointer[raft.Raft]
	vouch    func()
	segments *segments
	// closers are run last to first.
	closers []func() error
}

// ErrNoState means that a server's directory has not been through [Bootstrap], or has been emptied since.
var ErrNoState = errors.New("the directory has no Raft state: bootstrap it only if the group is new; " +
	"if its disk is lost, leave this server off, and migrate the logs away while the others still run")

// Bootstrap prepares a server's directory, once, before its group first starts.
//
// A server must never do that by itself. One that has lost its disk has forgotten its entries and its
// votes, and with a server that is behind it would elect a leader that lacks acknowledged appends.
func Bootstrap(dir, address string, group []string) error {
	members, self, err := membersOf(address, group)
	if err != nil {
		return err
	}
	snapshots, err := raft.NewFileSnapshotStore(dir, 2, io.Discard)
	if err != nil {
		return err
	}
	store, err := raftboltdb.NewBoltStore(filepath.Join(dir, "raft.db"))
	if err != nil {
		return err
	}
	config := raft.DefaultConfig()
	config.LocalID = self.ID
	_, transport := raft.NewInmemTransport(self.Address)
	return errors.Join(raft.BootstrapCluster(config, store, store, snapshots, transport, members), store.Close())
}

func membersOf(address string, group []string) (members raft.Configuration, self raft.Server, _ error) {
	for _, member := range group {
		at, err := netip.ParseAddrPort(member)
		if err != nil {
			return members, self, err
		}
		next := netip.AddrPortFrom(at.Addr(), at.Port()+1)
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(member), Address: raft.ServerAddress(next.String())})
	}
	i := slices.Index(group, address)
	if i < 0 {
		return members, self, errors.New(address + " is not in the group")
	}
	return members, members.Servers[i], nil
}

// StartServer starts the member of a group that has one of its addresses, each an IP address
// and a port. Commands come by HTTP at that port, and Raft uses the next. It takes part once the others have answered.
func StartServer(dir, address string, group []string, logs io.Writer) (_ *Server, err error) {
	s := &Server{segments: &segments{byID: map[uint64]segment{}}}
	defer func() {
		if err != nil {
			s.Close()
		}
	}()
	_, self, err := membersOf(address, group)
	if err != nil {
		return nil, err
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
	if found, err := raft.HasExistingState(store, store, snapshots); !found || err != nil {
		return nil, cmp.Or(err, ErrNoState)
	}
	transport, err := raft.NewTCPTransport(string(self.Address), nil, 3, callTimeout, logs)
	if err != nil {
		return nil, err
	}
	s.closers = append(s.closers, transport.Close)

	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("/", s)
	mux.HandleFunc(standingPath, func(w http.ResponseWriter, _ *http.Request) {
		if own, err := standingOf(store, snapshots); err == nil { // A caller that gets nothing asks again.
			_ = gob.NewEncoder(w).Encode(own)
		}
	})
	web := &http.Server{Handler: mux}
	s.closers = append(s.closers, web.Close)
	go web.Serve(listener)

	config := raft.DefaultConfig()
	config.LocalID, config.LogOutput, config.LogLevel = raft.ServerID(address), logs, "info"
	config.HeartbeatTimeout, config.ElectionTimeout = 500*time.Millisecond, 500*time.Millisecond
	running, stop := context.WithCancel(context.Background())
	asking, vouch := context.WithCancel(running)
	s.vouch = vouch
	ended := make(chan error, 1)
	s.closers = append(s.closers, func() error { stop(); return <-ended })
	go func() {
		fmt.Fprintln(logs, "waiting for the other servers; if one is gone for good, and this disk is no older copy, vouch for it")
		furthest := askOthers(asking, slices.DeleteFunc(slices.Clone(group), func(other string) bool { return other == address }))
		err := s.run(running, config, store, snapshots, transport, furthest)
		if err != nil {
			fmt.Fprintln(logs, "the server has stopped:", err)
		}
		ended <- err
	}()
	return s, nil
}

// Vouch has the server take part without waiting for the others. Its disk must be no older copy.
func (s *Server) Vouch() { s.vouch() }

// Joined reports whether the server takes part in Raft.
func (s *Server) Joined() bool { return s.raft.Load() != nil }

// run takes part in Raft until ctx ends.
func (s *Server) run(ctx context.Context, config *raft.Config, store *raftboltdb.BoltStore, snapshots raft.SnapshotStore, transport *raft.NetworkTransport, others standing) error {
	if ctx.Err() != nil {
		return nil
	} else if err := abstain(store, others.Term); err != nil {
		return err
	}
	member, err := raft.NewRaft(config, s.segments, store, store, snapshots, newWary(ctx, transport, others.Last))
	if err != nil {
		return err
	}
	s.raft.Store(member)
	<-ctx.Done()
	return member.Shutdown().Error()
}

// Leads reports whether the server takes itself for the leader.
func (s *Server) Leads() bool {
	return s.Joined() && s.raft.Load().State() == raft.Leader
}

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
	member := s.raft.Load()
	if member == nil {
		return result{}, raft.ErrNotLeader
	}
	if c.Op != opRead {
		future := member.Apply(encoded, callTimeout)
		if err := future.Error(); err != nil {
			return result{}, err
		}
		return future.Response().(result), nil
	}
	// A new leader may not have applied all that is committed, so a miss counts only after a barrier.
	if r := s.segments.read(c); r.Refusal == "" && s.Leads() {
		return r, nil
	}
	err = member.Barrier(callTimeout).Error()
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
