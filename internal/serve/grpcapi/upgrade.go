package grpcapi

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// ConfirmUpgrade implements [api.AdminServer].
func (s *Server) ConfirmUpgrade(ctx context.Context, req *api.ConfirmUpgradeRequest) (*api.ConfirmUpgradeResponse, error) {
	if req.Confirmed {
		err := s.whenReady(ctx, metastore.Upgrade, "", req.Attempt, func(t *loop.Task) error {
			if err := s.Engine.Store.Sync(t); err != nil || s.Engine.Store.ClusterVersion() >= version.Newest {
				return err
			}
			_, err := s.Engine.FastLogs(req.KeepFast)
			return cmp.Or(err, s.Engine.CheckUpgrade())
		})
		if err != nil {
			return nil, err
		}
	}
	return write(ctx, s, func(t *loop.Task) (*api.ConfirmUpgradeResponse, error) {
		store := s.Engine.Store
		err := store.Sync(t)
		if err == nil && store.ClusterVersion() < version.Newest {
			err = s.confirmUpgrade(t, req, caller(ctx))
		}
		return &api.ConfirmUpgradeResponse{ClusterVersion: uint32(store.ClusterVersion())}, err
	})
}

// confirmUpgrade changes the logs' rules before the version, so that a call which is cut short can be repeated.
func (s *Server) confirmUpgrade(t *loop.Task, req *api.ConfirmUpgradeRequest, by string) error {
	fast, err := s.Engine.FastLogs(req.KeepFast)
	if err := cmp.Or(err, s.Engine.CheckUpgrade()); err != nil {
		return err
	} else if !req.Confirmed {
		return unconfirmed("this %sraises the cluster version from %d to %d, after which no node can go back to an older build",
			describeRuleChange(fast), s.Engine.Store.ClusterVersion(), version.Newest)
	} else if err := s.Engine.LeaveFastRule(t, fast, by); err != nil {
		return err
	}
	return s.Engine.ConfirmUpgrade(t)
}

func describeRuleChange(logs []string) string {
	const spelled = 10
	if len(logs) == 0 {
		return ""
	}
	list := strings.Join(logs[:min(len(logs), spelled)], ", ")
	if len(logs) > spelled {
		list += fmt.Sprintf(" and %d others", len(logs)-spelled)
	}
	return fmt.Sprintf("moves the logs that have the fast commit rule and are not named to keep it (%s) to the default, and ", list)
}
