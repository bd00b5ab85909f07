package embedded

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"slices"
	"sync/atomic"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// At each start etcd takes Raft's voters from the list of members in its database, and it tells that list to any node that asks.
// With one flipped bit in an ID, a sound member would hear that it had been removed. So what a database says of its cluster,
// its roster, has a checksum, and a member does not start if that fails. The checksum names the last entry that was
// applied, so one that 0.1.0 has outdated is passed over.
//
//	last entry (8) | sum of a CRC of each pair (8)

var (
	rosterKey     = []byte("switchyard-roster")
	rosterBuckets = []backend.Bucket{schema.Members, schema.MembersRemoved, schema.Cluster, schema.Alarm}

	errRoster = errors.New("its list of members fails its checksum")
)

// A roster is what has been read of one.
type roster struct {
	sum            uint64
	applied, saved []byte
}

func inRoster(bucket []byte) bool {
	return slices.ContainsFunc(rosterBuckets, func(b backend.Bucket) bool { return bytes.Equal(b.Name(), bucket) })
}

// add takes a pair of the roster, or of the bucket that has its checksum.
func (r *roster) add(bucket, key, value []byte) {
	switch {
	case inRoster(bucket):
		r.sum += 1<<32 | uint64(crc32.Checksum(slices.Concat(bucket, key, []byte{0}, value), castagnoli))
	case bytes.Equal(key, rosterKey):
		r.saved = value
	case bytes.Equal(key, schema.MetaConsistentIndexKeyName):
		r.applied = value
	}
}

func (r *roster) current() bool { return len(r.saved) == 16 && bytes.Equal(r.saved[:8], r.applied) }

func (r *roster) check() error {
	if r.current() && binary.BigEndian.Uint64(r.saved[8:]) != r.sum {
		return errRoster
	}
	return nil
}

var versionForm = regexp.MustCompile(`^\d+\.\d+\.\d+$`)

// checkPair finds the damage that does most harm without a checksum, and so also in what 0.1.0 wrote.
// etcd files each member under its ID, and ends the process on a version that it cannot parse.
func checkPair(bucket, key, value []byte) error {
	var member membership.Member
	switch {
	case bytes.Equal(bucket, schema.Members.Name()) && (json.Unmarshal(value, &member) != nil || !bytes.Equal(key, schema.BackendMemberKey(member.ID))):
		return fmt.Errorf("the record of member %q is not that member's", key)
	case bytes.Equal(bucket, schema.Cluster.Name()) && bytes.Equal(key, schema.ClusterClusterVersionKeyName) && !versionForm.Match(value):
		return fmt.Errorf("its cluster's version is %q", value)
	}
	return nil
}

// A rosterKeeper carries the checksum from one commit to the next. It takes a new one only after an entry
// that may change the roster, and only if the old one still fits what was there before. Otherwise it would
// set its seal on whatever rots while the member runs.
type rosterKeeper struct {
	member *Member
	gate   *gate
	// spoilt is set for good once the roster has changed by itself.
	spoilt atomic.Bool
}

// next returns the checksum for a commit. It is called before the database is told which entries that covers.
func (k *rosterKeeper) next(tx backend.UnsafeReader) []byte {
	r := roster{applied: metaValue(tx, schema.MetaConsistentIndexKeyName), saved: metaValue(tx, rosterKey)}
	for _, bucket := range rosterBuckets {
		_ = tx.UnsafeForEach(bucket, func(key, value []byte) error {
			r.add(bucket.Name(), key, value)
			return nil
		})
	}
	if err := r.check(); err != nil && (k.gate.rosterChanged.Load() <= binary.BigEndian.Uint64(r.applied) || wasDamaged(tx)) {
		k.spoilt.Store(true)
		k.member.condemn(err)
	}
	if k.spoilt.Load() && r.current() {
		return r.saved[8:]
	}
	return binary.BigEndian.AppendUint64(nil, r.sum)
}

// wasDamaged reports whether the roster fails its checksum as the last commit left it, without the changes that are pending in tx.
func wasDamaged(tx backend.UnsafeReader) bool {
	var r roster
	return errors.Is(privateField(tx, "tx").Interface().(*bolt.Tx).DB().View(func(committed *bolt.Tx) error {
		for _, bucket := range append(slices.Clone(rosterBuckets), schema.Meta) {
			if pairs := committed.Bucket(bucket.Name()); pairs != nil {
				_ = pairs.ForEach(func(key, value []byte) error {
					r.add(bucket.Name(), key, value)
					return nil
				})
			}
		}
		return r.check()
	}), errRoster)
}

// The fields of an entry's request that hold a transaction, a compaction, and a member's name and address.
const txnField, compactionField, announcementField = 6, 7, 1301

// mayChangeRoster reports whether an entry is anything but a transaction or a compaction.
func mayChangeRoster(entry *raftpb.Entry) bool {
	return entry.GetType() != raftpb.EntryNormal || !hasField(entry.Data, txnField, compactionField)
}

// hasField reports whether an encoded request has any of some fields.
func hasField(request []byte, fields ...protowire.Number) bool {
	for len(request) > 0 {
		number, _, length := protowire.ConsumeField(request)
		if length < 0 {
			break
		} else if slices.Contains(fields, number) {
			return true
		}
		request = request[length:]
	}
	return false
}
