package metastore

import (
	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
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

// Counts returns how many logs there are, and how many names have ever had one. The tombstone of each stays for good.
func (s *Store) Counts() (logs, names int) { return len(s.chains), len(s.versions) }
