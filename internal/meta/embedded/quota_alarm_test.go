package embedded_test

// A member that has reached its quota must shrink its file after a trim of any size, or every log on the etcd protocol stays stopped.

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/meta/embedded"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

func TestAFullClusterTakesWritesAgainOnceTwoFifthsOfItAreDeleted(t *testing.T) {
	t.Cleanup(embedded.ShrinkDataQuota(320 << 20))
	member := startLocal(t, alone(t, etcd.Data))
	client, err := etcd.NewClient(etcd.Data, member.Local(), nil, nil)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	write := func(op *pb.RequestOp) error {
		_, err := client.Write(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{op}})
		return err
	}

	value, full := make([]byte, 512<<10), false
	for i := 0; !full; i++ {
		require.Less(t, i, 2000, "the quota is never reached")
		prefix := "kept/"
		if i%5 < 2 {
			prefix = "trimmed/"
		}
		full = etcd.Refused(write(etcd.Put(fmt.Sprint(prefix, i), value)))
	}
	require.Eventually(t, func() bool { return write(etcd.DeletePrefix("trimmed/")) == nil }, time.Minute, 10*time.Millisecond)

	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		err := write(etcd.Put("next", []byte("entry")))
		if err == nil {
			return
		}
		require.Less(t, time.Since(began), 40*time.Second, "with three fifths of the quota in use, a write still gives: %v", err)
	}
}
