package conformance

import (
	"fmt"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// Both logs are in generation 0. Below cluster version 4 the new one inherits no fence, so the old leader's is no
// lower than the new leader's, and only its client can tell that its term is over.
func aTermEndsWithItsLog(s *session) {
	s.do("lead entries=old", "ok 1 0")
	s.do("lead entries=old", "ok 3 0")
	s.do("writer independent=1", "ok")
	s.send("entries=a fence=3 generation=0")
	s.answered("ok 2")

	s.remake()
	rival := must(s.log.Lead(s.ctx, []byte("rival")))(s.t)
	id := must(s.log.Bounds(s.ctx))(s.t).LogId
	s.awaitCluster("every node has heard of the new log", func() bool { return s.everyNode(func(b *api.TailResponse) bool { return b.LogId == id }) })
	s.send("entries=stale fence=3 generation=0")
	fenced := fmt.Sprint("error FENCED ", rival.Fence)
	s.do("answer", fenced, "error UNKNOWN") // It may have been sent to the deleted log.
	shutOut := func() {
		for _, writer := range []string{"writer", "writer independent=1"} {
			for _, fence := range []int{1, 3} {
				s.do(writer, "ok")
				s.send(fmt.Sprintf("entries=stale fence=%d generation=0", fence))
				s.answered("error FENCED")
			}
		}
	}
	s.send("entries=stale fence=3 generation=0")
	s.answered(fenced)
	shutOut()
	must(s.log.NewWriter().Append(s.ctx, client.Batch{Entries: toBytes([]string{"x"}), Fence: rival.Fence}))(s.t)

	// The client may lead the new log, while another of its threads still has an old term.
	fence := s.do("lead entries=new", "ok")[1]
	shutOut()
	s.do("writer", "ok")
	s.send("entries=y generation=0 fence=" + fence)
	s.answered("ok 3")
	s.holds("rival", "x", "new", "y")
}

// The writer still takes the name for the deleted log, to which the term does not belong.
func aTermCountsInTheLogThatItsWriterMovesTo(s *session) {
	s.do("writer independent=1", "ok")
	s.send("entries=a")
	s.answered("ok 0")

	s.remake()
	id := must(s.log.Bounds(s.ctx))(s.t).LogId
	s.awaitCluster("every node has heard of the new log", func() bool { return s.everyNode(func(b *api.TailResponse) bool { return b.LogId == id }) })
	s.do("lead entries=new", "ok 1 0")
	s.send("entries=b fence=1 generation=0")
	s.answered("ok 1")
	s.holds("new", "b")
}
