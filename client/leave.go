package client

import (
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/switchyard-log/switchyard/api"
)

// After a swap, a heavy writer moves to the new sequencer's node. It sends all that is unanswered again
// on the new stream, which keeps its appends in order. If it then waited for that stream's answers, an
// append that was about to be acknowledged would take twice as long. So it first takes the acknowledgements
// that the old stream still owes, while the new one is already sending, and skips them on the new one.

// An oldStream is one that a writer has left for a better node.
type oldStream struct {
	grpc.ClientStream
	end func()
	// It owes the answers to so many batches of that identity, from that sequence number on.
	owed     int
	identity *api.Writer
	sequence uint64
}

// leave keeps a stream's call and its connection open, though not for long: its node may be about to fail.
func (s *appendStream) leave(endCall func()) *oldStream {
	timer := time.AfterFunc(api.FirstHeartbeat, endCall)
	return &oldStream{ClientStream: s.stream, end: sync.OnceFunc(func() {
		timer.Stop()
		endCall()
		s.conn.release()
	})}
}

// close does nothing to a nil stream.
func (old *oldStream) close() {
	if old != nil {
		old.end()
	}
}

// hearOut hands out what an old stream acknowledges. It stops at anything else, since the
// failure of one attempt says nothing of the attempt on this stream.
func (s *appendStream) hearOut(old *oldStream) {
	defer old.close()
	w := s.w
	for old.owed > 0 {
		response := new(api.AppendStreamResponse)
		if old.RecvMsg(response) != nil || len(response.Outcomes) > old.owed ||
			slices.ContainsFunc(response.Outcomes, func(o *api.Outcome) bool { return o.Error != nil }) {
			return
		}
		w.mu.Lock()
		if w.identity != old.identity || w.queue.sequence != old.sequence {
			w.mu.Unlock()
			return
		}
		s.repeats += min(len(response.Outcomes), w.queue.sent)
		for _, outcome := range response.Outcomes {
			s.pop().position = outcome.Position
		}
		old.owed, old.sequence = old.owed-len(response.Outcomes), w.queue.sequence
		s.dog.stop()
		w.wakeIfReady()
		s.handOut()
		if w.queue.sent > 0 {
			s.watch()
		}
		s.restartIfMute()
		w.mu.Unlock()
	}
}
