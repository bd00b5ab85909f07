package conformance

import (
	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// The commands are those of threads that share a deposed leader's writer. One of them resumes, and the others do not know.
func everyCallerOfAFailedWriterIsTold(s *session) {
	must(s.log.NewWriter().Append(s.ctx, client.Batch{Fence: 2}))(s.t)
	s.do("writer", "ok")
	s.proxy.down()
	s.send("entries=mine fence=1", "entries=yours fence=1")
	s.proxy.up()
	s.do("flush", "error FENCED 2")
	s.do("flush", "error FENCED 2")
	s.send("entries=unaware fence=2")
	s.do("resume", "ok")
	s.send("entries=a fence=2", "entries=unaware fence=2 former=1")
	s.do("flush", "ok")
	s.do("flush former=1", "error FENCED 2")
	s.answered("error FENCED 2", "error", "error STOPPED", "ok 0", "error STOPPED")
	s.holds("a")
}

func aFlushTellsOfAnAppendThatWasGivenUpOn(s *session) {
	s.do("writer", "ok")
	s.proxy.down()
	s.do("abandon entries=debit expect_tail=7", "ok")
	s.proxy.up()
	s.do("flush", "error WRONG_TAIL 0")
	s.send("entries=credit")
	s.answered("error STOPPED")
	s.holds()
}

// The earlier run landed more batches than the log keeps answers for. Until the log has compared one, this run's may be others.
func aFlushLooksPastBatchesThatHadLanded(s *session) {
	const forgotten = 10
	const landed = api.MaxUnanswered + forgotten
	earlier := s.log.NewWriter(client.Named("importer", 0))
	for i := range landed {
		require.NoError(s.t, earlier.Send(s.ctx, client.Batch{Entries: toBytes([]string{"row"})}, nil))
		if i >= landed-2 { // The next request says that these answers have arrived.
			require.NoError(s.t, earlier.Flush(s.ctx))
		}
	}
	s.do("writer name=importer sequence=0", "ok")
	s.send("entries=row")
	s.answered("error ALREADY_LANDED")
	s.do("flush", "error ALREADY_LANDED")
	s.do("flush", "error ALREADY_LANDED")
	for range 2 * forgotten {
		s.send("entries=row")
	}
	s.do("flush", "ok")
	s.send("entries=changed")
	s.do("flush", "error TOKEN_REUSED")

	s.do("writer name=importer sequence=0", "ok")
	for range 2 * forgotten {
		s.send("entries=other")
	}
	s.do("flush", "error TOKEN_REUSED")

	replay := func(sequence, first, outcome string) {
		s.do("writer name=importer sequence="+sequence, "ok")
		s.send("entries=" + first)
		for range 2 * forgotten {
			s.send("entries=row")
		}
		s.do("flush", outcome)
		s.do("flush", outcome)
		s.do("resume", "ok")
		s.send("entries=row")
		s.do("flush", "ok")
	}
	replay("0", "corrected", "error TOKEN_REUSED")
	replay("1", "corrected", "error ALREADY_LANDED") // The log has no sum that begins there.
}

func anIndependentWritersLaterRunIsComparedToo(s *session) {
	must(s.log.NewWriter(client.Named("importer", 0)).Append(s.ctx, client.Batch{}))(s.t)
	const forgotten = 10
	earlier := s.log.NewWriter(client.Named("importer", 1), client.Independent())
	for range api.MaxUnanswered + forgotten {
		require.NoError(s.t, earlier.Send(s.ctx, client.Batch{Entries: toBytes([]string{"row"})}, nil))
	}
	require.NoError(s.t, earlier.Flush(s.ctx))
	for entry, outcome := range map[string]string{"row": "ok", "other": "error TOKEN_REUSED"} {
		s.do("writer name=importer sequence=1 independent=1", "ok")
		for range forgotten {
			s.send("entries=" + entry)
		}
		s.do("flush", outcome)
	}
}

func aFlushTellsOfAnIndependentBatch(s *session) {
	s.do("writer independent=1", "ok")
	s.send("entries=wrong expect_tail=7", "entries=a")
	s.do("flush", "error WRONG_TAIL 0")
	s.send("entries=b")
	s.do("flush", "error WRONG_TAIL 0")
	s.do("resume", "ok")
	s.send("entries=c")
	s.do("flush", "ok")
	s.holds("a", "b", "c")
}
