package metastore

import (
	"reflect"
	"time"

	"github.com/switchyard-log/switchyard/loop"
)

// Nothing on a disk or in an archive shows that a copy was given up, and its log may have been deleted since. A restore that
// lost the copy's [Kept] record would take it for ordinary garbage. So every node follows the records and saves them in its
// recovery manifest, and writes them to a restored store before it answers the rebuild or deletes anything.

// keptRest spaces the reads of all the records while many are being written.
const keptRest = 50 * time.Millisecond

// A KeptList is all the records that one store had at some time.
type KeptList struct {
	// Store is that store's [Restoration.ID].
	Store   uint64  `json:"store,omitempty"`
	Records AllKept `json:"records,omitempty"`
}

// A keptMirror is what a node knows of the records.
type keptMirror struct {
	list KeptList
	// revision is the one at which the list was read, or zero if an earlier incarnation read it.
	revision Revision
	// stale is set, and woken broadcast, when the records may have changed.
	stale    bool
	woken    loop.Signal
	onChange func()
}

func (m *keptMirror) doubt() {
	m.stale = true
	m.woken.Broadcast()
}

// FollowKept starts from the list that this node last saved, and calls changed whenever [Store.LastKept] has another.
func (s *Store) FollowKept(saved KeptList, changed func()) {
	s.kept.list, s.kept.onChange = saved, changed
	s.endpoint.Go(func(t *loop.Task) {
		for ; ; t.Sleep(keptRest) {
			for !s.kept.stale {
				s.kept.woken.Wait(t)
			}
			s.kept.stale = false
			if _, err := s.Kept(t); err != nil {
				s.kept.stale = true
				t.Sleep(time.Second)
			}
		}
	})
}

// LastKept returns the records as this node last read them. The caller must not change them.
func (s *Store) LastKept() KeptList { return s.kept.list }

// RestoreKept writes the records that this node has from before a restore, unless it has done so. Any that was purged
// while the node was away returns, since nothing tells it from one that the other nodes never heard of.
func (s *Store) RestoreKept(t *loop.Task) error {
	if !s.loaded { // Only the mirror says which store this is.
		if err := s.Sync(t); err != nil {
			return err
		}
	}
	if list := s.kept.list; len(list.Records) == 0 || list.Store == s.restoration.ID {
		return nil
	}
	if err := s.Keep(t, s.kept.list.Records...); err != nil {
		return err
	}
	s.kept.list.Store = s.restoration.ID
	s.kept.onChange()
	return nil
}

// noteKept takes the records that a read has found at a revision.
func (s *Store) noteKept(records AllKept, revision Revision) {
	if s.kept.onChange == nil || revision < s.kept.revision {
		return
	}
	var list KeptList
	if len(records) > 0 {
		list = KeptList{s.restoration.ID, records}
	}
	if s.kept.revision = revision; !reflect.DeepEqual(list, s.kept.list) {
		s.kept.list = list
		s.kept.onChange()
	}
}
