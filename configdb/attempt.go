package configdb

import (
	"errors"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/switchyard-log/switchyard/configdb/internal/mvcc"
)

// For a few transactions a [stamp] does not tell a replay enough about what happened before they landed. Those
// read a past revision, name one that is yet to come, or compare a range with more failing keys than a stamp holds.
//
// They are sent as attempts. One is void if a replay could not tell its outcome. That depends only on positions and
// on the keys that it compares, so it is void in a replay too, and its proposer makes another with a new stamp:
//
//	opAttempt | the position behind the first attempt, or 0 in that one (8 bytes) | the stamp | the transaction
//
// The attempts come to an end. Each that is void has seen the revision come nearer to one that it names, or
// [mvcc.MaxFailing] failing keys go. A compare-and-swap on a revision that was read is never an attempt.

// A voidAttempt has had no effect, and has the number for the next.
type voidAttempt struct{ first uint64 }

func (voidAttempt) Error() string { return "the attempt is void" }

// suffices reports whether a replay can tell the outcome from the stamp, whatever happens before the transaction lands.
func (s stamp) suffices(cs conditions) bool {
	return len(cs.reads) == 0 && !cs.beyond(s.Revision) && !slices.ContainsFunc(s.verdicts, func(v mvcc.Verdict) bool { return v.More })
}

// furthest bounds the revision that the entries from the stamp to a position can have come to. Only an import takes more, and only in an empty store.
func (s stamp) furthest(position uint64) int64 {
	if s.Revision == 1 {
		return math.MaxInt64
	}
	return s.Revision + maxExpiries*int64(position-s.Position)
}

func (m *machine) attempt(req *pb.TxnRequest, s stamp, position, first uint64, answer bool) (response, error) {
	var cs conditions
	switch cs.gather(req); {
	case cs.count() != len(s.verdicts):
		return nil, errMalformed
	case first == 0:
		first = position + 1
	case m.store.MayHaveRun(first): // The entry that made an earlier attempt void may have been left out.
		return nil, rpctypes.ErrGRPCTimeout
	}
	if s.Position < m.store.LastCorrection().Position { // See [machine.txn].
		return nil, errTryAnother
	}
	stats, now, displaced := m.store.Stats(), s.Revision, m.settled != 0
	if displaced {
		now, stats.Compacted = m.course.revisionAt(s.Position, min(s.Revision, m.settled)), m.compacted
	}
	for i, c := range cs.compares {
		was := s.verdicts[i]
		was.More = len(was.Failing) == mvcc.MaxFailing
		near := comparesBeyond(c, s.Revision) && comparedRevision(c) <= s.furthest(position)
		if !m.store.Foreseen(c, was, s.Revision, now, near) {
			return nil, voidAttempt{first}
		} else if displaced {
			decide(c, m.store.WouldHold(c, was, s.Revision, now))
		}
	}
	arrived := false
	for i, read := range cs.reads {
		switch {
		case read.Revision > s.Revision: // It fails, even if that revision has come meanwhile. But then the caller is not told so.
			arrived, read.Revision = arrived || read.Revision <= stats.Revision, math.MaxInt64
		case !displaced:
		case s.verdicts[len(cs.compares)+i].Holds && read.Revision >= stats.Compacted:
			read.Revision = 0 // Nobody gets the answer.
		default:
			read.Revision = math.MaxInt64
		}
	}
	resp, err := m.writes.Attempt(req, first, answer)
	if arrived && errors.Is(err, rpctypes.ErrGRPCFutureRev) {
		return nil, voidAttempt{first}
	}
	return resp, err
}
