package raftloglet

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"net/http"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"
)

// Raft trusts a server's disk. One that is given an older copy has forgotten entries and votes, and cannot tell.
// So at every start a server first asks the others how far they are. It then takes no part in their terms' elections,
// or in any for a shorter log. It must hear from all: any may be a leader or a candidate that
// has counted this server's word, and has yet to tell anybody else.

// A standing is how far a server's disk has come.
type standing struct {
	Term uint64
	Last logEnd
}

type logEnd struct{ Term, Index uint64 }

func (a logEnd) before(b logEnd) bool {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index)) < 0
}

func (s *standing) include(other standing) {
	if s.Term = max(s.Term, other.Term); s.Last.before(other.Last) {
		s.Last = other.Last
	}
}

const standingPath = "/standing"

// These are the keys under which hashicorp/raft keeps its term and its vote.
var termKey, voteTermKey, voteKey = []byte("CurrentTerm"), []byte("LastVoteTerm"), []byte("LastVoteCand")

func standingOf(store *raftboltdb.BoltStore, snapshots raft.SnapshotStore) (own standing, err error) {
	var last raft.Log
	if last.Index, err = store.LastIndex(); last.Index > 0 {
		err = store.GetLog(last.Index, &last)
	}
	own.Last = logEnd{last.Term, last.Index}
	taken, listErr := snapshots.List()
	for _, snapshot := range taken {
		own.include(standing{Last: logEnd{snapshot.Term, snapshot.Index}})
	}
	term, termErr := store.GetUint64(termKey)
	own.Term = term
	return own, errors.Join(err, listErr, termErr)
}

// askOthers returns the furthest that the other servers have come, once all have answered or ctx has ended.
func askOthers(ctx context.Context, others []string) (furthest standing) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan standing, len(others))
	for _, address := range others {
		go func() {
			for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
				if answer, err := ask(ctx, address); err == nil {
					answers <- answer
					return
				}
			}
		}()
	}
	for range others {
		select {
		case answer := <-answers:
			furthest.include(answer)
		case <-ctx.Done():
			return furthest
		}
	}
	return furthest
}

func ask(ctx context.Context, address string) (answer standing, _ error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+standingPath, nil)
	if err != nil {
		return answer, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	return answer, gob.NewDecoder(response.Body).Decode(&answer)
}

// abstain makes it as if the server had reached a term, and had voted in it for somebody else.
func abstain(store raft.StableStore, term uint64) error {
	if own, err := store.GetUint64(termKey); err != nil || own > term {
		return err
	}
	return errors.Join(store.SetUint64(termKey, term), store.SetUint64(voteTermKey, term), store.Set(voteKey, []byte("unknown")))
}

// A wary transport has a candidate whose log ends before the floor seem to have no log, which gets it no vote.
type wary struct {
	*raft.NetworkTransport
	floor logEnd
	calls chan raft.RPC
}

func newWary(ctx context.Context, transport *raft.NetworkTransport, floor logEnd) wary {
	w := wary{transport, floor, make(chan raft.RPC)}
	go func() {
		for ctx.Err() == nil {
			select {
			case call := <-transport.Consumer():
				switch request := call.Command.(type) {
				case *raft.RequestVoteRequest:
					w.discount(&request.LastLogTerm, &request.LastLogIndex)
				case *raft.RequestPreVoteRequest:
					w.discount(&request.LastLogTerm, &request.LastLogIndex)
				}
				select {
				case w.calls <- call:
				case <-ctx.Done():
				}
			case <-ctx.Done():
			}
		}
	}()
	return w
}

func (w wary) discount(term, index *uint64) {
	if (logEnd{*term, *index}).before(w.floor) {
		*term, *index = 0, 0
	}
}

func (w wary) Consumer() <-chan raft.RPC { return w.calls }

// RequestVote discounts the server's own log too, since a candidate votes for itself.
func (w wary) RequestVote(id raft.ServerID, target raft.ServerAddress, shared *raft.RequestVoteRequest, response *raft.RequestVoteResponse) error {
	request := *shared
	w.discount(&request.LastLogTerm, &request.LastLogIndex)
	return w.NetworkTransport.RequestVote(id, target, &request, response)
}

func (w wary) RequestPreVote(id raft.ServerID, target raft.ServerAddress, shared *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse) error {
	request := *shared
	w.discount(&request.LastLogTerm, &request.LastLogIndex)
	return w.NetworkTransport.RequestPreVote(id, target, &request, response)
}
