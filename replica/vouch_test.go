package replica_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/replica"
)

// waitApart has the replicas "near" and "far" wait at a gap, with one lost command and with two.
func waitApart(t *testing.T, delay time.Duration) (db *fragile, first, second func() member) {
	db = newFragileWithStore(t)
	db.config.RecoveryDelay = delay
	nearDisk, farDisk := &disk{tally: new(tally)}, &disk{tally: new(tally)}
	near, far := db.startDisk("near", nearDisk), db.startDisk("far", farDisk)
	db.expose()
	near.add(1)
	near.Close()
	far.addLarge()
	far.Close()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3")
	first, second = db.startLater("near", nearDisk), db.startLater("far", farDisk)
	db.awaitWaiting("near")
	db.awaitWaiting("far")
	return db, first, second
}

func TestAVouchIsRefusedWhileAnotherReplicaIsGoingOn(t *testing.T) {
	t.Parallel()
	db, first, second := waitApart(t, 4*time.Second) // That outlasts the second call.
	db.vouchFor("near")
	require.Error(t, replica.Vouch(db.ctx, db.config.Log, "far"))
	db.requireAlike(1, first(), second())
}

func TestOfTwoVouchesAtOnceOnlyTheOneThatCountsSucceeds(t *testing.T) {
	t.Parallel()
	db, first, second := waitApart(t, time.Second)
	var operators sync.WaitGroup
	promised := make(chan int, 2)
	for name, count := range map[string]int{"near": 1, "far": 2} {
		operators.Go(func() {
			if replica.Vouch(db.ctx, db.config.Log, name) == nil {
				promised <- count
			}
		})
	}
	operators.Wait()
	require.Len(t, promised, 1)
	db.requireAlike(<-promised, first(), second())
}
