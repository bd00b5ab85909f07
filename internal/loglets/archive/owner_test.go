package archive_test

import (
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/loglets/archive"
	"github.com/switchyard-log/switchyard/internal/loglets/archive/archivetest"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// The old owner has read its record and sent a deletion, which is still on its way when another cluster takes the log over.
func TestNoDeletionOfTheOldOwnerLandsAfterATakeover(t *testing.T) {
	sent, taken := make(chan struct{}), make(chan struct{})
	send := sync.OnceFunc(func() { close(sent) })
	location := interceptedBucket(t, func(r *http.Request) bool {
		if r.Method == http.MethodDelete {
			send()
			<-taken
		}
		return true
	})

	old, restored := startNodeOf(t, "old"), startNodeOf(t, "restored")
	p := chain.Archived{Log: 7}.At(1, location)
	require.NoError(t, old.Loop.Do(t.Context(), func(task *loop.Task) error {
		return old.Store.Fill(task, p, 1, func(*loop.Task, loglet.Offset, loglet.Offset) ([][]byte, error) { return [][]byte{{1}}, nil })
	}))
	var deleting sync.WaitGroup
	deleting.Go(func() {
		_ = old.Loop.Do(t.Context(), func(task *loop.Task) error { return old.Store.Delete(task, p) })
	})
	<-sent
	err := restored.Loop.Do(t.Context(), func(task *loop.Task) error { return restored.Store.(*archive.Store).Claim(task, p, "old") })
	close(taken)
	deleting.Wait()
	require.NoError(t, err)
	require.NoError(t, restored.Loop.Do(t.Context(), func(task *loop.Task) error {
		_, err := restored.Store.Read(task, p, loglet.Range{To: 1, Limit: 1})
		return err
	}), "the segment was there when the log was taken over")
}

func TestALogsPartOfAnArchiveIsForeignUnlessThisClusterOrAnAncestorOwnsIt(t *testing.T) {
	restored := startNodeOf(t, "restored")
	restored.Store = archive.New(restored.Loop.Loop, "restored", archivetest.Cluster{RestoredFrom: []string{"old"}})
	for owner, want := range map[string]bool{"": false, "restored": false, "old": false, "rehearsal": true} {
		site := chain.Archived{Log: 7}.At(1, "file://"+t.TempDir())
		if n := startNodeOf(t, owner); owner != "" {
			require.NoError(t, n.Loop.Do(t.Context(), func(task *loop.Task) error { return n.Store.(*archive.Store).Claim(task, site, "") }))
		}
		foreign, err := loop.Run(t.Context(), restored.Loop, func(task *loop.Task) (bool, error) { return restored.Store.(*archive.Store).Foreign(task, site) })
		require.NoError(t, err)
		require.Equal(t, want, foreign, owner)
	}
}
