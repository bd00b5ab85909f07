package kafka

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/switchyard-log/switchyard/client"
)

// writerBytes is how much one producer may have unanswered, so that a log which is stuck does not take all of a gateway's room.
const writerBytes = 8 << 20

// A producer is a Kafka producer's pipeline to one log, through one connection.
//
// An idempotent one has two named writers, which numbering.go explains. Each of its batches goes
// to both at once, and is acknowledged only when both have answered.
//
// librdkafka gives up a request whose oldest record has timed out, and sends the other records
// again in a new epoch. So the gateway sends a batch no more once the log has refused it, the
// request has timed out, or the producer has hung up. The producer's own retries do that.
type producer struct {
	id    int64 // negative unless it is idempotent
	epoch int16
	next  int32 // Kafka's number of its next record

	batches, ends *client.Writer // ends is nil unless it is idempotent
	// replays is how many of the next batches have tokens that were used before this pipeline began.
	replays uint64
	failed  atomic.Bool

	numbering numbering
	token     uint64 // of its next batch
	anchors   *anchors
}

// openProducer returns the pipeline in which b comes next. See [numbering.place] for oldest.
func openProducer(ctx context.Context, cluster *client.Client, anchors *anchors, log *client.Log, b batch, oldest bool) (*producer, error) {
	if b.producer < 0 {
		return &producer{id: b.producer, batches: log.NewWriter(client.BufferBytes(writerBytes))}, nil
	}
	n, err := numberingOf(ctx, cluster, log.Name(), b.producer)
	if err != nil {
		return nil, err
	}
	token, used, err := n.place(ctx, b, anchors.next.get(anchorKey{n.logID, b.producer, b.epoch}), oldest)
	if err == nil && used == 0 && b.mayRenumber {
		err = n.judgeRenumbered(ctx, b, anchors)
	}
	if err != nil {
		return nil, err
	}
	only, epoch, once := client.OnlyLog(n.logID), client.WithEpoch(*n.logEpoch), client.FailIfRefused()
	return &producer{
		id: b.producer, epoch: b.epoch, next: b.first, replays: used - token, numbering: n, token: token, anchors: anchors,
		batches: log.NewWriter(client.Named(n.batches(b.epoch), token), only, epoch, once, client.BufferBytes(writerBytes)),
		ends:    log.NewWriter(client.Named(n.ends(b.epoch), token), only, epoch, once, client.Independent()),
	}, nil
}

func (p *producer) expects(b batch) bool {
	return !p.failed.Load() && p.id == b.producer && (p.ends == nil || p.epoch == b.epoch && p.next == b.first)
}

// send starts to append the batch that the pipeline expects. It calls release once the writer no longer holds the entries.
func (p *producer) send(ctx context.Context, b batch, release func()) outcome {
	p.next = b.end
	if p.ends == nil {
		return p.start(ctx, p.batches, b.Batch, func(error) { release() })
	}
	key := anchorKey{p.numbering.logID, p.id, p.epoch}
	if b.mayRenumber && p.replays == 0 { // A replay may differ from the batch that has landed.
		p.anchors.dates.update(key, maxDated, func(d dates) dates { return d.with(p.token, b) })
	}
	p.token++
	next := anchor{p.token, b.end}
	answered := func(err error) {
		if release(); err == nil {
			p.anchors.advance(key, next)
		}
	}
	noted := p.start(ctx, p.ends, endNote(b.end), nil)
	if p.replays > 0 {
		p.replays--
		return known(p.replay(ctx, b, noted, answered))
	}
	return both(p.start(ctx, p.batches, b.Batch, answered), noted)
}

// both is the outcome of a batch and its note. A log may forget the notes' writer before the batches'. The batch
// is then acknowledged, since its retry could not be recognised.
func both(landed, noted outcome) outcome {
	return func(ctx context.Context) (uint64, error) {
		position, err := landed(ctx)
		if err != nil {
			return 0, err
		} else if _, err := noted(ctx); err != nil && !errors.Is(err, client.ErrExpired) {
			return 0, refuse(kerr.RequestTimedOut, "the batch has landed, but must be sent again: %v", err)
		}
		return position, nil
	}
}

// replay is for a batch whose token may be in use. It goes a step at a time, so that nothing lands
// if the producer has sent another batch with this first number, and nothing lands behind such a batch.
func (p *producer) replay(ctx context.Context, b batch, noted outcome, answered func(error)) (position uint64, err error) {
	if _, err = noted(ctx); err == nil {
		position, err = p.start(ctx, p.batches, b.Batch, answered)(ctx)
	} else {
		answered(err)
	}
	if err != nil {
		p.failed.Store(true)
	}
	if errors.Is(err, client.ErrExpired) { // Another attempt could end no better.
		return 0, p.numbering.bar(ctx)
	} else if errors.Is(err, client.ErrTokenReused) {
		// The errors about sequence numbers would have the producer number the batch anew, though some of its records may have landed in the other.
		return 0, refuse(kerr.UnknownServerError, "the producer has sent another batch from number %d on", b.first)
	}
	return position, err
}

// start sends a batch or a note, and calls also, unless that is nil, with the answer.
func (p *producer) start(ctx context.Context, w *client.Writer, b client.Batch, also func(error)) outcome {
	var position uint64
	var failure error
	answered := make(chan struct{})
	done := func(at uint64, err error) {
		if w == p.ends && isNoted(err) {
			err = nil
		}
		if position, failure = at, err; err != nil {
			p.failed.Store(true)
		}
		if also != nil {
			also(err)
		}
		close(answered)
	}
	if err := w.Send(ctx, b, done); err != nil {
		done(0, err)
	}
	return func(ctx context.Context) (uint64, error) {
		select {
		case <-answered:
			return position, failure
		case <-ctx.Done():
			p.abandon()
			return 0, ctx.Err()
		}
	}
}

// abandon stops an idempotent producer's writers at once.
func (p *producer) abandon() {
	if p.ends != nil {
		p.failed.Store(true)
		p.batches.Close()
		p.ends.Close()
	}
}

// close lets the batches in flight have their answers, which their outcomes report.
func (p *producer) close(ctx context.Context) {
	for _, w := range []*client.Writer{p.batches, p.ends} {
		if w == nil {
			continue
		}
		_ = w.Flush(ctx)
		w.Close()
	}
}
