package kafka

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/logcopy"
)

// backUp returns a function that replaces the log by a copy of what it holds now.
func (r *rig) backUp(t *testing.T, name string) (restore func()) {
	store := blob.Directory(t.TempDir())
	run := func(source logcopy.Source, target logcopy.Target) {
		copier := logcopy.Copier{Source: source, Target: target, Timeout: time.Minute, OnProgress: func(logcopy.Progress) {}, OnWarning: func(error) {}}
		must(copier.Run(bounded(t)))(t)
	}
	run(&logcopy.Log{Client: r.Client, Name: name}, &logcopy.Backup{Store: store})
	return func() {
		require.NoError(t, r.DeleteLog(bounded(t), name))
		run(&logcopy.Backup{Store: store}, &logcopy.Log{Client: r.Client, Name: name})
	}
}

func TestABareOffsetIsNotCommittedInALaterLog(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	must(r.create(t, "again").Append(bounded(t), []byte("old")))(t)
	kept := r.call(t, 0)
	require.EqualValues(t, -1, kept.committed("never-committed", "again"))
	requireCode(t, nil, r.call(t, 0).commit("committed", "", -1, "again", 1))
	r.makeAgain(t, "again")

	requireCode(t, kerr.FencedLeaderEpoch, kept.commit("never-committed", "", -1, "again", 1))
	next := r.call(t, 1)
	requireCode(t, kerr.FencedLeaderEpoch, next.commit("committed", "", -1, "again", 1))
	require.EqualValues(t, -1, next.committed("committed", "again"))
	requireCode(t, kerr.OffsetOutOfRange, next.commit("committed", "", -1, "again", 3))
	requireCode(t, nil, next.commit("committed", "", -1, "again", 1))
	requireCode(t, nil, r.call(t, 0).commit("committed", "", -1, "again", 2))
}

func TestAGroupGoesOnInACopyThatHasWhatItRead(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	log := r.create(t, "orders")
	must(log.Append(bounded(t), []byte("a"), []byte("b")))(t)
	restore := r.backUp(t, "orders")
	must(log.Append(bounded(t), []byte("not in the copy")))(t)
	requireCode(t, nil, r.call(t, 0).commit("within", "", -1, "orders", 1))
	requireCode(t, nil, r.call(t, 0).commit("beyond", "", -1, "orders", 3))
	restore()
	must(log.Only(0).Append(bounded(t), []byte("c"), []byte("d")))(t)

	require.EqualValues(t, 1, r.call(t, 0).committed("within", "orders"))
	requireCode(t, kerr.InvalidRecord, ask[*kmsg.OffsetFetchResponse](r.call(t, 0), &kmsg.OffsetFetchRequest{Group: "beyond"}).Topics[0].Partitions[0].ErrorCode)
}

func TestAGroupOutlivesTheLossOfItsLogsEnd(t *testing.T) {
	t.Parallel()
	r, lose := startLossOf(t, groupPrefix+"g")
	require.NoError(t, r.CreateLog(bounded(t), "orders", &api.Layout{Replicas: 1, Nodes: []string{"n1"}}, client.Confirmed))
	must(r.Log("orders").Append(bounded(t), nil, nil))(t)
	c := r.call(t, 0)
	old := c.join("g", "old", time.Minute)
	requireCode(t, nil, c.commit("g", "old", old.Generation, "orders", 1))
	lose()

	c = r.call(t, 0)
	require.EqualValues(t, 1, c.committed("g", "orders"))
	requireCode(t, kerr.UnknownMemberID, c.commit("g", "old", old.Generation, "orders", 2))
	next := c.join("g", "next", time.Minute)
	requireCode(t, nil, c.commit("g", "next", next.Generation, "orders", 2))
	require.EqualValues(t, 2, c.committed("g", "orders"))
}

// The follower is given an earlier history's epoch and records, as a restore would leave it.
func TestWhatWasReadAheadInAnEarlierHistoryIsNotServed(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	log := r.create(t, "orders")
	must(log.Append(bounded(t), []byte("shared"), []byte("present")))(t)
	bounds, shared := must(log.Bounds(bounded(t)))(t), must(entryAt(bounded(t), log, 0))(t).SegmentID
	fetchAfter := func(segment uint64) kmsg.FetchResponseTopicPartition {
		c := r.connectionFor(t)
		old := &follower{logID: bounds.LogId, epoch: leaderEpoch(bounds) - 1, next: 1, after: segment, stop: func() {}, room: make(signal, 1)}
		old.add(fetched{encoded: append(make([]byte, recordsAt), "replaced"...), end: 2})
		require.True(t, c.followers.TryAcquire(1))
		c.following["orders"] = old
		return c.fetch(bounded(t), &kmsg.FetchRequest{MinBytes: 1, MaxWaitMillis: 60_000, Topics: []kmsg.FetchRequestTopic{
			{Topic: "orders", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: 1, CurrentLeaderEpoch: anyEpoch}}},
		}}).(*kmsg.FetchResponse).Topics[0].Partitions[0]
	}
	require.Contains(t, string(fetchAfter(shared).RecordBatches), "present")
	requireCode(t, kerr.InvalidRecord, fetchAfter(shared+1).ErrorCode)
}

func TestAConsumerThatWouldIgnoreALowerEpochFails(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	bounds := must(r.create(t, "orders").Bounds(bounded(t)))(t)
	requireCode(t, kerr.InvalidRecord, r.call(t, 0).fetch("", topicID("orders", bounds.LogId), leaderEpoch(bounds)+1, 0).ErrorCode)
}

func TestAFollowerAtTheTailKnowsWhatItComesAfter(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	log := r.create(t, "orders")
	must(log.Append(bounded(t), []byte("a")))(t)
	c := r.connectionFor(t)
	c.fetch(bounded(t), &kmsg.FetchRequest{Topics: []kmsg.FetchRequestTopic{
		{Topic: "orders", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: 1, CurrentLeaderEpoch: anyEpoch}}},
	}})
	require.Equal(t, must(entryAt(bounded(t), log, 0))(t).SegmentID, c.following["orders"].after)
}

// The group's last offset is given another epoch, as a restore would leave it.
func TestAfterARestoreOnlyAMemberCommitsABareOffsetOnANewConnection(t *testing.T) {
	t.Parallel()
	r := startRig(t, Config{})
	must(r.create(t, "orders").Append(bounded(t), nil, nil))(t)
	requireCode(t, nil, r.call(t, 0).commit("g", "", -1, "orders", 1))
	states := r.Log(groupPrefix + "g")
	must(states.Append(bounded(t), []byte(strings.Replace(entries(t, states)[0], `"leader_epoch":`, `"leader_epoch":1`, 1))))(t)

	requireCode(t, kerr.FencedLeaderEpoch, r.call(t, 0).commit("g", "", -1, "orders", 2))
	member := r.call(t, 0).join("g", "member", time.Minute)
	requireCode(t, nil, r.call(t, 1).commit("g", "member", member.Generation, "orders", 2))
}
