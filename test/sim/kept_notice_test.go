package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Three copies go back and the fourth is off, so the log waits on the listener's word. That wait must outlast
// a later fault of the listener, and end with the entry in place once the fourth copy is back.
func TestAListenersWordOutlastsItsOwnFault(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]func(s *scenario, listener *machine, sealsFail func()){
		"it loses power before any seal": func(s *scenario, listener *machine, sealsFail func()) {
			s.wait(2 * time.Second)
			listener.cutPower()
			sealsFail()
		},
		"it restarts while the log waits": func(s *scenario, listener *machine, sealsFail func()) {
			sealsFail()
			listener.kill()
			listener.start()
		},
		"it stops answering while the log waits": func(s *scenario, listener *machine, sealsFail func()) {
			sealsFail()
			s.pause(listener)
		},
	} {
		for absent := range 4 {
			t.Run(fmt.Sprint(name, "/", absent), func(t *testing.T) {
				tell(t, fiveFast, func(s *scenario) {
					holder, listener := s.awaitHolder()
					copies := []*machine{s.n1, s.n2, s.n3, holder}
					last, open := s.loseLastWrite(copies, without(copies, absent))
					story(s, listener, func() {
						s.startAllBut(copies[absent])
						s.staysOpen(open)
					})
					s.staysOpen(open)
					s.heal()
					s.goesOnBeyond(last, open)
				})
			})
		}
	}
}

// All four copies go back, and the operator then restores the metadata, which stops the listener too.
func TestAListenersWordOutlastsARestore(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		holder, _ := s.awaitHolder()
		copies := []*machine{s.n1, s.n2, s.n3, holder}
		s.loseLastWrite(copies, copies)
		s.wait(2 * time.Second)
		s.restore(nil)
		s.expectRecovering("too few copies of its last segment")
		s.record.GaveUp(0)
		s.over = true
	})
}

// A listener saves a notice whenever it loses the sender. A link that keeps breaking ends no segment,
// so nothing else would keep those records from pinning one block of the ring after another.
func TestAListenerKeepsOnlyTheLatestNoticeOfACopy(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		_, listener := s.awaitHolder()
		open := s.chain().Open().Number
		for range 5 {
			s.write(s.n1)
			s.wait(10 * time.Millisecond)
			mend := s.drop(messages("", "n3", listener.name))
			s.wait(2 * time.Second)
			mend()
			s.wait(2 * time.Second)
		}
		s.expect(s.chain().Open().Number == open, "the segment has ended")
		s.expect(listener.holds() == 1, "the ring has %d notices of one copy", listener.holds())
	})
}

// The holder has the entry and is only off, so nobody may be told that an accepted loss is all that is left.
func TestASealThatWaitsForTheHolderSaysSo(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		holder, listener := s.awaitHolder()
		placed := s.chain().Open().Placement
		last, open := s.loseLastWrite([]*machine{s.n1, s.n2, s.n3, holder}, s.machines[:3])
		s.startAllBut(holder)
		s.staysOpen(open)
		_, err := ask(s.task, listener, forever, func(t *loop.Task, n *node) (loglet.Offset, error) {
			quorum, _ := n.engine.Logs.Protocols.Loglet("quorum")
			return quorum.Seal(t, placed)
		})
		s.expect(err != nil && !errors.Is(err, loglet.ErrUndecidable) && strings.Contains(err.Error(), holder.name), "the seal says: %v", err)
		holder.start()
		s.goesOnBeyond(last, open)
	})
}

// The listener runs all along, but one replica's notices do not reach it. Under the witnessed rule
// it would have the counts of the other two, so their notices must suffice too.
func TestAListenerThatMissesOneReplicaStillExposesThreeOlderDisks(t *testing.T) {
	t.Parallel()
	for absent := range 4 {
		for _, unheard := range []string{"n1", "n2", "n3"} {
			t.Run(fmt.Sprint(absent, "/", unheard), func(t *testing.T) {
				tell(t, fiveFast, func(s *scenario) {
					holder, _ := s.awaitHolder()
					copies := []*machine{s.n1, s.n2, s.n3, holder}
					s.drop(messages("quorum.notice", unheard, ""))
					last, open := s.loseLastWrite(copies, without(copies, absent))
					s.startAllBut(copies[absent])
					s.staysOpen(open)
					s.heal()
					s.goesOnBeyond(last, open)
				})
			})
		}
	}
}
