package virtuallog

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/flow/timeouts"
)

// Service is what this node's appends have shown of a log's sequencer. Unlike [Log.Troubled] it
// ignores tail checks and commit points, which are small, and may pass where appends do not.
type Service int

// The kinds of service.
const (
	// Unused means that this node has had no appends lately.
	Unused Service = iota
	Served
	// Starved means that appends have waited in vain, while the sequencer's node answered none of any log.
	Starved
)

// service is the latest evidence, and the segment that it is of.
type service struct {
	kind    Service
	segment uint64
	at      time.Time
}

// NoteService records what the appends to a segment have just shown.
func (l *Log) NoteService(segment uint64, kind Service) {
	l.service = service{kind, segment, l.logs.Now()}
}

// Service returns what appends have lately shown of the open segment's sequencer.
func (l *Log) Service() Service {
	if l.service.segment != l.Chain.Open().ID || l.logs.Since(l.service.at) > timeouts.Coping {
		return Unused
	}
	return l.service.kind
}
