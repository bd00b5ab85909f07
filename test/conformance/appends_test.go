package conformance

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// The sends queue while the proxy is down, so a client that joins batches has every chance to join the wrong ones.
func batchesAreWholeAndInOrder(s *session) {
	s.proxy.down()
	s.do("writer", "ok")
	s.send("entries=a,b", "entries=c,d", "entries=", "entries=e", "entries="+strings.Repeat("x", api.MaxBatchBytes+1), "entries=f")
	s.proxy.up()
	s.answered("ok 0", "ok 2", "ok 4", "ok 4", "error TOO_LARGE", "ok 5")
	s.do("bounds", "ok 6 0 0")
	s.do("read from=1", "ok")
	s.reads(1, "b 0 0 0 2", "c 0 0 2 4", "d 0 0 2 4", "e 0 0 4 5", "f 0 0 5 6")
	s.do("next", "end")
	s.do("read from=7", "ok")
	s.do("next", "error PAST_TAIL 6")
}

func anAppendWhoseAnswerIsLostLandsOnce(s *session) {
	s.loseAnswer(s.landed(0), func() { s.begin("append entries=a") })
	s.others("other")
	s.proxy.up()
	s.expect("ok 0")

	s.do("writer", "ok")
	s.loseAnswer(s.landed(2), func() { s.send("entries=b", "entries=c,d", "entries=e") })
	s.send("entries=f") // This must not join a batch that has been sent.
	s.swap(&api.Layout{Protocol: "striped"})
	s.proxy.up()
	s.answered("ok 2", "ok 3", "ok 5", "ok 6")
	s.holds("a", "other", "b", "c", "d", "e", "f")
}

// The first attempt lies in the network, or in a paused node, until the client has gone on.
func aRequestThatArrivesLateDoesNothing(s *session) {
	s.do("writer", "ok")
	s.proxy.holdLargeRequest()
	s.send("entries=" + large("a"))
	s.awaitClient(patience, "send the batch", func() bool { return s.proxy.find(func(l *link) bool { return l.caught }) != nil })
	s.proxy.down()
	s.send("entries=b")
	s.proxy.up()
	s.answered("ok 0", "ok 1")
	s.proxy.release()
	s.send("entries=c")
	s.answered("ok 2")
	s.holds(large("a"), "b", "c")
}

func aNamedWriterGetsItsOldAnswers(s *session) {
	s.do("writer name=importer sequence=0", "ok")
	s.send("entries=a", "entries=b")
	s.answered("ok 0", "ok 1")
	s.proxy.down()
	s.do("writer name=importer sequence=0", "ok")
	s.send("entries=a", "entries=b", "entries=c")
	s.proxy.up()
	s.answered("ok 0", "ok 1", "ok 2")

	s.proxy.down()
	s.do("writer name=importer sequence=2", "ok")
	s.send("entries=changed", "entries=behind")
	s.proxy.up()
	s.answered("error TOKEN_REUSED", "error STOPPED")
	s.holds("a", "b", "c")
}

// A reader may have seen the entry in the deleted log, so the client may neither send it to the next nor say that it did not land.
func noAppendLandsInTwoLogsOfOneName(s *session) {
	s.loseAnswer(s.landed(0), func() { s.begin("append entries=a") })
	s.remake()
	s.proxy.up()
	s.expect("error UNKNOWN")
	s.do("append entries=b", "ok 0")
	s.holds("b")
}

// The batches behind the failure would all pass by themselves.
func aPipelineStopsAtItsFirstFailure(s *session) {
	s.do("writer", "ok")
	s.proxy.down()
	s.send("entries=a expect_tail=0", "entries=wrong expect_tail=5", "entries=behind expect_tail=1", "entries=plain")
	s.loseAnswer(s.landed(0), func() {})
	s.proxy.up()
	s.answered("ok 0", "error WRONG_TAIL 1", "error STOPPED", "error STOPPED")
	s.send("entries=unaware")
	s.answered("error STOPPED")
	s.do("flush", "error WRONG_TAIL 1")
	s.do("resume", "ok")
	s.send("entries=b expect_tail=1")
	s.answered("ok 1")
	s.holds("a", "b")
}

// Sends that each expect the tail which the last one leaves may share a token.
func eachSendOfAChainGetsItsOwnAnswer(s *session) {
	s.do("writer", "ok")
	s.proxy.down()
	s.send("entries=a,b expect_tail=0", "entries= expect_tail=2", "entries=c,d expect_tail=2", "entries=e expect_tail=4")
	s.loseAnswer(s.landed(0), func() {})
	s.proxy.up()
	s.answered("ok 0", "ok 2", "ok 2", "ok 4")

	s.proxy.down()
	s.do("writer", "ok")
	s.send("entries=x expect_tail=5", "entries=y expect_tail=6", "entries=z expect_tail=7")
	s.others("other")
	s.proxy.up()
	s.answered("error WRONG_TAIL 6", "error STOPPED", "error STOPPED")
	s.holds("a", "b", "c", "d", "e", "other")
}

func aPipelineKeepsToItsLog(s *session) {
	s.do("writer", "ok")
	s.send("entries=a")
	s.answered("ok 0")
	s.proxy.down()
	s.remake()
	s.proxy.up()
	s.send("entries=b")
	s.do("answer", "error NO_SUCH_LOG", "error UNKNOWN")
	for range 3 {
		s.do("resume", "ok")
		s.send("entries=b fence=100")
		s.answered("error NO_SUCH_LOG")
	}
	s.holds()
}

func anIdleWriterOutlivesTheLogsMemory(s *session) {
	s.do("writer", "ok")
	s.send("entries=a")
	s.answered("ok 0")
	s.forgetWriters()
	s.send("entries=b")
	s.answered("ok 1")
	s.holds("a", "b")
}

func aForgottenAppendIsNotSentAsNew(s *session) {
	s.loseAnswer(s.landed(0), func() { s.begin("append entries=a") })
	s.forgetWriters()
	s.proxy.up()
	s.expect("error EXPIRED 0", "error UNKNOWN")
	s.do("append entries=b", "ok 1")
	s.holds("a", "b")
}

// The copy has the entry whose answer was lost, and none of the tokens. A plain append goes on there, and a pipeline never does.
func aWriterExpiresInACopyOfItsLog(s *session, writer string, copies int) {
	s.do(writer, "ok")
	s.send("entries=a")
	s.answered("ok 0")
	s.loseAnswer(s.landed(1), func() { s.begin("append entries=b") })
	for range copies {
		s.replaceByCopy()
	}
	s.proxy.up()
	s.expect("error EXPIRED 0", "error UNKNOWN")
	s.do("append entries=c", "ok 2")
	s.send("entries=d fence=5")
	s.do("answer", "error EXPIRED", "error UNKNOWN")
	for range 2 {
		s.do("resume", "ok")
		s.send("entries=d fence=5")
		s.answered("error EXPIRED")
	}
	s.holds("a", "b", "c")
}

// forgetWriters returns once the log has forgotten every writer that it has now, and leaves the tail as it is.
// A log forgets the oldest first, so it is enough that it has forgotten a later writer of the suite's.
func (s *session) forgetWriters() {
	latest := &api.Writer{Name: api.RandomWriter + "latest", Epoch: &must(s.log.Bounds(s.ctx))(s.t).Epoch}
	send := func(sequence uint64) error {
		return s.admin.Do(s.ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
			_, err := api.NewLogClient(conn).Append(ctx, &api.AppendRequest{Log: s.log.Name(), Writer: latest, Batch: &api.Batch{Sequence: sequence}})
			return err
		})
	}
	require.NoError(s.t, send(0))
	require.NoError(s.t, s.log.SetPolicy(s.ctx, &api.Policy{DedupWindow: durationpb.New(time.Second), DedupBytes: 16 << 10}))
	s.awaitCluster("the log has forgotten its writers", func() bool {
		_, _ = s.log.Append(s.ctx) // A log's clock moves only with its batches.
		return errors.Is(send(math.MaxUint64), client.ErrExpired)
	})
	require.NoError(s.t, s.log.SetPolicy(s.ctx, &api.Policy{}))
	s.note("(the log has forgotten its writers)")
}

func aDeposedLeaderKeepsItsAnswersAndGetsNoMore(s *session) {
	s.do("writer", "ok")
	s.loseAnswer(s.landed(0), func() { s.send("entries=a fence=1") })
	rival := s.log.NewWriter()
	must(rival.Append(s.ctx, client.Batch{Fence: 2}))(s.t)
	s.send("entries=deposed fence=1", "entries=behind fence=2")
	s.proxy.up()
	s.answered("ok 0", "error FENCED 2", "error STOPPED")
	s.do("append entries=plain", "error FENCED 2")
	s.do("resume", "ok")
	s.send("entries=b fence=2")
	s.answered("ok 1")
	s.do("read", "ok")
	s.reads(0, "a 1 0", "b 2 0")
	s.do("next", "end")
}

func aWriterStaysInItsGeneration(s *session) {
	s.do("writer", "ok")
	s.send("entries=a")
	s.answered("ok 0")
	must(s.log.ResetFence(s.ctx, 0, 0))(s.t)
	s.do("bounds", "ok 1 0 1")
	for _, old := range []string{"entries=unfenced", "entries=high fence=9 generation=0"} {
		s.send(old)
		s.answered("error FENCED")
		s.do("resume", "ok")
	}
	s.do("append entries=b", "ok 1") // A plain append belongs to no generation.
	s.send("entries=c fence=1 generation=1")
	s.answered("ok 2")
	s.do("read from=2", "ok")
	s.reads(2, "c 1 1")
	s.holds("a", "b", "c")
}

// A rival takes the lead between the client's announcement and its new fence. Clients in any language must agree on the sum.
func noTwoLeadersShareAFence(s *session) {
	must(s.log.ResetFence(s.ctx, 0, 7))(s.t)
	s.loseAnswer(s.landed(0), func() { s.begin("lead entries=a") })
	require.Equal(s.t, client.Term{Fence: 7 + 2, Generation: 1, Start: 2}, must(s.log.Lead(s.ctx, []byte("rival")))(s.t))
	s.proxy.up()
	s.expect("error FENCED 9")
	s.do("lead entries=b", "ok 12 1 3")
	s.do("bounds", "ok 3 12 1")
	s.holds("a", "rival", "b")
}
