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

// vouches has the position of the last vouch for each replica.
type vouches map[string]uint64

// hear returns the replica that a message chooses, if any. Of vouches for different replicas at the same moment, only the first counts.
func (v vouches) hear(position uint64, s saved) (chosen string) {
	if s.Vouched == "" {
		return ""
	}
	if v[s.Vouched] = position; s.VouchedAt > 0 && v.rival(s.Vouched, s.VouchedAt) != "" {
		return ""
	}
	return s.Vouched
}

// rival returns another replica that has been vouched for at or after a position, if there is one.
func (v vouches) rival(name string, from uint64) string {
	for other, position := range v {
		if other != name && position >= from {
			return other
		}
	}
	return ""
}

// Vouch lets a database go on from the state of one replica. After an accepted loss the replicas wait for it, unless a
// snapshot or two replicas are beyond the gap. Lost commands that the chosen replica lacks are given up, so first start
// every replica that may hold some, and see [Survey]. It fails unless that replica waits at the gap, or is beyond it
// while another waits, and if another replica is chosen first.
func Vouch(ctx context.Context, log *client.Log, name string) error {
	bounds, err := log.Bounds(ctx)
	if err != nil {
		return err
	}
	log = log.Only(bounds.LogId)
	var last stuck
	var heldBack bool // An older replica at a gap never gets to say that it waits: see older.go.
	var waiter stuck
	rounds := 0 // These are the replica's words since another was chosen, or last showed that it is going on.
	end, earlier := lookAtEnd(bounds.TrimPoint, bounds.Tail), vouches{}
	for began := time.Now(); ; {
		err := end.extend(ctx, log, func(position uint64, k kind, body []byte) {
			eachSaved(func(s saved) {
				if earlier.hear(position, s); s.Vouched != "" {
					rounds = 0
				}
			})(position, k, body)
			if k != kindStuck && k != kindReport {
				return
			}
			if other, ok := parseMessage[stuck](body); ok && other.Name == name {
				last, heldBack = other, k == kindStuck && !other.AsksFirst && !other.Outvoted
				rounds++
			} else if ok && other.Waits && other.AsksFirst {
				waiter = other
			} else if ok && k == kindStuck && !other.Waits && earlier[other.Name] > end.afterCorrection {
				rounds = 0
			}
		})
		switch rival := earlier.rival(name, end.afterCorrection); {
		case err != nil:
			return err
		case rival != "" && rounds < recoveryRounds/2:
			if time.Since(began) >= vouchPatience || !sleep.For(ctx, pollInterval) {
				return fmt.Errorf("%q has been vouched for, and the database is going on from there; to choose %q instead, stop that replica first", rival, name)
			}
		case (last.Waits || heldBack && waiter.Waits && waiter.Since >= end.afterCorrection) && last.Since >= end.afterCorrection:
			return appendVouch(ctx, log, name, end)
		case time.Since(began) >= vouchPatience || !sleep.For(ctx, pollInterval):
			return fmt.Errorf("no replica named %q is waiting at lost entries, or is waited for; 'switchyard db status %s' lists them", name, log.Name())
		}
	}
}

func appendVouch(ctx context.Context, log *client.Log, name string, read *lookahead) error {
	writer := log.NewWriter()
	defer writer.Close()
	landed, err := writer.Append(ctx, client.Batch{Entries: [][]byte{encodeMessage(kindSaved, saved{Vouched: name, VouchedAt: read.next})}})
	if err != nil {
		return err
	}
	between := vouches{}
	err = read.extend(ctx, log, func(position uint64, k kind, body []byte) {
		if position < landed {
			eachSaved(func(s saved) { between.hear(position, s) })(position, k, body)
		}
	})
	if rival := between.rival(name, 0); rival != "" {
		return fmt.Errorf("%q was vouched for at the same moment, and first, so %q is not chosen", rival, name)
	} else if err != nil {
		return fmt.Errorf("the vouch is at position %d, but another may have made it void: %w", landed, err)
	}
	return nil
}
