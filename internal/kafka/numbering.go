package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sort"

	"github.com/twmb/franz-go/pkg/kerr"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// Kafka numbers a producer's records, and a log numbers a writer's batches. Suppose that a gateway
// dies, and another gets the batch that begins with record 4,711. It must learn that this is the
// producer's batch 300, so that the log can tell whether it has landed, and that none is missing.
//
// So each epoch of a producer has two named writers. One appends the batches. Under the same
// numbers, the other leaves notes, such as "the next batch begins with record 4,711". A note is
// an append whose condition cannot hold. It takes no position, but the log remembers it like any
// answer: the same note gets that answer again, and any other gets TOKEN_REUSED. A gateway thus
// finds a batch's number by repeating a note under the latest few tokens. Kafka's numbers are
// only ever compared for equality, so it does not matter that they wrap.
//
// A failed condition also stops a pipeline for good. That is how a producer's new epoch shuts
// out the earlier ones: it leaves a note among their batches. See journal/kafka.md.

// maxBack is how many of a producer's latest batches can be retried. Kafka's limit is five.
const maxBack = 16

func note(text string) client.Batch {
	return client.Batch{Entries: [][]byte{[]byte(text)}, ExpectTail: new(uint64(math.MaxInt64))}
}

func endNote(end int32) client.Batch { return note(fmt.Sprint(end)) }

var shutNote = note("a later epoch has begun")

// isNoted reports whether the answer to a note means that the log has it.
func isNoted(err error) bool {
	return errors.Is(err, client.ErrWrongTail) || errors.Is(err, client.ErrFenced)
}

// A numbering is what one log knows of one producer.
type numbering struct {
	cluster  *client.Client
	log      string
	logID    uint64
	logEpoch *uint64
	producer int64
}

func numberingOf(ctx context.Context, cluster *client.Client, log string, producer int64) (numbering, error) {
	bounds, err := cluster.Log(log).Bounds(ctx)
	if err != nil {
		return numbering{}, err
	}
	return numbering{cluster, log, bounds.LogId, &bounds.Epoch, producer}, nil
}

func (n numbering) batches(epoch int16) string { return fmt.Sprintf("kafka/%d/%d", n.producer, epoch) }
func (n numbering) ends(epoch int16) string    { return n.batches(epoch) + "/ends" }

// locate returns the token of the batch that begins with a record, and how many tokens either writer has used.
func (n numbering) locate(ctx context.Context, epoch int16, first int32) (token, used uint64, err error) {
	notes, err := n.used(ctx, n.ends(epoch))
	if err != nil {
		return 0, 0, err
	}
	batches, shut, err := n.state(ctx, epoch)
	if err != nil {
		return 0, 0, err
	} else if shut {
		return 0, 0, refuse(kerr.InvalidProducerEpoch, "producer %d has gone on from epoch %d", n.producer, epoch)
	}
	used = max(notes, batches)
	if first == 0 && notes <= maxBack { // So few batches cannot have wrapped.
		return 0, used, n.shutBefore(ctx, epoch)
	}
	for token = notes; token > 0 && notes-token < maxBack; token-- {
		found, err := n.put(ctx, n.ends(epoch), token-1, endNote(first))
		if err != nil {
			return 0, 0, err
		} else if found && token <= batches {
			return token, used, nil
		} else if found {
			break // The batch before this one has its note, but has not landed.
		}
	}
	return 0, 0, kerr.OutOfOrderSequenceNumber
}

// state returns how many tokens an epoch's batches have used, and whether the last has shut it.
func (n numbering) state(ctx context.Context, epoch int16) (used uint64, shut bool, err error) {
	if used, err = n.used(ctx, n.batches(epoch)); err != nil || used == 0 {
		return 0, false, err
	}
	shut, err = n.put(ctx, n.batches(epoch), used-1, shutNote)
	return used, shut, err
}

// shutBefore shuts every earlier epoch, oldest first. So those that are shut already are always the lowest.
// One that the log has forgotten counts as shut, since its batches are expired.
func (n numbering) shutBefore(ctx context.Context, epoch int16) (failure error) {
	open := sort.Search(int(epoch), func(earlier int) bool {
		_, shut, err := n.state(ctx, int16(earlier))
		if err != nil && !errors.Is(err, client.ErrExpired) {
			failure = err
		}
		return err == nil && !shut
	})
	for earlier := int16(open); earlier < epoch && failure == nil; {
		used, shut, err := n.state(ctx, earlier)
		if err == nil && !shut {
			shut, err = n.put(ctx, n.batches(earlier), used, shutNote) // A late batch may take the token first.
		}
		if shut || errors.Is(err, client.ErrExpired) {
			earlier++
		} else {
			failure = err
		}
	}
	return failure
}

// used is a writer's next token.
func (n numbering) used(ctx context.Context, writer string) (uint64, error) {
	return n.ask(ctx, writer, math.MaxUint64)
}

func (n numbering) ask(ctx context.Context, writer string, question uint64) (uint64, error) {
	return n.call(ctx, writer, &api.AppendRequest{Batch: &api.Batch{Sequence: question}, NextAsPosition: true})
}

// put sends a note, and reports whether its token now has that very note. Under a used token it writes nothing.
func (n numbering) put(ctx context.Context, writer string, token uint64, note client.Batch) (bool, error) {
	_, err := n.call(ctx, writer, &api.AppendRequest{Batch: &api.Batch{Sequence: token, Entries: note.Entries, ExpectTail: note.ExpectTail}})
	switch {
	case isNoted(err), errors.Is(err, client.ErrTokenReused):
		return isNoted(err), nil
	case errors.Is(err, client.ErrAlreadyLanded): // This says nothing of the producer's batch, only that the token's answer is forgotten.
		return false, client.ErrExpired
	}
	return false, err
}

func (n numbering) call(ctx context.Context, writer string, request *api.AppendRequest) (position uint64, err error) {
	request.Log, request.Writer = n.log, &api.Writer{Name: writer, LogId: n.logID, Epoch: n.logEpoch, Replays: true}
	var refusal error // It is not retried here, for the reason that [producer] gives.
	err = n.cluster.Do(ctx, func(ctx context.Context, to grpc.ClientConnInterface) error {
		response, err := api.NewLogClient(to).Append(ctx, request)
		if position = response.GetPosition(); api.AsError(err).GetCode() == api.Error_REFUSED {
			refusal, err = api.AsError(err), nil
		}
		return err
	})
	return position, cmp.Or(err, refusal)
}
