package grpcapi

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/engine"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/process/printable"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// maxPendingImports bounds a stream's unanswered requests. Credit bounds their bytes.
	maxPendingImports = 1024
	// maxImportedTime is the end of the year 9999, after which no reader could be told a time.
	maxImportedTime = 253402300799_000_000
)

// Import implements [api.LogServer].
func (s *Server) Import(stream api.Log_ImportServer) error {
	ctx := stream.Context()
	req, err := stream.Recv()
	if err != nil {
		return unlessEOF(err)
	} else if req.LogId == 0 {
		return api.Errorf(api.Error_INVALID, "an import needs the standby's log_id")
	}
	log, err := call(ctx, s, func(t *loop.Task) (engine.Log, error) {
		log, err := s.findPinned(t, ref(req))
		if err != nil {
			return log, err
		}
		return log, log.RequireCopy()
	})
	if err != nil {
		return err
	}

	outcomes := make(chan chan error, maxPendingImports)
	var responder sync.WaitGroup
	defer responder.Wait()
	defer close(outcomes)
	responder.Go(func() {
		for outcome := range outcomes {
			select {
			case err := <-outcome:
				_ = stream.Send(&api.ImportResponse{Error: api.AsError(err)}) // If this fails, so does Recv.
			case <-ctx.Done():
			case <-s.Loop.Done():
			}
		}
	})
	var kept chain.SourceCounts
	for name := req.Log; err == nil; req, err = stream.Recv() {
		req.Log = name
		outcome := make(chan error, 1)
		outcomes <- outcome
		if err := s.startImport(ctx, log, req, &kept, outcome); err != nil {
			outcome <- err
		}
	}
	return unlessEOF(err)
}

func unlessEOF(err error) error {
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// startImport submits a request behind the stream's earlier ones. Unless it fails, the outcome follows.
func (s *Server) startImport(ctx context.Context, log engine.Log, req *api.ImportRequest, kept *chain.SourceCounts, outcome chan<- error) error {
	records, end, err := importRecords(req)
	if err == nil && slices.ContainsFunc(records, hasTags) {
		err = s.requireTags(ctx)
	}
	if err != nil {
		return err
	}
	if now := sourceCounts(req); dedup.Outgrows(now.Report(), kept.Report()) {
		if *kept, err = call(ctx, s, func(t *loop.Task) (chain.SourceCounts, error) { return log.KeepSourceCounts(t, now) }); err != nil {
			return err
		}
	}
	if gap := req.Gap; gap != nil {
		answer, err := call(ctx, s, func(t *loop.Task) (dedup.Answer, error) {
			return log.ImportGap(t, batch.Position(gap.From), batch.Position(gap.To))
		})
		if err := importOutcome(req.Log, []dedup.Answer{answer}, gap.To, err); err != nil {
			return err
		}
	}
	if len(records) == 0 {
		outcome <- nil
		return nil
	}
	share, err := s.awaitCredit(ctx, req.Log, max(proto.Size(req), gateway.Cost(records)))
	if err != nil {
		return err
	}
	s.Loop.Post(func() {
		log.Append(records, func(answers []dedup.Answer, err error) {
			share.drop()
			outcome <- importOutcome(log.Name(), answers, end, err)
		})
	})
	return nil
}

// sourceCounts returns the highest generation and epoch in a request.
func sourceCounts(req *api.ImportRequest) chain.SourceCounts {
	counts := chain.SourceCounts{Generation: req.Report.GetGeneration(), Epoch: req.Report.GetEpoch()}
	for _, run := range req.Runs {
		counts.Generation = max(counts.Generation, run.Generation)
	}
	return counts
}

// importOutcome is nil if the standby has reached a request's end, whether this attempt took it there or another did.
func importOutcome(log string, answers []dedup.Answer, end uint64, err error) error {
	if i := slices.IndexFunc(answers, dedup.Answer.OverQuota); i >= 0 {
		return failureOf(answers[i], log)
	} else if err != nil {
		return public(err)
	}
	switch last := answers[len(answers)-1]; {
	case last.Code == api.Error_FENCED:
		return api.Errorf(last.Code, "the log was promoted at position %d, and takes no more imports", last.Value).With(last.Value)
	case last.Value < end:
		return api.Errorf(api.Error_WRONG_TAIL, "the import does not go on from the standby's tail, which is %d", last.Value).With(last.Value)
	}
	return nil
}

// importRecords checks a request, and returns its report and runs as records, with the position after the last run.
func importRecords(req *api.ImportRequest) (records []batch.Record, end uint64, _ error) {
	if gap := req.Gap; gap != nil && (gap.From >= gap.To || gap.To > engine.MaxCopied || len(req.Runs) > 0) {
		return nil, 0, api.Errorf(api.Error_INVALID, "a gap runs forwards, to a position that a log can have, and comes without runs")
	} else if len(req.Runs) > api.MaxImportRuns {
		return nil, 0, api.Errorf(api.Error_TOO_LARGE, "an import has at most %d runs", api.MaxImportRuns)
	}
	if r := req.Report; r != nil {
		if max(r.Tail, r.Generation, r.Epoch) > engine.MaxCopied || r.CompleteUntil != nil && !r.CompleteUntil.IsValid() {
			return nil, 0, api.Errorf(api.Error_INVALID, "the report has values that no tail check gives")
		}
		report := batch.Report{Tail: batch.Position(r.Tail), Generation: r.Generation, Epoch: r.Epoch, Complete: batch.TimeOf(r.CompleteUntil.AsTime())}
		records = append(records, report.Record())
	}
	for i, run := range req.Runs {
		entries, count, size := batch.LeadingEntries(run.Entries)
		tags, batchSize, err := checkTags(packTags(run.Tags), count, run.BatchSize, "batch_size")
		each := uint64(batchSize)
		switch {
		case err != nil:
			return nil, 0, err
		case size+api.TagBytes(len(run.Tags)) > api.MaxBatchBytes || count > api.MaxBatchEntries || each > api.MaxBatchEntries:
			return nil, 0, api.Errorf(api.Error_TOO_LARGE, "a run has at most %d bytes in %d entries", api.MaxBatchBytes, api.MaxBatchEntries)
		case count == 0 || len(entries) != len(run.Entries):
			return nil, 0, api.Errorf(api.Error_INVALID, "the run at position %d has no entries, or they are malformed", run.Position)
		case max(run.Position, run.Generation) > engine.MaxCopied || run.Time < 0 || run.Time > maxImportedTime:
			return nil, 0, api.Errorf(api.Error_INVALID, "the run at position %d has a position, generation or time that no log gives", run.Position)
		case i > 0 && run.Position != end:
			return nil, 0, api.Errorf(api.Error_INVALID, "the run at position %d follows one that ends at %d", run.Position, end)
		case run.BatchStart > run.Position || run.Position-run.BatchStart >= each || (run.Position+uint64(count)-run.BatchStart)%each != 0:
			return nil, 0, api.Errorf(api.Error_INVALID, "the run at position %d must begin in the atomic batch at batch_start, and end with a whole one", run.Position)
		}
		end = run.Position + uint64(count)
		records = append(records, batch.Imported{
			Position: batch.Position(run.Position), BatchStart: batch.Position(run.BatchStart), Time: batch.Time(run.Time),
			Segment: run.SegmentId, After: run.AfterSegmentId,
		}.Mark(batch.Record{Entries: entries, Tags: tags, Count: count, Each: int(each), Fence: run.Fence, Generation: run.Generation}))
	}
	return records, end, nil
}

// Promote implements [api.LogServer].
func (s *Server) Promote(ctx context.Context, req *api.PromoteRequest) (*api.PromoteResponse, error) {
	if req.ExpectTail != nil {
		err := s.whenReady(ctx, metastore.NewGeneration, req.Log, req.Attempt, func(t *loop.Task) error {
			log, err := s.findPinned(t, ref(req))
			if err != nil {
				return err
			}
			return log.CheckCopiedTo(t, batch.Position(*req.ExpectTail))
		})
		if err != nil {
			return nil, err
		}
	}
	return call(ctx, s, func(t *loop.Task) (*api.PromoteResponse, error) {
		log, err := s.findPinned(t, ref(req))
		if err == nil && !req.Confirmed {
			err = log.CheckUnconfirmedPromotion(t)
		}
		if err != nil {
			return nil, err
		}
		at, err := log.Promote(t, (*batch.Position)(req.ExpectTail))
		return &api.PromoteResponse{PromotedAt: uint64(at)}, err
	})
}

func sourceOf(s *api.Source) *chain.Source {
	return &chain.Source{Cluster: s.ClusterId, Log: s.Log, ID: s.LogId, Start: batch.Position(s.Start), Follows: s.Follows, Endpoints: strings.Join(s.Endpoints, ",")}
}

// copyState is the part of a tail check's answer that only a copy has. Earlier releases stored
// any text of a source that a log's admin gave.
func copyState(s *chain.Source, tail *sequencer.Tail) *api.CopyState {
	c := tail.Copy
	if s == nil || c == nil {
		return nil
	}
	state := &api.CopyState{
		Source:    &api.Source{ClusterId: printable.Escape(s.Cluster), Log: s.Log, LogId: s.ID, Start: uint64(s.Start), Follows: s.Follows},
		SegmentId: c.Segment,
		Report:    &api.SourceReport{Tail: uint64(c.Source.Tail), Generation: c.Source.Generation, Epoch: c.Source.Epoch},
	}
	if s.Endpoints != "" {
		state.Source.Endpoints = strings.Split(printable.Escape(s.Endpoints), ",")
	}
	if complete := max(c.Source.Complete, c.Time); complete > 0 {
		state.Report.CompleteUntil = timestamppb.New(complete.UTC())
	}
	if c.Promoted {
		state.PromotedAt = new(uint64(c.At))
	}
	return state
}
