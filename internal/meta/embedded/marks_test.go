package embedded_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	etcdloglet "github.com/switchyard-log/switchyard/internal/loglets/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
)

// rot flips some bits, at an offset from each place where a member's database has a text.
func rot(t *testing.T, config embedded.MemberConfig, text string, offset int, bits byte) {
	t.Helper()
	file, err := os.OpenFile(filepath.Join(config.Dir, "member", "snap", "db"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	require.True(t, bytes.Contains(contents, []byte(text)), "the database does not have %q", text)
	for at := range contents {
		if bytes.HasPrefix(contents[at:], []byte(text)) {
			_, err := file.WriteAt([]byte{contents[at+offset] ^ bits}, int64(at+offset))
			require.NoError(t, err)
		}
	}
}

const markedKey = "live/logs/orders/head"

// siteWithARottenMark is a store of which one member has a flipped bit in its record of the latest head.
func siteWithARottenMark(t *testing.T, offset int, bits byte) (s site, mark etcd.Mark) {
	s = startSite(t, etcd.Metadata)
	revision := s.outsider.put(pair{Key: markedKey, Value: []byte("1")})
	newNode(t, s.member, nil, "/").list("", 0) // It has applied that.
	s.member.Close()
	rot(t, s.Members[0].Config, "/"+markedKey, offset, bits)
	s.member = startLocal(t, s.Members[0].Config)
	newNode(t, s.member, nil, "/").list("nothing", 0)
	return s, etcd.Mark{Key: markedKey, Revision: int64(revision)}
}

func (n *node) expect(marks etcd.Marks) (wentBack *atomic.Bool) {
	wentBack = new(atomic.Bool)
	n.Expect(etcd.Expectations{Marks: marks, Advanced: func() {}, WentBack: func(error) { wentBack.Store(true) }})
	return wentBack
}

// Each member judges a transaction's conditions by its own database, also for one that goes through the Raft log.
func TestOneDamagedMemberIsNotAStoreThatHasGoneBack(t *testing.T) {
	t.Parallel()
	s, mark := siteWithARottenMark(t, len(markedKey), 1)
	n := newNode(t, s.member, s.Endpoints(), "/")
	wentBack := n.expect(etcd.Marks{metastore.ChainKind: mark})
	pairs, _ := n.list(markedKey, 0)
	require.Len(t, pairs, 1)
	require.False(t, wentBack.Load())
	require.True(t, s.member.Suspect())
}

// No scrub can check how often a key has been written. A node that depended on a wrong count would have its
// writes applied by the damaged member alone.
func TestAFlippedBitInAKeysVersionDoesNotBecomeAMark(t *testing.T) {
	t.Parallel()
	s, _ := siteWithARottenMark(t, len("/"+markedKey)+5, 64) // Protobuf: two revisions, and the version.
	n := newNode(t, s.member, nil, "/")
	n.expect(nil)
	n.list(markedKey, 0)
	n.put(pair{Key: "acknowledged", Value: []byte("1")})
	pairs, _ := newNode(t, nil, s.Endpoints()[1:], "/").list("acknowledged", 0)
	require.Len(t, pairs, 1)
}

func TestAnEmbeddedStoreHasGoneBackOnceAMajorityLacksAMark(t *testing.T) {
	t.Parallel()
	s := startSite(t, etcd.Metadata)
	revision := s.outsider.put(pair{Key: markedKey, Value: []byte("1")})
	s.Members[2].Kill()
	wentBack := s.insider.expect(etcd.Marks{metastore.ChainKind: {Key: markedKey, Revision: int64(revision) + 1}})
	eventually(t, func() error {
		_, _, err := s.insider.tryList("", 0)
		require.Error(t, err)
		if wentBack.Load() {
			return nil
		}
		return err
	})
}

// A key whose name is damaged is just missing, which no checksum in an answer can show.
func TestAMemberThatStartsWithADamagedKeyDoesNotSayThatItIsAbsent(t *testing.T) {
	t.Parallel()
	s, _ := siteWithARottenMark(t, 1, 1)
	s.member.Close()
	config := s.Members[0].Config
	config.CheckFirst = etcd.CheckMetadata
	member := startLocal(t, config)
	eventually(t, func() error { _, err := member.Synced(t.Context()); return err })
	for _, n := range []*node{newNode(t, member, nil, "/"), newNode(t, nil, s.Endpoints()[:1], "/")} {
		_, _, err := n.tryList(markedKey, 0)
		require.Error(t, err)
		_, err = n.tryCommit(txn{If: []pair{{Key: markedKey}}, Then: []pair{{Key: markedKey, Value: []byte("anew")}}})
		require.Error(t, err)
	}
	pairs, _ := newNode(t, member, s.Endpoints(), "/").list(markedKey, 0)
	require.Len(t, pairs, 1)
}

// runningWithARottenRevision returns a node on the only member, and the true revision of the marked key.
// The database is mapped, so the member sees the flip as it would on reading that page from its disk again.
func runningWithARottenRevision(t *testing.T, restarted bool) (*node, *embedded.Member, metastore.Revision) {
	config := alone(t, etcd.Metadata)
	member := startLocal(t, config)
	// bbolt may read a bucket that is much smaller than a page from a copy.
	revision := newNode(t, member, nil, "/").put(pair{Key: markedKey, Value: bytes.Repeat([]byte("1"), 2048)})
	if restarted {
		member.Close()
		member = startLocal(t, config)
	}
	n := newNode(t, member, nil, "/")
	for range 3 {
		n.put(pair{Key: "another", Value: []byte("1")})
	}
	member.Flush()
	rot(t, config, "/"+markedKey, len("/"+markedKey)+3, 1) // Protobuf: the revision of its creation, and the last.
	return n, member, revision
}

func TestARevisionThatRotsUnderARunningMemberIsNotBelieved(t *testing.T) {
	t.Parallel()
	n, member, revision := runningWithARottenRevision(t, true)
	if pairs, _, err := n.tryList(markedKey, 0); err == nil {
		require.Equal(t, revision, pairs[0].Revision)
	}
	scrub, err := member.Scrub(t.Context(), etcd.CheckMetadata)
	require.NoError(t, err)
	require.Error(t, scrub.Damage)
}

// A new member is sent that record too, and would be thrown away for it, again and again.
func TestTheScrubFindsARottenRevisionInARecordThatHasBeenReplaced(t *testing.T) {
	t.Parallel()
	config := alone(t, etcd.Metadata)
	member := startLocal(t, config)
	n := newNode(t, member, nil, "/")
	for range 3 { // More than the scrub reads at a time.
		var many []pair
		for i := range 100 {
			many = append(many, pair{Key: fmt.Sprint(i), Value: []byte("1")})
		}
		n.put(many...)
	}
	n.put(pair{Key: markedKey, Value: []byte("1")})
	member.Flush()
	rot(t, config, "/"+markedKey, len("/"+markedKey)+3, 1)
	n.put(pair{Key: markedKey, Value: []byte("2")})
	scrub, err := member.Scrub(t.Context(), etcd.CheckMetadata)
	require.NoError(t, err)
	require.ErrorContains(t, scrub.Damage, "does not match the index")
}

func TestAWatchDoesNotBelieveARottenRevision(t *testing.T) {
	t.Parallel()
	n, member, revision := runningWithARottenRevision(t, true)
	txns, ended := n.watch(revision - 1)
	require.Error(t, receive(t, ended))
	require.Empty(t, txns)
	member.Close()

	n, member, revision = runningWithARottenRevision(t, false)
	txns, _ = n.watch(revision - 1)
	eventually(t, func() error {
		if require.Empty(t, txns); !member.Suspect() {
			return errors.New("the watch has not met the record")
		}
		return nil
	})
}

// A member that found a condition false which the others found true would lack their write.
func TestAMemberWithARottenRevisionJudgesConditionsAsTheOthersDo(t *testing.T) {
	t.Parallel()
	n, _, revision := runningWithARottenRevision(t, true)
	_, _ = n.tryCommit(txn{If: []pair{{Key: markedKey, Revision: revision}}, Then: []pair{{Key: "won", Value: []byte("1")}}})
	n.put(pair{Key: "another", Value: []byte("2")})
	pairs, _ := n.list("won", 0)
	require.Len(t, pairs, 1)
}

// 0.1.0 gave these keys no value to check them against.
func TestAFlippedBitInAnEmptyKeyOfTheEtcdProtocolIsNoticed(t *testing.T) {
	t.Parallel()
	const made, kept = "/switchyard-loglet/00000000000000a2/made", "/switchyard-loglet/kept/00000000000000a2"
	config := alone(t, etcd.Data)
	member := startLocal(t, config)
	client, err := etcd.NewClient(etcd.Data, member.Local(), nil, nil)
	require.NoError(t, err)
	defer client.Close()
	eventually(t, func() error {
		_, err := client.Write(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{etcd.Put(made, nil), etcd.Put(kept, nil)}})
		return err
	})
	damage := func() error {
		scrub, err := member.Scrub(t.Context(), etcdloglet.Check)
		require.NoError(t, err)
		return scrub.Damage
	}
	require.NoError(t, damage())
	member.Close()
	rot(t, config, kept, len(kept)-1, 1)
	member = startLocal(t, config)
	require.Error(t, damage())
}
