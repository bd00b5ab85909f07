package configdb

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/configdb/internal/mvcc"
)

// The way in from etcd, and the way back, is etcd's snapshot: a bbolt file and then
// its SHA-256. The file has each version of each key under
//
//	revision (8 bytes) | '_' | index within the revision (8) | 't' if it is a deletion
//
// in big-endian.
const revisionKeyBytes = 17

func revisionKey(revision, index int64) []byte {
	return binary.BigEndian.AppendUint64(append(binary.BigEndian.AppendUint64(nil, uint64(revision)), '_'), uint64(index))
}

// importID is the same for every import, so that a new one frees an abandoned one's parts.
const importID = 0

// Import fills a database that has never been written to from the file of an
// 'etcdctl snapshot save', and returns its revision. Keys keep their revisions and their
// history, and leases their IDs. Each lease gets its whole TTL again. The data goes
// through the log, and appears on every replica at once or not at all.
func (db *DB) Import(ctx context.Context, path string) (revision int64, err error) {
	if err := db.replica.Sync(ctx); err != nil {
		return 0, err
	}
	if !db.store.Empty() {
		return 0, mvcc.ErrNotEmpty
	}
	if err := checkEtcdFile(path); err != nil {
		return 0, err
	}
	from, to := io.Pipe()
	converted := make(chan struct{})
	go func() {
		defer close(converted)
		to.CloseWithError(convertEtcdFile(path, to))
	}()
	outcome, err := db.proposeInParts(ctx, opImport, importID, from)
	from.Close()
	<-converted
	if err = cmp.Or(err, outcome.err); err != nil {
		return 0, err
	}
	return outcome.response.GetHeader().Revision, nil
}

func checkEtcdFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	hash, want := sha256.New(), make([]byte, sha256.Size)
	if _, err := io.CopyN(hash, file, info.Size()-sha256.Size); err != nil {
		return err
	}
	if _, err := io.ReadFull(file, want); err != nil || !bytes.Equal(want, hash.Sum(nil)) {
		return fmt.Errorf("%s is damaged, or is not from 'etcdctl snapshot save': its checksum does not match", path)
	}
	return nil
}

func convertEtcdFile(path string, to io.Writer) error {
	file, err := bolt.Open(path, 0o400, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return fmt.Errorf("open %s: %w", path, err)
	}
	defer file.Close()
	return file.View(func(tx *bolt.Tx) error {
		keys, meta, leases := tx.Bucket(schema.Key.Name()), tx.Bucket(schema.Meta.Name()), tx.Bucket(schema.Lease.Name())
		if keys == nil || meta == nil || leases == nil {
			return fmt.Errorf("%s is not etcd's", path)
		}
		dump := mvcc.Dump{Compacted: -1, TTLs: map[int64]int64{}}
		for _, name := range [][]byte{schema.ScheduledCompactKeyName, schema.FinishedCompactKeyName} {
			if key := meta.Get(name); len(key) >= revisionKeyBytes {
				dump.Compacted = max(dump.Compacted, int64(binary.BigEndian.Uint64(key)))
			}
		}
		malformed := leases.ForEach(func(_, value []byte) error {
			lease, err := decode[leasepb.Lease](value)
			dump.TTLs[lease.ID] = lease.TTL
			return err
		})
		dump.Versions = func(yield func(*mvccpb.KeyValue) bool) {
			cursor := keys.Cursor()
			for key, value := cursor.First(); key != nil; key, value = cursor.Next() {
				kv, err := decode[mvccpb.KeyValue](value)
				if err != nil || len(key) < revisionKeyBytes {
					malformed = fmt.Errorf("%s has a malformed version at %x", path, key)
					return
				}
				kv.ModRevision = int64(binary.BigEndian.Uint64(key))
				if !yield(kv) {
					return
				}
			}
		}
		err := dump.Encode(to)
		return cmp.Or(err, malformed)
	})
}

// Snapshot sends a file that 'etcdutl snapshot restore' takes. It builds that in the
// temporary directory, while writes go on.
func (s maintenanceServer) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	var dump mvcc.Dump
	last, err := read(stream.Context(), s.db, false, func() (*pb.SnapshotResponse, error) {
		dump = s.db.store.Dump()
		return &pb.SnapshotResponse{Header: s.db.header(), Version: storageVersion}, nil
	})
	if err != nil {
		return err
	}
	file, err := os.CreateTemp("", "switchyard-db-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := writeEtcdFile(stream.Context(), file.Name(), dump); err != nil {
		return fmt.Errorf("build the snapshot: %w", err)
	}
	info, err := file.Stat()
	hash := sha256.New()
	for left := info.Size(); left > 0 && err == nil; {
		blob := make([]byte, min(left, 1<<20))
		if _, err = io.ReadFull(io.TeeReader(file, hash), blob); err == nil {
			left -= int64(len(blob))
			err = stream.Send(&pb.SnapshotResponse{Header: last.Header, RemainingBytes: uint64(left), Blob: blob, Version: storageVersion})
		}
	}
	if err != nil {
		return err
	}
	last.Blob = hash.Sum(nil)
	return stream.Send(last)
}

var storageVersion = version.Cluster(version.Version) + ".0"

func writeEtcdFile(ctx context.Context, path string, dump mvcc.Dump) (err error) {
	// bbolt keeps a transaction's pages in memory, so the versions go in many.
	const transactionBytes = 32 << 20

	file, err := bolt.Open(path, 0o600, &bolt.Options{NoSync: true, NoGrowSync: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var pairs [][2][]byte
	flush := func(name []byte) error {
		defer func() { pairs = nil }()
		return file.Update(func(tx *bolt.Tx) error {
			bucket, err := tx.CreateBucketIfNotExists(name)
			for i := 0; i < len(pairs) && err == nil; i++ {
				bucket.FillPercent = 0.9
				err = bucket.Put(pairs[i][0], pairs[i][1])
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	add := func(key []byte, message proto.Message) int {
		value, _ := proto.Marshal(message)
		pairs = append(pairs, [2][]byte{key, value})
		return len(value)
	}

	var revision, index int64
	size := 0
	for kv := range dump.Versions {
		index++
		if kv.ModRevision != revision {
			revision, index = kv.ModRevision, 0
		}
		key := revisionKey(revision, index)
		if kv.Version == 0 {
			key, kv = append(key, 't'), &mvccpb.KeyValue{Key: kv.Key}
		}
		size += add(key, kv)
		if size >= transactionBytes {
			if size, err = 0, flush(schema.Key.Name()); err != nil {
				return err
			}
		}
	}
	err = flush(schema.Key.Name())
	for id, ttl := range dump.TTLs {
		add(binary.BigEndian.AppendUint64(nil, uint64(id)), &leasepb.Lease{ID: id, TTL: ttl})
	}
	err = errors.Join(err, flush(schema.Lease.Name()))
	pairs = [][2][]byte{{schema.MetaStorageVersionName, []byte(storageVersion)}}
	if dump.Compacted >= 0 {
		compacted := revisionKey(dump.Compacted, 0)
		pairs = append(pairs, [2][]byte{schema.ScheduledCompactKeyName, compacted}, [2][]byte{schema.FinishedCompactKeyName, compacted})
	}
	for _, bucket := range []interface{ Name() []byte }{schema.Meta, schema.Alarm, schema.Cluster, schema.Members, schema.MembersRemoved, schema.Auth, schema.AuthUsers, schema.AuthRoles} {
		err = errors.Join(err, flush(bucket.Name()))
	}
	return err
}
