package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/stripe"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// The swap is to three nodes that have had no part in the log. It is stopped where the old sequencer gives
// its commit point, so the next one does not know the boundary yet.
func TestTheDataPathIsInPlaceBeforeAPlannedHandoversBoundary(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 9, timed: true}, func(s *scenario) {
		s.write(s.n2)
		old, next := s.chain().Open().Placement.Nodes(), []string{"n7", "n8", "n9"}
		if s.standby().name == next[0] { // It has the table anyway.
			slices.Reverse(next)
		}
		heir := next[0]
		seen := map[string]bool{}
		s.mending(s.net.addRule(func(m *message) bool {
			seen[m.method+" from "+m.from+" to "+m.to] = true
			return false
		}))
		wantSeen := func(want bool, message string) { s.expect(seen[message] == want, "%s: seen is %v", message, !want) }

		ask := s.hold(messages("sequencer.close", heir, "n1"))
		answer := s.hold(messages("sequencer.close.reply", "n1", heir))
		s.inBackground(func(t *loop.Task) error { return s.swap(t, s.n1, chain.SwapRequest{Nodes: next}, forever) })
		s.soon(time.Second, "the open segment is to be ended", func() bool { return seen["sequencer.close from "+heir+" to n1"] })

		// Appends still flow, and the files, the deduplication table and the chain's successor are ready.
		wantSeen(true, "quorum.prepare.reply from "+next[1]+" to "+heir)
		wantSeen(true, "quorum.prepare.reply from "+next[2]+" to "+heir)
		wantSeen(true, "sequencer.table.reply from n1 to "+heir)
		s.expect(s.chain().Successor.Sequencer == heir, "the chain's successor is on %s", s.chain().Successor.Sequencer)
		s.write(s.n2)

		// Appends now wait, but at the next sequencer. Heavy readers are sent to the next segment's stripe servers.
		ask()
		s.wait(5 * time.Millisecond)
		waiting := s.start(s.machine("n5"))
		var advice *stripe.Advice
		from := s.tail
		err := s.readChunks(s.task, s.machine("n5"), gateway.Range{From: new(from), To: new(from + 1), Follow: true, Stripe: true}, forever, &from,
			func(chunk gateway.Chunk) bool { advice = chunk.Stripes; return false })
		s.expect(advice != nil, "the stripe had no advice: %v", err)
		s.wait(5 * time.Millisecond)
		wantSeen(true, "sequencer.submit from n5 to "+heir)
		wantSeen(false, "sequencer.submit from n5 to n1")
		for _, name := range slices.Concat(old, next) {
			s.expect(slices.Contains(advice.Servers, name) == !slices.Contains(next, name), "the stripe servers are %q", advice.Servers)
		}
		wantSeen(false, "quorum.append from "+heir+" to "+next[1])

		answer()
		s.awaitAnswer(waiting)
		s.awaitSegment(1)
	})
}
