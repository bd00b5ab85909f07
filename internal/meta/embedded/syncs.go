package embedded

import (
	"sync"
	"time"

	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

const (
	// After a candidate's sync come those of the voters, who may first finish others, and then its first entry's.
	syncsPerElection = 3
	// longestSync bounds what is made of one, since the process may have been frozen in it.
	longestSync = 5 * time.Second
)

// A timedLog is a member's write-ahead log. It knows of slow disks from the first sync, long before the nodes agree on an [etcd.Slowdown].
type timedLog struct {
	storage.Storage
	slowdown *etcd.Slowdown
	// synced is [MemberConfig.Synced].
	synced func(Position, bool)

	// change is the index of the last entry that may change the members, and commit the last commit index. Only Save uses them.
	change, commit uint64

	mu         sync.Mutex
	term, vote uint64 // the last that were saved
	// began is that of the last sync, which is under way while ended is zero. took is for the last that has ended.
	began, ended time.Time
	took         time.Duration
	// voting is set if the last is of a term or a vote, and voted is when the last such ended.
	voting bool
	voted  time.Time
}

func (l *timedLog) Save(state *raftpb.HardState, entries []*raftpb.Entry) error {
	term, vote := state.GetTerm(), state.GetVote()
	voting := term != 0 && (term != l.term || vote != l.vote)
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			l.change = entry.GetIndex()
		}
	}
	changing := l.commit < min(l.change, state.GetCommit())
	l.commit = max(l.commit, state.GetCommit())
	if !voting && len(entries) == 0 {
		// etcd does not sync a commit index alone. But members that forgot a change's would go by the voters from before it, who may be gone.
		err := l.Storage.Save(state, entries)
		if err == nil && changing {
			err = l.Sync()
		}
		return err
	}
	l.mu.Lock()
	l.began, l.ended, l.voting = time.Now(), time.Time{}, voting
	l.mu.Unlock()

	err := l.Storage.Save(state, entries)
	if err == nil && l.synced != nil {
		p := Position{Term: term}
		if n := len(entries); n > 0 {
			p.Last = EntryID{entries[n-1].GetTerm(), entries[n-1].GetIndex()}
		}
		l.synced(p, false)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.ended, l.took = time.Now(), time.Since(l.began)
	if voting {
		l.term, l.vote, l.voted = term, vote, l.ended
	}
	l.slowdown.NoteSync(l.took)
	return err
}

func (l *timedLog) SaveSnap(s *raftpb.Snapshot) error {
	err := l.Storage.SaveSnap(s)
	if err == nil && l.synced != nil {
		l.synced(Position{Last: EntryID{s.GetMetadata().GetTerm(), s.GetMetadata().GetIndex()}}, true)
	}
	return err
}

// lag is how long a sync takes at present.
func (l *timedLog) lag() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.ended.IsZero() && !l.began.IsZero():
		return min(max(l.took, time.Since(l.began)), longestSync)
	case time.Since(l.ended) < etcd.SyncsLast:
		return min(l.took, longestSync)
	}
	return 0
}

// electing reports whether an election in which the member has taken part may still be waiting for disks.
func (l *timedLog) electing() bool {
	lag := l.lag()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.voting && l.ended.IsZero() || time.Since(l.voted) < syncsPerElection*lag
}
