package embedded_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/switchyard-log/switchyard/internal/harness/etcdtest"
	"github.com/switchyard-log/switchyard/internal/meta/etcd"
)

// Until it does, etcd refuses the member's proposals, and so a learner never announces itself and is never promoted.
func TestAMemberThatIsSentASnapshotOfAnIdleClusterCountsItAsApplied(t *testing.T) {
	t.Parallel()
	const writers, each = 100, 60
	s := startSite(t, etcd.Metadata)
	s.lead(t, s.Members[1])
	s.AwaitAll()
	client, err := etcdtest.Dial(t, s.Endpoints()[1:]).Client(1)
	require.NoError(t, err)
	mend := s.member.CutOff()
	var writing sync.WaitGroup
	for range writers {
		writing.Go(func() {
			for done := 0; done < each && t.Context().Err() == nil; {
				if _, err := client.Write(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{etcd.Put("key", nil)}}); err == nil {
					done++
				}
			}
		})
	}
	writing.Wait()
	mend()
	eventually(t, func() error {
		if applied := s.member.Applied(); applied < writers*each {
			return fmt.Errorf("it has applied %d entries", applied)
		}
		return nil
	})
}
