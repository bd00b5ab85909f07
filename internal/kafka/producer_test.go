package kafka

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/client"
)

func TestAnIdempotentProducer(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	// open is the pipeline of a gateway that has got as far as a batch.
	open := func(t *testing.T, log *client.Log, first int32) *producer {
		p := must(openProducer(bounded(t), r.Client, new(anchors), log, batch{producer: 7, first: first}, false))(t)
		t.Cleanup(func() { p.close(t.Context()) })
		return p
	}
	decoded := func(t *testing.T, raw []byte) batch { return must(new(scratch).decode(raw))(t) }

	t.Run("gets the same offsets for its retries at any gateway", func(t *testing.T) {
		log, a, b := r.create(t, "retries"), r.call(t, 0), r.call(t, 1)
		many := slices.Repeat([]string{"same"}, 5000)
		for i := range int32(5) {
			a.lands("retries", numbered(0, 5000*i, many...), 5000*int64(i))
		}
		for _, i := range []int32{0, 1, 4, 2, 5, 3} {
			b.lands("retries", numbered(0, 5000*i, many...), 5000*int64(i))
		}
		a.lands("retries", numbered(0, 25_000, many...), 25_000)
		require.EqualValues(t, 30_000, must(log.Tail(bounded(t)))(t))
	})

	t.Run("lands nothing out of order, and no other batch under a used number", func(t *testing.T) {
		log, a, b := r.create(t, "order"), r.call(t, 0), r.call(t, 1)
		b.fails("order", numbered(0, 2, "c"), kerr.OutOfOrderSequenceNumber)
		a.lands("order", numbered(0, 0, "a", "b"), 0)
		for _, first := range []int32{1, 3} {
			b.fails("order", numbered(0, first, "d"), kerr.OutOfOrderSequenceNumber)
		}
		b.fails("order", numbered(0, 0, "a", "x"), kerr.UnknownServerError)
		b.fails("order", numbered(0, 0, "a"), kerr.UnknownServerError)
		b.lands("order", numbered(0, 2, "c"), 2)
		a.lands("order", numbered(0, 3, "d"), 3)
		require.Equal(t, []string{"a", "b", "c", "d"}, entries(t, log))

		for i := range int32(maxBack) {
			a.lands("order", numbered(0, 4+i, "e"), int64(4+i))
		}
		b.fails("order", numbered(0, 0, "a", "b"), kerr.OutOfOrderSequenceNumber)
	})

	for _, sent := range []string{"batch", "note"} {
		t.Run("goes on after a gateway that sent only the "+sent, func(t *testing.T) {
			log, b := r.create(t, sent), r.call(t, 1)
			b.lands(sent, numbered(0, 0, "a"), 0)
			p, second := open(t, log, 1), decoded(t, numbered(0, 1, "b", "c"))
			if sent == "batch" {
				must(p.batches.Append(bounded(t), second.Batch))(t)
			} else {
				must(p.start(bounded(t), p.ends, endNote(second.end), nil)(bounded(t)))(t)
			}
			b.fails(sent, numbered(0, 3, "d"), kerr.OutOfOrderSequenceNumber)
			b.lands(sent, numbered(0, 1, "b", "c"), 1)
			b.lands(sent, numbered(0, 3, "d"), 3)
			require.Equal(t, []string{"a", "b", "c", "d"}, entries(t, log))
		})
	}

	t.Run("shuts out its earlier epochs", func(t *testing.T) {
		log, a, b := r.create(t, "epochs"), r.call(t, 0), r.call(t, 1)
		a.lands("epochs", numbered(0, 0, "a"), 0)
		stale := open(t, log, 1)
		b.lands("epochs", numbered(3, 0, "b"), 1)
		var late []outcome
		for i := range int32(4) {
			late = append(late, stale.send(bounded(t), decoded(t, numbered(0, 1+i, "late")), func() {}))
		}
		for _, landing := range late {
			_, err := landing(bounded(t))
			require.Error(t, err)
		}
		r.call(t, 0).fails("epochs", numbered(0, 1, "late"), kerr.InvalidProducerEpoch)
		a.fails("epochs", numbered(2, 0, "late"), kerr.InvalidProducerEpoch)
		a.lands("epochs", numbered(3, 0, "b"), 1)
		a.lands("epochs", numbered(4, 0, "c"), 2)
		r.call(t, 1).fails("epochs", numbered(3, 1, "late"), kerr.InvalidProducerEpoch)
		require.Equal(t, []string{"a", "b", "c"}, entries(t, log))
	})

	for name, first := range map[string]int32{"within a batch": math.MaxInt32, "between two": math.MaxInt32 - 1} {
		t.Run("wraps "+name, func(t *testing.T) {
			topic := fmt.Sprint("wrap", first)
			log, a := r.create(t, topic), r.call(t, 0)
			p := open(t, log, 0)
			for i := range int32(maxBack + 1) { // These stand for two billion records.
				must(p.send(bounded(t), batch{end: first - maxBack + i}, func() {})(bounded(t)))(t)
			}
			wrapped := (first + 2) & math.MaxInt32
			a.fails(topic, numbered(0, wrapped, "c"), kerr.OutOfOrderSequenceNumber)
			for _, c := range []caller{a, r.call(t, 1)} {
				c.lands(topic, numbered(0, first, "a", "b"), 0)
				c.lands(topic, numbered(0, wrapped, "c"), 2)
			}
			r.call(t, 1).lands(topic, numbered(0, wrapped, "c"), 2)
			require.Equal(t, []string{"a", "b", "c"}, entries(t, log))
		})
	}

	t.Run("is told of a quota at once, so that no batch which it gives up lands later", func(t *testing.T) {
		log, a := r.create(t, "full"), r.call(t, 0)
		must(r.SetQuota(bounded(t), "full", client.StoredBytes(64<<10)))(t)
		// The request's own time would outlast the connection's.
		require.NoError(t, a.SetDeadline(time.Now().Add(maxProduceTimeout-time.Second)))
		send := func(epoch int16, first int32) int16 {
			return ask[*kmsg.ProduceResponse](a, produceRequest("full", numbered(epoch, first, strings.Repeat("x", 20_000)))).Topics[0].Partitions[0].ErrorCode
		}
		first := int32(0)
		for send(0, first) == 0 {
			first++
		}
		requireCode(t, kerr.RequestTimedOut, send(0, first))
		requireCode(t, kerr.RequestTimedOut, send(1, 0))
		tail := must(log.Tail(bounded(t)))(t)
		must(r.SetQuota(bounded(t), "full", client.StoredBytes(1<<30)))(t)
		require.EqualValues(t, tail, r.call(t, 0).answer("full", numbered(2, 0, "sent again")).BaseOffset)
	})

	t.Run("is told of a fence", func(t *testing.T) {
		log, a := r.create(t, "fenced"), r.call(t, 0)
		a.lands("fenced", numbered(0, 0, "a"), 0)
		must(log.AppendBatch(bounded(t), client.Batch{Fence: 1}))(t)
		a.fails("fenced", numbered(0, 1, "b"), kerr.PolicyViolation)
		r.call(t, 1).lands("fenced", numbered(0, 0, "a"), 0)
		require.Equal(t, []string{"a"}, entries(t, log))
	})
}

func TestABatchThatHasLandedIsNotNumberedAnew(t *testing.T) {
	require.EqualValues(t, 7, must(both(known(7, nil), known(0, client.ErrExpired))(t.Context()))(t))
	_, err := both(known(7, nil), known(0, client.ErrUnknown))(t.Context())
	require.ErrorIs(t, err, kerr.RequestTimedOut)
}
