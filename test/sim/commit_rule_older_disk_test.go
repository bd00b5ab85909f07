package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// These scenarios follow a disk that has lost a batch of the fast rule, and that no witness can refute, through what the cluster does next.

// loseUnheardWrites has n1 commit an append, and no witness hears of it.
// Then n1 stops, and n2 starts again on a disk from before.
func (s *scenario) loseUnheardWrites() (last sending) {
	s.wait(2 * time.Second)
	mend, earlier := s.silenceWitnesses(), s.n2.backUp()
	last = s.write(s.n1)
	s.n1.cutPower()
	s.n2.cutPower()
	s.n2.restore(earlier)
	mend()
	s.n2.start()
	return last
}

// The appends commit by turns on three bare acknowledgements, and on two firm ones while n3 gets nothing. n2 goes back to before any of them.
func TestAnOlderDiskLosesNoEntryWhileAFollowerIsLateByTurns(t *testing.T) {
	t.Parallel()
	for _, turns := range []string{"late", "late prompt", "prompt late", "late prompt late", "prompt late prompt"} {
		late := strings.Fields(turns)
		for from := range late {
			t.Run(fmt.Sprint(turns, ", back to turn ", from), func(t *testing.T) {
				tell(t, setting{nodes: 5, commit: api.CommitFast}, func(s *scenario) {
					s.wait(2 * time.Second)
					var (
						earlier dataDir
						last    sending
						arrive  = func() {}
					)
					for i, turn := range late {
						if arrive(); turn == "late" {
							arrive = s.hold(messages("quorum.append", "", "n3"))
						}
						if i == from {
							earlier = s.n2.backUp()
						}
						last = s.write(s.n1)
					}
					s.n1.cutPower()
					s.n2.cutPower()
					s.n2.restore(earlier)
					s.n2.start()
					s.keepsEntryOnceAllAreBack(last)
				})
			})
		}
	}
}

// Only n3 has the entry. Once the sealed segment is called whole, it must be able to do without n3.
func TestRepairGivesAVouchedDiskTheBatchThatItLost(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, upkeep: quickRepair, commit: api.CommitFast}, func(s *scenario) {
		last := s.loseUnheardWrites()
		s.soon(20*time.Second, "the segment is whole without n1", func() bool {
			sealed := s.chain().Segment(0)
			return sealed.End != nil && sealed.Whole && sealed.Moving == nil && !slices.Contains(sealed.Placement.Nodes(), "n1")
		})
		s.expect(s.chain().Segment(0).End.Position > last.position(), "the entry was cut off")
		s.n3.cutPower()
		s.readAll(s.n2)
	})
}

// n2 is vouched for and lacks all but the begin, and both replicas that have it are gone. The log must wait, and an accepted loss must not give its position again.
func TestOneVouchedDiskDoesNotEndASegment(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5, commit: api.CommitFast}, func(s *scenario) {
		s.swapToLayout(chain.Layout{Replicas: 3})
		last := s.loseUnheardWrites()
		s.drop(func(m *message) bool { // n3 stays only to be a witness for n2.
			return (m.from == "n3" || m.to == "n3") && !strings.HasPrefix(m.method, "vouch.")
		})
		s.wait(3 * time.Second)
		s.expect(s.n2.node.Vouched(s.chain().Open().Placement.Members[1].Incarnation, 0), "n2 is not vouched for")
		s.n3.cutPower()
		s.wait(10 * time.Second)
		s.expect(s.chain().Open().Number == 1, "n2 alone has ended the segment at %d", s.chain().Open().Start)
		s.acceptLoss(s.n2, new(batch.Position))
		s.record.GaveUp(0)
		s.soon(10*time.Second, "the log has gone on", s.hasOpened(2))
		s.expect(s.land(s.n4, 1) > uint64(last.position()), "position %d was given twice", last.position())
	})
}

// The backup is from before the swap, and so names the other rule.
func TestARestoreKeepsTheLatestCommitRule(t *testing.T) {
	t.Parallel()
	for rule, earlier := range map[string]string{api.CommitFast: api.CommitWitnessed, api.CommitWitnessed: api.CommitFast} {
		for _, backedUp := range []bool{false, true} {
			tell(t, setting{nodes: 5, commit: earlier}, func(s *scenario) {
				s.write(s.n1)
				var backup *metastore.Backup
				if s.wait(17 * time.Second); backedUp {
					backup = s.backUpMetadata(s.task)
				}
				s.succeed(s.swap(s.task, s.n1, chain.SwapRequest{Commit: rule}, forever))
				s.write(s.n1)
				s.restore(backup)
				s.awaitGoingOn()
				s.write(s.n1)
				c := s.chain()
				s.expect(c.Layout.CommitRule(version.Newest) == rule && c.Open().Placement.FastCommit == (rule == api.CommitFast), "the log had %s, and has %+v", rule, c.Layout)
			})
		}
	}
}
