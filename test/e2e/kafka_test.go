package e2e

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
	"github.com/switchyard-log/switchyard/switchyardtest"
)

// kafkaGateways are two processes that name each other.
type kafkaGateways struct {
	command   command
	flags     []string
	addresses []string
	jobs      [2]*job
}

func startKafka(t *testing.T, c *cluster, flags ...string) *kafkaGateways {
	port := switchyardtest.Ports(t)
	g := &kafkaGateways{command: c.command(t).lasting(), flags: flags, addresses: []string{fmt.Sprint("127.0.0.1:", port), fmt.Sprint("127.0.0.1:", port+1)}}
	g.restart(t, 0)
	g.restart(t, 1)
	return g
}

func (g *kafkaGateways) kill(t *testing.T, i int) {
	if j := g.jobs[i]; j != nil {
		require.NoError(t, j.cmd.Process.Kill())
		j.wait()
		t.Log(&j.stderr)
	}
	g.jobs[i] = nil
}

func (g *kafkaGateways) restart(t *testing.T, i int) {
	g.kill(t, i)
	g.jobs[i] = g.command.start(append([]string{"kafka", "--listen", g.addresses[i], "--peers", strings.Join(g.addresses, ",")}, g.flags...)...)
	await(t, "the gateway listens", func() bool {
		conn, err := net.Dial("tcp", g.addresses[i])
		return err == nil && conn.Close() == nil
	})
}

func (g *kafkaGateways) client(t *testing.T, options ...kgo.Opt) *kgo.Client {
	k := must(kgo.NewClient(append(options, kgo.SeedBrokers(g.addresses...), kgo.DefaultProduceTopic("orders"),
		kgo.MetadataMinAge(10*time.Millisecond), kgo.RetryBackoffFn(func(int) time.Duration { return 10 * time.Millisecond }))...))(t)
	t.Cleanup(k.Close)
	return k
}

// consume returns the values that come before an error, or the first n.
func consume(ctx context.Context, k *kgo.Client, n int) (values []string, _ error) {
	for len(values) < n {
		fetches := k.PollRecords(ctx, n-len(values))
		fetches.EachRecord(func(r *kgo.Record) { values = append(values, string(r.Value)) })
		if err := fetches.Err(); err != nil {
			return values, err
		}
	}
	return values, nil
}

func TestKafkaRecordsLandOnceAndInOrderThroughTheDeathOfGatewaysAndASequencer(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	log := c.createLog(t, "orders", on())
	g := startKafka(t, c)

	const producers = 3
	var acknowledged atomic.Int64
	var told sync.Map // each record's offset
	var producing sync.WaitGroup
	sending, stop := context.WithCancel(t.Context())
	defer producing.Wait()
	defer stop()
	for p := range producers {
		k := g.client(t, kgo.MaxBufferedRecords(200), kgo.ProducerBatchMaxBytes(1024), kgo.ProducerLinger(0), kgo.StopProducerOnDataLossDetected())
		producing.Go(func() {
			for i := 0; sending.Err() == nil; i++ {
				k.Produce(t.Context(), kgo.StringRecord(fmt.Sprint(p, " ", i)), func(r *kgo.Record, err error) {
					if t.Context().Err() == nil && assert.NoError(t, err) {
						told.Store(string(r.Value), r.Offset)
						acknowledged.Add(1)
					}
				})
				if i%50 == 0 {
					time.Sleep(time.Millisecond)
				}
			}
			if !t.Failed() {
				assert.NoError(t, k.Flush(bounded(t)))
			}
		})
	}
	progress := func() {
		target := acknowledged.Load() + 2000
		await(t, "records are acknowledged", func() bool { return acknowledged.Load() >= target })
	}
	consumer := g.client(t, kgo.ConsumeTopics("orders"))
	var consumed []string
	for round := range 8 {
		progress()
		consumed = append(consumed, must(consume(bounded(t), consumer, int(acknowledged.Load())-len(consumed)))(t)...)
		g.kill(t, round%2)
		if round == 4 {
			c.Node(openSegment(t, log).Sequencer).Kill()
		}
		progress()
		g.restart(t, round%2)
	}
	stop()
	producing.Wait()

	stored := readAll(t, log)
	require.Len(t, stored, int(acknowledged.Load()))
	var next [producers]int
	for position, entry := range stored {
		p := int(entry[0] - '0')
		require.Equal(t, fmt.Sprint(p, " ", next[p]), entry)
		next[p]++
		offset, _ := told.Load(entry)
		require.EqualValues(t, position, offset)
	}
	requireEntries(t, stored, append(consumed, must(consume(bounded(t), consumer, len(stored)-len(consumed)))(t)...), "the consumer")
}

func TestAKafkaConsumerIsToldOfAGap(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(5))
	alone := func(node string) *api.Layout { return &api.Layout{Replicas: 1, Nodes: []string{node}} }
	log := c.createLog(t, "orders", alone("n1"), "intact")
	must(log.Swap(bounded(t), alone("n5"), client.Confirmed))(t)
	requireAppend(t, log, "lost", 1)
	must(log.Swap(bounded(t), alone("n1"), client.Confirmed))(t)
	requireAppend(t, log, "after", 2)
	c.Node("n5").Kill()
	c.awaitProblem(t, "accept-loss orders --from 1 --to 2")
	c.command(t).ok("log", "accept-loss", "orders", "--from", "1", "--to", "2", "--yes")

	g := startKafka(t, c)
	values, err := consume(bounded(t), g.client(t, kgo.ConsumeTopics("orders")), 2)
	require.ErrorIs(t, err, kerr.InvalidRecord)
	require.Equal(t, []string{"intact"}, values)

	beyond := g.client(t, kgo.ConsumeTopics("orders"), kgo.ConsumeResetOffset(kgo.NewOffset().At(2)))
	require.NoError(t, beyond.ProduceSync(bounded(t), kgo.StringRecord("new")).FirstErr())
	require.Equal(t, []string{"after", "new"}, must(consume(bounded(t), beyond, 2))(t))
}

// The consumer's gateway dies too, so that only Kafka's own messages say what it has read.
func TestAKafkaConsumerIsToldOfAFork(t *testing.T) {
	t.Parallel()
	c := start(t, tolerantCluster(3))
	log := c.createLog(t, "orders", on(), "shared")
	c.awaitManifests(t, `"orders"`)
	older := c.copyDisks(t)
	c.restart(t, c.Nodes()...)
	requireAppend(t, log, "forgotten", 1)
	g := startKafka(t, c)
	consumer := g.client(t, kgo.ConsumeTopics("orders"))
	require.Equal(t, []string{"shared", "forgotten"}, must(consume(bounded(t), consumer, 2))(t))

	// This one has only the offset that its group has committed.
	committer := g.client(t, kgo.ConsumeTopics("orders"), kgo.ConsumerGroup("idle"), kgo.DisableAutoCommit())
	must(consume(bounded(t), committer, 2))(t)
	require.NoError(t, committer.CommitUncommittedOffsets(bounded(t)))
	committed := must((&kmsg.OffsetFetchRequest{Group: "idle"}).RequestWith(bounded(t), committer))(t).Topics[0].Partitions[0]
	committer.Close()

	// This one knows no leader epochs or topic IDs, but keeps its connection.
	kept := startKafka(t, c).client(t, kgo.MaxVersions(kversion.V2_8_0())).SeedBrokers()[0]
	fetch := func(from int64) kmsg.FetchResponseTopicPartition {
		request := &kmsg.FetchRequest{MinBytes: 1, MaxWaitMillis: 1000, SessionEpoch: -1, Topics: []kmsg.FetchRequestTopic{
			{Topic: "orders", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: from, CurrentLeaderEpoch: -1}}},
		}}
		return must(request.RequestWith(bounded(t), kept))(t).Topics[0].Partitions[0]
	}
	await(t, "the last record is fetched", func() bool { return len(fetch(1).RecordBatches) > 0 })

	g.kill(t, 0)
	g.kill(t, 1)
	c.Kill()
	older(c.Nodes()...)
	c.restore(t, c.Nodes())
	log = dial(t, c.Endpoints()).Log("orders")
	requireAppend(t, log, "other", 1)
	requireAppend(t, log, "later", 2)
	g.restart(t, 0)

	values, err := consume(bounded(t), consumer, 1)
	require.ErrorAs(t, err, new(*kgo.ErrDataLoss))
	require.Empty(t, values)
	resumed := map[string]map[int32]kgo.Offset{"orders": {0: kgo.NewOffset().At(committed.Offset).WithEpoch(committed.LeaderEpoch)}}
	_, err = consume(bounded(t), g.client(t, kgo.ConsumePartitions(resumed)), 1)
	require.ErrorAs(t, err, new(*kgo.ErrDataLoss))
	for range 2 {
		await(t, "the fork is reported", func() bool {
			p := fetch(2)
			require.Empty(t, p.RecordBatches)
			return p.ErrorCode == kerr.InvalidRecord.Code
		})
	}
}

func TestKafkaCallersActWithTheirOwnAccessTokens(t *testing.T) {
	t.Parallel()
	c := startSecure(t, localcluster.Config{Nodes: 3})
	writer, reader := c.issue(t, "writer", "admin:orders"), c.issue(t, "reader", "read:orders", "admin:kafka-group.mine")
	g := startKafka(t, c.cluster, "--certs", c.Dir()+"/certs/n1")
	as := func(token accessToken, options ...kgo.Opt) *kgo.Client {
		return g.client(t, append(options, kgo.DialTLSConfig(c.trust), kgo.SASL(plain.Auth{User: "any", Pass: token.text}.AsMechanism()))...)
	}
	producer := as(writer)
	create := &kmsg.CreateTopicsRequest{TimeoutMillis: 60_000, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "orders", NumPartitions: 1, ReplicationFactor: -1}}}
	require.Equal(t, kerr.TopicAuthorizationFailed.Code, must(create.RequestWith(bounded(t), as(reader)))(t).Topics[0].ErrorCode)
	require.Zero(t, must(create.RequestWith(bounded(t), producer))(t).Topics[0].ErrorCode)
	require.NoError(t, producer.ProduceSync(bounded(t), kgo.StringRecord("a")).FirstErr())
	require.ErrorIs(t, as(reader).ProduceSync(bounded(t), kgo.StringRecord("b")).FirstErr(), kerr.TopicAuthorizationFailed)

	require.Equal(t, []string{"a"}, must(consume(bounded(t), as(reader, kgo.ConsumeTopics("orders"), kgo.ConsumerGroup("mine")), 1))(t))
	_, err := consume(bounded(t), as(reader, kgo.ConsumeTopics("orders"), kgo.ConsumerGroup("theirs")), 1)
	require.ErrorIs(t, err, kerr.GroupAuthorizationFailed)

	require.Error(t, g.client(t).Ping(bounded(t)), "without TLS")
	require.Error(t, g.client(t, kgo.DialTLSConfig(c.trust)).Ping(bounded(t)), "without a token")
	require.ErrorIs(t, as(accessToken{text: "wrong"}).Ping(bounded(t)), kerr.SaslAuthenticationFailed)
	c.revoke(t, writer)
	await(t, "an open connection loses its revoked token", func() bool { return producer.Ping(bounded(t)) != nil })

	require.Contains(t, c.command(t).dies("kafka", "--listen", "0.0.0.0:0"), "--insecure")
}
