// An etcd cluster that has reached its quota takes no writes until its alarm is cleared, even if the member that raised it has been replaced.

package embedded_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// takesWritesWithin reports whether one of the small writes that are tried for some time succeeds.
func takesWritesWithin(ctx context.Context, client *etcd.Client, d time.Duration) (err error) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if _, err = client.Write(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{etcd.Put("probe", nil)}}); err == nil {
			return nil
		}
	}
	return err
}

func TestAFullEtcdTakesWritesAgainOnceAThirdOfItIsDeleted(t *testing.T) {
	t.Cleanup(embedded.LowerQuota(etcd.Data, 256<<20))
	member := startLocal(t, alone(t, etcd.Data))
	client, err := etcd.NewClient(etcd.Data, member.Local(), nil, nil)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	write := func(op *pb.RequestOp) error {
		_, err := client.Write(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{op}})
		return err
	}
	value := make([]byte, 512<<10)
	for i := 0; !etcd.Refused(write(etcd.Put(fmt.Sprint("part", i%3, "/", i), value))); i++ {
		require.Less(t, i, 5000, "the quota is never reached")
	}

	eventually(t, func() error { return write(etcd.DeletePrefix("part0/")) })
	err = takesWritesWithin(t.Context(), client, 40*time.Second)
	size, quota := member.Size()
	require.NoError(t, err, "a third has been deleted; the file has %d MiB, and the quota is %d", size>>20, quota>>20)
}

func TestTheAlarmOfAMemberThatHasBeenReplacedIsCleared(t *testing.T) {
	member := startLocal(t, alone(t, etcd.Data))
	client, err := etcd.NewClient(etcd.Data, member.Local(), nil, nil)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	require.NoError(t, takesWritesWithin(t.Context(), client, time.Minute))

	// A member raises the alarm at its quota, and is removed before it has made room. No other is anywhere near the quota.
	require.NoError(t, client.AddLearner(t.Context(), "127.0.0.1:1"))
	memberships, err := client.Memberships(t.Context())
	require.NoError(t, err)
	for _, s := range memberships {
		if s.Learner {
			require.NoError(t, member.RaiseSpaceAlarm(t.Context(), s.ID))
			require.NoError(t, client.Remove(t.Context(), s.ID))
		}
	}
	require.NoError(t, takesWritesWithin(t.Context(), client, 20*time.Second), "the cluster is empty, and its only member has room")
}
