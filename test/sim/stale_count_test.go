package sim

import (
	"fmt"
	"testing"
	"time"
)

// n1 and n2 acknowledge an entry, and n2 comes back without it before its next count has reached anyone. n1 answers it
// with the count that it has, which refutes nothing, and then dies. Only n1's copy could have shown what n2 lacks.
func TestAPartnersStaleCountVouchesForNoReplica(t *testing.T) {
	t.Parallel()
	for name, in := range map[string]setting{"three nodes": {}, "four nodes": {nodes: 4}, "lopsided zones": withoutWitnesses(5)} {
		t.Run(name, func(t *testing.T) {
			tell(t, in, func(s *scenario) {
				s.drop(messages("quorum.append", "", "n3"))
				s.drop(messages("vouch.ask", "n2", ""))
				s.drop(messages("vouch.ask.reply", "n2", ""))
				s.drop(messages("vouch.keep", "n2", ""))
				s.hold(across(storeName)) // So that the segment is not replaced while n1 lives.
				earlier := s.n2.backUp()
				last := s.write(s.n1)
				s.n2.kill()
				for _, mend := range s.mends[1:4] {
					mend()
				}
				s.n2.restore(earlier)
				s.n2.start()
				s.wait(100 * time.Millisecond)
				s.expect(s.result.Reached[Refuted] == 0, "some node had heard a later count")
				s.n1.kill()
				s.mends[4]()
				s.keepsEntryOnceAllAreBack(last)
			})
		})
	}
}

// Without witnesses, nothing but its partners' copies can clear a replica that has restarted. So its segment is
// replaced while they are there, even if no other node could take its place.
func TestThreeNodesOutliveADeathJustAfterARestart(t *testing.T) {
	t.Parallel()
	for _, dies := range []string{"n1", "n2"} {
		t.Run(fmt.Sprint(dies, " dies"), func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				last := s.write(s.n1)
				s.n3.kill()
				s.n3.start()
				s.wait(vouchedAfter)
				s.machine(dies).kill()
				s.write(s.n3)
				s.expect(s.retry(last, s.n3).Value == 1, "the last entry was lost")
			})
		})
	}
}
