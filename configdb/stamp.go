package configdb

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"sort"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/configdb/internal/mvcc"
)

// A replay that leaves entries out shifts the revisions behind them. A transaction that compares a revision
// would then take its other branch: an unlock or a compare-and-swap would be undone, and one that was void would take effect.
//
// So its proposer stamps it with its own place in the log, and with each such comparison's verdict there. In that
// replay, and only there, a key that was written before the place gets that verdict. One that was written later is
// newer than any revision that a client had seen. The stamp is a field that etcd's request lacks:
//
//	opTxn | stampTag | length | position (8 bytes) | revision (8 bytes) | the verdicts | the transaction
//
// A verdict is the byte holds, or the number of its failing keys in a byte and then their hashes.
type stamp struct {
	mvcc.Place
	verdicts []mvcc.Verdict
}

const holds = mvcc.MaxFailing + 1

var stampTag = protowire.AppendTag(nil, 20001, protowire.BytesType)

// conditions are the parts of a transaction that name a revision. Their verdicts come in this order.
type conditions struct {
	// compares lacks those with 0, which ask only whether a key is there.
	compares []*pb.Compare
	// A read of a revision that is compacted, or yet to come, fails its whole transaction.
	reads []*pb.RangeRequest
}

func (cs *conditions) gather(req *pb.TxnRequest) {
	for _, c := range req.Compare {
		if comparedRevision(c) > 0 {
			cs.compares = append(cs.compares, c)
		}
	}
	for _, ops := range [][]*pb.RequestOp{req.Success, req.Failure} {
		for _, op := range ops {
			if nested := op.GetRequestTxn(); nested != nil {
				cs.gather(nested)
			} else if read := op.GetRequestRange(); read.GetRevision() > 0 {
				cs.reads = append(cs.reads, read)
			}
		}
	}
}

func (cs *conditions) count() int { return len(cs.compares) + len(cs.reads) }

// beyond reports whether any names a later revision than the one given.
func (cs *conditions) beyond(revision int64) bool {
	return slices.ContainsFunc(cs.reads, func(read *pb.RangeRequest) bool { return read.Revision > revision }) ||
		slices.ContainsFunc(cs.compares, func(c *pb.Compare) bool { return comparesBeyond(c, revision) })
}

// comparesBeyond reports whether a comparison tells apart the revisions after the one given.
func comparesBeyond(c *pb.Compare, revision int64) bool {
	named := comparedRevision(c)
	return named > revision && (c.Result != pb.Compare_LESS || named-1 > revision)
}

func comparedRevision(c *pb.Compare) int64 {
	switch c.Target {
	case pb.Compare_CREATE:
		return c.GetCreateRevision()
	case pb.Compare_MOD:
		return c.GetModRevision()
	}
	return 0
}

// stampFor judges some conditions at this replica's place.
func (db *DB) stampFor(ctx context.Context, cs conditions) (s stamp, err error) {
	trust := db.replica.Trust()
	s.Place, s.verdicts = db.store.Verdicts(cs.compares)
	if cs.beyond(s.Revision) { // The client has read at a replica that is further on.
		if err := db.replica.Sync(ctx); err != nil {
			return s, err
		}
		s.Place, s.verdicts = db.store.Verdicts(cs.compares)
	}
	for _, read := range cs.reads {
		s.verdicts = append(s.verdicts, mvcc.Verdict{Holds: db.store.Stats().Compacted <= read.Revision && read.Revision <= s.Revision})
	}
	if trust.Err() != nil {
		return s, fmt.Errorf("%w: %w", client.ErrRefused, context.Cause(trust))
	}
	return s, nil
}

// submitTxn proposes a transaction's command, with a stamp if it needs one.
func (db *DB) submitTxn(ctx context.Context, command []byte, req *pb.TxnRequest) (result, error) {
	var cs conditions
	if cs.gather(req); cs.count() == 0 {
		return db.sendTxn(ctx, req, command)
	}
	for first := uint64(0); ; {
		s, err := db.stampFor(ctx, cs)
		if err != nil {
			return result{}, err
		}
		if first == 0 && s.suffices(cs) {
			return db.sendTxn(ctx, req, s.between(command[:1], command[1:]))
		}
		r, err := db.sendTxn(ctx, req, s.between(appendNumbers([]byte{byte(opAttempt)}, first), command[1:]))
		void, again := r.err.(voidAttempt)
		if err != nil || !again {
			return r, err
		}
		first = void.first
	}
}

// submitCompaction proposes a compaction only to a revision that there is, and says so with a stamp that has no verdicts.
// So a replay knows that it did not fail as a future revision, whatever has shifted.
func (db *DB) submitCompaction(ctx context.Context, command []byte, req *pb.CompactionRequest) (result, error) {
	s, err := db.stampFor(ctx, conditions{reads: []*pb.RangeRequest{{Revision: req.Revision}}})
	if err != nil {
		return result{}, err
	} else if req.Revision > s.Revision {
		return result{err: rpctypes.ErrGRPCFutureRev}, nil
	}
	return db.send(ctx, stamp{Place: s.Place}.between(command[:1], command[1:]))
}

// between returns a command that has the stamp between its start and its request.
func (s stamp) between(start, request []byte) []byte {
	field := appendNumbers(nil, s.Position, uint64(s.Revision))
	for _, v := range s.verdicts {
		if v.Holds {
			field = append(field, holds)
		} else {
			field = appendNumbers(append(field, byte(len(v.Failing))), v.Failing...)
		}
	}
	return slices.Concat(start, stampTag, protowire.AppendBytes(nil, field), request)
}

// cutStamp returns a stamp without verdicts if there is none.
func cutStamp(body []byte) (s stamp, rest []byte) {
	rest, ok := bytes.CutPrefix(body, stampTag)
	field, n := protowire.ConsumeBytes(rest)
	if !ok || len(field) < 16 {
		return s, body
	}
	s.Position, s.Revision = numberAt(field, 0), int64(numberAt(field, 1))
	for field = field[16:]; len(field) > 0; {
		v, failing := mvcc.Verdict{Holds: field[0] == holds}, field[0]
		for field = field[1:]; !v.Holds && failing > 0 && len(field) >= 8; failing-- {
			v.Failing, field = append(v.Failing, numberAt(field, 0)), field[8:]
		}
		s.verdicts = append(s.verdicts, v)
	}
	return s, rest[n:]
}

func (m *machine) txn(req *pb.TxnRequest, s stamp, answer bool) (response, error) {
	if err := m.heedStamp(req, s); err != nil {
		return nil, err
	}
	return m.writes.Txn(req, answer)
}

// heedStamp gives a displaced transaction the verdicts of its stamp. It fails if the transaction must have no effect.
func (m *machine) heedStamp(req *pb.TxnRequest, s stamp) error {
	switch {
	case s.verdicts == nil:
	case s.Position < m.store.LastCorrection().Position:
		// A later skip may have that correction move other keys. This verdict is the only one that it cannot change.
		return errTryAnother
	case m.settled != 0:
		var cs conditions
		if cs.gather(req); cs.count() != len(s.verdicts) {
			return errMalformed
		}
		m.writes.End()
		now := m.course.revisionAt(s.Position, min(s.Revision, m.settled))
		for i, c := range cs.compares {
			decide(c, m.store.WouldHold(c, s.verdicts[i], s.Revision, now))
		}
		for i, read := range cs.reads { // Nobody gets the answer.
			if read.Revision = math.MaxInt64; s.verdicts[len(cs.compares)+i].Holds {
				read.Revision = 0
			}
		}
	}
	return nil
}

// decide makes a comparison come out one way. No key's version is negative.
func decide(c *pb.Compare, holds bool) {
	c.Target, c.Result, c.TargetUnion = pb.Compare_VERSION, pb.Compare_LESS, &pb.Compare_Version{Version: -1}
	if holds {
		c.Result = pb.Compare_GREATER
	}
}

// A course has the revision after each command that has changed it, oldest first.
type course []leg

// A leg is a command, and the more that follow it directly and take one revision each.
type leg struct {
	position, more uint64
	revision       int64
}

func (c *course) pass(position uint64, revision int64) {
	if n := len(*c); n > 0 {
		last := &(*c)[n-1]
		reached := last.revision + int64(last.more)
		if revision == reached {
			return
		} else if revision == reached+1 && position == last.position+last.more+1 {
			last.more++
			return
		}
	}
	*c = append(*c, leg{position: position, revision: revision})
}

// revisionAt returns the revision after the commands before a position, or earlier if the course has none of them.
func (c course) revisionAt(position uint64, earlier int64) int64 {
	i := sort.Search(len(c), func(i int) bool { return c[i].position >= position })
	if i == 0 {
		return earlier
	}
	return c[i-1].revision + int64(min(c[i-1].more, position-1-c[i-1].position))
}
