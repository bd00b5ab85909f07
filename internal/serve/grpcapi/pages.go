package grpcapi

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// pageBytes leaves most of a message for the cursors.
const pageBytes = api.MaxMessageBytes / 4

// A page's token has the log's ID, that of its last rebuild, and the number of the page's first segment.
const pageTokenFormat = "%x.%x.%d"

// listSegments adds a page of a chain's segments to a response, or all of them if there is no token.
func (s *Server) listSegments(t *loop.Task, c *chain.Chain, req *api.GetChainRequest, response *api.GetChainResponse) error {
	next, token := c.First, req.PageToken
	if response.Older != nil {
		next += response.Older.Segments
	}
	if token != nil && *token != "" {
		var id, rebuild, number uint64
		if _, err := fmt.Sscanf(*token, pageTokenFormat, &id, &rebuild, &number); err != nil {
			return api.Errorf(api.Error_INVALID, "the page token is not one that GetChain has given")
		}
		if id == c.ID && rebuild == c.Rebuild && c.Segment(number) != nil {
			next = number
		}
	}
	for size := 0; c.Segment(next) != nil; next++ {
		if token != nil && size >= pageBytes {
			response.NextPageToken = new(fmt.Sprintf(pageTokenFormat, c.ID, c.Rebuild, next))
			break
		}
		t.Breathe(len(response.Segments))
		segment := s.describe(c.Segment(next))
		segment.Provisional = c.Provisional(c.Segment(next))
		response.Segments, size = append(response.Segments, segment), size+proto.Size(segment)
	}
	return nil
}

// olderThan adds up all but so many of a log's newest segments, or returns nil if they must all be listed.
// It works from the repairer's census and does not yield, so the result is of the chain as it is now.
func (s *Server) olderThan(log *virtuallog.Log, newest uint32) *api.SegmentTotals {
	const maxNewest = 1000
	c := log.Chain
	if newest == 0 || newest > maxNewest || c.Segments.Len() <= int(newest) || c.LostTo > c.Trim || c.Recovery != nil {
		return nil
	}
	totals := new(api.SegmentTotals)
	for _, cohort := range s.Engine.Repairer.CohortsBefore(log, c.Open().Number+1-uint64(newest)) {
		totals.Segments, totals.Bytes = totals.Segments+uint64(cohort.Count), totals.Bytes+cohort.Bytes
		described := s.describe(cohort.Sample)
		if described.UnderReplicated {
			totals.UnderReplicatedSegments += uint64(cohort.Count)
		}
		if described.Location != "" {
			totals.ArchivedBytes += cohort.Bytes
		}
	}
	return totals
}
