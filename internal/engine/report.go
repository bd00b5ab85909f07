package engine

import (
	"fmt"
	"slices"
	"time"

	"github.com/switchyard-log/switchyard/internal/cluster/finding"
	"github.com/switchyard-log/switchyard/internal/log/gateway"
	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/storage/batch"
	"github.com/switchyard-log/switchyard/internal/transport/rpc"
	"github.com/switchyard-log/switchyard/loop"
)

// A handover takes milliseconds. A log that has not served for stuckAfter has a problem.
// It is also how long a check of the store or of a loglet may take, and for how long its success counts.
const stuckAfter = time.Second

// A full deduplication table is a problem for this long after a refusal, which outlasts a client's backoff.
const tableFullFor = 5 * time.Second

var reportMethod = rpc.Method[reportRequest, nodeReport]{Name: "engine.report"}

// A reportRequest always has both fields set, which only an older node needs.
type reportRequest struct{ Brief, Coded bool }

// A nodeReport is what only one node can know, for another's [ClusterStatus].
type nodeReport struct {
	Findings  []finding.Finding `cbor:",omitempty"`
	Balancing []string          `cbor:",omitempty"`
	// NoStore is set if the metadata store does not answer it.
	NoStore     bool
	Unreachable []string
	// Logs are those that it sequences, or that its clients use.
	Logs []logReport
}

type logReport struct {
	Name, Node string
	// Tail is set by the sequencer.
	Tail *batch.Position
	// Fault says why the log does not serve here, if it does not.
	Fault string `cbor:",omitempty"`
	// SequencerFault is set if it is the sequencer that says so, and not a gateway.
	SequencerFault bool `cbor:",omitempty"`
	// TableFull is set by a sequencer that has lately refused appends for lack of room in the deduplication table.
	TableFull bool         `cbor:",omitempty"`
	Load      gateway.Load `cbor:",omitzero"`
}

func (e *Engine) serveReport(t *loop.Task, _ string, _ *reportRequest) (*nodeReport, error) {
	store := loop.Spawn(t, func(t *loop.Task) (struct{}, error) {
		if t.Since(e.storeAnswered) < stuckAfter {
			return struct{}{}, nil
		}
		return struct{}{}, e.checkStore(t, func(t *loop.Task) error {
			_, err := e.Store.Revision(t) // For a sync, etcd would read every chain.
			return err
		})
	})
	began := t.Now()
	own := &nodeReport{Logs: e.reportOnLogs(t), Balancing: e.Balancer.Doing()}
	add := func(found ...finding.Finding) { own.Findings = append(own.Findings, found...) }
	add(e.Repairer.DirWarnings(t)...)
	_, err := store.Wait(t)
	own.NoStore = err != nil
	for _, source := range e.passing {
		for len(source()) > 0 && t.Since(began) < stuckAfter {
			t.Sleep(stuckAfter / 20)
		}
		add(source()...)
	}
	if err := e.Store.Refusal(); err != nil {
		add(finding.StoreRefusing.With(err))
	}
	if !e.joined {
		add(finding.NodeJoining.With(e.Name))
	}
	add(slices.Concat(e.Controller.Problems(t), e.Gateway.Problems(), e.Repairer.Problems())...)
	for _, source := range e.sources {
		add(source()...)
	}
	for _, p := range e.Peers.All() {
		if p.Down && e.Since(p.Since) > stuckAfter {
			own.Unreachable = append(own.Unreachable, p.Name)
		}
	}
	return own, nil
}

func (e *Engine) checkStore(t *loop.Task, read func(*loop.Task) error) error {
	err := t.Within(stuckAfter, read)
	if err == nil {
		e.storeAnswered = t.Now()
	}
	return err
}

// reportOnLogs describes the logs that this node sequences, or that its clients use,
// but for the dormant ones that are well.
func (e *Engine) reportOnLogs(t *loop.Task) (reports []logReport) {
	var checks storageChecks
	report := func(log *virtuallog.Log) (passed bool) {
		l, own := e.reportOnLog(t, log), e.Sequencers.Sequencer(log)
		if passed = own == nil; own != nil && own.Err == nil && !l.SequencerFault {
			storage := checks.add(own, len(reports))
			passed = own.Dormant() && e.proxies.choose(storage, own) != own
		}
		if l.Tail != nil || l.Fault != "" || l.Load.Backlog > 0 || len(l.Load.Waits) > 0 {
			reports = append(reports, l)
		}
		return passed && log.Troubled() == 0
	}
	for _, log := range e.Gateway.Loaded() {
		e.reported.Add(log)
	}
	e.reported.Visit(t, e.proxies.premise(), report)
	_ = loop.Each(t, checks.all, func(t *loop.Task, _ int, check *storageCheck) error {
		e.checkStorage(t, check, reports)
		return nil
	})
	return append(reports, e.reportByProxy(t, &checks)...)
}

func (e *Engine) reportOnLog(t *loop.Task, log *virtuallog.Log) logReport {
	l := logReport{Name: log.Name(), Node: e.Name, Load: e.Gateway.LoadOf(log)}
	if own := e.Sequencers.Sequencer(log); own != nil {
		l.Tail = new(max(own.CommitPoint().Position, own.Segment.Start))
		l.Fault = e.sequencerFault(t, own, log.Opened)
		l.SequencerFault, l.TableFull = l.Fault != "", t.Since(own.TableFull) < tableFullFor
	}
	if l.Fault == "" && log.Troubled() > stuckAfter {
		l.Fault = fmt.Sprintf("its sequencer on %s does not serve node %s", log.Chain.Open().Sequencer, e.Name)
	}
	return l
}

// sequencerFault says why a sequencer on this node does not serve, if it does not.
func (e *Engine) sequencerFault(t *loop.Task, own *sequencer.Sequencer, opened time.Time) string {
	p := own.Segment.Placement
	switch {
	case own.Err != nil && t.Since(own.Stopped) > stuckAfter:
		return fmt.Sprintf("its sequencer on %s has stopped (%v)", e.Name, own.Err)
	case own.Err != nil:
		return ""
	case own.Started.IsZero() && t.Since(opened) > stuckAfter:
		return fmt.Sprintf("its sequencer on %s has not yet been able to start", e.Name)
	case own.Stalled() > stuckAfter:
		return fmt.Sprintf("its %s segment commits nothing", p.Protocol)
	}
	return ""
}
