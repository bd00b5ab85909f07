package embedded_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// writeAlone starts a member of its own, and returns it with a function that writes to it.
func writeAlone(t *testing.T) (*embedded.Member, func(...*pb.RequestOp)) {
	member := startLocal(t, alone(t, etcd.Data))
	client, err := etcd.NewClient(etcd.Data, member.Local(), nil, nil)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return member, func(ops ...*pb.RequestOp) {
		require.Eventually(t, func() bool {
			_, err := client.Write(t.Context(), &pb.TxnRequest{Success: ops})
			return err == nil
		}, time.Minute, time.Millisecond)
	}
}

// A compaction goes through the whole database, and writes wait for each part of it. etcd sleeps for 10 ms after
// each part, so with these keys one takes at least 2 s on any machine, although the database is small.
func TestAMemberSpendsLittleOfItsTimeOnCompactions(t *testing.T) {
	member, write := writeAlone(t)
	for part := range 200 {
		var puts []*pb.RequestOp
		for i := range 128 {
			puts = append(puts, etcd.Put(fmt.Sprint(part, "/", i), nil))
		}
		write(puts...)
	}
	compactions := 0
	for end, last := time.Now().Add(8*time.Second), member.Compacted(); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		write(etcd.Put("busy", nil))
		if now := member.Compacted(); now != last {
			compactions, last = compactions+1, now
		}
	}
	require.LessOrEqual(t, compactions, 3) // The first two may be up to revisions that had fewer keys.
}

// A defragmentation copies the whole database, and writes wait for it.
func TestABusyMemberDefragmentsOnlyOnceItIsIdle(t *testing.T) {
	member, write := writeAlone(t)
	written, value := 0, make([]byte, 1<<20)
	put := func(prefix string) {
		written++
		write(etcd.Put(fmt.Sprint(prefix, written), value))
	}
	size := func() uint64 { bytes, _ := member.Size(); return bytes }
	for range 64 {
		put("kept/")
	}
	for range 400 {
		put("old/")
	}
	large := size()
	write(etcd.DeletePrefix("old/"))
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		put("kept/") // about 10 MiB a second
	}
	require.GreaterOrEqual(t, size(), large, "it defragmented while it was busy")
	// It takes a compaction, and the rest between those is ten times as long on a machine that is ten times slower.
	require.Eventually(t, func() bool { return size() < large*3/4 }, 5*time.Minute, 100*time.Millisecond)
}

// Each defragmentation is made to last three seconds, as that of a few hundred megabytes does.
func TestMembersDefragmentOneAtATime(t *testing.T) {
	var (
		busy, done atomic.Int32
		together   atomic.Bool
	)
	t.Cleanup(embedded.AroundDefragment(func(defragment func() error) error {
		if busy.Add(1) > 1 {
			together.Store(true)
		}
		defer done.Add(1)
		defer busy.Add(-1)
		time.Sleep(3 * time.Second)
		return defragment()
	}))
	cluster := etcdtest.New(t, etcd.Data)
	for _, m := range cluster.Members {
		startLocal(t, m.Config)
	}
	client, err := etcd.NewClient(etcd.Data, nil, cluster.Endpoints(), nil)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	write := func(op *pb.RequestOp) {
		eventually(t, func() error {
			_, err := client.Write(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{op}})
			return err
		})
	}
	for i := range 64 {
		write(etcd.Put(fmt.Sprint("old/", i), make([]byte, 1<<20)))
	}
	write(etcd.DeletePrefix("old/"))
	require.Eventually(t, func() bool { return done.Load() >= 3 }, 5*time.Minute, 100*time.Millisecond)
	require.False(t, together.Load(), "two members defragmented at once")
}

func TestAMemberIsCrowdedBeforeItsQuotaAndWhileItCanStillDefragment(t *testing.T) {
	const gib, plenty = 1 << 30, 1 << 50
	quota := embedded.Quota(etcd.Data)
	require.Empty(t, embedded.Footprint{File: 31 * gib, Used: 30 * gib, Quota: quota}.Crowded(plenty))
	require.Contains(t, embedded.Footprint{File: 31 * gib, Used: 31 * gib, Quota: quota}.Crowded(plenty), "quota")
	require.Contains(t, embedded.Footprint{File: 10 * gib, Used: 10 * gib, Quota: quota}.Crowded(10*gib), "no room")
	require.Empty(t, embedded.Footprint{File: 10 * gib, Used: 8 * gib, Quota: quota}.Crowded(10*gib), "a small trim is enough")
}
