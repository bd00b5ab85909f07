package virtuallog_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// A slowIndex takes a second to say that no batch has the tags.
type slowIndex struct{ *shelf }

func (slowIndex) Sift(t *loop.Task, _ loglet.Placement, q loglet.TagQuery) ([]loglet.Run, error) {
	t.Sleep(time.Second)
	return []loglet.Run{q.Run}, nil
}

func (s *stage) readTag() *reader {
	s.logs.Protocols["shelf"] = slowIndex{&s.shelf}
	r := new(reader)
	s.Go(func(t *loop.Task) {
		for page, err := range s.Read(t, virtuallog.ReadPosition{}, 0, virtuallog.Reading{To: math.MaxUint64, Filter: virtuallog.Filter{7}}) {
			r.err = err
			for _, b := range page {
				r.counts = append(r.counts, int(b.End.Position-b.Start.Position))
			}
		}
	})
	return r
}

func TestATrimMayDropASegmentWhileItsIndexIsSearched(t *testing.T) {
	scenario(t, func(s *stage) {
		s.commit(1, 1, 1, 1, 1, 1)
		s.roll()
		r := s.readTag()
		s.Sleep(time.Second / 2)
		s.change(func(c *chain.Chain) *chain.Change { return c.TrimBefore(6) })
		s.change(func(c *chain.Chain) *chain.Change { return c.Drop(1) })
		s.Sleep(time.Minute)
		require.Empty(t, r.counts)
		require.ErrorIs(t, r.err, s.Chain.Trimmed(0))
	})
}
