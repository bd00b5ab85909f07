package grpcapi

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/loop"
)

// pageBytes leaves most of a message for the cursors.
const pageBytes = api.MaxMessageBytes / 4

// A page's token has the log's ID, that of its last rebuild, and the number of the page's first segment.
const pageTokenFormat = "%x.%x.%d"

// listSegments adds a page of a chain's segments to a response, or all of them if there is no token.
func (s *Server) listSegments(t *loop.Task, c *chain.Chain, token *string, response *api.GetChainResponse) error {
	next := c.First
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
