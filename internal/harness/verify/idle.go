package verify

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/harness/checker"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

// A history of endless refusals is perfectly safe, and a load hides whatever moves only when something is appended. So a run
// ends idle, under a quota and with a copier at work. The logs must then take a new key, stop growing, and have neither
// a full table nor any new problem.
const (
	// mostKeys are more than the table of the log churn holds.
	mostKeys = 200
	// quietFor outlasts the time between two reports of a copier.
	quietFor = 7 * time.Second
	standby  = "standby"
)

// rest checks that a healed cluster, whose load has stopped, does all that.
func (w *workload) rest() {
	w.sayf("idle, under a quota and with a standby")
	left := w.leftByFaults()
	copier := exec.Command(w.Binary, append(w.cluster.ClientFlags(),
		"log", "copy", w.audit.name, standby, "--follow", "--endpoints", strings.Join(w.cluster.Endpoints(), ","))...)
	copier.SysProcAttr = localcluster.ChildAttributes()
	if !w.insist(copier.Start(), "starting a copier") {
		return
	}
	defer func() { _, _ = copier.Process.Kill(), copier.Wait() }()
	_ = w.mustFinish(checker.ServiceResumes, "an idle log took no new key", w.refillTable) &&
		w.mustFinish(checker.ServiceResumes, "the standby did not catch up", w.awaitStandby) &&
		w.mustFinish(checker.NoneStopsAnother, "idle logs went on using up their quota", w.awaitQuiet) &&
		w.mustFinish(checker.TrueStatus, "an idle cluster had a full table or a new problem", func(ctx context.Context) error { return w.awaitHealth(ctx, left) })
	w.readBack()
}

// refillTable sets the quota, fills the table of the log churn, and waits until that has room again.
func (w *workload) refillTable(ctx context.Context) error {
	err := retry(ctx, func() error {
		_, err := w.gateways[0].client.SetQuota(ctx, "*", client.StoredBytes(1<<50))
		return err
	})
	if err != nil {
		return err
	}
	for range mostKeys {
		if api.AsError(w.appendKey(ctx)).GetNoRoomForOldest() {
			break
		}
	}
	return retry(ctx, func() error { return w.appendKey(ctx) })
}

// appendKey makes one attempt to append to the log churn under a new key.
func (w *workload) appendKey(ctx context.Context) error {
	t, g, number := w.churn, w.gateways[0], w.writers.Add(1)
	bounds, err := g.Tail(ctx, &api.TailRequest{Log: t.name})
	if err != nil {
		return err
	}
	id := t.BeginAppend(w.now(), checker.Batch{Writer: number, Entries: 1})
	answer, err := g.Append(ctx, &api.AppendRequest{
		Log: t.name, Writer: &api.Writer{Name: fmt.Sprint("key", number), Epoch: &bounds.Epoch}, Batch: &api.Batch{Entries: t.Entries(id, 1, 0)},
	})
	t.EndAppend(id, w.now(), answer.GetPosition(), err)
	return err
}

func (w *workload) awaitStandby(ctx context.Context) error {
	c := w.gateways[0].client
	return retry(ctx, func() error {
		want, err := c.Log(w.audit.name).Tail(ctx)
		got, missing := c.Log(standby).Tail(ctx)
		if err := errors.Join(err, missing); err != nil || got != want {
			return fmt.Errorf("it is at position %d of %d: %v", got, want, err)
		}
		return nil
	})
}

// awaitQuiet waits until what the logs store has not risen for quietFor.
func (w *workload) awaitQuiet(ctx context.Context) error {
	var stored uint64
	rose := w.now()
	return retry(ctx, func() error {
		list, err := w.gateways[0].ListQuotas(ctx, &api.ListQuotasRequest{})
		if err != nil {
			return err
		}
		for _, quota := range list.Quotas {
			if quota.UsedStoredBytes > stored {
				rose = w.now()
			}
			if stored = quota.UsedStoredBytes; w.now()-rose > quietFor {
				return nil
			}
		}
		return fmt.Errorf("they store %d bytes, which last rose %v ago", stored, w.now()-rose)
	})
}

// A problem is one that a status reports, without the words, which change with time.
type problem struct{ code, subject string }

func problemsOf(status *api.StatusResponse) (problems []problem) {
	for _, f := range status.GetFindings() {
		if f.Severity == "warning" {
			continue
		}
		if len(f.Subjects) == 0 {
			problems = append(problems, problem{code: f.Code})
		}
		for _, subject := range f.Subjects {
			problems = append(problems, problem{f.Code, subject})
		}
	}
	return problems
}

// leftByFaults returns what any node finds wrong, except for a full table.
func (w *workload) leftByFaults() (left []problem) {
	for _, status := range w.status(statusTime) {
		left = append(left, problemsOf(status)...)
	}
	full := string(finding.TableFull.With(w.churn.name).Code)
	return slices.DeleteFunc(left, func(p problem) bool { return p.code == full })
}

// awaitHealth waits until no node reports a problem but the given ones.
func (w *workload) awaitHealth(ctx context.Context, excused []problem) error {
	return retry(ctx, func() error {
		all := w.status(statusTime)
		for _, g := range w.gateways {
			status := all[g.name]
			if status == nil {
				return fmt.Errorf("%s gives no status", g.name)
			}
			if slices.ContainsFunc(problemsOf(status), func(p problem) bool { return !slices.Contains(excused, p) }) {
				return fmt.Errorf("%s reports %q", g.name, status.Problems)
			}
		}
		return nil
	})
}
