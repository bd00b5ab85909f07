package sequencer

import (
	"errors"
	"slices"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loglet"
	"github.com/switchyard-log/switchyard/loop"
)

// Suppose that a standby takes over from a dead sequencer. Its table lacks the last few milliseconds of
// the log, which at peak are megabytes, and it holds no copy. Appends would wait while all that crossed a link.
// The table needs only the records' heads, so the replicas read their own copies and send just those.

// maxHeadsBatches bounds what is asked for. A node that is further behind reads the batches.
const maxHeadsBatches = 1024

var headsMethod = rpc.Method[headsRequest, delta]{Name: "sequencer.heads"}

type headsRequest struct {
	// Segment has its end, with which the replica compares its copy.
	Segment *chain.Segment
	From    loglet.Offset
}

// fetchHeads brings a deduplication state that is close to the end of a sealed segment all the way there, if it can.
func (h *Host) fetchHeads(t *loop.Task, l *dedupState, s *chain.Segment) {
	holders, from := s.Placement.Nodes(), l.at.Offset
	if l.at.Segment != s.Number || from == 0 || !inReach(s, from) || len(holders) == 0 || slices.Contains(holders, h.Name) {
		return
	}
	var replies []*loop.Future[*delta]
	for _, node := range holders {
		replies = append(replies, loop.Spawn(t, func(t *loop.Task) (*delta, error) {
			return headsMethod.Call(t, h.Endpoint, node, &headsRequest{s, from}, timeouts.Silence)
		}))
	}
	if f, err := loop.First(t, replies...); err == nil {
		_ = l.take(f, t.Now()) // Failing that, the rest is read from the loglet.
	}
}

func inReach(s *chain.Segment, from loglet.Offset) bool {
	return s != nil && s.End != nil && from < s.End.Offset && s.End.Offset-from <= maxHeadsBatches
}

func (h *Host) serveHeads(t *loop.Task, _ string, req *headsRequest) (*delta, error) {
	s := req.Segment
	if !inReach(s, req.From) {
		return nil, errors.New("those batches are not near the end of a sealed segment")
	}
	start := virtuallog.ReadPosition{Segment: s.Number, Offset: req.From}
	f := &delta{CommitPoint: *s.End, Whole: true, From: start, To: start}
	for f.To.Offset < s.End.Offset {
		batches, err := h.logs.ReadSegment(t, s, loglet.Range{From: f.To.Offset, To: s.End.Offset, Limit: loglet.BulkRead - 1})
		if err != nil {
			return nil, err
		}
		for _, b := range batches {
			f.To.Offset++
			f.Ends, f.Blobs = append(f.Ends, f.To), append(f.Blobs, b.Heads())
		}
	}
	return f, nil
}
