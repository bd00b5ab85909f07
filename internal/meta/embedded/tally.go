package embedded

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/cindex"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/encoding/protowire"
)

// No check of a record shows that one is missing. One bit of a page's header can hide a key, its latest value or its deletion, and etcd
// then builds its index without it. So each database has a tally of its keys and their revisions, which is committed with every
// change, and each index that is built must add up to it. A record that goes missing later stops the member when the index leads to it.
//
// The database also says which entries it has applied. That is stored twice, since a member would otherwise skip or repeat some.

// These keys are beside etcd's own, in a bucket that no client sees.
var tallyKey, appliedKey = []byte("switchyard-tally"), []byte("switchyard-applied")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A tally belongs to one database, whose lock for writing guards it.
type tally struct {
	index keyIndex
	// sum is that of each key's [weight], as of revision.
	sum      uint64
	revision int64
	unsaved  bool
}

type keyIndex interface {
	Get(key []byte, at int64) (modified, created mvcc.Revision, version int64, err error)
}

func weight(key []byte, revision int64) uint64 {
	return 1<<32 | uint64(crc32.Update(crc32.Checksum(key, castagnoli), castagnoli, binary.BigEndian.AppendUint64(nil, uint64(revision))))
}

// UnsafeSeqPut is how etcd writes a record, before it tells the index. The record's first field is the key.
func (b checkedBatch) UnsafeSeqPut(bucket backend.Bucket, filed, record []byte) {
	if t := b.tally; bucket.ID() == schema.Key.ID() {
		key, _ := protowire.ConsumeBytes(record[1:])
		t.revision, t.unsaved = int64(binary.BigEndian.Uint64(filed)), true
		b.member.history.add(t.revision)
		if was, _, _, err := t.index.Get(key, t.revision); err == nil {
			t.sum -= weight(key, was.Main)
		}
		if len(filed) == recordKeyLength {
			t.sum += weight(key, t.revision)
		}
	}
	b.BatchTx.UnsafeSeqPut(bucket, filed, record)
}

func (b checkedBatch) Unlock() {
	if t := b.tally; t.unsaved {
		t.unsaved = false
		b.UnsafePut(schema.Meta, tallyKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, t.sum), uint64(t.revision)))
	}
	b.BatchTx.Unlock()
}

func metaValue(tx backend.UnsafeReader, key []byte) []byte {
	_, values := tx.UnsafeRange(schema.Meta, key, nil, 0)
	return bytes.Join(values, nil)
}

// checkTally follows the building of a database's index, before any entry is applied. Damage that it finds stays in the tally.
func (b checkedBackend) checkTally(store mvcc.KV, starting bool) error {
	found := tally{index: privateField(store, "store", "kvindex").Interface().(keyIndex), revision: store.Rev(), unsaved: true}
	var lastPut int64
	for from := []byte{0}; ; {
		page, err := store.Range(context.Background(), from, []byte{}, mvcc.RangeOptions{Limit: 4096, FastKeysOnly: true})
		if err != nil {
			return err
		} else if len(page.KVs) == 0 {
			break
		}
		for _, kv := range page.KVs {
			found.sum, lastPut = found.sum+weight(kv.Key, kv.ModRevision), max(lastPut, kv.ModRevision)
		}
		from = append(bytes.Clone(page.KVs[len(page.KVs)-1].Key), 0)
	}

	tx := checkedBatch{b.Backend.BatchTx(), b.member, b.tally}
	tx.BatchTx.LockOutsideApply()
	defer tx.Unlock()
	*b.tally = found
	saved := metaValue(tx, tallyKey)
	if len(saved) != 16 || int64(binary.BigEndian.Uint64(saved[8:])) < lastPut {
		return nil // 0.1.0 has written to it, and keeps no tally. A later revision without such a key may be damage.
	}
	var damage error
	if binary.BigEndian.Uint64(saved) != found.sum || int64(binary.BigEndian.Uint64(saved[8:])) != found.revision {
		damage = errors.New("its keys and its revision do not add up to its tally")
	} else if applied := metaValue(tx, appliedKey); starting && len(applied) > 0 && !bytes.Equal(applied, metaValue(tx, schema.MetaConsistentIndexKeyName)) {
		damage = errors.New("it does not know which entries it has applied")
	}
	if damage != nil {
		b.tally.sum++
		b.member.condemn(damage)
		b.member.Withhold(true)
	}
	return nil
}

// checkCommits has each commit store the last entry twice, and the roster's checksum. It is for a server that has not started.
func checkCommits(server *etcdserver.EtcdServer, roster *rosterKeeper) {
	tx := server.Backend().BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	indexer := privateField(server, "beHooks", "indexer").Addr().Interface().(*cindex.ConsistentIndexer)
	*indexer = checkedIndexer{*indexer, roster}
}

type checkedIndexer struct {
	cindex.ConsistentIndexer
	roster *rosterKeeper
}

// UnsafeSave is called before each commit.
func (i checkedIndexer) UnsafeSave(tx backend.UnsafeReadWriter) {
	sum := i.roster.next(tx)
	i.ConsistentIndexer.UnsafeSave(tx)
	if applied := metaValue(tx, schema.MetaConsistentIndexKeyName); len(applied) > 0 {
		tx.UnsafePut(schema.Meta, appliedKey, applied)
		tx.UnsafePut(schema.Meta, rosterKey, slices.Concat(applied, sum))
	}
}
