package etcd_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// A compaction reads the whole database, and a defragmentation copies it. Writes wait for both.
func TestABusyMemberSeldomCompactsAndDefragmentsOnlyOnceItIsIdle(t *testing.T) {
	member := startLocal(t, alone(t, etcd.Data))
	client, err := etcd.NewClient(etcd.Data, member, nil, nil)
	require.NoError(t, err)
	defer client.Close()
	write := func(op *pb.RequestOp) {
		require.Eventually(t, func() bool {
			_, err := client.Write(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{op}})
			return err == nil
		}, time.Minute, time.Millisecond)
	}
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
	// putFor writes about 10 MiB a second, and returns how many compactions it saw.
	putFor := func(d time.Duration) (compactions int) {
		for end, last := time.Now().Add(d), member.Compacted(); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			put("kept/")
			if now := member.Compacted(); now != last {
				compactions, last = compactions+1, now
			}
		}
		return compactions
	}
	require.LessOrEqual(t, putFor(6*time.Second), 3)

	large := size()
	write(etcd.DeletePrefix("old/"))
	putFor(9 * time.Second)
	require.GreaterOrEqual(t, size(), large, "it defragmented while it was busy")
	require.Eventually(t, func() bool { return size() < large*3/4 }, time.Minute, 100*time.Millisecond)
}
