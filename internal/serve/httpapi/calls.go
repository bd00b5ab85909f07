package httpapi

import (
	"cmp"
	"math"
	"net/http"
	"strconv"

	"github.com/switchyard-log/switchyard/api"
)

func status(c *call) (any, error) {
	busiest, _ := strconv.ParseBool(c.query.Get("busiest"))
	return c.Status(c.ctx, &api.StatusRequest{Prefix: c.query.Get("prefix"), After: c.query.Get("after"), Limit: c.limit(), Busiest: busiest})
}

func activity(c *call) (any, error) { return c.monitor.Activity(c.ctx, c.log()) }

func listLogs(c *call) (any, error) {
	return c.ListLogs(c.ctx, &api.ListLogsRequest{Prefix: c.query.Get("prefix"), After: c.query.Get("after"), Limit: c.limit()})
}

func (c *call) limit() uint32 { return uint32(min(c.number("limit"), math.MaxUint32)) }

func revision(c *call) (any, error) { return c.GetRevision(c.ctx, &api.GetRevisionRequest{}) }

// attempt is nil for a change without a revision.
func (c *call) attempt() *api.Attempt {
	if !c.query.Has("revision") {
		return nil
	}
	return &api.Attempt{Revision: c.number("revision")}
}

func createLog(c *call) (any, error) {
	req := &api.CreateLogRequest{Log: c.log(), Attempt: c.attempt(), Confirmed: c.confirmed(), Layout: new(api.Layout)}
	if err := c.decode(req.Layout); err != nil {
		return nil, err
	}
	return c.CreateLog(c.ctx, req)
}

func deleteLog(c *call) (any, error) {
	return c.DeleteLog(c.ctx, &api.DeleteLogRequest{Log: c.log(), Attempt: c.attempt(), Confirmed: c.confirmed()})
}

func chain(c *call) (any, error) {
	return c.GetChain(c.ctx, &api.GetChainRequest{Log: c.log(), Newest: uint32(min(c.number("newest"), math.MaxUint32))})
}

func swap(c *call) (any, error) {
	req := &api.SwapRequest{Log: c.log(), Attempt: c.attempt(), Confirmed: c.confirmed(), Layout: new(api.Layout)}
	if err := c.decode(req.Layout); err != nil {
		return nil, err
	}
	return c.Swap(c.ctx, req)
}

func tail(c *call) (any, error) { return c.Tail(c.ctx, &api.TailRequest{Log: c.log()}) }

func trim(c *call) (any, error) {
	req := new(api.TrimRequest)
	if err := c.decode(req); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.fromPath("log", &req.Log), c.attemptFromQuery(&req.Attempt)); err != nil {
		return nil, err
	}
	return c.Trim(c.ctx, req)
}

func resetFence(c *call) (any, error) {
	req := new(api.ResetFenceRequest)
	if err := c.decode(req); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.fromPath("log", &req.Log), c.attemptFromQuery(&req.Attempt)); err != nil {
		return nil, err
	}
	return c.ResetFence(c.ctx, req)
}

func setCursor(c *call) (any, error) {
	req := new(api.SetCursorRequest)
	if err := c.decode(req); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.fromPath("log", &req.Log), c.fromPath("cursor", &req.Name), c.attemptFromQuery(&req.Attempt)); err != nil {
		return nil, err
	}
	return c.SetCursor(c.ctx, req)
}

func deleteCursor(c *call) (any, error) {
	return c.DeleteCursor(c.ctx, &api.DeleteCursorRequest{Log: c.log(), Attempt: c.attempt(), LogId: c.number("log_id"), Name: c.PathValue("cursor")})
}

func listQuotas(c *call) (any, error) { return c.ListQuotas(c.ctx, &api.ListQuotasRequest{}) }

func setQuota(c *call) (any, error) {
	req := new(api.SetQuotaRequest)
	if err := c.decode(req); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.fromPath("logs", &req.Logs), c.attemptFromQuery(&req.Attempt)); err != nil {
		return nil, err
	}
	return c.SetQuota(c.ctx, req)
}

func deleteQuota(c *call) (any, error) {
	return c.DeleteQuota(c.ctx, &api.DeleteQuotaRequest{Logs: c.PathValue("logs"), Attempt: c.attempt()})
}

func retire(c *call) (any, error) {
	return c.RetireNode(c.ctx, &api.RetireNodeRequest{Node: c.PathValue("node"), Cancel: c.Method == http.MethodDelete, Attempt: c.attempt()})
}

func retirement(c *call) (any, error) {
	return c.GetProgress(c.ctx, &api.GetProgressRequest{Of: &api.GetProgressRequest_Node{Node: c.PathValue("node")}})
}
