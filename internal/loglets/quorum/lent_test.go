package quorum

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/switchyard-log/switchyard/internal/process/buffer"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
)

// The relay is silent, so the batches are sent again after their lender has released them, and some then come out of order.
func TestLentBatchesReachEveryMemberIntactAndAreThenGivenBack(t *testing.T) {
	relayScenario(t, 3, func(s *relayStage) {
		s.link = func(_, to string, f rpc.Frame, deliver func()) {
			if to == "b" && len(f.Blobs) > 0 {
				s.After(time.Duration(10+s.Rand.IntN(10))*time.Millisecond, deliver)
			} else {
				deliver()
			}
		}
		first, contents := s.appender.next, func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, heavyBatch) }
		var lent [][]byte
		for i := range 30 {
			b := buffer.Copy(contents(i))
			lent = append(lent, b.B)
			batch.Lend(s.appender, b.B, b, func(err error) { assert.NoError(t, err) })
			b.Release()
			s.Sleep(time.Millisecond)
		}
		s.Sleep(100 * time.Millisecond)
		s.link = nil
		for i, data := range lent {
			assert.Equal(t, heavyBatch, bytes.Count(data, []byte{buffer.Poison}), "batch %d has not been given back", i)
			for _, m := range s.placement.Members {
				at := first + loglet.Offset(i)
				read, err := s.caller.Read(s.Task, loglet.Placement{Members: []loglet.Member{m}}, loglet.Range{From: at, To: at + 1, Limit: 1})
				assert.True(t, err == nil && bytes.Equal(contents(i), read[0]), "batch %d on %s: %v", i, m.Node, err)
			}
		}
	})
}
