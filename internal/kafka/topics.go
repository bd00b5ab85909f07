package kafka

import (
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

var logName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9._-]{0,127}$`)

// partition returns the log that is a topic's only partition.
func (c *connection) partition(topic string, partition int32) (*client.Log, error) {
	switch {
	case strings.HasPrefix(topic, groupPrefix) || c.logs[topic] == nil && !logName.MatchString(topic):
		return nil, refuse(kerr.InvalidTopicException, "a topic's name has up to 128 letters, digits, dots, dashes and underscores, and does not begin with a dot, a dash or %q", groupPrefix)
	case partition != 0:
		return nil, kerr.UnknownTopicOrPartition
	}
	return c.log(topic), nil
}

// metadata never creates a topic.
func (c *connection) metadata(ctx context.Context, r *kmsg.MetadataRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.MetadataResponse)
	out.ClusterID, out.ControllerID, out.Brokers = new("switchyard"), c.brokers.self.NodeID, c.brokers.all
	live := c.brokers.live()
	describe := func(name string, bounds *api.TailResponse, err error) {
		topic := kmsg.NewMetadataResponseTopic()
		if topic.Topic, topic.ErrorCode = &name, c.code(name, err); err == nil {
			leader := []int32{leaderOf(name, live)}
			topic.Partitions = []kmsg.MetadataResponseTopicPartition{{Leader: leader[0], LeaderEpoch: leaderEpoch(bounds), Replicas: leader, ISR: leader}}
			topic.TopicID = topicID(name, bounds.LogId)
			c.names.add(name)
		} else if topic.ErrorCode == kerr.RequestTimedOut.Code {
			topic.ErrorCode = kerr.LeaderNotAvailable.Code
		}
		out.Topics = append(out.Topics, topic)
	}
	for _, t := range r.Topics {
		if t.Topic != nil {
			_, bounds, err := c.bounds(ctx, *t.Topic, 0, anyEpoch)
			describe(*t.Topic, bounds, err)
		}
	}
	if r.Topics != nil {
		return out
	}

	logs, err := c.cluster.ListLogs(ctx)
	if err != nil {
		c.hangUp(err) // The response has no room for an error, and an empty list would be false.
	}
	logs = slices.DeleteFunc(logs, func(log *api.LogSummary) bool { return strings.HasPrefix(log.Name, groupPrefix) })
	ids, failures := c.identify(ctx, logs)
	var bounds *api.TailResponse // All topics have the same restores, and a tail check of each would wake those that are idle.
	for i, log := range logs {
		if err = failures[i]; err == nil && bounds == nil {
			_, bounds, err = c.bounds(ctx, log.Name, 0, anyEpoch)
		}
		if err == nil {
			bounds.LogId = ids[i]
		}
		describe(log.Name, bounds, err)
	}
	return out
}

// identify returns each log's ID, or why it has none.
func (c *connection) identify(ctx context.Context, logs []*api.LogSummary) ([]uint64, []error) {
	ids, failures := make([]uint64, len(logs)), make([]error, len(logs))
	var calls errgroup.Group
	calls.SetLimit(32)
	for i, log := range logs {
		calls.Go(func() error {
			failures[i] = c.cluster.Do(ctx, func(ctx context.Context, to grpc.ClientConnInterface) error {
				found, err := api.NewLogClient(to).Identify(ctx, &api.IdentifyRequest{Log: log.Name})
				ids[i] = found.GetLogId()
				return err
			})
			return nil
		})
	}
	_ = calls.Wait()
	return ids, failures
}

func (c *connection) createTopics(ctx context.Context, r *kmsg.CreateTopicsRequest) kmsg.Response {
	out := r.ResponseKind().(*kmsg.CreateTopicsResponse)
	for _, t := range r.Topics {
		err := c.createTopic(ctx, t, r.ValidateOnly)
		made := kmsg.NewCreateTopicsResponseTopic()
		made.Topic, made.ErrorCode, made.ErrorMessage = t.Topic, c.code(t.Topic, err), messageOf(err)
		out.Topics = append(out.Topics, made)
	}
	return out
}

func (c *connection) createTopic(ctx context.Context, t kmsg.CreateTopicsRequestTopic, validateOnly bool) error {
	const byDefault, replicas = -1, 3
	log, err := c.partition(t.Topic, 0)
	if err != nil {
		return err
	}
	if _, err := log.Tail(ctx); err == nil {
		return client.ErrLogExists
	} else if !errors.Is(err, client.ErrNoSuchLog) {
		return err
	}
	switch {
	case t.NumPartitions != byDefault && t.NumPartitions != 1:
		return refuse(kerr.InvalidPartitions, "a topic is a log, which has one partition")
	case len(t.ReplicaAssignment) > 0:
		return refuse(kerr.InvalidReplicaAssignment, "the cluster places the replicas")
	case t.ReplicationFactor != byDefault && (t.ReplicationFactor < 1 || t.ReplicationFactor > replicas):
		return refuse(kerr.InvalidReplicationFactor, "a topic gets the cluster's default layout; for another, use 'switchyard log create'")
	}
	for _, setting := range t.Configs {
		if setting.Value != nil && !c.holds(t.Topic, setting.Name, *setting.Value) {
			return refuse(kerr.InvalidConfig, "%.100s=%.100s is not supported: there is no compaction, 'switchyard log policy' sets retention, "+
				"and the gateway's --append-time sets the kind of timestamp", setting.Name, *setting.Value)
		}
	}
	if validateOnly {
		return nil
	}
	return c.cluster.CreateLog(ctx, t.Topic, nil)
}

// holds reports whether a new topic behaves as a setting asks. No setting is stored.
func (g *gateway) holds(topic, setting, value string) bool {
	switch setting {
	case "cleanup.policy":
		return value == "delete"
	case "retention.ms", "retention.bytes":
		return value == "-1" || value == "9223372036854775807"
	case "min.insync.replicas":
		return value == "1" || value == "2"
	case "unclean.leader.election.enable":
		return value == "false"
	case "message.timestamp.type":
		return value == map[bool]string{true: "LogAppendTime", false: "CreateTime"}[g.showsAppendTime(topic)]
	}
	return false
}
