package grpcapi

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/loop"
)

// An operator types the wrong log's name, or 7m for 7 days. So a request that destroys entries, or
// leaves them on fewer than three disks, fails with UNCONFIRMED and says what would be lost, unless it
// is marked as confirmed. The node decides this, so that the command line, HTTP and gRPC all ask alike.

const (
	// safeReplicas is the fewest copies that survive the loss of a machine.
	safeReplicas = 3
	// tailTimeout is how long a warning waits to learn how many entries there are.
	tailTimeout = 2 * time.Second
)

func unconfirmed(format string, args ...any) error {
	return api.Errorf(api.Error_UNCONFIRMED, format, args...)
}

// allWarnings joins the reasons why one request needs confirming, since one confirmation covers them all. Any other error comes first.
func allWarnings(errs ...error) error {
	var reasons []string
	for _, err := range errs {
		if e := api.AsError(err); e.GetCode() == api.Error_UNCONFIRMED {
			reasons = append(reasons, e.Message)
		} else if err != nil {
			return err
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	return unconfirmed("%s", strings.Join(reasons, "; and "))
}

// tailOf returns a log's tail or, if the log does not answer, as much of it as this node knows.
func (s *Server) tailOf(t *loop.Task, log *virtuallog.Log) (_ batch.Boundary, exact bool) {
	mark := log.CommitPoint()
	err := t.Within(tailTimeout, func(t *loop.Task) error {
		tail, err := s.Engine.Gateway.Tail(t, log)
		if err == nil {
			mark = tail.CommitPoint
		}
		return err
	})
	return mark, err == nil
}

func describeEntries(c *chain.Chain, to batch.Position) string {
	if to <= c.Trim {
		return "no entries"
	}
	return fmt.Sprintf("%s entries (positions %d to %d)", humanize.Comma(int64(to-c.Trim)), c.Trim, to)
}

// warnOfDeletion always fails.
func (s *Server) warnOfDeletion(t *loop.Task, name string) error {
	log, err := s.Engine.Logs.Latest(t, name)
	if err != nil {
		return err
	}
	tail, exact := s.tailOf(t, log)
	entries := describeEntries(log.Chain, tail.Position)
	if !exact {
		entries += " or more"
	}
	return unconfirmed("deleting log %q destroys it for good, with %s in %s, archived segments included",
		name, entries, humanize.IBytes(log.Chain.Segments.Bytes()+tail.Bytes))
}

// warnOfPolicy fails if a policy would trim entries that the log has now, and that its present policy keeps.
func (s *Server) warnOfPolicy(t *loop.Task, name string, policy chain.Policy) error {
	log, err := s.Engine.Logs.Latest(t, name)
	if err != nil || !log.Chain.Lowers(policy) {
		return err
	}
	tail, exact := s.tailOf(t, log)
	c := log.Chain
	// What the majority's clocks have reached is as old as the last pings, so by that time the newest
	// segments have no age yet. A warning must err the other way, and so takes the later clock.
	now := slices.MaxFunc([]time.Time{s.Engine.Peers.Reached(), t.Now()}, time.Time.Compare)
	if !exact {
		return unconfirmed("log %q does not answer now, so it may already be beyond the limits of this policy, which would trim entries for good", name)
	} else if to := c.Endangered(policy, now, s.Engine.Repairer.Elapsed(c), tail); to > c.Trim {
		return unconfirmed("log %q is already beyond the limits of this policy, which would trim up to %s for good", name, describeEntries(c, to))
	}
	return nil
}

// warnOfReplicas fails if a new log would have too few replicas to survive a machine.
func warnOfReplicas(name string, layout *api.Layout) error {
	if layout.GetReplicas() == 1 {
		return unconfirmed("with one replica, the loss of one disk destroys acknowledged entries of log %q, and the loss of one node stops it", name)
	}
	return nil
}

// warnOfMigration fails if a log has one replica, since that is what its older segments would be left with too.
func (s *Server) warnOfMigration(t *loop.Task, name, protocol string) error {
	if _, err := s.Engine.Logs.Protocols.Loglet(protocol); err != nil {
		return nil // It is an archive, a cancellation, or a mistake that the move itself reports.
	}
	log, err := s.Engine.Logs.Latest(t, name)
	if err == nil && log.Chain.Layout.Replicas < safeReplicas {
		return unconfirmed("log %q has one replica, so migrating leaves its older segments with one copy too, and the loss of one disk then destroys them", name)
	}
	return err
}
