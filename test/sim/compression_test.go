package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

func (s *scenario) compress() {
	s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Compress: api.CompressZstd, Nodes: []string{"n1", "n2", "n3"}}, forever))
	s.wait(100 * time.Millisecond)
}

// startShrinkable starts an append of 8 KiB, whose entries are nearly alike.
func (s *scenario) startShrinkable(m *machine) sending {
	w := s.newWriter(true)
	a := sending{appending: w.add(checker.Batch{Entries: 16}, 512), writer: w}
	a.task = s.task.Go(func(t *loop.Task) {
		for !w.flush(t, m, forever) {
		}
	})
	s.sendings = append(s.sendings, a)
	return a
}

// The simulator runs all work off the loop as if it were the disk's, so to stall that keeps a batch in the stage.
func TestABatchThatIsBeingCompressedHoldsBackLaterOnesAndIsDrainedByAHandover(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.compress()
		open, resume := s.chain().Open().Number, s.stallDisk(s.n1)
		sequencer := s.n1.node.engine.Sequencers.Sequencer(s.n1.node.engine.Logs.Get("log"))
		large := s.startShrinkable(s.n1)
		s.wait(3 * time.Millisecond)
		small := s.start(s.n1)
		s.wait(10 * time.Millisecond)
		s.expect(!large.answered() && !small.answered(), "an append has passed the batch that is being compressed")

		// The sequencer is asked to close as a successor would ask it.
		log := s.n2.node.engine.Logs.Get("log")
		closed := s.n2.node.loop.Go(func(t *loop.Task) {
			end, err := s.n2.node.engine.Sequencers.Close(t, log, log.Chain.Segment(open), log.Chain.Successor)
			s.expect(err == nil && end.Position == 18, "the segment has ended at %d, without the batches of its stage: %v", end.Position, err)
		})
		s.soon(time.Second, "the sequencer drains", func() bool { return sequencer.State().String() == "Draining" })
		resume()
		s.soon(time.Second, "the sequencer has closed", func() bool { return !closed.Running() })
		s.awaitAnswer(large)
		s.awaitAnswer(small)
		s.expect(large.position() == 1 && small.position() == 17, "they are at %d and %d", large.position(), small.position())
		s.expect(sequencer.CompressionRatio() > 4, "the ratio is %v", sequencer.CompressionRatio())
	})
}

func TestABatchWhoseCompressionOutlastsItsSequencerLandsOnce(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		s.compress()
		open, resume := s.chain().Open().Number, s.stallDisk(s.n1)
		a := s.startShrinkable(s.n2)
		s.wait(10 * time.Millisecond)
		s.swapTo("quorum", "n2", "n3", "n4")
		s.awaitAnswer(a)
		resume()
		s.wait(100 * time.Millisecond)
		s.expect(a.position() == 1 && s.chain().Segment(open).End.Position == 1, "it is at %d", a.position())
		s.expect(s.write(s.n1).position() == 17, "the next append is not behind it")
	})
}

// The log stores far less than the 128 KiB a second at which a read is heavy here.
func TestAFollowerOfACompressedLogTurnsToStripesAtTheUsualRateOfEntries(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, busy: true, large: true}, func(s *scenario) {
		s.compress()
		s.n4.node.engine.Gateway.StripeBytes = 4 << 10
		reader := s.followByStripes(s.n4, func(*machine) bool { return true })
		defer reader.task.Cancel()
		for range 75 {
			s.startShrinkable(s.n1)
			s.wait(20 * time.Millisecond)
		}
		s.expect(reader.switches == 1, "the follower of 400 KB/s turned to stripes %d times", reader.switches)
	})
}
