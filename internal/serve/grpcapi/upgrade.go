package grpcapi

import (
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
			return s.Engine.CheckUpgrade()
		})
		if err != nil {
			return nil, err
		}
	}
	return write(ctx, s, func(t *loop.Task) (*api.ConfirmUpgradeResponse, error) {
		store := s.Engine.Store
		err := store.Sync(t)
		if err == nil && store.ClusterVersion() < version.Newest {
			err = s.confirmUpgrade(t, req)
		}
		return &api.ConfirmUpgradeResponse{ClusterVersion: uint32(store.ClusterVersion())}, err
	})
}

func (s *Server) confirmUpgrade(t *loop.Task, req *api.ConfirmUpgradeRequest) error {
	if err := s.Engine.CheckUpgrade(); err != nil {
		return err
	} else if !req.Confirmed {
		return unconfirmed("this %sraises the cluster version from %d to %d, after which no node can go back to an older build",
			describeRuleChange(s.Engine.Store), s.Engine.Store.ClusterVersion(), version.Newest)
	}
	return s.Engine.ConfirmUpgrade(t)
}

// describeRuleChange names the logs whose commit rule changes with the default.
func describeRuleChange(store *metastore.Store) string {
	const spelled = 10
	var logs []string
	for _, c := range store.Chains() {
		if c.Layout.CommitRule(store.ClusterVersion()) != c.Layout.CommitRule(version.Newest) {
			logs = append(logs, c.Name)
		}
	}
	if len(logs) == 0 {
		return ""
	}
	list := strings.Join(logs[:min(len(logs), spelled)], ", ")
	if len(logs) > spelled {
		list += fmt.Sprintf(" and %d others", len(logs)-spelled)
	}
	return fmt.Sprintf("gives the new default commit rule, fast, to the logs that you have not swapped with '--commit witnessed' since the upgrade (%s), and ", list)
}
