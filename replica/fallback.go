package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
)

// ErrStoreNeeded means that [Skip] cannot tell whether the replicas could carry a skip out, unless it is given their stores.
var ErrStoreNeeded = errors.New("the replicas would have to go back to a snapshot, which must be read first")

// A fallback is the state that replicas go back to when a skip leaves out what they have applied: a snapshot,
// or the empty state if the log is whole. Every replica would stop at a skip that has none.
type fallback struct {
	log    *client.Log
	bounds *api.TailResponse
	skip   correction
}

// secure refuses a skip that has no fallback, and holds the log from the fallback on.
func (f fallback) secure(ctx context.Context, stores []blob.Store) error {
	from := f.skip.Omit[0].From
	applied, cursors, err := f.survey(ctx)
	if err != nil {
		return err
	}
	whole, err := f.logIsWhole(ctx)
	if err != nil {
		return err
	}
	for name, oldest := range cursors {
		if whole && oldest > 0 && applied {
			// A trim may be waiting for some reader's cursor to move. The replicas move theirs on again after two snapshots.
			if err := f.log.SetCursor(ctx, name, 0); err != nil {
				return fmt.Errorf("hold the log for the replicas to replay: %w", err)
			}
		} else if !whole && oldest > from {
			return fmt.Errorf("there is no snapshot from before position %d for the replicas to go back to: the oldest is at %d, says the cursor %q", from, oldest, name)
		}
	}
	if whole || !applied { // A skip of what nobody has applied takes no state or snapshot away.
		return nil
	}
	if len(stores) == 0 {
		return ErrStoreNeeded
	}
	for _, store := range stores {
		if err := f.findIn(ctx, snapshotStore{store, f.bounds.LogId, lineageOf(f.bounds)}); err != nil {
			return fmt.Errorf("there is no snapshot from before position %d for the replicas to go back to: %w", from, err)
		}
	}
	return nil
}

// survey reports whether any replica is known to have applied what is to be skipped. It also returns the stores'
// cursors, each of which stands at its store's oldest snapshot. The claims in the log tell of those with unusual names.
func (f fallback) survey(ctx context.Context) (applied bool, cursors map[string]uint64, err error) {
	from, claimed := f.skip.Omit[0].From, map[string]bool{}
	ahead := lookahead{next: from}
	err = ahead.extend(ctx, f.log, func(_ uint64, k kind, body []byte) {
		switch k {
		case kindReport:
			other, _ := parseMessage[report](body)
			applied = applied || other.Position > from
		case kindSaved:
			other, _ := parseMessage[saved](body)
			applied = applied || other.Position > from
		case kindClaim:
			other, _ := parseMessage[claim](body)
			applied, claimed[other.Cursor] = applied || other.MadeAt > from, true
		}
	})
	if err != nil {
		return false, nil, err
	}
	cursors, err = f.log.Cursors(ctx, "")
	for name := range cursors {
		if !api.GuardsSnapshots(name) && !claimed[name] {
			delete(cursors, name)
		}
	}
	return applied, cursors, err
}

func (f fallback) logIsWhole(ctx context.Context) (bool, error) {
	if f.bounds.TrimPoint > 0 || f.bounds.LostTo == 0 {
		return f.bounds.TrimPoint == 0, nil
	}
	return f.leadsOn(ctx, point{})
}

// leadsOn reports whether a replica could get from a state to the log's tail, with the skip and every other correction carried out.
func (f fallback) leadsOn(ctx context.Context, p point) (bool, error) {
	ahead := lookahead{next: p.Position, afterCorrection: p.AfterCorrection}
	if err := ahead.extend(ctx, f.log, nil); err != nil {
		return false, err
	}
	f.skip.Position = ahead.next
	ahead.corrections = append(ahead.corrections, f.skip)
	plan := ahead.plan()
	uncorrected := func(gap span) bool { return !plan.omits(gap.From) || !plan.omits(gap.To-1) }
	return plan.fits(p.Position) && !slices.ContainsFunc(ahead.gaps, uncorrected), nil
}

// findIn fails unless a store has an intact snapshot that leads on, and that no replica is about to delete.
func (f fallback) findIn(ctx context.Context, store snapshotStore) error {
	held, err := store.takeStock(ctx)
	if err != nil {
		return err
	} else if held.stranger != "" {
		return held.errStranger()
	}
	failure := held.failure
	for _, position := range held.usable() {
		if position < f.bounds.TrimPoint || position > f.skip.Omit[0].From {
			continue
		}
		err := f.try(ctx, store, position)
		if err == nil {
			return nil
		}
		failure = errors.Join(failure, err)
	}
	if failure == nil {
		return fmt.Errorf("the store has them at %v, and the log begins at %d", held.usable(), f.bounds.TrimPoint)
	}
	return failure
}

func (f fallback) try(ctx context.Context, store snapshotStore, position uint64) error {
	name := fmt.Sprintf(snapshotName, position)
	h, source, err := store.open(ctx, name)
	if err != nil {
		return fmt.Errorf("look at %s: %w", name, err)
	}
	source.body.Close()
	if leads, err := f.leadsOn(ctx, h.Point); err != nil {
		return err
	} else if !leads {
		return fmt.Errorf("an earlier skip or a loss has made %s useless", name)
	}
	if err := store.readBack(ctx, position); err != nil {
		return err
	}
	// That may have taken long, so this comes last.
	now, err := store.takeStock(ctx)
	if err == nil && position < now.oldestKept(now.own) {
		return fmt.Errorf("newer snapshots are taking the place of %s", name)
	}
	return err
}
