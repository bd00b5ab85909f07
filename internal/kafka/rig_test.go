package kafka

import (
	"context"
	"encoding/binary"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// A rig is a cluster with two gateways.
type rig struct {
	*client.Client
	cluster  *switchyardtest.Cluster
	gateways []string
}

func startRig(t *testing.T, config Config) *rig {
	cluster := switchyardtest.Start(t)
	r := &rig{Client: cluster.Client(), cluster: cluster}
	var listeners []net.Listener
	for range 2 {
		l := must(net.Listen("tcp", "127.0.0.1:0"))(t)
		listeners, r.gateways = append(listeners, l), append(r.gateways, l.Addr().String())
	}
	config.Dial = func(string) (*client.Client, error) { return client.Dial(cluster.Endpoints()) }
	config.Peers, config.Logger = r.gateways, slog.New(slog.NewTextHandler(t.Output(), nil))
	for _, l := range listeners {
		config.Advertise = l.Addr().String()
		ended := make(chan error)
		go func(config Config) { ended <- Serve(t.Context(), l, config) }(config)
		t.Cleanup(func() { assert.NoError(t, <-ended) })
	}
	return r
}

// connectionFor is a connection without a socket, whose state a test can set.
func (r *rig) connectionFor(t *testing.T) *connection {
	g := must(newGateway(Config{Advertise: r.gateways[0], Logger: slog.New(slog.DiscardHandler)}))(t)
	c := g.newConnection(t.Context(), nil)
	c.cluster = r.Client
	t.Cleanup(c.background.Wait)
	return c
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		require.NoError(t, err)
		return value
	}
}

func bounded(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

func (r *rig) create(t *testing.T, name string) *client.Log {
	require.NoError(t, r.CreateLog(bounded(t), name, nil))
	return r.Log(name)
}

func (r *rig) franz(t *testing.T, options ...kgo.Opt) *kgo.Client {
	k := must(kgo.NewClient(append(options, kgo.SeedBrokers(r.gateways...))...))(t)
	t.Cleanup(k.Close)
	return k
}

func poll(t *testing.T, k *kgo.Client, n int) (records []*kgo.Record) {
	t.Helper()
	for len(records) < n {
		fetches := k.PollRecords(bounded(t), n-len(records))
		require.NoError(t, fetches.Err())
		records = append(records, fetches.Records()...)
	}
	return records
}

func entries(t *testing.T, log *client.Log) (all []string) {
	for e, err := range log.Read(bounded(t)) {
		require.NoError(t, err)
		all = append(all, string(e.Data))
	}
	return all
}

// A caller sends just the requests that a test gives it, to one gateway.
type caller struct {
	t *testing.T
	net.Conn
}

func (r *rig) call(t *testing.T, gateway int) caller {
	conn := must(net.Dial("tcp", r.gateways[gateway]))(t)
	t.Cleanup(func() { conn.Close() })
	return caller{t, conn}
}

func frameOf(request kmsg.Request) []byte {
	request.SetVersion(versions[kmsg.Key(request.Key())][1])
	if fetch, ok := request.(*kmsg.FetchRequest); ok && len(fetch.Topics) > 0 && fetch.Topics[0].Topic != "" {
		fetch.Version = fetchByID - 1
	}
	return kmsg.NewRequestFormatter().AppendRequest(nil, request, 1)
}

func ask[Response kmsg.Response](c caller, request kmsg.Request) Response {
	c.t.Helper()
	must(c.Write(frameOf(request)))(c.t)
	var size uint32
	require.NoError(c.t, binary.Read(c, binary.BigEndian, &size))
	frame, response := make([]byte, size), request.ResponseKind()
	must(io.ReadFull(c, frame))(c.t)
	if frame = frame[4:]; response.IsFlexible() {
		frame = frame[1:]
	}
	require.NoError(c.t, response.ReadFrom(frame))
	return response.(Response)
}

func requireCode(t *testing.T, want error, code int16) {
	t.Helper()
	require.Equal(t, want, kerr.ErrorForCode(code))
}

func seal(b kmsg.RecordBatch) []byte {
	b.Magic, b.LastOffsetDelta, b.Length = 2, b.NumRecords-1, int32(recordsAt-afterLength+len(b.Records))
	raw := b.AppendTo(nil)
	binary.BigEndian.PutUint32(raw[crcAt:], crc32.Checksum(raw[attributesAt:], castagnoli))
	return raw
}

func plainRecords(values ...string) (records []byte) {
	for i, value := range values {
		records = record{value: []byte(value)}.appendTo(records, 0, int32(i))
	}
	return records
}

func numbered(epoch int16, first int32, values ...string) []byte {
	return seal(kmsg.RecordBatch{ProducerID: 7, ProducerEpoch: epoch, FirstSequence: first, NumRecords: int32(len(values)), Records: plainRecords(values...)})
}

func produceRequest(topic string, records []byte) *kmsg.ProduceRequest {
	return &kmsg.ProduceRequest{Acks: -1, TimeoutMillis: 60_000, Topics: []kmsg.ProduceRequestTopic{
		{Topic: topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Records: records}}},
	}}
}

func (c caller) lands(topic string, records []byte, want int64) {
	c.t.Helper()
	p := ask[*kmsg.ProduceResponse](c, produceRequest(topic, records)).Topics[0].Partitions[0]
	requireCode(c.t, nil, p.ErrorCode)
	require.Equal(c.t, want, p.BaseOffset)
}

func (c caller) fails(topic string, records []byte, want error) {
	c.t.Helper()
	requireCode(c.t, want, ask[*kmsg.ProduceResponse](c, produceRequest(topic, records)).Topics[0].Partitions[0].ErrorCode)
}
