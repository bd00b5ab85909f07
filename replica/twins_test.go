package replica_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/replica"
)

// awaitTwins waits until a survey lists two replicas of one name, and both wait for a vouch.
func (db *fragile) awaitTwins() {
	db.await("both twins are listed, and wait", func() bool {
		members, err := replica.Survey(db.ctx, db.config.Log)
		return err == nil && len(members) == 2 && members[0].Eligible && members[1].Eligible && members[0].Position > members[1].Position
	})
}

func TestAVouchForANameChoosesItsFurthestReplica(t *testing.T) {
	t.Parallel()
	for place, beyond := range map[string]bool{"inside the gap": false, "beyond the gap": true} {
		t.Run(place, func(t *testing.T) {
			t.Parallel()
			db, d := newFragileWithStore(t), &disk{tally: new(tally)}
			holder := db.startDisk("twin", d)
			db.expose()
			holder.addLarge()
			if beyond {
				db.secure()
			}
			holder.add(1)
			holder.Close()
			db.lose()
			db.nodes.Restart("n1", "n2", "n3") // No node has the lost entries in memory any longer.

			empty := db.startLater("twin", &disk{tally: new(tally)})
			db.awaitWaiting("twin")
			further := db.startLater("twin", d)
			db.awaitTwins()
			db.vouchFor("twin")
			db.requireAlike(2, empty(), further())
		})
	}
}

// The further twin is beyond the gap, and slow to begin the snapshot that a vouch asks of it.
func TestAReplicaDoesNotTakeTheVouchOfAFurtherTwin(t *testing.T) {
	t.Parallel()
	db := newFragileWithStore(t)
	db.append(command("add"))
	db.expose()
	db.append(command("add"))
	db.secure()
	db.lose()
	db.nodes.Restart("n1", "n2", "n3")
	started := db.startLater("twin", &disk{tally: new(tally)})
	db.awaitWaiting("twin")

	from, rounds := db.tail(), 0
	db.append(fmt.Appendf(nil, "\xffSR\x03"+`{"Name":"twin","Position":%d,"AsksFirst":true}`, from), []byte("\xffSR\x07"+`{"Vouched":"twin"}`))
	for e, err := range db.config.Log.Read(db.ctx, client.From(from), client.Follow()) {
		require.NoError(t, err)
		require.False(t, bytes.HasPrefix(e.Data, []byte("\xffSR\x05")), "it has given commands up: %s", e.Data)
		if rounds += bytes.Count(e.Data, []byte(`"Waits":true`)); rounds > 12 {
			break
		}
	}
	db.vouchFor("twin") // The other has been silent for the whole delay.
	require.Equal(t, 1, started().count())
}
