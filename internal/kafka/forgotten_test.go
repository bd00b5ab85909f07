package kafka

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"google.golang.org/grpc"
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
	crowd := func(name int) error {
		_, err := must(numberingOf(ctx, r.Client, log.Name(), 0))(t).put(ctx, fmt.Sprint(name), 0, note("crowd"))
		return err
	}
	n := numbering{cluster: r.Client, log: log.Name()}
	for i := 0; i == 0 || !must(n.mayHaveForgotten(ctx, "0"))(t); i++ { // Writers go in the order of their last use.
		if i < 30 { // An epoch that has expired in so short a window is taken again.
			for err := crowd(i); err != nil; err = crowd(i) {
				require.ErrorIs(t, err, client.ErrExpired)
			}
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
	log, kept := r.create(t, "idle"), r.call(t, 0)
	earlier, now, later := time.Now().Add(-time.Hour), time.Now(), time.Now().Add(time.Hour) // No answer depends on which.
	const retries, retriesElsewhere, wentOnElsewhere, stays, reconnects = 1, 2, 3, 4, 5
	r.call(t, 0).lands("idle", dated(retries, 0, 0, now, "a"), 0)
	r.call(t, 0).lands("idle", dated(retries, 0, 1, now, "b"), 1)
	r.call(t, 0).lands("idle", dated(retriesElsewhere, 0, 0, now, "c"), 2)
	r.call(t, 0).lands("idle", dated(wentOnElsewhere, 0, 0, now, "d"), 3)
	r.call(t, 1).lands("idle", dated(wentOnElsewhere, 0, 1, now, "e"), 4)
	kept.lands("idle", dated(stays, 0, 0, earlier, "f"), 5)
	r.call(t, 0).lands("idle", dated(reconnects, 0, 0, later, "g"), 6)
	franz := r.franz(t, kgo.DefaultProduceTopic("idle"), kgo.MetadataMinAge(10*time.Millisecond))
	require.NoError(t, franz.ProduceSync(bounded(t), &kgo.Record{Value: []byte("h"), Timestamp: earlier}).FirstErr())
	r.forgetWriters(t, log)

	// What may be a retry fails, and so does whatever the producer numbers anew.
	r.call(t, 0).fails("idle", dated(retries, 0, 1, now, "b"), kerr.ProducerFenced)
	r.call(t, 0).fails("idle", dated(retries, 1, 0, now, "b"), kerr.ProducerFenced)
	r.call(t, 1).fails("idle", dated(retriesElsewhere, 0, 0, now, "c"), kerr.ProducerFenced)
	r.call(t, 0).fails("idle", dated(wentOnElsewhere, 0, 1, now, "e"), kerr.ProducerFenced)

	// A batch that provably comes next lands, under its own number. One that is behind it waits.
	requireCode(t, nil, kept.answer("idle", dated(stays, 0, 1, earlier, "i")).ErrorCode)
	c := r.call(t, 0)
	c.fails("idle", dated(reconnects, 0, 2, later, "k"), kerr.RequestTimedOut)
	c.lands("idle", dated(reconnects, 0, 1, later, "j"), 9)
	c.lands("idle", dated(reconnects, 0, 2, later, "k"), 10)
	r.call(t, 1).lands("idle", dated(reconnects, 0, 2, later, "k"), 10)
	require.NoError(t, franz.ProduceSync(bounded(t), &kgo.Record{Value: []byte("l"), Timestamp: earlier}).FirstErr())
	require.Equal(t, strings.Split("abcdefghijkl", ""), entries(t, log))
}

func TestAnAnchorKnowsWhatCameBeforeItAcrossAWrap(t *testing.T) {
	require.True(t, anchor{1, 3}.follows(batch{first: math.MaxInt32 - 3}))
	require.False(t, anchor{1, 3}.follows(batch{first: 3}))
	require.False(t, anchor{1, math.MaxInt32 - 3}.follows(batch{first: 3}))
}

func (c caller) newProducer() int64 {
	return ask[*kmsg.InitProducerIDResponse](c, new(kmsg.InitProducerIDRequest)).ProducerID
}

// startLoss makes the log "lossy", and returns a function that accepts the loss of its end. All its entries are kept.
func startLoss(t *testing.T) (*rig, func()) {
	r, lose := startLossOf(t, "lossy")
	return r, func() {
		tail := must(r.Log("lossy").Tail(bounded(t)))(t)
		lose()
		require.Greater(t, must(r.Log("lossy").Append(bounded(t), []byte("after the loss")))(t), tail)
	}
}

// startLossOf is [startLoss] for any log, which then ends with the gap.
func startLossOf(t *testing.T, name string) (*rig, func()) {
	r := startRig(t, Config{})
	alone := func(node string) *api.Layout { return &api.Layout{Replicas: 1, Nodes: []string{node}} }
	require.NoError(t, r.CreateLog(bounded(t), name, alone("n1"), client.Confirmed))
	log := r.Log(name)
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
	later := c.newProducer()
	for first := range int32(maxInFlight - 1) {
		c.fails("lossy", dated(later, 0, 1+first, now, "behind"), kerr.RequestTimedOut)
	}
	requireCode(t, nil, c.answer("lossy", dated(later, 0, 0, now, "c")).ErrorCode)
	requireCode(t, nil, c.answer("lossy", dated(later, 0, 1, now, "behind")).ErrorCode)
}

func TestAProducersFirstBatchLandsOnceAcrossAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	r, lose := startLoss(t)
	first := dated(r.call(t, 0).newProducer(), 0, 0, time.Now(), "a")
	r.call(t, 0).lands("lossy", first, 0)
	lose()
	requireCode(t, kerr.ProducerFenced, r.call(t, 1).answer("lossy", first).ErrorCode)
}

func TestAGatewayRemembersAFirstBatchThatTheLogHasForgotten(t *testing.T) {
	t.Parallel()
	r, lose := startLoss(t)
	lose()
	first := dated(r.call(t, 0).newProducer(), 0, 0, time.Now(), "a")
	requireCode(t, nil, r.call(t, 0).answer("lossy", first).ErrorCode)
	r.forgetWriters(t, r.Log("lossy"))
	requireCode(t, kerr.ProducerFenced, r.call(t, 0).answer("lossy", first).ErrorCode)
}

func TestAProducersFirstBatchLandsOnceAcrossACopy(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	r.create(t, "copied")
	first := dated(r.call(t, 0).newProducer(), 0, 0, time.Now(), "a")
	r.call(t, 0).lands("copied", first, 0)
	r.backUp(t, "copied")()

	c := r.call(t, 1)
	requireCode(t, kerr.ProducerFenced, c.answer("copied", first).ErrorCode)
	requireCode(t, nil, c.answer("copied", dated(c.newProducer(), 0, 0, time.Now(), "b")).ErrorCode)
	require.Equal(t, []string{"a", "b"}, entries(t, r.Log("copied")))
}

func TestAVeryLateFirstBatchLandsOnceAtAnotherGateway(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	log := r.create(t, "copied")
	must(log.Append(bounded(t), []byte("before")))(t)
	r.backUp(t, "copied")()
	first := dated(r.call(t, 0).newProducer(), 0, 0, time.Now(), "a")
	requireCode(t, nil, r.call(t, 0).answer("copied", first).ErrorCode)
	r.forgetWriters(t, log.Only(0))
	requireCode(t, kerr.ProducerFenced, r.call(t, 1).answer("copied", first).ErrorCode)
	require.Equal(t, []string{"before", "a"}, entries(t, log), "the retry has landed again")

	c := r.call(t, 1)
	requireCode(t, nil, c.answer("copied", dated(c.newProducer(), 0, 0, time.Now(), "b")).ErrorCode)
}

func TestAFirstBatchIsRefusedWhereTheLogHasGivenUpItsFingerprints(t *testing.T) {
	t.Parallel()
	require.ErrorIs(t, placeWithoutFingerprints(t), errTooManyProducers)
}

func TestANewProducerIsServedWhereTheLogHasGivenUpItsFingerprints(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "kafka-too-many-producers", "too many of this principal's producers") {
		return
	}
	require.NoError(t, placeWithoutFingerprints(t))
}

// placeWithoutFingerprints judges a new producer's first batch, by the answers of a log that has
// had a million names. Package dedup tests those answers.
func placeWithoutFingerprints(t *testing.T) error {
	r := startRig(t, Config{})
	r.create(t, "crowded")
	overflow := func(ctx context.Context, method string, req, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if a, ok := req.(*api.AppendRequest); ok && a.Writer.Epoch == nil {
			return client.ErrExpired
		}
		return call(ctx, method, req, reply, conn, options...)
	}
	crowded := must(client.Dial(r.cluster.Endpoints(), client.WithDialOptions(grpc.WithUnaryInterceptor(overflow))))(t)
	defer crowded.Close()
	n := must(numberingOf(bounded(t), crowded, "crowded", r.call(t, 0).newProducer()))(t)
	_, _, err := n.place(bounded(t), batch{producer: n.producer}, anchor{}, true)
	return err
}
