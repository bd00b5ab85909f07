package metastore

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/lineage"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

const restorationKey = livePrefix + "restore"

// A Restoration says how far the logs have been rebuilt, in a store that took the place of
// a lost one. It is zero in any other store.
type Restoration struct {
	// ID is the number of the history that the restore has begun: see [lineage.Number]. Earlier versions drew it at random.
	ID uint64 `json:"id"`
	// Offset is added to the revisions that clients get. It is zero after a restore by 0.2.0.
	Offset uint64 `json:"offset,omitempty"`
	// Archives are URLs at which an operator has said to look for segments.
	Archives []string `json:"archives,omitempty"`
	// Without are URLs of archives that are gone, by an operator's word. The restore does not wait for them.
	Without []string `json:"without,omitempty"`
	// Descent says which history the restore goes on from, and why.
	Descent lineage.Descent `json:"descent,omitzero"`
	// Others are the histories that an archive has shown, or a machine that could not join. No log is rebuilt until the descent accounts for them all.
	Others []lineage.Input `json:"others,omitempty"`
	Stage  Stage           `json:"stage"`
	// Settled is set once no log has been recovering at the stage [Partial]. Unheard
	// then names the nodes of the old cluster that have yet to answer from an intact disk.
	Settled bool     `json:"settled,omitempty"`
	Unheard []string `json:"unheard,omitempty"`

	revision Revision
}

// A Stage is a step of a restore.
type Stage int

const (
	// Inventorying is the first. The chains are those of the backup, if there was one.
	Inventorying Stage = iota
	// Partial means that every log which is known to have existed has a chain, but that some node has not answered.
	Partial
	// Complete means that every node of the old cluster has answered, or that an operator has had it retire.
	Complete
	// Done means that no log is recovering either.
	Done
)

// Restoration returns the newest record that this node has heard of.
func (s *Store) Restoration() Restoration { return s.restoration }

// Restoring reports whether some copies may be needed although no chain names them yet.
func (s *Store) Restoring() bool { return s.restoration.ID != 0 && s.restoration.Stage < Done }

// Inventoried fails while the chains may lack whole logs, or have some that were deleted.
func (s *Store) Inventoried() error {
	if s.Restoring() && s.restoration.Stage == Inventorying {
		return api.Errorf(api.Error_REFUSED, "%s", finding.Rebuilding.With().Detail)
	}
	return nil
}

// Absent is the error for a name that has no chain.
func (s *Store) Absent(name string) error {
	if s.Restoring() && s.restoration.Stage < Complete && !s.Deleted(name) {
		return api.Errorf(api.Error_REFUSED, "no log %q has been found since the metadata store was restored, but a node that has not answered "+
			"may have one: start or retire the nodes that 'switchyard status' calls down", name)
	}
	return NoSuchLog(name)
}

// AwaitInventoried waits until the mirror has been filled, and [Store.Inventoried] succeeds.
func (s *Store) AwaitInventoried(t *loop.Task) {
	for s.AwaitLoaded(t); s.Inventoried() != nil; {
		s.advanced.Wait(t)
	}
}

// Holding reports whether some log still waits for what the nodes hold.
func (s *Store) Holding() bool {
	return s.Inventoried() != nil || s.Restoring() && slices.ContainsFunc(s.Chains(), func(c *chain.Chain) bool { return c.Recovery != nil })
}

// Seeking names a log that lacks entries which a restore may yet find, if there is one. Any copy
// that no chain names may hold them. See [chain.Chain.Seeks].
func (s *Store) Seeking(t *loop.Task) string {
	for _, c := range slices.Clone(s.Chains()) {
		if c.Seeking(t.Breathe) {
			return c.Name
		}
	}
	return ""
}

// AdvanceRestoration makes one attempt to take the record that the mirror has to a later stage.
func (s *Store) AdvanceRestoration(t *loop.Task, stage Stage) error {
	next := s.restoration
	if stage <= next.Stage {
		return nil
	}
	next.Stage = stage
	return s.putRestoration(t, next)
}

// SettleRestoration makes one attempt to record that no log is recovering, and that all but some nodes have been heard.
func (s *Store) SettleRestoration(t *loop.Task, unheard []string) error {
	next := s.restoration
	if next.Settled {
		unheard = slices.DeleteFunc(slices.Clone(next.Unheard), func(name string) bool { return !slices.Contains(unheard, name) })
		if len(unheard) == len(next.Unheard) {
			return nil
		}
	}
	next.Settled, next.Unheard = true, unheard
	return s.putRestoration(t, next)
}

// AccountedFor reports whether the chains name all that is needed of what a node has held. A log may
// still turn up with a machine that a restore has left out, but it had nothing on a disk that has answered.
func (s *Store) AccountedFor(node string) bool {
	return !s.Restoring() || s.restoration.Settled && !slices.Contains(s.restoration.Unheard, node) && !s.Holding()
}

// OnRestoration has a function called whenever [Store.Restoration] has changed.
func (s *Store) OnRestoration(f func()) { s.onRestoration = append(s.onRestoration, f) }

func (s *Store) putRestoration(t *loop.Task, next Restoration) error {
	txn := Txn{If: []Pair{{Key: restorationKey, Revision: next.revision}}, Then: []Pair{{Key: restorationKey, Value: encode(next)}}}
	if _, err := s.kv.Commit(t, txn); err != nil {
		return unreachable(err)
	}
	return s.Sync(t)
}

func (s *Store) absorbRestoration(pair Pair) error {
	r := Restoration{revision: pair.Revision}
	if err := decode(pair, &r); err != nil || r.revision <= s.restoration.revision {
		return err
	}
	s.restoration = r
	s.advanced.Broadcast()
	for _, f := range s.onRestoration {
		f()
	}
	return nil
}

// MayHaveInherited reports whether this store was restored, and the log with an ID may have used an archive before that.
// Nothing says which archives a log that has been deleted had.
func (s *Store) MayHaveInherited(log uint64, isArchive func(location string) bool) bool {
	if !s.Loaded() || s.restoration.ID == 0 {
		return !s.Loaded()
	}
	for _, c := range s.chains {
		if c.ID == log {
			return c.Recovery != nil || slices.ContainsFunc(c.Inherited, isArchive)
		}
	}
	return true
}

// Deleted reports whether the last log with a name has been deleted from this store.
func (s *Store) Deleted(name string) bool { return s.versions[name] != 0 && s.chains[name] == nil }

// ErrChanged means that a chain is no longer the one that a replacement was made for.
var ErrChanged = errors.New("the chain has changed meanwhile")

// Replace makes one attempt to put a rebuilt chain in the place of one that the mirror gave, or of
// none if no log has ever had the name here. Then it condemns the copies that are left over.
//
// A chain can be too long for one transaction. So its segments go under a prefix of their
// own first, which mirrors keep aside, and the head that names the prefix decides.
func (s *Store) Replace(t *loop.Task, old, next *chain.Chain, leftovers []loglet.Placement) error {
	unchanged := Pair{Key: headKey(next.Name)}
	if old != nil {
		unchanged.Revision = Revision(old.Version)
	}
	head := next.Head
	head.Rebuild = t.NewID()
	var pairs []Pair
	for segment := range next.Segments.All() {
		// A repairer may still be about to revise a placement that an earlier rebuild chose, and that
		// this one has given up. So each gets a version that no earlier chain can have had.
		if segment.End != nil && len(segment.Placements()) > 0 {
			segment = segment.Revised(func(s *chain.Segment) { s.Version, s.Salvager = s.Version+int(unchanged.Revision), segment.Salvager })
		}
		pairs = append(pairs, Pair{Key: segmentKey(next.Name, head, segment.Number), Value: encode(segment)})
	}
	err := fill(t, s.kv, unchanged, append(pairs, Pair{Key: headKey(next.Name), Value: encode(head)}))
	// The last transaction may have won without saying so.
	if err := Persist(t, func() error { _, err := s.Refresh(t, next.Name); return err }); err != nil {
		return err
	}
	now := s.chains[next.Name]
	if now == nil || now.Rebuild != head.Rebuild {
		return fmt.Errorf("storing the chain of log %q: %w", next.Name, errors.Join(err, ErrChanged))
	}

	// The segments of earlier chains, and of attempts that lost, only take up room. Those
	// that are newer than the head are another node's attempt to replace this chain.
	all, _, err := s.kv.Range(t, logPrefix+next.Name+"/", 0)
	if err != nil {
		return unreachable(err)
	}
	pairs = nil
	for _, pair := range all {
		if pair.Revision < Revision(now.Version) && !strings.HasPrefix(pair.Key, segmentPrefix(next.Name, head)) {
			pairs = append(pairs, Pair{Key: pair.Key})
		}
	}
	if err := s.Keep(t, keptAfterRebuild(next, leftovers)...); err != nil {
		return err
	}
	for _, p := range leftovers {
		pairs = append(pairs, s.condemnUnchecked(p))
	}
	return s.write(t, pairs...)
}
