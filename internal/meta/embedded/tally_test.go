package embedded_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// editDatabase changes a stopped member's database behind etcd's back.
func editDatabase(t *testing.T, dir string, edit func(records, meta *bolt.Bucket) error) {
	db, err := bolt.Open(filepath.Join(dir, "member", "snap", "db"), 0o600, nil)
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Update(func(tx *bolt.Tx) error { return edit(tx.Bucket([]byte("key")), tx.Bucket([]byte("meta"))) }))
}

// hide removes the last record of a key, as a flipped bit in the count of its page does.
func hide(key string) func(records, _ *bolt.Bucket) error {
	return func(records, _ *bolt.Bucket) error {
		c := records.Cursor()
		for filed, record := c.Last(); filed != nil; filed, record = c.Prev() {
			if bytes.Contains(record, []byte("p/"+key)) {
				return c.Delete()
			}
		}
		return fmt.Errorf("no record of %s", key)
	}
}

func TestAMemberWhoseDatabaseLacksARecordAnswersNothing(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(records, meta *bolt.Bucket) error{
		"a key":          hide("once"),
		"a later value":  hide("twice"),
		"a deletion":     hide("deleted"),
		"the last write": hide("last"),
		"the revisions up to a compaction": func(_, meta *bolt.Bucket) error {
			return meta.Put([]byte("finishedCompactRev"), mvcc.RevToBytes(mvcc.Revision{Main: 4096}, mvcc.NewRevBytes()))
		},
		"an entry that it has not applied": func(_, meta *bolt.Bucket) error {
			applied := bytes.Clone(meta.Get([]byte("consistent_index")))
			applied[3] ^= 2
			return meta.Put([]byte("consistent_index"), applied)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := alone(t, etcd.Metadata)
			config.CheckFirst = etcd.CheckMetadata
			member := startLocal(t, config)
			n := newNode(t, member, nil, "p/")
			for _, key := range []string{"once", "twice", "deleted", "twice"} {
				n.put(pair{Key: key, Value: []byte("1")})
			}
			n.put(pair{Key: "deleted"})
			n.put(pair{Key: "last", Value: []byte("1")})
			member.Close()
			editDatabase(t, config.Dir, edit)

			for range 2 { // A restart does not make it whole.
				member = startLocal(t, config)
				require.True(t, member.Suspect())
				_, _, err := newNode(t, member, nil, "p/").tryList("", 0)
				require.Error(t, err)
				scrub, err := member.Scrub(t.Context(), etcd.CheckMetadata)
				require.NoError(t, err)
				require.Error(t, scrub.Damage)
				member.Close()
			}
		})
	}
}

func TestTheTallyOutlastsWritesCompactionsAndABuildThatKeepsNone(t *testing.T) {
	t.Parallel()
	config := alone(t, etcd.Data) // which compacts every second
	config.CheckFirst = etcd.CheckMetadata
	var stale []byte
	for round := range 4 {
		member := startLocal(t, config)
		scrub, err := member.Scrub(t.Context(), etcd.CheckMetadata)
		require.NoError(t, err)
		require.NoError(t, scrub.Damage, "in round %d", round)

		n := newNode(t, member, nil, "p/")
		n.put(pair{Key: "a", Value: []byte("1")}, pair{Key: "b", Value: []byte("1")}, pair{Key: fmt.Sprint(round), Value: []byte("1")})
		last := n.put(pair{Key: "a"}, pair{Key: "b", Value: []byte("2")})
		eventually(t, func() error {
			if round == 0 && member.Compacted() < int64(last) {
				return fmt.Errorf("revision %d has not been compacted", last)
			}
			return nil
		})
		member.Close()
		editDatabase(t, config.Dir, func(_, meta *bolt.Bucket) error {
			switch key := []byte("switchyard-tally"); round {
			case 0:
				stale = bytes.Clone(meta.Get(key))
			case 1:
				return meta.Put(key, stale)
			case 2:
				return meta.Delete(key)
			}
			return nil
		})
	}
}

func TestAWatchDoesNotSkipAReplacedRecordThatTheDatabaseLacks(t *testing.T) {
	t.Parallel()
	config := alone(t, etcd.Metadata)
	config.CheckFirst = etcd.CheckMetadata
	member := startLocal(t, config)
	n := newNode(t, member, nil, "p/")
	since := n.put(pair{Key: "head", Value: []byte("first")})
	n.put(pair{Key: "head", Value: []byte("p/replaced")}, pair{Key: "segment", Value: []byte("1")})
	n.put(pair{Key: "head", Value: []byte("last")})
	member.Close()
	editDatabase(t, config.Dir, hide("replaced"))

	if member = startLocal(t, config); member.Suspect() {
		return
	}
	txns, ended := newNode(t, member, nil, "p/").watch(since)
	select {
	case txn := <-txns:
		require.Len(t, txn, 2, "the watch gave a part of a transaction")
	case err := <-ended:
		require.Error(t, err)
	}
}
