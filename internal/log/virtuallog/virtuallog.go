// Package virtuallog makes one log out of a chain of loglets: it reads across
// segments, and finds where a segment ends.
//
// It shows only what is committed: a sealed segment up to its end in the chain,
// and the open one up to a commit point that its sequencer has published. Whatever else
// a loglet holds has no address.
package virtuallog

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/headroom"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Protocols are the loglets that a node knows, by name. One that is only a
// [loglet.Store] holds sealed segments.
type Protocols map[string]loglet.Store

// Store returns the protocol with a name.
func (p Protocols) Store(name string) (loglet.Store, error) {
	if store, ok := p[name]; ok {
		return store, nil
	}
	return nil, api.Errorf(api.Error_NO_SUCH_PROTOCOL, "there is no protocol %.200q; there are %s",
		name, strings.Join(slices.Sorted(maps.Keys(p)), ", "))
}

// Loglet returns the protocol with a name, if it takes appends.
func (p Protocols) Loglet(name string) (loglet.Loglet, error) {
	store, err := p.Store(name)
	if l, ok := store.(loglet.Loglet); ok || err != nil {
		return l, err
	}
	return nil, api.Errorf(api.Error_INVALID, "protocol %q holds only sealed segments", name)
}

// A Source asks a log's sequencers what the chain does not say.
type Source interface {
	// CommitPoint asks the open segment's sequencer for a commit point beyond an offset. It may return one that is not, after a while.
	// Given some slots, it lasts for a [WatchLease] or until the next such call, and meanwhile their commits reach [Log.Publish].
	CommitPoint(t *loop.Task, log *Log, after loglet.Offset, slots loglet.Slots) (batch.Boundary, error)
	// AskSuccessor finds out whether the successor has taken over, and calls [Log.LearnHandover] if it has.
	AskSuccessor(t *loop.Task, log *Log)
}

// Logs is every log, as one node sees it.
type Logs struct {
	*loop.Loop
	Store     *metastore.Store
	Protocols Protocols
	// Headroom, if set, sizes the clients' reads.
	Headroom *headroom.Limiter
	// AwakeFor is how long a log stays awake once nothing happens to it. A simulation shortens it.
	AwakeFor time.Duration

	source Source
	logs   map[string]*Log
	cache  cache
	pools  [poolKinds]pool
	// locations has the latest last.
	locations  []*location
	onChange   []func(*Log)
	onIdle     []func(*Log)
	checklists []*Checklist
	awake      []*Log
	stirs      uint64
	retrying   retryCount
}

// New follows the chains of store.
func New(l *loop.Loop, store *metastore.Store, protocols Protocols, source Source) *Logs {
	logs := &Logs{Loop: l, Store: store, Protocols: protocols, AwakeFor: RestAfter, source: source, logs: map[string]*Log{}}
	logs.cache.loop, logs.cache.room = l, cacheBytes
	for kind, size := range poolBytes {
		logs.pools[kind].loop, logs.pools[kind].quota.Size = l, size
	}
	store.OnChain(logs.changed)
	return logs
}

// OnChange calls f whenever a log appears, gets a new chain, or is deleted.
func (ls *Logs) OnChange(f func(*Log)) { ls.onChange = append(ls.onChange, f) }

// Get returns a log that this node has heard of, or nil.
func (ls *Logs) Get(name string) *Log { return ls.logs[name] }

// All yields the logs in order of name, and gives the loop back now and then. A log that is created meanwhile may be left out.
func (ls *Logs) All(t *loop.Task) iter.Seq[*Log] {
	return func(yield func(*Log) bool) {
		for i, c := range ls.Store.Chains() {
			t.Breathe(i)
			if log := ls.logs[c.Name]; log != nil && !yield(log) {
				return
			}
		}
	}
}

// Find returns a log, asking the store before it says that there is none.
func (ls *Logs) Find(t *loop.Task, name string) (*Log, error) {
	if log := ls.logs[name]; log != nil && ls.Store.Inventoried() == nil {
		return log, nil
	}
	return ls.Latest(t, name)
}

// Latest returns a log whose chain is as the store had it during the call.
func (ls *Logs) Latest(t *loop.Task, name string) (*Log, error) {
	if err := metastore.CheckName("log", name); err != nil {
		return nil, err
	}
	log, err := loop.Within(t, storeTimeout, func(t *loop.Task) (*Log, error) {
		ls.Store.AwaitInventoried(t)
		err := metastore.Persist(t, func() error {
			if _, err := ls.Store.Refresh(t, name); err != nil {
				return err
			}
			return ls.Store.CheckMarks(t)
		})
		return ls.logs[name], err
	})
	switch {
	case err == loop.ErrTimeout:
		return nil, cmp.Or(ls.Store.Inventoried(), ls.Store.Refusal(), metastore.ErrUnreachable)
	case err == nil && log == nil:
		return nil, ls.Store.Absent(name)
	}
	return log, err
}

// storeTimeout outlasts an election in the metadata store.
const storeTimeout = 2 * time.Second

func (ls *Logs) changed(name string) {
	c, log := ls.Store.Chain(name), ls.logs[name]
	if log != nil && (c == nil || c.ID != log.Chain.ID) {
		delete(ls.logs, name)
		log.Deleted = true
		log.poll.Cancel()
		log.leaveOpenSegment(log.Chain.Open().ID, 0)
		ls.announce(log)
		log = nil
	}
	if c == nil {
		return
	}
	if log == nil {
		log = &Log{logs: ls}
		ls.logs[name] = log
	}
	if log.Chain == nil || log.Chain.Open().ID != c.Open().ID {
		log.poll.Cancel()
		if log.Chain != nil {
			old, end := log.Chain.Open(), loglet.Offset(0)
			if sealed := c.Segment(old.Number); sealed != nil && sealed.ID == old.ID {
				end = sealed.End.Offset
			}
			log.leaveOpenSegment(old.ID, end)
		}
		log.commitPoint, log.Opened, log.StandIn = c.Open().Beginning(), ls.Now(), nil
		log.Progress()
	}
	if log.invited != nil && log.invited.Number <= c.Open().Number {
		log.invited = nil
	}
	log.Chain = c
	if open := c.Open(); open.Restored != nil {
		log.Publish(open.ID, *open.Restored)
	}
	ls.announce(log)
}

func (ls *Logs) announce(log *Log) {
	ls.recheck(log)
	log.Changed.Broadcast()
	log.advanced.Broadcast()
	for _, f := range ls.onChange {
		f(log)
	}
}
