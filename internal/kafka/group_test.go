package kafka

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func (c caller) commit(group, member string, generation int32, topic string, offset int64) int16 {
	return ask[*kmsg.OffsetCommitResponse](c, &kmsg.OffsetCommitRequest{
		Group: group, MemberID: member, Generation: generation,
		Topics: []kmsg.OffsetCommitRequestTopic{{Topic: topic, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}}},
	}).Topics[0].Partitions[0].ErrorCode
}

func (c caller) committed(group, topic string) int64 {
	p := ask[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{Group: group, Topics: []kmsg.OffsetFetchRequestTopic{{Topic: topic, Partitions: []int32{0}}}}).Topics[0].Partitions[0]
	requireCode(c.t, nil, p.ErrorCode)
	return p.Offset
}

func (c caller) join(group, member string, session time.Duration) *kmsg.JoinGroupResponse {
	for {
		joined := ask[*kmsg.JoinGroupResponse](c, &kmsg.JoinGroupRequest{
			Group: group, MemberID: member, SessionTimeoutMillis: int32(session.Milliseconds()), Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "range"}},
		})
		if joined.ErrorCode != kerr.CoordinatorLoadInProgress.Code {
			return joined
		}
	}
}

func TestAGroup(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	log := r.create(t, "orders")
	must(log.Append(bounded(t), []byte("a"), []byte("b"), []byte("c")))(t)

	t.Run("refuses a second member at any gateway, and goes on where the first left", func(t *testing.T) {
		options := []kgo.Opt{kgo.ConsumerGroup("g"), kgo.ConsumeTopics("orders"), kgo.DisableAutoCommit(), kgo.HeartbeatInterval(100 * time.Millisecond), kgo.SessionTimeout(5 * time.Minute)}
		first := r.franz(t, options...)
		require.NoError(t, first.CommitRecords(bounded(t), poll(t, first, 2)...))
		for gateway := range r.gateways {
			c := r.call(t, gateway)
			requireCode(t, kerr.GroupMaxSizeReached, c.join("g", "second", time.Minute).ErrorCode)
			requireCode(t, kerr.UnknownMemberID, c.commit("g", "", -1, "orders", 0))
		}
		first.Close()
		require.Equal(t, "c", string(poll(t, r.franz(t, options...), 1)[0].Value))
		require.Empty(t, must(log.Cursors(bounded(t), ""))(t), "a committed offset holds no trim")
	})

	t.Run("replaces a silent member, which then commits nothing", func(t *testing.T) {
		a, b := r.call(t, 0), r.call(t, 1)
		old := a.join("h", "old", minSession)
		requireCode(t, nil, a.commit("h", "old", old.Generation, "orders", 1))
		next := b.join("h", "next", time.Minute)
		requireCode(t, nil, next.ErrorCode)
		requireCode(t, kerr.UnknownMemberID, a.commit("h", "old", old.Generation, "orders", 3))
		requireCode(t, kerr.IllegalGeneration, a.commit("h", "next", old.Generation, "orders", 3))
		require.EqualValues(t, 1, b.committed("h", "orders"))
	})

	t.Run("has no offset in a later topic of the name", func(t *testing.T) {
		c := r.call(t, 0)
		require.EqualValues(t, -1, c.committed("i", "again"))
		must(r.create(t, "again").Append(bounded(t), nil))(t)
		requireCode(t, nil, c.commit("i", "", -1, "again", 1))
		require.EqualValues(t, 1, c.committed("i", "again"))
		require.NoError(t, r.DeleteLog(bounded(t), "again"))
		r.create(t, "again")
		require.EqualValues(t, -1, c.committed("i", "again"))
	})

	t.Run("does not resume after an entry that the log lacks", func(t *testing.T) {
		c := r.call(t, 0)
		requireCode(t, nil, c.commit("k", "", -1, "orders", 3))
		require.EqualValues(t, 3, c.committed("k", "orders"))
		states, id := r.Log(groupPrefix+"k"), must(entryAt(bounded(t), log, 2))(t).SegmentID
		must(states.Append(bounded(t), []byte(strings.Replace(entries(t, states)[0], fmt.Sprint(`"segment_id":"`, id), `"segment_id":"1`, 1))))(t)
		requireCode(t, kerr.InvalidRecord, ask[*kmsg.OffsetFetchResponse](c, &kmsg.OffsetFetchRequest{Group: "k"}).Topics[0].Partitions[0].ErrorCode)
	})

	t.Run("takes no commit of a member from before a restore", func(t *testing.T) {
		c := r.call(t, 0)
		old := c.join("m", "old", time.Minute)
		requireCode(t, nil, c.commit("m", "old", old.Generation, "orders", 1))
		states := r.Log(groupPrefix + "m")
		must(states.Append(bounded(t), []byte(strings.Replace(entries(t, states)[1], `"cluster":"`, `"cluster":"earlier`, 1))))(t)
		requireCode(t, kerr.UnknownMemberID, c.commit("m", "old", old.Generation, "orders", 3))
		requireCode(t, nil, c.join("m", "old", time.Minute).ErrorCode)
		require.EqualValues(t, 1, c.committed("m", "orders"))
	})

	t.Run("gives an offset once, with its epoch", func(t *testing.T) {
		c := r.call(t, 0)
		requireCode(t, nil, c.commit("l", "", -1, "orders", 3))
		request := &kmsg.OffsetFetchRequest{Group: "l", Topics: []kmsg.OffsetFetchRequestTopic{{Topic: "orders", Partitions: make([]int32, 1000)}}}
		require.Equal(t, []kmsg.OffsetFetchResponseTopicPartition{{Offset: 3, LeaderEpoch: leaderEpoch(must(log.Bounds(bounded(t)))(t)), Metadata: new("")}},
			ask[*kmsg.OffsetFetchResponse](c, request).Topics[0].Partitions)
	})

	t.Run("trims its own log", func(t *testing.T) {
		c := r.call(t, 0)
		for range trimEvery + 1 {
			requireCode(t, nil, c.commit("j", "", -1, "orders", 0))
		}
		require.Len(t, entries(t, r.Log(groupPrefix+"j")), 1)
		require.Zero(t, c.committed("j", "orders"))
	})
}

func TestCommittedOffsetsHoldTrimsIfTheOperatorAsks(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{HoldTrims: true})
	log := r.create(t, "orders")
	must(log.Append(bounded(t), nil, nil, nil))(t)
	requireCode(t, nil, r.call(t, 0).commit("g", "", -1, "orders", 2))
	require.EqualValues(t, 2, must(log.Trim(bounded(t), 3))(t))
}
