package grpcapi

import (
	"context"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/dedup"
	"github.com/switchyard-log/switchyard/internal/log/metering"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/internal/serve/auth"
	"github.com/switchyard-log/switchyard/loop"
)

// SetQuota implements [api.AdminServer].
func (s *Server) SetQuota(ctx context.Context, req *api.SetQuotaRequest) (*api.SetQuotaResponse, error) {
	if err := metastore.CheckPattern(req.Logs); err != nil {
		return nil, err
	} else if req.BytesPerSecond == nil && req.StoredBytes == nil {
		return nil, api.Errorf(api.Error_INVALID, "a quota needs bytes_per_second, stored_bytes or both")
	}
	inForce := func(t *loop.Task) (*api.SetQuotaResponse, error) {
		ledger := s.Engine.Sequencers.Quotas
		ledger.Refresh(t)
		return &api.SetQuotaResponse{Quota: quotaOf(ledger.Use(req.Logs))}, nil
	}
	return change(ctx, s, metastore.QuotaChange, req.Logs, req, inForce, func(t *loop.Task) (*api.SetQuotaResponse, error) {
		if err := s.Engine.Store.SetQuota(t, req.Logs, req.BytesPerSecond, req.StoredBytes); err != nil {
			return nil, err
		}
		return inForce(t)
	})
}

// DeleteQuota implements [api.AdminServer].
func (s *Server) DeleteQuota(ctx context.Context, req *api.DeleteQuotaRequest) (*api.DeleteQuotaResponse, error) {
	_, err := s.SetQuota(ctx, &api.SetQuotaRequest{Logs: req.Logs, BytesPerSecond: new(uint64), StoredBytes: new(uint64), Attempt: req.Attempt})
	return &api.DeleteQuotaResponse{}, err
}

// ListQuotas implements [api.AdminServer].
func (s *Server) ListQuotas(ctx context.Context, _ *api.ListQuotasRequest) (*api.ListQuotasResponse, error) {
	return call(ctx, s, func(t *loop.Task) (*api.ListQuotasResponse, error) {
		if err := s.Engine.Store.Sync(t); err != nil {
			return nil, err
		}
		caller, ledger, response := auth.From(ctx), s.Engine.Sequencers.Quotas, new(api.ListQuotasResponse)
		ledger.Refresh(t)
		for i, pattern := range ledger.Patterns() {
			t.Breathe(i)
			// A grant matches a pattern, taken as a name, only if it covers every log that the pattern does.
			if use := ledger.Use(pattern); use.Quota != (metastore.Quota{}) && (caller.May(auth.Metrics, "") || caller.May(auth.Look, pattern)) {
				response.Quotas = append(response.Quotas, quotaOf(use))
			}
		}
		return response, nil
	})
}

func quotaOf(u metering.Use) *api.Quota {
	return &api.Quota{
		Logs: u.Pattern, BytesPerSecond: u.BytesPerSecond, StoredBytes: u.StoredBytes,
		UsedBytesPerSecond: u.Rate, UsedStoredBytes: u.Stored, LogCount: uint64(u.Logs),
	}
}

// failureOf is [dedup.Answer.Err], but names the quota that has refused an append to a log.
func failureOf(answer dedup.Answer, log string) *api.Error {
	if answer.OverQuota() {
		return metering.Refusal(answer.Value).Err(log)
	}
	return answer.Err()
}
