package sequencer

import (
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/flow/window"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
)

// Package dedup decides what a copy of another log takes. This file keeps the source's times. All the entries
// of a batch have one time, so a batch ends wherever the source's time changes, and this node's clock plays no part until the promotion.

// maxImportFlights bounds the batches in flight. Those of a source that was written slowly are too small to fill a window.
const maxImportFlights = 512

// importing reports whether the log is a copy whose promotion has not been decided.
func (s *Sequencer) importing() bool {
	return s.Segment.Source != nil && !s.draft.State().Copy.Promoted
}

// importDelay is [Sequencer.cutDelay] while importing. To wait would not make the batch any larger.
func (s *Sequencer) importDelay() time.Duration {
	if s.flights.Len() >= maxImportFlights {
		return window.UntilAnswered
	}
	return s.window.Delay(s.host.Now(), max(s.queuedBytes, api.CoalesceBytes))
}

// importedTime returns the time of the imports in the batch that is being cut, if it has any. No other record follows them there.
func (s *Sequencer) importedTime() (_ batch.Time, ok bool) {
	if n := len(s.records); n > 0 && s.records[n-1].Verdict == batch.Import {
		return s.records[n-1].Imported().Time, true
	}
	return 0, false
}

// sharesTime reports whether a record may join the batch that is being cut.
func (s *Sequencer) sharesTime(r *batch.Record) bool {
	imported, ok := s.importedTime()
	return !ok || r.Verdict == batch.Import && r.Imported().Time == imported
}

// batchTime is the time for the next batch. Given the zero time, a batch takes that of the one before it.
func (s *Sequencer) batchTime() time.Time {
	if !s.importing() {
		return s.host.peers.Time()
	}
	imported, _ := s.importedTime()
	return imported.UTC()
}

// Copy says how far the log has copied its source as of the commit point. It is nil if the log has no source, or the sequencer has not begun.
func (s *Sequencer) Copy() *dedup.Copy {
	if s.Segment.Source == nil || s.Replayed.IsZero() {
		return nil
	}
	c := s.committed.Copy
	c.Source.Complete = max(c.Source.Complete, s.complete)
	return &c
}

// recordCopy has a segment that is about to begin say how far the log has copied its source, and whether it has been promoted.
func (s *Sequencer) recordCopy(state dedup.State) {
	if s.Segment.Source == nil {
		return
	}
	source, c := *s.Segment.Source, state.Copy
	if source.CopiedTo, source.CopiedFrom = state.Tail, c.Segment; c.Promoted {
		source.CopiedTo, source.Left = c.At, &c.At
	}
	s.Segment.Source = &source
}
