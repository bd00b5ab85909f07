package metastore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

func headKey(name string) string { return logPrefix + name + "/head" }

func segmentPrefix(name string, head chain.Head) string {
	if head.Rebuild != 0 {
		return fmt.Sprintf("%s%s/%016x-%016x/", logPrefix, name, head.ID, head.Rebuild)
	}
	return fmt.Sprintf("%s%s/%016x/", logPrefix, name, head.ID)
}

func segmentKey(name string, head chain.Head, number uint64) string {
	return fmt.Sprintf("%s%016x", segmentPrefix(name, head), number)
}

// NoSuchLog is the error for a log that does not exist.
func NoSuchLog(name string) *api.Error {
	return api.Errorf(api.Error_NO_SUCH_LOG, "there is no log %.200q", name)
}

// Update changes the log with that name and ID by compare-and-swap, and returns a
// chain in which edit finds nothing more to do.
//
// A swap that timed out may have won, or may win yet while the chain looks
// unchanged. So Update never gives up: it asks edit again, about the chain as it
// then is, until the version moves. To stop waiting, cancel the task.
func (s *Store) Update(t *loop.Task, name string, id uint64, edit func(*chain.Chain) (*chain.Change, error)) (*chain.Chain, error) {
	return s.update(t, name, func(c *chain.Chain) (*Txn, error) {
		if c == nil || c.ID != id {
			return nil, NoSuchLog(name)
		}
		change, err := edit(c)
		if change == nil || err != nil {
			return nil, err
		}
		settled := *change
		floor := s.settleFloor(c, &settled.Head)
		txn, err := s.encodeChange(name, c, &settled)
		if err != nil {
			return nil, err
		}
		return &Txn{If: append(txn.If, floor.If...), Then: append(txn.Then, floor.Then...)}, nil
	})
}

// A tombstone is what a deleted log leaves to the next with its name, besides its fence. See [chain.Head].
type tombstone struct {
	deletions, forerunners []uint64
}

// Create makes a log, unless the name is taken, and returns whichever log has the
// name. That may be none: a change that won unheard, and whose log has since been
// deleted, must not be made again.
func (s *Store) Create(t *loop.Task, name string, change *chain.Change) (*chain.Chain, error) {
	version := s.versions[name]
	return s.update(t, name, func(c *chain.Chain) (*Txn, error) {
		if c != nil || s.versions[name] != version {
			return nil, nil
		}
		successor := *change
		successor.Head.Deletions, successor.Head.Forerunners = s.tombstones[name].deletions, s.tombstones[name].forerunners
		successor.Head.InheritedFence = s.fences.get(hashOfName(name))
		return s.encodeChange(name, new(chain.Chain), &successor)
	})
}

// Delete replaces a chain with a tombstone, provided that its open segment and its successor
// are still the ones with those IDs. It returns whatever chain has the name afterwards.
func (s *Store) Delete(t *loop.Task, name string, open, successor, request uint64, fence chain.InheritedFence) (*chain.Chain, error) {
	return s.update(t, name, func(c *chain.Chain) (*Txn, error) {
		if c == nil || c.Open().ID != open || c.SuccessorID() != successor {
			return nil, nil
		}
		txn := &Txn{Then: []Pair{
			{Key: headKey(name), Value: encode(c.Tombstone(request, fence))},
			{Key: fmt.Sprintf("%s%016x", deadLogPrefix, c.ID), Value: encode(segmentPrefix(name, c.Head))},
		}}
		if c.Successor != nil {
			txn.Then = append(txn.Then, s.condemnOf(0, c.Successor.Placement))
		}
		txn.Then = append(txn.Then, obsoleteMarks(name)...)
		return txn, nil
	})
}

func (s *Store) update(t *loop.Task, name string, edit func(*chain.Chain) (*Txn, error)) (*chain.Chain, error) {
	for again := false; ; again = true {
		commit := s.commit
		if again { // The chain may be busy, and then leaves no time to read the attempt's marks between an edit and its commit.
			if marks, err := s.unmarked(t, s.attempts[t]); err == nil {
				commit = func(t *loop.Task, txn Txn) (Revision, error) { return s.commitUnmarked(t, txn, marks) }
			}
		} else if s.neverMarked(s.attempts[t]) {
			commit = func(t *loop.Task, txn Txn) (Revision, error) { return s.commitUnmarked(t, txn, nil) }
		}
		var (
			version, recorded = s.versions[name], s.Recorded(name)
			txn               *Txn
			err               error
		)
		if recorded {
			txn, err = edit(s.chains[name])
		} else if txn, err = s.recording(name); errors.Is(err, errNotNamed) {
			if _, err := s.Refresh(t, name); err != nil {
				return nil, err
			} else if s.versions[name] != version {
				continue
			}
		}
		if txn == nil {
			return s.chains[name], err
		}
		// Enough writes to a store that has gone back would bring a head up to the mark that is to show that.
		if err := s.CheckMarks(t); err != nil {
			s.writeFailure = err
			t.Sleep(majorityPause)
			continue
		}
		if !recorded { // Recording a handover is no part of the task's attempt.
			commit = s.commitInConvoy
		}
		revision, err := commit(t, Txn{If: append(txn.If, Pair{Key: headKey(name), Revision: version}), Then: txn.Then})
		if errors.Is(err, errStale) { // The change that was quicker may have left nothing to do.
			if _, err := s.Refresh(t, name); err != nil || s.versions[name] == version {
				return nil, cmp.Or[error](err, errStale)
			}
			continue
		}
		s.writeFailure = err
		if err == nil && revision != 0 {
			pairs := slices.DeleteFunc(slices.Clone(txn.Then), func(p Pair) bool { return !strings.HasPrefix(p.Key, logPrefix) })
			for i := range pairs {
				pairs[i].Revision = revision
			}
			s.spreadHint(&hint{name, version, pairs})
			if err := s.absorb(pairs); err != nil || recorded {
				return s.chains[name], err
			}
			continue
		}
		if s.versions[name] != version {
			continue
		}
		refused := err == nil
		err = Persist(t, func() error {
			_, err := s.Refresh(t, name)
			switch {
			case err != nil || !refused || s.versions[name] != version:
				return err
			case slices.ContainsFunc(txn.If, func(p Pair) bool { return strings.HasPrefix(p.Key, cursorPrefix) }):
				return s.SyncCursors(t) // It was the floor that had changed.
			}
			return s.Sync(t) // It was a node's record, or the etcd cluster's.
		})
		if err != nil {
			return nil, err
		}
	}
}

func (s *Store) encodeChange(name string, c *chain.Chain, change *chain.Change) (*Txn, error) {
	if _, err := c.Apply(name, 0, change); err != nil { // No node could read the log's chain again.
		return nil, fmt.Errorf("refusing a change that would break the chain: %w", err)
	}
	txn, err := s.guard(c, change)
	if err != nil {
		return nil, err
	}
	conditions, err := s.guardEtcdCluster(c, change)
	if err != nil {
		return nil, err
	}
	txn.If = append(txn.If, conditions...)
	pairs := append(txn.Then, Pair{Key: headKey(name), Value: encode(change.Head)})
	for _, segment := range change.Segments {
		pairs = append(pairs, Pair{Key: segmentKey(name, change.Head, segment.Number), Value: encode(segment)})
	}
	pairs = append(pairs, s.condemnChanged(c, change)...)
	for number := c.First; number < change.Head.First; number++ {
		pairs = append(pairs, Pair{Key: segmentKey(name, c.Head, number)})
	}
	return &Txn{If: txn.If, Then: pairs}, nil
}

// guard makes a change depend on the records of the nodes that it brings into a
// segment. So however stale a proposer's view, nothing lands on a retired node.
// It also rewrites the record of one that is retiring, so that whoever found that
// node empty cannot mark it retired without looking again.
func (s *Store) guard(c *chain.Chain, change *chain.Change) (txn Txn, _ error) {
	for segment, old := range change.Touched(c) {
		var before []string
		if old != nil {
			before = old.Nodes()
		}
		for _, name := range segment.Nodes() {
			key := nodePrefix + name
			if slices.Contains(before, name) || slices.ContainsFunc(txn.If, func(p Pair) bool { return p.Key == key }) {
				continue
			}
			if s.IsWitness(name) {
				return Txn{}, fmt.Errorf("node %s is a witness, and takes no segments", name)
			}
			switch s.nodes[name].State {
			case Retired:
				return Txn{}, fmt.Errorf("node %s has retired meanwhile", name)
			case Retiring:
				txn.Then = append(txn.Then, Pair{Key: key, Value: encode(s.nodes[name])})
			}
			txn.If = append(txn.If, Pair{Key: key, Revision: s.nodes[name].revision})
		}
	}
	return txn, nil
}

func (s *Store) absorbChain(name string, pairs []Pair) error {
	i := slices.IndexFunc(pairs, func(p Pair) bool { return p.Key == headKey(name) })
	defer s.keepStaged(name, pairs)
	if i < 0 || pairs[i].Revision <= s.versions[name] {
		return nil
	}
	var change chain.Change
	if err := decode(pairs[i], &change.Head); err != nil {
		return err
	}
	prefix := segmentPrefix(name, change.Head)
	for _, pair := range slices.Concat(s.staged[name], pairs) { // Of two with one key, the later counts.
		if strings.HasPrefix(pair.Key, prefix) {
			segment := new(chain.Segment)
			if err := decode(pair, segment); err != nil {
				return err
			}
			change.Segments = append(change.Segments, segment)
		}
	}
	slices.SortStableFunc(change.Segments, func(a, b *chain.Segment) int { return cmp.Compare(a.Number, b.Number) })

	if change.Head.ID == 0 {
		s.show(name, nil)
		s.tombstones[name] = tombstone{change.Head.Deletions, change.Head.Forerunners}
		s.fences.raise(hashOfName(name), change.Head.InheritedFence)
	} else {
		next, err := s.stored(name).Apply(name, int64(pairs[i].Revision), &change)
		if err != nil {
			return err
		}
		s.show(name, next)
	}
	if s.versions[name] == 0 {
		s.names = append(s.names, name)
	}
	s.versions[name] = pairs[i].Revision
	s.announceChain(name)
	return nil
}

func (s *Store) announceChain(name string) {
	for _, f := range s.onChain {
		f(name)
	}
	s.advanced.Broadcast()
}

// keepStaged keeps the segments that were written after a log's head, for the head that is to follow them. See [Store.Replace].
func (s *Store) keepStaged(name string, pairs []Pair) {
	staged := slices.DeleteFunc(append(s.staged[name], pairs...), func(p Pair) bool {
		return p.Revision <= s.versions[name] || p.Key == headKey(name)
	})
	s.staged[name] = staged
	if len(staged) == 0 {
		delete(s.staged, name)
	}
}

// dropStaged forgets what was staged up to a revision, at which all the keys have been read again.
func (s *Store) dropStaged(upTo Revision) {
	s.doubtStaged = false
	for name, staged := range s.staged {
		s.staged[name] = slices.DeleteFunc(staged, func(p Pair) bool { return p.Revision <= upTo })
	}
}

// A hint tells a node of a change that has won, sooner than its watch would, and
// even if its own member of the store is cut off.
type hint struct {
	Log   string
	Since Revision
	Pairs []Pair
}

var hintMethod = rpc.Method[hint, rpc.Nothing]{Name: "metastore.hint"}

func (s *Store) spreadHint(h *hint) {
	for _, n := range s.Nodes() {
		if n.Name != s.endpoint.Name {
			hintMethod.Go(s.endpoint, n.Name, h, time.Second, func(*rpc.Nothing, error) {})
		}
	}
}

func (s *Store) takeHint(_ string, h *hint, reply func(*rpc.Nothing, error)) {
	var err error
	if s.versions[h.Log] >= h.Since {
		if s.Guarded() {
			s.marks.Note(h.Pairs)
		}
		err = s.absorb(h.Pairs)
	}
	reply(&rpc.Nothing{}, err)
}
