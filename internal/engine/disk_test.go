package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/cluster/health"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
)

func TestASlowDiskHasNotRecoveredBecauseTheOthersAreBusy(t *testing.T) {
	const ms = time.Millisecond
	var (
		j   diskJudge
		now = time.Unix(1, 0)
	)
	// after returns the verdict once this disk and two others have had these latencies for ten seconds.
	after := func(own, others time.Duration) health.DiskState {
		peer := &health.Peer{Up: true, Report: health.Report{Incarnation: 2, Fsync: others}}
		for range 10 {
			j.recent = append(j.recent[max(0, len(j.recent)+1-fsyncWindow):], fsync{now, own})
			now = now.Add(time.Second)
			j.judge(&health.Report{Incarnation: 1}, now, disk.Health{}, []*health.Peer{peer, peer})
		}
		return j.state
	}
	require.Equal(t, health.DiskWorking, after(250*ms, 100*ms))
	require.Equal(t, health.DiskSlow, after(250*ms, 5*ms))
	require.Equal(t, health.DiskSlow, after(250*ms, 100*ms), "the others have taken over its work")
	require.Equal(t, health.DiskWorking, after(250*ms, 200*ms), "all are alike")
	require.Equal(t, health.DiskSlow, after(250*ms, 5*ms))
	require.Equal(t, health.DiskWorking, after(20*ms, 5*ms), "it has become faster")
}
