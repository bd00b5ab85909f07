package replica_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/replica"
)

func TestOfTwoVouchesAtOnceOnlyTheOneThatCountsSucceeds(t *testing.T) {
	t.Parallel()
	db := newFragileWithStore(t)
	nearDisk, farDisk := &disk{tally: new(tally)}, &disk{tally: new(tally)}
	near, far := db.startDisk("near", nearDisk), db.startDisk("far", farDisk)
	db.expose()
	near.add(1)
	near.Close()
	far.addLarge()
	far.Close()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3")
	first, second := db.startLater("near", nearDisk), db.startLater("far", farDisk)
	db.awaitWaiting("near")
	db.awaitWaiting("far")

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
