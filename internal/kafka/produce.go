package kafka

import (
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/client"
)

// A Produce request's own timeout is kept within these.
const minProduceTimeout, maxProduceTimeout = time.Second, time.Minute

// An outcome waits for the position of a batch's first record.
type outcome func(context.Context) (position uint64, err error)

func known(position uint64, err error) outcome {
	return func(context.Context) (uint64, error) { return position, err }
}

// produce starts a request's appends, and keeps nothing that points into the request. The
// function that it returns waits for the response, which is nil if the producer wants none.
// Whatever acks the producer asks for, an answer means that the records are durable.
func (c *connection) produce(r *kmsg.ProduceRequest) (await func() kmsg.Response) {
	ctx, cancel := context.WithTimeout(c.ctx, min(max(time.Duration(r.TimeoutMillis)*time.Millisecond, minProduceTimeout), maxProduceTimeout))
	out, acks := r.ResponseKind().(*kmsg.ProduceResponse), r.Acks
	var waits []func()
	for _, t := range r.Topics {
		name, answers := t.Topic, make([]kmsg.ProduceResponseTopicPartition, len(t.Partitions))
		out.Topics = append(out.Topics, kmsg.ProduceResponseTopic{Topic: name, Partitions: answers})
		for i, asked := range t.Partitions {
			p := &answers[i]
			*p = kmsg.ProduceResponseTopicPartition{Partition: asked.Partition, BaseOffset: -1, LogAppendTime: -1}
			log, err := c.partition(name, asked.Partition)
			if r.TransactionID != nil {
				err = errTransactions
			} else if acks < -1 || acks > 1 {
				err = kerr.InvalidRequiredAcks
			}
			landing := known(0, err)
			if err == nil {
				landing = c.send(ctx, log, asked.Records)
			}
			waits = append(waits, func() {
				position, err := landing(ctx)
				if err == nil && acks != 0 && c.showsAppendTime(name) {
					p.LogAppendTime, err = timeOf(ctx, log, position)
				}
				if p.ErrorCode, p.ErrorMessage = c.code(name, err), messageOf(err); err == nil {
					p.BaseOffset = int64(position)
				} else if acks == 0 {
					c.hangUp(err) // Kafka has no other way to tell such a producer.
				}
			})
		}
	}
	return func() kmsg.Response {
		defer cancel()
		for _, wait := range waits {
			wait()
		}
		if acks == 0 {
			return nil
		}
		return out
	}
}

// send starts to append one of Kafka's batches.
func (c *connection) send(ctx context.Context, log *client.Log, raw []byte) outcome {
	if err := c.batchBytes.Acquire(ctx, scratchBytes); err != nil {
		return known(0, err)
	}
	held := int64(scratchBytes)
	s := scratches.Get().(*scratch)
	defer func() {
		clear(s.batch.Entries) // They point into the request.
		scratches.Put(s)
		c.batchBytes.Release(held)
	}()
	b, err := s.decode(raw)
	if err != nil {
		return known(0, err)
	}
	b.mayRenumber = c.mayRenumber.Load()

	p := c.producers[log.Name()]
	if p == nil || !p.expects(b) {
		if p != nil {
			p.close(ctx)
			delete(c.producers, log.Name())
		}
		// A producer retries from its oldest batch. So if as many strays come in a row as it can have in flight, none is behind a first batch.
		if b.first == 0 {
			delete(c.strays, log.Name())
		}
		if p, err = openProducer(ctx, c.cluster, &c.anchors, log, b, c.strays[log.Name()] >= maxInFlight-1); err != nil {
			if errors.Is(err, errStray) {
				c.strays[log.Name()]++
			}
			return known(0, err)
		}
		c.producers[log.Name()] = p
	}
	copied := int64(b.bytes + 16*len(b.Entries)) // what the writer holds until it has the answer
	held -= copied
	return p.send(ctx, b, func() { c.batchBytes.Release(copied) })
}

// timeOf reads back the time of an entry that has landed, since an append's answer lacks it. It is -1 if the entry is gone.
func timeOf(ctx context.Context, log *client.Log, position uint64) (int64, error) {
	e, err := entryAt(ctx, log, position)
	switch {
	case err == nil:
		return e.Time.UnixMilli(), nil
	case errors.Is(err, client.ErrTrimmed), errors.Is(err, client.ErrForbidden):
		return -1, nil
	}
	return -1, refuse(kerr.RequestTimedOut, "the batch has landed, but its time cannot be read: %v", err)
}

func entryAt(ctx context.Context, log *client.Log, position uint64) (client.Entry, error) {
	for e, err := range log.Read(ctx, client.From(position), client.Limit(1)) {
		return e, err
	}
	return client.Entry{}, client.ErrPastTail
}
