package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/storage/disk"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
)

// spoil changes the last byte of each message with a payload that matches, as its receiver's bad memory
// would, beyond the reach of the transport's checksums. It returns how many it has changed so far.
func (s *scenario) spoil(match func(*message) bool) (spoiled func() int, mend func()) {
	count := 0
	mend = s.mending(s.net.addRule(func(m *message) bool {
		last, to := len(m.frame.Blobs)-1, s.machine(m.to)
		if !match(m) || last < 0 || len(m.frame.Blobs[last]) == 0 || to == nil {
			return false
		}
		f := rpc.Frame{Head: m.frame.Head, Blobs: m.frame.Blobs}.Pooled()
		f.Blobs[last][len(f.Blobs[last])-1] ^= 1
		count++
		m.arrive = func() {
			if node := to.node; node != nil {
				node.hear(func() { node.engine.Receive(m.from, f) })
			}
		}
		return false
	}))
	return func() int { return count }, mend
}

// expectOnlyTrueBatches looks into every disk, for a reader may never ask the one that is wrong.
func (s *scenario) expectOnlyTrueBatches() {
	for _, m := range s.machines {
		reports, err := disk.CheckFS(m.fs.Clone(), disk.CheckOptions{Visit: func(offset loglet.Offset, raw []byte) {
			if !batch.Unchanged(raw) {
				s.violate("%s has stored a changed batch at offset %d", m.name, offset)
			}
		}})
		s.succeed(err)
		_ = slices.Collect(reports)
	}
}

func TestNoEntryIsAcknowledgedByReplicasThatGotItChanged(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		spoiled, mend := s.spoil(messages("quorum.append", "", ""))
		a := s.send(s.n1)
		s.wait(time.Second)
		s.expect(spoiled() >= 2 && !a.answered(), "%d batches were changed, and the append has its answer: %v", spoiled(), a.answered())
		s.expectOnlyTrueBatches()
		mend()
		s.soon(20*time.Second, "the append has its answer", a.answered)
	})
}

func TestAHolderKeepsNoBatchThatItGotChanged(t *testing.T) {
	t.Parallel()
	tell(t, fiveFast, func(s *scenario) {
		s.awaitHolder()
		spoiled, _ := s.spoil(messages("quorum.hold", "", ""))
		mend := s.silenceWitnesses()
		a := s.send(s.n1)
		s.expect(spoiled() > 0 && !a.answered(), "%d batches were changed, and the append has its answer: %v", spoiled(), a.answered())
		mend()
		s.awaitAnswer(a)
	})
}

// The history is checked at the end of each scenario, so no reader may get anything but what was appended.
func TestBytesThatChangeOnAnyHopReachNoDiskAndNoReader(t *testing.T) {
	t.Parallel()
	for method, cause := range map[string]func(*scenario){
		"sequencer.submit": func(s *scenario) { s.send(s.n3) },
		"quorum.repair": func(s *scenario) {
			s.drop(messages("quorum.append", "n1", "n3"))
			s.write(s.n1)
			s.n1.kill()
		},
		"quorum.fill": func(s *scenario) {
			s.swapTo("central")
			s.write(s.n1)
			s.swapTo("quorum")
			s.moveAll(s.n1, "quorum")
		},
	} {
		t.Run(method, func(t *testing.T) {
			tell(t, setting{}, func(s *scenario) {
				spoiled, mend := s.spoil(messages(method, "", ""))
				cause(s)
				s.soon(20*time.Second, "a message has been changed", func() bool { return spoiled() > 0 })
				s.wait(time.Second)
				s.expectOnlyTrueBatches()
				mend()
			})
		})
	}
}
