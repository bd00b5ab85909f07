package kafka

import (
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// A log may forget a producer that has been idle for its whole window, and forgets every producer
// when a loss is accepted. It then cannot tell the producer's next batch from a retry. Kafka's usual
// errors for that have the producer number its batches anew, and so repeat any that had landed.
//
// So a batch of a producer that may have been forgotten lands only on a proof that it is new: see
// anchors.go for an idle producer, and producerid.go for a new one. Neither proof has a clock in it.
// Any other such producer is barred from the log. To fail only its batch would not do: Java's
// client would send those behind that batch again, in a new epoch.

// maxInFlight is how many batches an idempotent producer sends before it waits for the first.
const maxInFlight = 5

// errStray is for a batch that follows none that the log knows, where the log may have forgotten the producer without a trace.
var errStray = refuse(kerr.RequestTimedOut, "the log does not know the batch before this one")

// errTooManyProducers needs no note, since the producer's later epochs get it too.
var errTooManyProducers = refuse(kerr.ProducerFenced, "the log has had too many of this principal's producers and keys to tell a first batch from a retry: "+
	"use another principal's access token or a copy of the log, or set enable.idempotence=false")

func (n numbering) errBarred() error {
	return refuse(kerr.ProducerFenced, "the gateway cannot tell whether the unanswered records of producer %d have landed: read the topic, and start a new producer", n.producer)
}

// barredName is that of a note about the producer. Having a name of its own, it has a fingerprint too.
func (n numbering) barredName() string { return fmt.Sprintf("kafka/%d/barred", n.producer) }

// bar returns the error with which all the producer's batches fail from now on.
func (n numbering) bar(ctx context.Context) error {
	bounds, err := n.cluster.Log(n.log).Bounds(ctx) // A pipeline's own epoch may be too old for a new name.
	if err != nil {
		return err
	}
	n.logEpoch = &bounds.Epoch
	if _, err := n.put(ctx, n.barredName(), 0, note("barred")); err != nil && !errors.Is(err, client.ErrExpired) { // If it is, the note is old.
		return err
	}
	return n.errBarred()
}

// place is [numbering.locate] with the answers for a producer that the log may have forgotten.
// With oldest, the batch is known to be the first of those that the producer has unanswered.
func (n numbering) place(ctx context.Context, b batch, last anchor, oldest bool) (token, used uint64, err error) {
	if barred, err := n.used(ctx, n.barredName()); err != nil {
		return 0, 0, err
	} else if barred > 0 {
		return 0, 0, n.errBarred()
	}
	token, used, err = n.locate(ctx, b.epoch, b.first)
	switch {
	case err == nil && token == 0:
		err = n.judgeFirst(ctx, b, last)
	case errors.Is(err, client.ErrExpired):
		token = last.token
		used, err = n.judgeIdle(ctx, b, last)
	case errors.Is(err, kerr.OutOfOrderSequenceNumber):
		err = n.judgeStray(ctx, b, oldest)
	}
	return token, used, err
}

// judgeFirst is for the first batch of a producer's epoch, which the log takes for new if it has no
// trace of the producer. That is a proof only if the producer began after the log's last lapse, and
// the log has kept all its fingerprints since.
func (n numbering) judgeFirst(ctx context.Context, b batch, last anchor) error {
	if forgotten, err := n.mayHaveForgotten(ctx, n.batches(b.epoch)); err != nil || !forgotten {
		return err
	}
	lapses, err := lapsesOf(ctx, n.cluster)
	if err != nil {
		return err
	} else if last.token > 0 || !issuedAfter(n.producer, lapses) {
		return n.bar(ctx)
	}
	n.logEpoch = nil
	_, err = n.ask(ctx, n.batches(b.epoch), api.AskSinceLapse) // If it has a number after all, the pipeline's epoch has expired.
	if errors.Is(err, client.ErrExpired) {
		return errTooManyProducers
	}
	return err
}

// judgeIdle is for a producer of which the log has kept only how many tokens it has used. It returns
// that number if the batch comes next, and an error for a retry if the batch is behind the one that does.
func (n numbering) judgeIdle(ctx context.Context, b batch, last anchor) (used uint64, err error) {
	landed, err := n.used(ctx, n.batches(b.epoch))
	if err != nil {
		return 0, err
	}
	notes, err := n.used(ctx, n.ends(b.epoch))
	switch {
	case err != nil:
		return 0, err
	case last.token == 0 || landed != last.token || notes < last.token || last.follows(b):
		return 0, n.bar(ctx)
	case b.first != last.first:
		return 0, errStray
	}
	return notes, nil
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
