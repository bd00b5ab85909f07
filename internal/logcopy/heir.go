package logcopy

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/cluster/version"
	"github.com/switchyard-log/switchyard/internal/meta/chain"
)

// A stopped source may have several standbys, and only its heir may take its place. The source
// records the heir together with the stop.
//
// A cluster below version 5 has no such record. There the heir sets a cursor on the source, whose
// name has the tail and the heir, and which is so far ahead that it holds no trim back. Such a
// cursor still counts after the upgrade.
const heirCursors = "promoted-at-"

// ErrSucceeded means that another standby has taken the source's place, or is about to.
var ErrSucceeded = errors.New("another standby has been chosen to take its place")

// A claim is one standby's attempt to become its source's heir.
type claim struct {
	source *Log
	heir   *api.Heir
	// restored is set if the standby's cluster has been restored, so that another may have its log's ID.
	restored bool
	byCursor bool
}

// newClaim fails if the source cannot be stopped, or has another heir. That comes before any
// copying, whose failure would hide it.
func newClaim(ctx context.Context, source *Log, standby string, b *api.TailResponse) (*claim, error) {
	v, err := source.clusterVersion(ctx)
	if err != nil {
		return nil, source.explain(err)
	} else if v < version.V4 {
		return nil, refusal("%s: to stop a log takes cluster version 4: upgrade every node there, and run 'switchyard upgrade confirm'", source)
	}
	c := &claim{source, &api.Heir{ClusterId: b.ClusterId, Log: standby, LogId: b.LogId}, len(b.AncestorIds) > 0, v < version.V5}
	if err := c.refuseRival(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, source.timeout)
	defer cancel()
	outline, err := source.log.Outline(ctx)
	if err != nil {
		return nil, source.explain(err)
	} else if err := (chain.Stop{Heir: chain.HeirOf(outline.Stop.GetHeir())}).Admits(chain.HeirOf(c.heir)); err != nil {
		return nil, c.lostToRecord(err)
	}
	return c, nil
}

// try fails if the caller is no admin of the source, or if a source that still runs has no room for
// the cursor. To find that out after the stop would leave neither log taking appends.
func (c *claim) try(ctx context.Context) error {
	b, err := c.source.bounds(ctx)
	if err != nil {
		return err
	}
	trial := fmt.Sprintf("promoting-%016x", c.heir.LogId)
	if c.byCursor && b.Fence != api.StopFence {
		if err := c.source.hold(ctx, trial, math.MaxInt64); err != nil {
			return fmt.Errorf("a promotion sets a cursor on its source: %w", err)
		}
	}
	return c.source.release(ctx, trial)
}

// stop stops the source, and returns its tail.
func (c *claim) stop(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, c.source.timeout)
	defer cancel()
	heir := c.heir
	if c.byCursor {
		heir = nil
	}
	tail, err := c.source.log.StopFor(ctx, heir)
	if errors.Is(err, client.ErrSuperseded) {
		return 0, c.lostToRecord(err)
	}
	return tail, c.source.explain(err)
}

// confirm comes last before the promotion. Of two that set their cursors at once, at least one finds the other.
func (c *claim) confirm(ctx context.Context, tail uint64) error {
	if err := c.refuseRival(ctx); err != nil || !c.byCursor {
		return err
	} else if err := c.source.hold(ctx, fmt.Sprintf("%s%d-%016x-%s", heirCursors, tail, c.heir.LogId, c.heir.ClusterId), math.MaxInt64); err != nil {
		return err
	}
	return c.refuseRival(ctx)
}

// refuseRival fails if a cursor names another heir, unless the source has taken entries since. A
// tail that has only moved across a gap shows none.
func (c *claim) refuseRival(ctx context.Context) error {
	b, err := c.source.bounds(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.source.timeout)
	defer cancel()
	cursors, err := c.source.log.Cursors(ctx, heirCursors)
	for name := range cursors {
		var tail uint64
		var heir string
		if _, err := fmt.Sscanf(name, heirCursors+"%d-%s", &tail, &heir); err != nil || tail < b.Tail && b.LostTo < b.Tail {
			continue
		}
		// Release 94f429be named no cluster.
		if id := fmt.Sprintf("%016x", c.heir.LogId); heir != id+"-"+c.heir.ClusterId && (heir != id || c.restored) {
			return c.lost("the cursor "+name+" names it", "cursor delete "+c.source.Name+" "+name)
		}
	}
	return c.source.explain(err)
}

func (c *claim) lostToRecord(refusal error) error {
	return c.lost(api.AsError(refusal).Message, "log reset-fence "+c.source.Name+" --yes")
}

// lost is the error for a claim that has a rival, given the command that forgets the rival.
func (c *claim) lost(evidence, command string) error {
	return fmt.Errorf("%s: %w (%s), and this one lacks whatever that has taken since; if that one has never been promoted, delete it, "+
		"and run 'switchyard %s' at the source; if it is lost, add --source-lost", c.source, ErrSucceeded, evidence, command)
}
