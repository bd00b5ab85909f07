package engine

import (
	"cmp"
	"errors"
	"regexp"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// Any reset of the fence may stop a log or let it go on. [Log.PrepareReset] comes before the reset
// is appended, and [Log.RecordReset] after it. See [chain.Stop].

// PrepareReset reports whether the cluster's version has bare resets and records of stops. It
// refuses an heir that could not be recorded, since neither log would then take appends.
func (l Log) PrepareReset(t *loop.Task, heir *chain.Heir) (records bool, _ error) {
	if err := l.engine.Store.Sync(t); err != nil {
		return false, err
	}
	records = l.engine.Store.ClusterVersion() >= version.V5
	if heir == nil {
		return records, nil
	} else if !records {
		return false, api.Errorf(api.Error_INVALID, "to name an heir takes cluster version 5: upgrade every node there, and run 'switchyard upgrade confirm'")
	} else if err := cmp.Or(metastore.CheckName("cluster", heir.Cluster), metastore.CheckName("log", heir.Log)); err != nil {
		return false, err
	}
	before := l.Chain().Stop
	return true, l.log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
		if err := cmp.Or(c.Unsettled(), c.Stop.Admits(*heir)); err != nil || c.Stop != before {
			return nil, err
		}
		return c.SetStop(before), nil // This only shows that the store takes the write.
	})
}

// A Reset is a request to end a generation of the fence.
type Reset struct {
	Generation uint64
	// Resumes is set unless the next generation is to be stopped. Only a stop may have an Heir.
	Resumes bool
	Heir    chain.Heir
}

var errStopMoved = errors.New("the record of the stop has changed since the tail check")

// RecordReset brings the record of the stop up to the log, and waits until a restore would keep it.
// It returns the log's generation, and whether the log is stopped there for the reset's heir.
func (l Log) RecordReset(t *loop.Task, r Reset) (generation uint64, hasHeir bool, _ error) {
	for {
		if err := l.engine.Store.Sync(t); err != nil {
			return 0, false, err
		}
		before := l.Chain().Stop
		tail, err := l.engine.Gateway.Tail(t, l.log)
		if err != nil {
			return 0, false, err
		}
		after, stopped := before, tail.Fence == api.StopFence
		// A late copy of the request must not give its heir a stop that another has made since.
		hasHeir = stopped && r.Heir != (chain.Heir{}) && tail.Generation == r.Generation+1
		if stopped {
			after.Generation = tail.Generation
		} else if r.Resumes || tail.Generation > before.Generation {
			after.Generation, after.Heir = 0, chain.Heir{}
		}
		if hasHeir {
			if err := before.Admits(r.Heir); err != nil {
				return 0, false, err
			}
			after.Heir = cmp.Or(before.Heir, r.Heir)
		}
		err = l.log.Update(t, func(c *chain.Chain) (*chain.Change, error) {
			if c.Stop != before {
				return nil, errStopMoved // This very write may have moved it, which the next round finds.
			} else if after == before {
				return nil, nil
			}
			return c.SetStop(after), c.Unsettled()
		})
		if errors.Is(err, errStopMoved) {
			continue
		} else if err == nil && after != (chain.Stop{}) {
			err = l.engine.Recorder.Record(t)
		}
		return tail.Generation, hasHeir, err
	}
}

// mendAfter leaves the record to the caller of the reset first.
const mendAfter = time.Second

// mendStop has the sequencer's node finish a reset whose caller or gateway has gone away before the
// record was written. It also records a stop from before cluster version 5.
func (e *Engine) mendStop(log *virtuallog.Log) {
	differs := func() bool {
		own := e.Sequencers.Sequencer(log)
		return own != nil && !log.Deleted && own.StopDiffers() && e.Store.ClusterVersion() >= version.V5
	}
	if !differs() || e.mending[log] {
		return
	}
	e.mending[log] = true
	e.Go(func(t *loop.Task) {
		defer delete(e.mending, log)
		for t.Sleep(mendAfter); differs(); t.Sleep(mendAfter) {
			_, _, _ = Log{e, log}.RecordReset(t, Reset{}) // If it fails, the two still differ.
		}
	})
}

// heirCursor matches the cursors by which a promotion records the heir below cluster version 5.
var heirCursor = regexp.MustCompile(`^(promoting|promoted-at-\d+)-[0-9a-f]{16}`)

// refuseHeirCursor stops a command that knows only those cursors, and would overlook an heir.
func (e *Engine) refuseHeirCursor(t *loop.Task, name string) error {
	if !heirCursor.MatchString(name) {
		return nil
	} else if err := e.Store.Sync(t); err != nil || e.Store.ClusterVersion() < version.V5 {
		return err
	}
	return api.Errorf(api.Error_INVALID, "from cluster version 5 on, a log records its heir itself: use this release's 'switchyard log promote'")
}
