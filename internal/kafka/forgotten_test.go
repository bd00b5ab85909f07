package kafka

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/knownbug"
)

// dated is a producer's batch of one record.
func dated(producer int64, epoch int16, first int32, at time.Time, value string) []byte {
	return seal(kmsg.RecordBatch{
		ProducerID: producer, ProducerEpoch: epoch, FirstSequence: first, FirstTimestamp: at.UnixMilli(), MaxTimestamp: at.UnixMilli(), NumRecords: 1, Records: plainRecords(value),
	})
}

// forgetWriters has a log forget its writers so far for being idle. It appends no entry.
func (r *rig) forgetWriters(t *testing.T, log *client.Log) {
	ctx := bounded(t)
	require.NoError(t, log.SetPolicy(ctx, &api.Policy{DedupWindow: durationpb.New(time.Second), DedupBytes: 16 << 10}, client.Confirmed))
	tick := func() { // A log's clock and policy move with its appends. In so short a window, a slow one may expire.
		if _, err := log.AppendBatch(ctx, client.Batch{}); !errors.Is(err, client.ErrExpired) {
			require.NoError(t, err)
		}
	}
	n := numbering{cluster: r.Client, log: log.Name()}
	for i := 0; !must(n.mayHaveForgotten(ctx, "0"))(t); i++ { // Writers go in the order of their last use.
		if i < 30 {
			must(n.put(ctx, fmt.Sprint(i), 0, note("crowd")))(t)
		} else {
			tick()
			time.Sleep(20 * time.Millisecond)
		}
	}
	require.NoError(t, log.SetPolicy(ctx, &api.Policy{}, client.Confirmed))
	for must(log.Bounds(ctx))(t).DedupWindowMs == 1000 {
		tick()
	}
}

func TestAProducerThatWasForgottenForBeingIdle(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	log, kept, alsoKept := r.create(t, "idle"), r.call(t, 0), r.call(t, 0)
	earlier, later := time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	fresh := func() time.Time { return time.Now().Add(2 * time.Minute) } // This is within the margin for longer than a call may take.
	const retries, postdates, returns, postdatesLate = 1, 2, 3, 4
	r.call(t, 0).lands("idle", dated(retries, 0, 0, earlier, "a"), 0)
	r.call(t, 0).lands("idle", dated(retries, 0, 1, earlier, "b"), 1)
	r.call(t, 0).lands("idle", dated(postdates, 0, 0, later, "c"), 2)
	kept.lands("idle", dated(returns, 0, 0, earlier, "d"), 3)
	franz := r.franz(t, kgo.DefaultProduceTopic("idle"), kgo.MetadataMinAge(10*time.Millisecond))
	require.NoError(t, franz.ProduceSync(bounded(t), &kgo.Record{Value: []byte("e"), Timestamp: earlier}).FirstErr())
	alsoKept.lands("idle", dated(postdatesLate, 0, 0, earlier, "f"), 5)
	r.forgetWriters(t, log)

	// What may be a retry fails, and so does whatever the producer numbers anew.
	c := r.call(t, 1)
	c.fails("idle", dated(retries, 0, 0, earlier, "a"), kerr.ProducerFenced)
	c.fails("idle", dated(retries, 1, 0, earlier, "b"), kerr.ProducerFenced)
	c.fails("idle", dated(postdates, 0, 0, later, "c"), kerr.ProducerFenced)

	// A pipeline leaves its mark even if the log has forgotten writers since it began.
	alsoKept.fails("idle", dated(postdatesLate, 0, 1, later, "ahead"), kerr.ProducerFenced)

	// A batch that is provably new lands. librdkafka must be told so at its first attempt.
	kept.fails("idle", dated(returns, 0, 1, fresh(), "g"), kerr.UnknownProducerID)
	r.call(t, 1).fails("idle", dated(returns, 0, 1, later, "g"), kerr.UnknownProducerID)
	kept.lands("idle", dated(returns, 1, 0, later, "g"), 6)
	require.NoError(t, franz.ProduceSync(bounded(t), &kgo.Record{Value: []byte("h"), Timestamp: fresh()}).FirstErr())
	require.Equal(t, []string{"a", "b", "c", "d", "e", "f", "g", "h"}, entries(t, log))
}

// startLoss makes the log "lossy", and returns a function that accepts the loss of its end. All its entries are kept.
func startLoss(t *testing.T) (*rig, func()) {
	r := startRig(t, Config{})
	alone := func(node string) *api.Layout { return &api.Layout{Replicas: 1, Nodes: []string{node}} }
	require.NoError(t, r.CreateLog(bounded(t), "lossy", alone("n1"), client.Confirmed))
	log := r.Log("lossy")
	return r, func() {
		ctx := bounded(t)
		tail := must(log.Tail(ctx))(t)
		doom := func() *api.Segment {
			for must(log.Swap(ctx, alone("n3"), client.Confirmed))(t).Sequencer != "n3" { // A swap passes over a node that is slow.
				time.Sleep(100 * time.Millisecond)
			}
			r.cluster.Kill("n3")
			return must(log.Outline(ctx))(t).Segments[0]
		}
		doomed := doom()
		for ; doomed.Sequencer != "n3"; doomed = doom() { // The log has left it in time, and nothing would be lost.
			r.cluster.Restart("n3")
		}
		for _, err := log.AcceptLoss(ctx, doomed.Number, tail); err != nil; _, err = log.AcceptLoss(ctx, doomed.Number, tail) {
			require.NoError(t, ctx.Err(), "%v", err)
			time.Sleep(100 * time.Millisecond)
		}
		require.Greater(t, must(log.Append(ctx, []byte("after the loss")))(t), tail)
	}
}

// answer is the first answer to a batch on which a producer does not send it again.
func (c caller) answer(topic string, records []byte) kmsg.ProduceResponseTopicPartition {
	for ctx := bounded(c.t); ; {
		if p := ask[*kmsg.ProduceResponse](c, produceRequest(topic, records)).Topics[0].Partitions[0]; p.ErrorCode != kerr.RequestTimedOut.Code {
			return p
		}
		require.NoError(c.t, ctx.Err())
	}
}

func TestAProducerFromBeforeAnAcceptedLossIsNotToldToNumberAnew(t *testing.T) {
	t.Parallel()
	r, lose := startLoss(t)
	now, c := time.Now(), r.call(t, 0)
	c.lands("lossy", dated(1, 0, 0, now, "a"), 0)
	c.lands("lossy", dated(1, 0, 1, now, "b"), 1)
	lose()
	c = r.call(t, 1)
	requireCode(t, kerr.ProducerFenced, c.answer("lossy", dated(1, 0, 1, now, "b")).ErrorCode)
	requireCode(t, kerr.ProducerFenced, c.answer("lossy", dated(1, 1, 0, now, "b")).ErrorCode)

	// A new producer is not barred because its first batch has failed and those behind it have come.
	c = r.call(t, 1)
	for first := range int32(maxInFlight - 1) {
		c.fails("lossy", dated(2, 0, 1+first, now, "behind"), kerr.RequestTimedOut)
	}
	requireCode(t, nil, c.answer("lossy", dated(2, 0, 0, now, "c")).ErrorCode)
	requireCode(t, nil, c.answer("lossy", dated(2, 0, 1, now, "behind")).ErrorCode)
}

func TestAProducersFirstBatchLandsOnceAcrossAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "kafka-first-batch-repeats", "is not less than or equal to") {
		return
	}
	r, lose := startLoss(t)
	first := dated(1, 0, 0, time.Now(), "a")
	r.call(t, 0).lands("lossy", first, 0)
	lose()
	require.LessOrEqual(t, r.call(t, 1).answer("lossy", first).BaseOffset, int64(0))
}
