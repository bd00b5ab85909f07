package cli

import (
	"context"
	"log/slog"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// reserveLog has the nodes take appends to a database's log only from its admins. A replica cannot tell who has appended an entry, and
// must stop at one that a later release may have written. It looks again until ctx ends, since the cluster's version may rise, and the policy be replaced.
func reserveLog(ctx context.Context, log *client.Log, logger *slog.Logger) {
	soon, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if err := setAdminsOnly(soon, log); err != nil {
		logger.Warn("cannot yet make sure that only admins may append to the log; trying again", "error", err)
	}
	go func() {
		for sleep.For(ctx, 10*time.Second) {
			_ = setAdminsOnly(ctx, log) // If it fails, it is due again.
		}
	}()
}

func setAdminsOnly(ctx context.Context, log *client.Log) error {
	chain, err := log.Outline(ctx)
	if err == nil && !chain.Policy.GetAdminsOnly() {
		_, err = log.EditPolicy(ctx, func(p *api.Policy) { p.AdminsOnly = true })
	}
	return err
}
