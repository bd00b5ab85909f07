package sim

// A node comes back on an older disk, while the other replica that has its last entries is away for a few seconds.
// Its "I don't have it" must not cut those entries off the log, whatever moment the disk has gone back to.

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/vouch"
	"github.com/switchyard-log/switchyard/internal/storage/disk/memfs"
)

// keepsEntryOnceAllAreBack leaves the nodes that are up to themselves for a while, starts the rest, and requires an append to be where it was.
func (s *scenario) keepsEntryOnceAllAreBack(last sending) {
	position := last.position()
	s.wait(5 * time.Second)
	s.heal()
	s.soon(20*time.Second, "the log has been handed over", func() bool { return s.chain().Open().Start > position })
	s.expect(s.retry(last, s.n3).Value == uint64(position), "the entry at position %d was lost", position)
}

// n3 is down for maintenance while n2's disk is copied. Later n1 and n2 stop, n2 gets that copy, and n1 is the last to start.
func TestAnOlderDiskFromWhileItsWitnessWasDownCutsNothingOff(t *testing.T) {
	t.Parallel()
	tell(t, setting{}, func(s *scenario) {
		s.n3.kill()
		s.awaitSegment(1)
		s.wait(3 * time.Second)
		earlier := s.n2.backUp()
		var last sending
		for range 60 {
			last = s.write(s.n1)
			s.wait(time.Second)
		}
		s.n1.kill()
		s.n2.kill()
		s.n2.restore(earlier)
		s.n2.start()
		s.n3.start()
		s.keepsEntryOnceAllAreBack(last)
	})
}

// The three witnesses run all along, and are in touch. n3 is only behind.
func TestABusyReplicaThatGoesBackAMomentCutsNothingOff(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		for range 30 {
			s.write(s.n1)
		}
		counted := string(s.n2.counter)
		for string(s.n2.counter) == counted {
			s.write(s.n1)
		}
		for range 3 { // The saves that follow a tick are over.
			s.write(s.n1)
		}
		s.drop(messages("quorum.append", "", "n3"))
		earlier := s.n2.backUp()
		var last sending
		for range 4 {
			last = s.write(s.n1)
		}
		s.n1.kill()
		s.n2.kill()
		s.n2.restore(earlier)
		s.n2.start()
		s.keepsEntryOnceAllAreBack(last)
	})
}

// n1 and n2 are cut off under load. No later count of n2's gets out, however long they then run.
func TestABusyReplicaThatGoesBackToACutCutsNothingOff(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		var last sending
		for range 30 {
			last = s.write(s.n1)
		}
		mend := s.drop(across("n1", "n2"))
		earlier := s.n2.backUp()
		held := s.send(s.n1)
		for ; held.answered(); held = s.send(s.n1) {
			last = held
		}
		s.wait(time.Minute)
		s.n1.kill()
		s.n2.kill()
		s.n2.restore(earlier)
		mend()
		s.n2.start()
		s.keepsEntryOnceAllAreBack(last)
		s.awaitAnswer(held) // Otherwise it could land after the final read has begun.
	})
}

// overwriteLastWrite makes the blocks of a machine's copies that have changed since an earlier time read as one byte throughout.
func (m *machine) overwriteLastWrite(earlier dataDir, with byte) (blocks int) {
	const block = 4096
	read := func(fs *memfs.FS, name string, at int64) []byte {
		b := make([]byte, block)
		if f, err := fs.Open(name); err == nil {
			_, _ = f.ReadAt(b, at)
			must(f.Close())
		}
		return b
	}
	files, _ := m.fs.List()
	for _, entry := range files {
		for at := int64(0); at < entry.Size && strings.HasSuffix(entry.Name, ".copy"); at += block {
			if string(read(m.fs, entry.Name, at)) != string(read(earlier.fs, entry.Name, at)) {
				f, err := m.fs.Open(entry.Name)
				must(err)
				_, err = f.WriteAt(bytes.Repeat([]byte{with}, block), at)
				must(err)
				must(f.Sync())
				must(f.Close())
				blocks++
			}
		}
	}
	m.lossy = true
	return blocks
}

// Only a count from after the sync, with the extents that its record has, proves that the write was there.
func TestAReplicaWhoseLastWriteReadsAsZerosCutsNothingOff(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 5} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			for phase := range 8 {
				tell(t, setting{nodes: nodes}, func(s *scenario) {
					s.wait(2*time.Second + time.Duration(phase)*vouch.Tick/2)
					s.drop(messages("quorum.append", "", "n3"))
					earlier, own := s.n2.backUp(), s.chain().Open().Placement.On("n2").Members[0].Copy
					before := s.n2.recordedCopies()[own]
					last := s.start(s.n1)
					s.awaitAnswer(last)
					for _, m := range s.machines {
						m.cutPower()
					}
					s.expect(s.n2.overwriteLastWrite(earlier, 0) > 0, "n2 had written nothing")
					for _, m := range s.machines[1:] {
						m.start()
					}
					// If n2 had saved that count, it knows that its copy is damaged. Two nodes of three do not go on by themselves.
					if nodes == 3 && s.n2.recordedCopies()[own] > before {
						s.heal()
						s.waitsForTheOperator(s.n3, "the log has been handed over", func() bool { return s.chain().Open().Start > last.position() })
					}
					s.keepsEntryOnceAllAreBack(last)
				})
			}
		})
	}
}

// n3, n4 and n5 run all along, and each has heard enough to refute both disks. But the seal gets there before their answers do.
// The log must wait, and give no position twice.
func TestTwoOlderDisksThatEveryWitnessCanRefuteDecideNoTail(t *testing.T) {
	t.Parallel()
	tell(t, setting{nodes: 5}, func(s *scenario) {
		first, second := s.n1.backUp(), s.n2.backUp()
		s.wait(2 * time.Second)
		s.drop(messages("quorum.append", "", "n3"))
		s.awaitAnswer(s.start(s.n1))
		s.n1.cutPower()
		s.n2.cutPower()
		s.n1.restore(first)
		s.n2.restore(second)
		release := s.hold(func(m *message) bool { return strings.HasPrefix(m.method, "vouch.") })
		s.n1.start()
		s.n2.start()
		s.wait(3 * time.Second)
		release()
		s.wait(3 * time.Second)
		s.expect(s.chain().Open().Number == 0, "the log has gone on from position %d, and had acknowledged that", s.chain().Open().Start)
		s.record.GaveUp(0)
		s.over = true
	})
}

// The two other nodes can refute the disk. The log must wait for an operator, and give no position twice.
func TestTheOlderDiskOfALogsOnlyReplicaDecidesNoTail(t *testing.T) {
	t.Parallel()
	for phase := range 8 {
		tell(t, setting{replicas: 1}, func(s *scenario) {
			earlier := s.n1.backUp()
			for range 2 {
				s.write(s.n1)
				s.wait(time.Second)
			}
			for _, m := range s.machines {
				m.cutPower()
			}
			s.n1.restore(earlier)
			s.n2.start()
			s.n3.start()
			s.wait(time.Duration(phase) * 53 * time.Millisecond)
			s.n1.start()
			s.wait(3 * time.Second)
			s.expect(s.chain().Open().Number == 0, "the log has gone on from position %d, and had acknowledged that", s.chain().Open().Start)
			s.record.GaveUp(0)
			s.over = true
		})
	}
}
