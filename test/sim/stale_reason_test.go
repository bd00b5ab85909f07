package sim

// A restore has heard from every node, and has not yet decided where a log ends, when one of three machines is lost.
// The log can go on once the operator vouches for the other two. An operator does that only if the status asks for it.

import (
	"strings"
	"testing"
	"time"
)

func TestARestoreAsksForAVouchThoughItHadHeardFromTheMachineThatIsLost(t *testing.T) {
	t.Parallel()
	for name, holdUp := range map[string]func(*scenario){
		"each node had heard only itself": func(s *scenario) {
			s.drop(func(m *message) bool { return s.machine(m.from) != nil && s.machine(m.to) != nil && m.from != m.to })
			s.restore(nil)
		},
		"the lost node had heard all, and could not copy the last batch": func(s *scenario) {
			s.drop(messages("quorum.append", "n1", ""))
			s.start(s.n1)
			s.wait(50 * time.Millisecond)
			s.drop(func(m *message) bool { return strings.HasPrefix(m.method, "quorum.fill") })
			// The others never get to hear from n1 themselves.
			s.drop(func(m *message) bool { return m.to == "n1" && m.method == "rebuild.account" })
			s.restore(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				s.wait(3 * time.Second)
				s.write(s.n1)
				tail := s.tail
				holdUp(s)
				s.soon(rebuildLimit, "every node has been heard, and the log is undecided", func() bool {
					r := s.chain().Recovery
					return r != nil && r.Inventoried && len(r.Unanswered) == 0 && r.Undecided != ""
				})
				s.n1.cutPower()
				s.n1.absent = true
				for _, mend := range s.mends {
					mend()
				}

				s.soon(time.Minute, "the log's refusal asks for a vouch", func() bool { return vouchAdvice.MatchString(s.chain().Refusal().Error()) })
				defer s.keepVouching(s.machines[1:]).Cancel()
				a := s.start(s.n2)
				s.soon(time.Minute, "the log takes an append", a.answered)
				s.expect(a.position() >= tail, "the log goes on at %d, and had reached %d", a.position(), tail)
				s.bringBack(s.machines)
			})
		})
	}
}
