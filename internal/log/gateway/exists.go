package gateway

import (
	"time"

	"github.com/switchyard-log/switchyard/internal/log/sequencer"
	"github.com/switchyard-log/switchyard/internal/log/virtuallog"
	"github.com/switchyard-log/switchyard/loop"
)

const (
	// tailCheckGrace outlasts a swap, so that readers do not then all turn to the store.
	tailCheckGrace = 100 * time.Millisecond
	// storeGrace is how long the store has to answer, before a read that names its log asks the nodes.
	storeGrace = 300 * time.Millisecond
	// Thousands of reads of single entries may begin each second, and a tail check costs six messages, of which
	// four are the sequencer's. So while one existence check is out, the next gathers reads for this long.
	checkGathering = 3 * time.Millisecond
)

// existenceChecks are one log's. A read shares only one that begins after the read did.
type existenceChecks struct {
	gathering *existenceCheck
	out       int
}

type existenceCheck struct {
	done  bool
	err   error
	ended loop.Signal
}

// verifyExists fails if the log was deleted before now, which this node may not have heard.
//
// The nodes' word will do only for a read that names the log by its ID. One of them may have restarted on an older
// copy of its disk, and a read by name would then get the entries of another log than the one which has that name now.
func (g *Gateway) verifyExists(t *loop.Task, log *virtuallog.Log, byID bool) error {
	all := &g.logState(log).existenceChecks
	if byID {
		all = &g.logState(log).existenceChecksByID
	}
	c := all.gathering
	if c == nil {
		c = new(existenceCheck)
		all.gathering = c
		g.endpoint.Go(func(t *loop.Task) {
			if all.out > 0 {
				t.Sleep(checkGathering)
			}
			all.gathering = nil
			all.out++
			c.err, c.done = g.checkExists(t, log, byID), true
			all.out--
			c.ended.Broadcast()
		})
	}
	for !c.done {
		c.ended.Wait(t)
	}
	return c.err
}

// checkExists is one existence check. A deletion seals first, so a tail check shows that there
// was none. So does the store, and history stays readable while either answers.
func (g *Gateway) checkExists(t *loop.Task, log *virtuallog.Log, byID bool) error {
	checking := loop.Spawn(t, func(t *loop.Task) (*sequencer.Tail, error) { return g.Tail(t, log) })
	defer checking.Cancel()
	if checking.DoneWithin(t, tailCheckGrace) {
		if _, err := checking.Wait(t); err == nil {
			return nil
		}
	}
	asking := loop.Spawn(t, func(t *loop.Task) (*sequencer.Tail, error) { return nil, log.Refresh(t) })
	defer asking.Cancel()
	ways := []*loop.Future[*sequencer.Tail]{checking, asking}
	if byID && g.CheckUndeleted != nil {
		polling := loop.Spawn(t, func(t *loop.Task) (*sequencer.Tail, error) {
			t.Sleep(storeGrace)
			return nil, g.CheckUndeleted(t, log.Chain)
		})
		defer polling.Cancel()
		ways = append(ways, polling)
	}
	_, err := loop.First(t, ways...)
	if log.Deleted {
		return log.Gone()
	}
	return err
}
