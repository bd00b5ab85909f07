package configdb

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/configdb/internal/mvcc"
	"github.com/switchyard-log/switchyard/replica"
)

// A command is one of these bytes, and then etcd's own request, already validated.
// That of opExpire is a list of terms: a lease and a position, 8 bytes each. For
// opPart, opRun and opImport see large.go, for opTake and opStampedTake lockkeys.go, for opAttempt attempt.go,
// for opUpgrade version.go, for opBump bump.go, for opFork and opForkByMargin fork.go, and for what may come before a transaction or a compaction stamp.go.
type op byte

const (
	opPut op = iota + 1
	opDeleteRange
	opTxn
	opCompact
	opGrant
	opRevoke
	opRenew
	opExpire
	opPart
	opRun
	opImport
	opAddMember
	opRemoveMember
	// opTakeByRevision is no longer proposed, but logs have it.
	opTakeByRevision
	opTake
	opAttempt
	// The rest wait for the database's version to be 4.
	opUpgrade
	opStampedTake
	opBump
	// opForkByMargin is no longer proposed, but logs have it.
	opForkByMargin
	opFork
	// opUnknown and above come from a later version.
	opUnknown
)

type result struct {
	response response
	err      error
}

var errMalformed = status.Error(codes.Internal, "the command is malformed")

// machine is the store as a [replica.StateMachine].
type machine struct {
	store   *mvcc.Store
	decoder decoder
	writes  mvcc.Run
	// settled is the revision before the first displaced command, until the correction, and otherwise 0.
	settled int64
	// course has the revisions that the displaced commands have come to.
	course course
	// compacted is, while commands are displaced, how far history had been compacted when they first landed.
	compacted int64
	// emptied says that the store was empty when the first of the displaced commands came.
	emptied bool
}

// digestVersion is raised whenever [mvcc.Store.Digest] changes.
const digestVersion = 2

func (m *machine) Digest() replica.Digest {
	return replica.Digest{Version: digestVersion, Sum: m.store.Digest()}
}

func (m *machine) Snapshot() (replica.Image, error) {
	write, release := m.store.Snapshot()
	return replica.Image{Write: write, Release: release}, nil
}

func (m *machine) Restore(from *replica.Source) error {
	err := m.store.Restore(from)
	if err == nil {
		m.settled, m.course, m.emptied = 0, nil, false
		m.store.Reached(from.Position)
	}
	return err
}

func (m *machine) Reset() error {
	m.store.Reset()
	m.settled, m.course, m.emptied = 0, nil, false
	return nil
}

func (m *machine) Apply(batch *replica.Batch[result]) error {
	m.emptied = batch.Displaced && (m.emptied || m.store.Empty())
	// Clients have seen revisions of entries that are now left out, and nobody knows
	// how many. But no entry takes more than maxExpiries revisions, so none that came
	// before the correction can have reached this one. An import starts from another
	// database's revision, and may be left out too. No etcd has outrun the microseconds.
	if batch.Correction != 0 {
		base, beyond := max(0, batch.CorrectionTime.UnixMicro()), beyondPosition(batch.Correction)
		m.aimAtTime(batch.CorrectionTime, batch.Correction)
		if m.settled != 0 {
			m.store.Renumber(m.settled, base, beyond)
		}
		m.store.Leap(base, beyond)
		m.store.Reached(batch.Correction + 1)
		if !batch.CorrectionTime.IsZero() {
			m.store.Corrected()
		}
		m.course = course{{position: batch.Correction, revision: m.store.Stats().Revision}}
	}
	if batch.Withdrawn != 0 { // What was void because it landed behind that correction stays so.
		m.store.Reached(batch.Withdrawn + 1)
		m.store.Corrected()
	}
	if !batch.Displaced {
		m.settled, m.course = 0, nil
	} else if m.settled == 0 {
		stats := m.store.Stats()
		m.settled, m.compacted = stats.Revision, stats.Compacted
	}
	defer m.writes.End()
	for c := range batch.Commands() {
		if err := checkKnown(c.Data); err != nil {
			return err
		}
		m.store.Applying(c.Position)
		c.Result = m.apply(c)
		if batch.Displaced {
			m.writes.End()
			m.course.pass(c.Position, m.store.Stats().Revision)
		}
	}
	return nil
}

// beyondPosition is more revisions than the entries up to a position can have taken, apart from an import.
func beyondPosition(position uint64) int64 { return 1 + maxExpiries*int64(position+1) }

func (m *machine) apply(c *replica.Command[result]) result {
	if len(c.Data) == 0 {
		return result{err: errMalformed}
	}
	op, body := op(c.Data[0]), c.Data[1:]
	if op != opPut && op != opDeleteRange && op != opTxn {
		m.writes.End()
	}
	switch op {
	case opPut:
		return run(body, m.decoder.put, func(req *pb.PutRequest) (response, error) { return m.writes.Put(req, c.Awaited) })
	case opDeleteRange:
		return run(body, decode, func(req *pb.DeleteRangeRequest) (response, error) { return m.writes.DeleteRange(req, c.Awaited), nil })
	case opTxn:
		stamp, body := cutStamp(body)
		return run(body, m.decoder.txn, func(req *pb.TxnRequest) (response, error) { return m.txn(req, stamp, c.Awaited) })
	case opTakeByRevision:
		return run(body, decode, func(req *pb.TxnRequest) (response, error) { return m.takeByRevision(req, c.Awaited) })
	case opTake, opStampedTake:
		if len(body) >= 16 {
			stamp, rest := cutStamp(body[16:])
			return run(rest, decode, func(req *pb.TxnRequest) (response, error) {
				return m.take(req, stamp, numberAt(body, 0), numberAt(body, 1) != 0, c.Awaited)
			})
		}
	case opUpgrade:
		if len(body) == 8 {
			m.store.RaiseVersion(int64(numberAt(body, 0)))
			return result{}
		}
	case opBump:
		if len(body) == 8 && numberAt(body, 0) <= LargestImport {
			m.store.Bump(int64(numberAt(body, 0)), beyondPosition(c.Position))
			return result{}
		}
	case opForkByMargin:
		if len(body) == 8 {
			m.forkByMargin(c, numberAt(body, 0))
			return result{}
		}
	case opFork:
		if len(body) == 8 {
			m.fork(c, numberAt(body, 0))
			return result{}
		} else if len(body) == 0 {
			m.forkAgain(c)
			return result{}
		}
	case opAttempt:
		if len(body) >= 8 {
			stamp, rest := cutStamp(body[8:])
			return run(rest, decode, func(req *pb.TxnRequest) (response, error) {
				return m.attempt(req, stamp, c.Position, numberAt(body, 0), c.Awaited)
			})
		}
	case opCompact:
		stamp, body := cutStamp(body)
		return run(body, decode, func(req *pb.CompactionRequest) (response, error) {
			if req.Revision <= stamp.Revision {
				m.compacted = max(m.compacted, req.Revision)
			}
			return m.store.Compact(req.Revision)
		})
	case opGrant:
		return run(body, decode, func(req *pb.LeaseGrantRequest) (response, error) {
			return m.store.Grant(mvcc.Term{Lease: req.ID, Since: c.Position}, c.Time, req.TTL)
		})
	case opRevoke:
		return run(body, decode, func(req *pb.LeaseRevokeRequest) (response, error) { return m.store.Revoke(req.ID) })
	case opRenew:
		return run(body, decode, func(req *pb.LeaseKeepAliveRequest) (response, error) {
			return m.store.Renew(mvcc.Term{Lease: req.ID, Since: c.Position}, c.Time), nil
		})
	case opExpire:
		for body = body[:min(len(body), 16*maxExpiries)]; len(body) >= 16; body = body[16:] {
			m.store.Expire(mvcc.Term{Lease: int64(numberAt(body, 0)), Since: numberAt(body, 1)})
		}
		return result{}
	case opPart:
		if len(body) >= 16 {
			m.store.AddPart(numberAt(body, 0), int64(numberAt(body, 1)), body[16:])
			return result{}
		}
	case opRun:
		if request, ok := m.assemble(body); ok {
			return m.apply(&replica.Command[result]{Position: c.Position, Time: c.Time, Data: request, Awaited: c.Awaited})
		}
		return result{err: errPartsMissing}
	case opImport:
		if encoded, ok := m.assemble(body); ok {
			err := m.store.Import(bytes.NewReader(encoded), c.Time)
			return result{&pb.PutResponse{Header: &pb.ResponseHeader{Revision: m.store.Stats().Revision}}, err}
		}
		return result{err: errors.New("another import was under way")}
	case opAddMember:
		return run(body, decode, func(req *pb.Member) (response, error) {
			m.store.AddMember(mvcc.Member{ID: req.ID, Name: req.Name, URL: strings.Join(req.ClientURLs, ",")})
			return new(pb.MemberAddResponse), nil
		})
	case opRemoveMember:
		return run(body, decode, func(req *pb.MemberRemoveRequest) (response, error) {
			if !m.store.RemoveMember(req.ID) {
				return nil, rpctypes.ErrGRPCMemberNotFound
			}
			return &pb.MemberRemoveResponse{Header: &pb.ResponseHeader{Revision: m.store.Stats().Revision}, Members: membersOf(m.store)}, nil
		})
	}
	return result{err: errMalformed}
}

func run[Request any](body []byte, decode func([]byte) (*Request, error), apply func(*Request) (response, error)) result {
	req, err := decode(body)
	if err != nil {
		return result{err: errMalformed}
	}
	resp, err := apply(req)
	return result{resp, err}
}

func expiryOf(terms []mvcc.Term) []byte {
	command := []byte{byte(opExpire)}
	for _, term := range terms {
		command = appendNumbers(command, uint64(term.Lease), term.Since)
	}
	return command
}

var commands = sync.Pool{New: func() any { return new([]byte) }}

// propose sends a request through the log, behind any numbers, and returns its response.
func propose[Response response](ctx context.Context, db *DB, op op, req proto.Message, numbers ...uint64) (resp Response, err error) {
	if err := db.requireLeader(ctx); err != nil {
		return resp, err
	}
	command := commands.Get().(*[]byte)
	defer commands.Put(command)
	if *command, err = db.admit(appendNumbers(append((*command)[:0], byte(op)), numbers...), req); err != nil {
		return resp, err
	}
	var result result
	err = db.withLog(ctx, writeTimeout, rpctypes.ErrGRPCTimeoutDueToConnectionLost, func(ctx context.Context) (err error) {
		result, err = db.submit(ctx, *command, req)
		return err
	})
	if err = cmp.Or(err, result.err); err != nil {
		return resp, err
	}
	db.sign(result.response)
	return result.response.(Response), nil
}

// admit appends a request to the start of its command, unless there is no room for it.
func (db *DB) admit(start []byte, req proto.Message) ([]byte, error) {
	command, err := proto.MarshalOptions{}.MarshalAppend(start, req)
	switch size := len(command); {
	case err != nil:
	case size > db.config.MaxRequestBytes:
		err = rpctypes.ErrGRPCRequestTooLarge
	case additions(req) > 0 && !db.quota.admit(int64(size)):
		err = rpctypes.ErrGRPCNoSpace
	}
	return command, err
}

func (db *DB) submit(ctx context.Context, command []byte, req proto.Message) (_ result, err error) {
	if txn, ok := req.(*pb.TxnRequest); ok {
		if err := db.checkVisits(txn); err != nil {
			return result{err: err}, nil
		}
	}
	if keys := additions(req); keys > 0 {
		cost, fits, interrupted := db.reserve(ctx, int64(len(command)), keys)
		if !fits {
			return result{err: rpctypes.ErrGRPCNoSpace}, interrupted
		}
		defer func() { db.quota.settle(cost, err) }()
	}
	switch op(command[0]) {
	case opTxn:
		return db.submitTxn(ctx, command, req.(*pb.TxnRequest))
	case opTake:
		return db.sendTxn(ctx, req.(*pb.TxnRequest), command)
	case opStampedTake:
		return db.submitStampedTake(ctx, command, req.(*pb.TxnRequest))
	case opCompact:
		return db.submitCompaction(ctx, command, req.(*pb.CompactionRequest))
	}
	return db.send(ctx, command)
}

func (db *DB) send(ctx context.Context, command []byte) (result, error) {
	if len(command) <= replica.MaxCommand {
		return db.replica.Propose(ctx, command)
	}
	return db.proposeLarge(ctx, bytes.NewReader(command))
}
