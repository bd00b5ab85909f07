package kafka

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/switchyard-log/switchyard/client"
)

// A log forgets a producer that has been idle for its whole window, and every producer when a loss
// is accepted. It then cannot tell the producer's next batch from a retry. Kafka's errors for that
// have the producer number its batches anew, which is right only if none of them has landed.
//
// The batch's time can prove so. A producer that was forgotten for being idle has landed nothing for
// a window, so a batch from the last quarter of a window is new, unless the producer has ever dated
// a batch ahead. Any other forgotten producer is barred from the log. To fail only its batch would
// not do: Java's client would send those behind that batch again, in a new epoch.

// These marks are notes about a producer, each under a name of its own, so that its fingerprint keeps it.
const (
	aheadMark  = "ahead" // A batch was dated over the margin ahead of a gateway's clock.
	barredMark = "barred"
)

// maxInFlight is how many batches an idempotent producer sends before it waits for the first.
const maxInFlight = 5

// errStray is for a batch that follows none that the log knows, where the log may have forgotten the producer without a trace.
var errStray = refuse(kerr.RequestTimedOut, "the log does not know the batch before this one")

func (n numbering) errBarred() error {
	return refuse(kerr.ProducerFenced, "the log has forgotten producer %d, so its unanswered batches may or may not have landed: read the topic, and start a new producer", n.producer)
}

func (n numbering) markName(mark string) string { return fmt.Sprintf("kafka/%d/%s", n.producer, mark) }

// mark takes a new epoch, since a pipeline's own may be too old for a new name.
func (n numbering) mark(ctx context.Context, mark string) error {
	bounds, err := n.cluster.Log(n.log).Bounds(ctx)
	if err != nil {
		return err
	}
	n.logEpoch = &bounds.Epoch
	if _, err := n.put(ctx, n.markName(mark), 0, note(mark)); !errors.Is(err, client.ErrExpired) { // If it is, the mark is old.
		return err
	}
	return nil
}

func (n numbering) has(ctx context.Context, mark string) (bool, error) {
	used, err := n.used(ctx, n.markName(mark))
	return used > 0, err
}

// bar returns the error with which all the producer's batches fail from now on.
func (n numbering) bar(ctx context.Context) error {
	if err := n.mark(ctx, barredMark); err != nil {
		return err
	}
	return n.errBarred()
}

// margin is how far a batch's time may be from now. It does not grow with a long window, which may have been raised since the producer was forgotten.
func (n numbering) margin() time.Duration { return min(n.window, 10*time.Minute) / 4 }

// isAhead reports whether a batch needs the aheadMark before it may land.
func (n numbering) isAhead(b batch) bool { return b.time > time.Now().Add(n.margin()).UnixMilli() }

// place is [numbering.locate] with the answers for a producer that the log may have forgotten.
// With oldest, the batch is known to be the first of those that the producer has unanswered.
func (n numbering) place(ctx context.Context, b batch, oldest bool) (token, used uint64, err error) {
	if barred, err := n.has(ctx, barredMark); err != nil {
		return 0, 0, err
	} else if barred {
		return 0, 0, n.errBarred()
	}
	token, used, err = n.locate(ctx, b.epoch, b.first)
	switch {
	case errors.Is(err, client.ErrExpired):
		err = n.judgeIdle(ctx, b)
	case errors.Is(err, kerr.OutOfOrderSequenceNumber):
		err = n.judgeStray(ctx, b, oldest)
	}
	return token, used, err
}

// judgeAtOnce gives a batch that has expired the answer that its retry would get.
// librdkafka numbers a batch anew only if it has never retried it, and otherwise fails for good.
func (n numbering) judgeAtOnce(b batch, landing outcome) outcome {
	b.Batch = client.Batch{} // It points into the request.
	return func(ctx context.Context) (uint64, error) {
		position, err := landing(ctx)
		if !errors.Is(err, client.ErrExpired) {
			return position, err
		}
		now, answer := numberingOf(ctx, n.cluster, n.log, n.producer)
		if answer == nil {
			_, _, answer = now.place(ctx, b, false)
		}
		if errors.Is(answer, kerr.UnknownProducerID) || errors.Is(answer, kerr.ProducerFenced) {
			return 0, answer
		}
		return 0, err
	}
}

// judgeIdle is for a producer of which the log still has some trace.
func (n numbering) judgeIdle(ctx context.Context, b batch) error {
	// The log may have dropped only an answer, or only the notes, and neither shows that the producer was idle.
	idle, err := n.mayHaveForgotten(ctx, n.batches(b.epoch))
	if err != nil {
		return err
	}
	ahead, err := n.has(ctx, aheadMark)
	if err != nil {
		return err
	}
	landed, err := n.used(ctx, n.batches(b.epoch)) // This is zero if the fingerprints have gone since, and the mark with them.
	if err != nil {
		return err
	} else if idle && landed > 0 && !ahead && b.time > time.Now().Add(-n.margin()).UnixMilli() {
		return refuse(kerr.UnknownProducerID, "the log has forgotten producer %d, which is to number its batches anew", n.producer)
	}
	return n.bar(ctx)
}

// judgeStray is for a batch that follows none that the log knows. It may only have overtaken a new producer's first.
func (n numbering) judgeStray(ctx context.Context, b batch, oldest bool) error {
	for _, writer := range []string{n.batches(b.epoch), n.ends(b.epoch)} {
		switch forgotten, err := n.mayHaveForgotten(ctx, writer); {
		case err != nil:
			return err
		case forgotten && oldest:
			return n.bar(ctx)
		case forgotten:
			return errStray
		}
	}
	return kerr.OutOfOrderSequenceNumber
}

// mayHaveForgotten asks without an epoch, which a log accepts only for a name that it remembers or knows to be new.
func (n numbering) mayHaveForgotten(ctx context.Context, writer string) (bool, error) {
	n.logEpoch = nil
	_, err := n.used(ctx, writer)
	if errors.Is(err, client.ErrExpired) {
		return true, nil
	}
	return false, err
}
