package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// vouchPatience is a few of the rounds in which a waiting replica says so. A busy log soon buries its last word.
const vouchPatience = 3 * DefaultRecoveryDelay / recoveryRounds

// Vouch lets a database go on from the state of one replica. After an accepted loss, replicas wait for it if one holds
// lost commands that no other can confirm, or if one that may hold some is not heard. Commands that only replicas
// further on hold are given up. It fails unless that replica waits at the gap, or is beyond it while another waits.
func Vouch(ctx context.Context, log *client.Log, name string) error {
	bounds, err := log.Bounds(ctx)
	if err != nil {
		return err
	}
	log = log.Only(bounds.LogId)
	var last stuck
	var heldBack bool // An older replica at a gap never gets to say that it waits: see older.go.
	var waiter stuck
	end := lookAtEnd(bounds.TrimPoint, bounds.Tail)
	for began := time.Now(); ; {
		err := end.extend(ctx, log, func(_ uint64, k kind, body []byte) {
			if k != kindStuck && k != kindReport {
				return
			}
			if other, ok := parseMessage[stuck](body); ok && other.Name == name {
				last, heldBack = other, k == kindStuck && !other.AsksFirst && !other.Outvoted
			} else if ok && other.Waits && other.AsksFirst {
				waiter = other
			}
		})
		switch {
		case err != nil:
			return err
		case (last.Waits || heldBack && waiter.Waits && waiter.Since >= end.afterCorrection) && last.Since >= end.afterCorrection:
			writer := log.NewWriter()
			defer writer.Close()
			_, err := writer.Append(ctx, client.Batch{Entries: [][]byte{encodeMessage(kindSaved, saved{Vouched: name})}})
			return err
		case time.Since(began) >= vouchPatience || !sleep.For(ctx, pollInterval):
			return fmt.Errorf("no replica named %q is waiting at lost entries, or is waited for; those that wait log the names", name)
		}
	}
}
