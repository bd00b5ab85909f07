package sim

import (
	"testing"
	"time"

	"github.com/switchyard-log/switchyard/internal/batch"
	"github.com/switchyard-log/switchyard/internal/chain"
	"github.com/switchyard-log/switchyard/internal/gateway"
	"github.com/switchyard-log/switchyard/internal/history"
)

// writeBatches appends so many batches, each of so many entries of 1 KB.
func (s *story) writeBatches(batches, entries int) {
	w := s.newWriter(true)
	for range batches {
		w.add(history.Batch{Entries: entries}, 1024)
		s.expect(w.flush(s.task, s.n1, forever), "an append got no answer")
	}
}

func (s *story) bytesRead() (n int64) {
	for _, m := range s.machines {
		n += m.fs.BytesRead()
	}
	return n
}

func TestAShortReadOfOldEntriesCostsLittleOfTheDisks(t *testing.T) {
	for _, layout := range []chain.Layout{{Protocol: "quorum"}, {Protocol: "striped", Stripes: 2}, {Protocol: "striped", Stripes: 5}} {
		tell(t, setting{nodes: 5, large: true}, func(s *story) {
			s.succeed(s.swap(s.task, s.n1, chain.Wish{Layout: layout}, forever))
			s.writeBatches(6, 250)
			s.writeBatches(40, 1)
			s.writeBatches(20, 10)
			s.writeBatches(2, 1000)
			s.swapTo("quorum")
			s.wait(time.Second)
			for p := batch.Position(1); p+2 < s.tail; p += 1 + batch.Position(s.IntN(40)) {
				before, next, to := s.bytesRead(), p, p+1+p%2
				s.succeed(s.read(s.task, pick(s.dice, s.machines...), gateway.Range{From: &p, To: &to}, time.Second, &next))
				s.wait(20 * time.Millisecond) // for any reading ahead
				cost := s.bytesRead() - before
				s.expect(next == to && cost <= 128<<10, "in %v, reading from %d to %d got to %d, and cost %d KiB", layout, p, to, next, cost>>10)
			}
		})
	}
}
