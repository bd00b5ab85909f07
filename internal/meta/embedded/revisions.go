package embedded

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
)

// A value's checksum cannot cover its revision, which etcd chooses. But etcd stores that twice: in the record, and as the key under
// which the record is filed. So the two are compared whenever etcd reads a record, be it for an answer, a condition or a watch.

const (
	// The fields of a record, and the length of its key. A deletion's is longer, and its record has no revision.
	revisionField, valueField = 3, 5
	recordKeyLength           = 17
)

// checkRevisions is for a server that has not started. It has the index built again, as after a snapshot.
func checkRevisions(server *etcdserver.EtcdServer, m *Member) error {
	checked := checkedStore{server.KV(), m}
	*privateField(server, "kv").Addr().Interface().(*mvcc.WatchableKV) = checked
	return checked.restore(server.Backend(), true)
}

// mend returns some records, of which those with a wrong revision have been replaced.
//
// Their values are spoilt, so that a client turns to another member. If the index has led to a record, its
// key is right, and the member goes on judging conditions as the others do. In a scan either may be wrong.
func (m *Member) mend(keys, records [][]byte, scan bool) [][]byte {
	for i, key := range keys {
		if len(key) != recordKeyLength {
			continue
		}
		filed, recorded := binary.BigEndian.Uint64(key), revisionOf(records[i])
		if filed == recorded {
			continue
		}
		m.condemn(fmt.Errorf("the record of revision %d does not match the index: it has %d", filed, recorded))
		if scan {
			filed = max(filed, recorded) // A watch would skip an earlier one.
		}
		record := slices.Clone(records[i]) // Of two fields with one number, the later counts.
		record = protowire.AppendBytes(protowire.AppendTag(record, valueField, protowire.BytesType), []byte{0})
		records[i] = protowire.AppendVarint(protowire.AppendTag(record, revisionField, protowire.VarintType), filed)
	}
	return records
}

// checkHistory reads the records that later ones have replaced as well, since a new member is sent them too, and indexes them.
func (m *Member) checkHistory(ctx context.Context) error {
	end := binary.BigEndian.AppendUint64(nil, uint64(m.server.KV().Rev()+1))
	m.server.KV().Commit() // A range with a limit skips from the file to what is still in memory.
	for from, rest := []byte{0}, halfSpeed(ctx); from != nil && m.damage.Load() == nil; {
		if from = m.checkRecords(from, end); !rest() {
			return ctx.Err()
		}
	}
	return nil
}

// checkRecords reads a page of records, and returns where the next begins, if any does.
func (m *Member) checkRecords(from, end []byte) (next []byte) {
	m.databaseMu.Lock()
	defer m.databaseMu.Unlock()
	tx := m.database.ConcurrentReadTx()
	tx.RLock()
	defer tx.RUnlock()
	keys, _ := tx.UnsafeRange(schema.Key, from, end, tunings[m.config.Profile].scrubKeys)
	if len(keys) == 0 {
		return nil
	}
	if next = append(bytes.Clone(keys[len(keys)-1]), 0); bytes.Compare(next, from) <= 0 {
		m.condemn(errors.New("the records are out of order"))
	}
	return next
}

func revisionOf(record []byte) (revision uint64) {
	for len(record) > 0 {
		number, kind, length := protowire.ConsumeField(record)
		if length < 0 {
			return 0
		}
		if number == revisionField && kind == protowire.VarintType {
			revision, _ = protowire.ConsumeVarint(record[1:])
		}
		record = record[length:]
	}
	return revision
}

// condemn has the member's next scrub report some damage, and begin soon.
func (m *Member) condemn(damage error) {
	m.damage.CompareAndSwap(nil, &damage)
	m.suspect.Store(true)
}

// These types only lead each of etcd's reads through [Member.mend], and its writes through the [tally].
type (
	checkedStore struct {
		mvcc.WatchableKV
		member *Member
	}
	checkedBackend struct {
		backend.Backend
		member *Member
		tally  *tally
	}
	checkedRead struct {
		backend.ReadTx
		member *Member
	}
	checkedBatch struct {
		backend.BatchTx
		member *Member
		tally  *tally
	}
)

func (s checkedStore) Restore(b backend.Backend) error { return s.restore(b, false) }

func (s checkedStore) restore(b backend.Backend, starting bool) error {
	checked := checkedBackend{b, s.member, new(tally)}
	s.member.databaseMu.Lock()
	s.member.database = checked
	s.member.databaseMu.Unlock()
	s.member.history.restart(math.MaxInt64)
	if err := s.WatchableKV.Restore(checked); err != nil {
		return err
	}
	if revision := s.Rev(); revision > 1 {
		s.member.history.restart(revision)
	} else {
		s.member.history.restart(0) // The first revision has no record.
	}
	return checked.checkTally(s.WatchableKV, starting)
}

func (b checkedBackend) ReadTx() backend.ReadTx { return checkedRead{b.Backend.ReadTx(), b.member} }

func (b checkedBackend) ConcurrentReadTx() backend.ReadTx {
	return checkedRead{b.Backend.ConcurrentReadTx(), b.member}
}

func (b checkedBackend) BatchTx() backend.BatchTx {
	return checkedBatch{b.Backend.BatchTx(), b.member, b.tally}
}

func (r checkedRead) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return r.member.checkedRange(r.ReadTx, bucket, key, end, limit)
}

func (b checkedBatch) UnsafeRange(bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	return b.member.checkedRange(b.BatchTx, bucket, key, end, limit)
}

func (m *Member) checkedRange(r backend.UnsafeReader, bucket backend.Bucket, key, end []byte, limit int64) (keys, values [][]byte) {
	if keys, values = r.UnsafeRange(bucket, key, end, limit); bucket.ID() == schema.Key.ID() {
		values = m.mend(keys, values, len(end) > 0)
		if len(end) > 0 && limit == 0 && m.history.check(key, end, len(keys)) { // Only a watch reads without a limit.
			m.suspect.Store(true)
		}
	}
	return keys, values
}
