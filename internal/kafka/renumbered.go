package kafka

import (
	"context"
	"errors"

	"github.com/switchyard-log/switchyard/client"
)

// When its oldest record times out, librdkafka sends its other unanswered records again, as the
// first of a new epoch. Some may have landed, among the last few batches of an earlier epoch. They
// keep their order and their timestamps. So the new epoch repeats nothing if its first record is
// dated after all the records of those batches. No clock has a part in that.
//
// Only the gateway that sent those batches knows their timestamps. Where it cannot show that the
// first record is new, the producer is barred.

// mayRenumber reports whether a client, by the name that it gives its software, may do that. Java's
// client and franz-go first learn each batch's fate. A client without a name is too old for epochs.
func mayRenumber(software string) bool {
	return software != "" && software != "apache-kafka-java" && software != "kgo"
}

// maxDated is how many producers' [dates] a gateway keeps, at least.
const maxDated = 1 << 15

// dates are those of the batches that a producer has sent last: any that have landed
// unanswered, and those in flight behind them.
type dates [2 * maxInFlight]struct {
	sent   bool
	token  uint64
	newest int64
}

func (d dates) with(token uint64, b batch) dates {
	slot := &d[token%uint64(len(d))]
	slot.sent, slot.token, slot.newest = true, token, b.newest
	return d
}

// precede reports whether all the records that may be unanswered are known to be dated before a time.
func (d dates) precede(landed uint64, time int64) bool {
	for token := landed - min(landed, maxInFlight); token < landed; token++ {
		if slot := d[token%uint64(len(d))]; !slot.sent || slot.token != token || slot.newest >= time {
			return false
		}
	}
	return true
}

// judgeRenumbered is for the first batch of an epoch, once the earlier epochs are shut.
func (n numbering) judgeRenumbered(ctx context.Context, b batch, anchors *anchors) error {
	for epoch := b.epoch - 1; epoch >= 0; epoch-- {
		landed, shut, err := n.state(ctx, epoch)
		if err != nil && (landed == 0 || !errors.Is(err, client.ErrExpired)) {
			return err
		} else if shut {
			landed--
		}
		if landed == 0 {
			continue
		} else if !anchors.dates.get(anchorKey{n.logID, n.producer, epoch}).precede(landed, b.firstTime) {
			return n.bar(ctx)
		}
		break // That epoch's own first batch has been judged against those before.
	}
	return nil
}
