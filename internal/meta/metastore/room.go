package metastore

import (
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// A log's admin can add a segment with each swap, or choose segments of 4 KiB, and each is a key that
// stays until it is trimmed. A store that reaches its quota takes no writes, so that no log can fail
// over. Long before that, the logs with the most segments may add no more than they must.

// defaultMaxSegments take about a tenth of the store's quota. At 512 MiB each they hold 150 TB.
const defaultMaxSegments = 300_000

// NearlyFull reports whether the chains have so many segments that no log may be created.
func (s *Store) NearlyFull() bool { return s.segments >= s.MaxSegments }

// OverShare reports whether the store is nearly full and a log has more than a small share in that.
// Such a log is not swapped on request, and its segments roll only at their default size.
func (s *Store) OverShare(c *chain.Chain) bool {
	return s.NearlyFull() && 2*c.Segments.Len() >= s.segments/max(1, len(s.chains))
}

// OverShareError is the error for what a nearly full store refuses.
func (s *Store) OverShareError() error {
	return api.Errorf(api.Error_INVALID, "%v", s.FullnessProblem())
}

// FullnessProblem describes a store that is nearly full.
func (s *Store) FullnessProblem() finding.Finding {
	return finding.TooManySegments.With(s.segments, s.MaxSegments)
}

func segmentsOf(c *chain.Chain) int {
	if c == nil {
		return 0
	}
	return c.Segments.Len()
}

// Counts are how many logs there are, how many segments they have, and how many names have ever had a log. The tombstone of each stays for good.
type Counts struct{ Logs, Segments, Names int }

// Counts returns those of the whole cluster.
func (s *Store) Counts() Counts { return Counts{len(s.chains), s.segments, len(s.names)} }

// A nameTally says how many of the store's first names a pattern covers.
type nameTally struct{ first, covered int }

// CountsIn returns those of a reach.
func (s *Store) CountsIn(t *loop.Task, r Reach) (c Counts) {
	key, names := strings.Join(r, " "), s.names
	tally := s.nameTallies[key]
	for i, name := range names[tally.first:] {
		if t.Breathe(i); r.Covers(name) {
			tally.covered++
		}
	}
	s.nameTallies[key], c.Names = nameTally{len(names), tally.covered}, tally.covered
	for _, log := range s.sorted {
		if r.Covers(log.Name) {
			c.Logs, c.Segments = c.Logs+1, c.Segments+log.Segments.Len()
		}
	}
	return c
}
