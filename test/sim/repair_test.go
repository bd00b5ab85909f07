package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

func (s *scenario) moveAll(m *machine, protocol string) {
	_, err := ask(s.task, m, forever, func(t *loop.Task, n *node) (any, error) {
		return n.engine.MoveSegments(t, s.name, chain.Destination{Protocol: protocol}, nil, "")
	})
	s.succeed(err)
}

func TestADiskThatIsReplacedInTheMiddleOfARoundIsRefilled(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		answer := s.hold(messages("quorum.stored.reply", "n3", ""))
		for range 8 {
			s.swapTo("quorum")
		}
		s.wait(300 * time.Millisecond) // The repairers mean to fill them all, and are at their first.
		s.n3.cutPower()
		s.n3.wipe()
		s.n3.start()
		s.soon(time.Second, "n1 has noticed", func() bool { return s.n1.node.engine.Peers.Get("n3").Disk == s.n3.disk })

		answer()
		s.soon(10*time.Second, "every segment has its three copies", func() bool {
			return !slices.ContainsFunc(slices.Collect(s.chain().Segments.All()), s.n1.node.engine.Repairer.UnderReplicated)
		})
	})
}

// restate#5049.
func TestAReaderFindsASegmentThatHasMoved(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 4}, func(s *scenario) {
		s.swapTo("quorum", "n1", "n2", "n3")
		s.wait(time.Second)
		s.hold(func(m *message) bool {
			return m.to == "n4" && (m.method == "store.watch.reply" || m.method == "metastore.hint")
		})
		arrive := s.hold(messages("quorum.read", "n4", "")) // It asks the old copies, and they go meanwhile.
		follower := s.follow(s.n4)
		s.moveAll(s.n1, archiveName)
		s.soon(time.Second, "the old copies are deleted", func() bool {
			return s.chain().Segments.At(0).Placement.Protocol == archiveName && len(s.store.Pairs("dead/", 0)) == 0
		})

		arrive()
		s.soon(time.Second, "the reader has the entry", func() bool { return follower.next == 1 })
		follower.task.Cancel()
	})
}

// pulsar#17736, and bookkeeper#4668.
func TestACopyThatLandsAfterItsSegmentIsTrimmedIsDeletedToo(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		land := s.hold(messages("central.fill", "", ""))
		s.moveAll(s.n1, archiveName)
		s.soon(time.Second, "the segment is moving", func() bool { return s.chain().Segments.At(0).Moving != nil })
		archived := s.central.segment(*s.chain().Segments.At(0).Moving)
		s.wait(20 * time.Millisecond)
		s.trimAll(s.n1)
		s.soon(centralTimeout, "its place in the archive is deleted", func() bool { return archived.sealed })

		land()
		s.soon(time.Second, "the copy has landed", func() bool { return len(archived.batches) > 0 })
		s.soon(10*time.Second, "the copy is deleted", func() bool { return len(archived.batches) == 0 })
		s.expect(s.chain().Segments.Len() == 1, "the move brought its segment back")
	})
}

func TestASegmentIsArchivedThoughOneOfItsCopiesCannotBeFilled(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.n3.cutPower()
		s.write(s.n1)
		s.moveAll(s.n1, archiveName)
		s.soon(10*time.Second, "it is archived", func() bool { return s.chain().Segments.At(0).Placement.Protocol == archiveName })
	})
}
