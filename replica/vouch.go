package replica

import (
	"context"
	"fmt"

	"github.com/switchyard-log/switchyard/client"
)

// Vouch lets a database go on from the state of a replica that no other can confirm. After an accepted loss, replicas
// wait for it if they hold lost commands but are too far apart to compare their states, or are tied. Commands
// that only replicas further on hold are given up.
func Vouch(ctx context.Context, log *client.Log, name string) error {
	bounds, err := log.Bounds(ctx)
	if err != nil {
		return err
	}
	waits, end := false, lookahead{next: max(bounds.TrimPoint, bounds.Tail-min(bounds.Tail, lately))}
	err = end.extend(ctx, log, func(_ uint64, k kind, body []byte) {
		if other, ok := parseMessage[stuck](body); ok && k == kindStuck && other.Name == name {
			waits = other.Waits
		}
	})
	if err != nil {
		return err
	} else if !waits {
		return fmt.Errorf("no replica named %q is waiting at lost entries; one that is logs its name", name)
	}
	_, err = log.Append(ctx, encodeMessage(kindSaved, saved{Vouched: name}))
	return err
}
