package files

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// syncedUpTo is the outcome of a sync, and says how many changes had been made when it began.
type syncedUpTo int64

func (syncedUpTo) Error() string { return "synced" }

func TestASharedSyncBeginsAfterEachOfItsCallersChanges(t *testing.T) {
	var changes atomic.Int64
	s := &SharedSync{Sync: func() error {
		defer runtime.Gosched()
		return syncedUpTo(changes.Load())
	}}
	var group sync.WaitGroup
	for range 32 {
		group.Go(func() {
			for range 200 {
				own := changes.Add(1)
				if synced, _ := errors.AsType[syncedUpTo](s.Do()); int64(synced) < own {
					t.Errorf("change %d was answered by a sync that had only %d", own, synced)
					return
				}
			}
		})
	}
	group.Wait()
}
