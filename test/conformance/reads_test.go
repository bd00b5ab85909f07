package conformance

import "github.com/switchyard-log/switchyard/api"

// A client that asked for the last entry again would miss those that came while it was away.
func aReadResumesWhereItWas(s *session) {
	s.others("a", "b")
	s.do("read last=1 follow=1", "ok")
	s.reads(1, "b")
	s.proxy.down()
	s.others("c", "d")
	s.swap(&api.Layout{Protocol: "striped"})
	s.others("e")
	s.proxy.up()
	s.reads(2, "c", "d", "e")
	s.loseAnswer(s.landed(5), func() {
		s.begin("next")
		s.others("f")
	})
	s.others("g")
	s.proxy.up()
	s.expect("ok 5 f")
	s.reads(6, "g")
}

func aResumedReadKeepsItsLimit(s *session) {
	s.others("a")
	s.do("read limit=3 follow=1", "ok")
	s.reads(0, "a")
	s.proxy.down()
	s.others("b", "c", "d", "e")
	s.proxy.up()
	s.reads(1, "b", "c")
	s.do("next", "end")
}

func aResumedReadKeepsToItsLog(s *session) {
	s.others("a")
	s.do("read follow=1", "ok")
	s.reads(0, "a")
	s.proxy.down()
	s.remake()
	s.others("x", "y")
	s.proxy.up()
	s.do("next", "error NO_SUCH_LOG")
}

// The read names no start, so a client that resumed it as it began would skip to the trim point without a word.
func aReaderIsToldOfATrim(s *session) {
	s.others("a")
	s.do("read follow=1", "ok")
	s.reads(0, "a")
	s.proxy.down()
	s.others("b", "c", "d")
	must(s.log.Trim(s.ctx, 3))(s.t)
	s.awaitCluster("every node has heard of the trim", func() bool { return s.everyNode(func(b *api.TailResponse) bool { return b.TrimPoint == 3 }) })
	s.proxy.up()
	s.do("next", "error TRIMMED 3")
	s.do("read", "ok")
	s.reads(3, "d")
	s.do("trim before=4", "ok 4")
}

func aRetriedTrimSparesTheNextLog(s *session) {
	s.others("a", "b")
	trimmed := func() bool {
		chain, _ := s.log.Chain(s.ctx) // It fails only once the test has ended.
		return chain.GetTrimPoint() > 0
	}
	s.loseAnswer(trimmed, func() { s.begin("trim before=1") })
	s.remake()
	s.others("x", "y")
	s.proxy.up()
	s.expect("error NO_SUCH_LOG", "error UNKNOWN")
	s.holds("x", "y")
}

// A client that began anew whenever its caller stopped waiting would never get as far as an entry.
func aReadOutlastsItsCallersTimeouts(s *session) {
	s.others("a")
	s.do("read follow=1", "ok")
	s.do("next impatient=1", "ok 0 a")
	s.proxy.down()
	s.others("b", "c")
	s.begin("next impatient=1")
	s.proxy.up()
	s.expect("ok 1 b")
	s.reads(2, "c")
}

// An exception leaves the caller's loop. If the next loop over the read ended at once, the read would look whole.
func aReadThatHasRaisedNeverEnds(s *session) {
	aResumedReadKeepsToItsLog(s)
	s.do("next", "error NO_SUCH_LOG")
	s.do("next", "error NO_SUCH_LOG")
}
