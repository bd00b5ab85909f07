package metastore

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/loop"
)

// Suppose that a node is paused with a client's trim in its socket. The client retries at another node, and later
// withdraws the trim. When the first node wakes, nothing in the chain tells the old request from a new one.
//
// So a client reads the store's revision before a change, and sends it with each attempt. An attempt that is answered
// leaves a mark, which is a key for that kind of change to that log or node, even if it found nothing to do. And an
// attempt commits only on condition that the mark is no later than its revision. The chain's own version would not do:
// handovers and repairs move it all the time, and an attempt that changes nothing leaves it alone.
//
// A client cannot take a new revision after an attempt that had no answer, which may have made the change. So an attempt
// that finds the change made succeeds, however late it is, and of a change's steps only the one that decides it leaves a mark.

const markPrefix = "marks/"

// A ChangeKind groups the changes that can undo each other.
type ChangeKind string

// The kinds of change. All but the last four are to a log.
const (
	Creation     ChangeKind = "create"
	Deletion     ChangeKind = "delete"
	TrimChange   ChangeKind = "trim"
	PolicyChange ChangeKind = "policy"
	SwapChange   ChangeKind = "swap"
	MoveChange   ChangeKind = "move"
	LossChange   ChangeKind = "loss"
	Confirmation ChangeKind = "confirm"
	// Migration is both a swap and a move.
	Migration ChangeKind = "migrate"
	// CursorChange needs no mark, since each cursor has a key of its own.
	CursorChange  ChangeKind = "cursor"
	Retirement    ChangeKind = "retire"
	DrainChange   ChangeKind = "drain"
	ArchiveChange ChangeKind = "archives"
	QuotaChange   ChangeKind = "quota"
)

// withdrawal is the mark of any change that lowers a log's trim target. See [Store.RaiseFloor].
const withdrawal ChangeKind = "withdrawal"

// An Attempt is one request for a change.
type Attempt struct {
	Kind ChangeKind
	// Name is that of the log or the node, or the pattern of the quota.
	Name string
	// Since is the client's revision. With none, the attempt is never stale.
	Since Revision
	// First is set if no other attempt has been sent with that revision.
	First bool

	marked bool
	// unheard is set once the store has not answered a commit, which may have won.
	unheard bool
	// preparing is set during [Store.Prepare].
	preparing bool
	// absent is set once a creation has been refused while no log has the name.
	absent bool
}

func (a *Attempt) prefix() string {
	switch a.Kind {
	case Retirement, DrainChange:
		return markPrefix + "nodes/" + a.Name + "/"
	case ArchiveChange:
		return markPrefix + "cluster/"
	case QuotaChange:
		return markPrefix + "quotas/" + a.Name + "/"
	}
	return markPrefix + "logs/" + a.Name + "/"
}

// keys are those of the marks of the attempt's kind.
func (a *Attempt) keys() []Pair {
	if a.Kind == Migration {
		return []Pair{{Key: a.prefix() + string(MoveChange)}, {Key: a.prefix() + string(SwapChange)}}
	}
	return []Pair{{Key: a.prefix() + string(a.Kind)}}
}

func (a *Attempt) marks() []Pair {
	marks := a.keys()
	if a.absent {
		marks[0].Key = refusalKey(a.Name)
	}
	for i := range marks {
		marks[i].Value = []byte{'0' + format}
	}
	return marks
}

// refusalKey is the mark of a creation that made no log. All names share 256 of them, so that they cannot fill the store.
func refusalKey(name string) string {
	return fmt.Sprintf("%srefused/%02x", markPrefix, byte(crc32.ChecksumIEEE([]byte(name))))
}

// obsoleteMarks deletes the marks that a deleted log does not need, since the next one's making stands for them all.
func obsoleteMarks(name string) (pairs []Pair) {
	for _, kind := range []ChangeKind{TrimChange, PolicyChange, SwapChange, MoveChange, LossChange, withdrawal, Confirmation} {
		pairs = append(pairs, Pair{Key: (&Attempt{Name: name}).prefix() + string(kind)})
	}
	return pairs
}

// retried reports whether another attempt at the same change may be on its way.
func (a *Attempt) retried() bool { return a.Since != 0 && !a.First }

// leavesMark is false for a first attempt at a loss, since a question about one must write nothing, and none can be undone.
func (a *Attempt) leavesMark() bool {
	switch a.Kind {
	case CursorChange:
		return false
	case LossChange:
		return a.retried()
	}
	return !a.preparing
}

var errStale = api.Errorf(api.Error_STALE, "this has been changed since the request's revision, perhaps by an earlier attempt; "+
	"see how it stands before you send the change with a new revision")

// Revision returns the store's revision, in one attempt.
func (s *Store) Revision(t *loop.Task) (Revision, error) { return s.revisions.call(t, Txn{}) }

func (s *Store) readRevision(t *loop.Task, _ Txn) (Revision, error) {
	_, revision, err := s.kv.Range(t, ProbeKey, 0)
	if err != nil {
		return 0, unreachable(err)
	}
	return revision, nil
}

// LastRead returns the revision as of this node's latest [Store.Refresh].
func (s *Store) LastRead() Revision { return s.lastRead }

// A restored store counts from one again. So the revisions that clients are given have an offset, which is the time of the
// restore in microseconds. That rises far faster than a store's revision, and leaves them below 2^53, for the sake of JSON.
func (s *Store) revisionOffset() uint64 {
	if r := s.restoration; r.ID == 0 || r.Offset != 0 {
		return r.Offset
	}
	return (1 + (s.restoration.ID>>1)%8000) << 40 // The nodes of 0.2.0 use this one.
}

// ForClient returns a revision as clients know it.
func (s *Store) ForClient(revision Revision) uint64 { return uint64(revision) + s.revisionOffset() }

// FromClient is the inverse. For a revision of another store it returns one that this store never reaches.
func (s *Store) FromClient(revision uint64) Revision {
	if offset := s.revisionOffset(); revision > offset {
		return Revision(min(revision-offset, math.MaxInt64))
	} else if revision > 0 {
		return math.MaxInt64
	}
	return 0
}

// CheckCursorAttempt is [Store.CheckAttempt] for a cursor, whose own key shows neither that the revision is another
// store's, nor that the name is another log's. It follows a [Store.Refresh], and reads nothing if neither can be so.
func (s *Store) CheckCursorAttempt(t *loop.Task, identified bool) error {
	if a := s.attempts[t]; a == nil || identified && a.Since <= s.lastRead {
		return nil
	}
	return s.CheckAttempt(t)
}

// Attempt calls change, whose writes to a chain, a node or a cursor on this task fail with STALE if the attempt is late.
// Once it has returned anything but a retryable error, every other attempt with the same revision or an earlier one is late.
func (s *Store) Attempt(t *loop.Task, a Attempt, change func() error) error {
	s.attempts[t] = &a
	defer delete(s.attempts, t)
	outcome := change()
	if (a.marked || a.unheard) && errors.Is(outcome, errStale) {
		return api.Errorf(api.Error_STALE, "this has been changed since the request's revision, perhaps by this attempt").With(1)
	}
	refusal := api.AsError(outcome)
	a.absent = a.Kind == Creation && outcome != nil && !s.exists(&a)
	if a.marked || !a.leavesMark() || !s.exists(&a) && !a.absent || outcome != nil && (!a.retried() || refusal.Retryable() || errors.Is(outcome, errStale)) {
		return outcome
	}
	revision, err := s.commit(t, Txn{})
	switch {
	case err != nil && !errors.Is(err, errStale):
		return unreachable(err)
	case revision != 0 || outcome == nil || refusal.Code == api.Error_NO_SUCH_LOG: // Whatever another attempt did has gone with the log.
		return outcome
	case refusal.Code == api.Error_LOG_EXISTS: // No attempt can have made a log, unless one has been deleted since.
		deletions, _, err := s.kv.Range(t, a.prefix()+string(Deletion), 0)
		if err != nil {
			return unreachable(err)
		} else if len(deletions) == 0 || deletions[0].Revision <= a.Since {
			return outcome
		}
	}
	return errStale // The mark may be that of another attempt, which has made the change after all.
}

// Prepare runs a step that comes before the change itself. It fails if the task's attempt is late, but makes no other attempt so.
func (s *Store) Prepare(t *loop.Task, step func() error) error {
	if a := s.attempts[t]; a != nil {
		a.preparing = true
		defer func() { a.preparing = false }()
	}
	return step()
}

// CarryOut runs a step that only does what the chain already asks for, and so is never late.
func (s *Store) CarryOut(t *loop.Task, step func() error) error {
	if a := s.attempts[t]; a != nil {
		delete(s.attempts, t)
		defer func() { s.attempts[t] = a }()
	}
	return step()
}

// exists reports whether there is anything to mark. Otherwise a client could fill the store with marks for names of its choice.
func (s *Store) exists(a *Attempt) bool {
	switch a.Kind {
	case Retirement, DrainChange:
		return s.nodes[a.Name].Name != ""
	case ArchiveChange, QuotaChange:
		return true
	}
	return s.chains[a.Name] != nil
}

// CheckAttempt fails if the task's attempt is late already. It is for a change that has effects before it commits.
func (s *Store) CheckAttempt(t *loop.Task) error {
	_, err := s.unmarked(t, s.attempts[t])
	return err
}

// MarkAttempt makes every other attempt late, unless this one is. It comes before a change that is made outside the store.
func (s *Store) MarkAttempt(t *loop.Task) error {
	revision, err := s.commit(t, Txn{})
	switch {
	case err != nil && !errors.Is(err, errStale):
		return unreachable(err)
	case revision == 0:
		return errStale
	}
	return nil
}

// unmarked returns the conditions on which an attempt is not late.
func (s *Store) unmarked(t *loop.Task, a *Attempt) ([]Pair, error) {
	if a == nil || a.Since == 0 {
		return nil, nil
	}
	marks, now, err := s.kv.Range(t, a.prefix(), 0)
	if err != nil {
		return nil, unreachable(err)
	} else if now < a.Since { // The revision is another store's.
		return nil, errStale
	} else if a.Kind == Retirement && s.nodes[a.Name].revision > a.Since { // The node may have joined after a retry found none.
		return nil, errStale
	}
	// The mark of a log's creation keeps every attempt from the next log of the name.
	conditions := append(a.keys(), Pair{Key: a.prefix() + string(Creation)})
	if a.Kind == Creation {
		conditions[0].Key = refusalKey(a.Name)
		refusals, _, err := s.kv.Range(t, conditions[0].Key, 0)
		if err != nil {
			return nil, unreachable(err)
		}
		marks = append(marks, refusals...)
	}
	for i := range conditions {
		for _, mark := range marks {
			if mark.Key == conditions[i].Key {
				conditions[i].Revision = mark.Revision
			}
		}
		if conditions[i].Revision > a.Since {
			return nil, errStale
		}
	}
	return conditions, nil
}

// neverMarked guesses what [Store.unmarked] would return, if the attempt makes a log with a name that none has had.
// That spares two reads. If a mark exists after all, the commit fails, and the next reads it.
func (s *Store) neverMarked(a *Attempt) []Pair {
	if a == nil || a.Kind != Creation || a.Since == 0 || a.Since > s.seen || s.versions[a.Name] != 0 {
		return nil
	}
	return []Pair{{Key: refusalKey(a.Name)}, {Key: a.prefix() + string(Creation)}}
}

// commit is [KV.Commit] as a part of the task's attempt, if it has one.
func (s *Store) commit(t *loop.Task, txn Txn) (Revision, error) {
	conditions, err := s.unmarked(t, s.attempts[t])
	if err != nil {
		return 0, err
	}
	return s.commitUnmarked(t, txn, conditions)
}

// commitUnmarked is [Store.commit], given what [Store.unmarked] has returned.
func (s *Store) commitUnmarked(t *loop.Task, txn Txn, conditions []Pair) (Revision, error) {
	a := s.attempts[t]
	txn.If = append(txn.If, conditions...)
	marks := a != nil && a.leavesMark()
	if marks {
		txn.Then = append(txn.Then, a.marks()...)
	}
	revision, err := s.commitInConvoy(t, txn)
	if marks && err != nil {
		a.unheard = true
	} else if marks && revision != 0 {
		if a.marked = true; a.Since != 0 {
			a.Since = revision // Its own mark does not stop its next step.
		}
	}
	return revision, err
}
