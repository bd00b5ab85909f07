package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// CheckOwner fails if a log seems to be another program's, so that a mistyped name puts nothing into it. That is so if it has no gap, and
// entries but none from a replica, or if its last reports all have another [Digest.Version] than any that are given. It appends nothing.
func CheckOwner(ctx context.Context, log *client.Log, digestVersions ...uint64) error {
	for {
		bounds, err := log.Bounds(ctx)
		if err != nil {
			return err
		}
		if len(digestVersions) == 0 {
			if used, err := endsInUse(ctx, log, bounds); used || err != nil {
				return err
			}
		}
		var inUse, own, compared bool
		err = lookAtEnd(bounds.TrimPoint, bounds.Tail).extend(ctx, log, func(_ uint64, k kind, body []byte) {
			if inUse = inUse || k != kindForeign; k != kindReport {
				return
			}
			if r, ok := parseMessage[report](body); ok {
				own, compared = own || slices.Contains(digestVersions, r.Version), len(digestVersions) > 0
			}
		})
		foreign := compared && !own
		if err == nil && !inUse && bounds.LostTo <= bounds.TrimPoint {
			foreign, err = onlyForeign(ctx, log, bounds.TrimPoint)
		}
		if err == nil && foreign {
			return fmt.Errorf("log %q holds another program's entries, and not this database's: check its name", log.Name())
		} else if !errors.Is(err, client.ErrTrimmed) {
			return err
		}
	}
}

// endsInUse looks for a replica's entry among the last ones. It goes backwards, and so reads nothing from before the newest
// snapshot, which a replica does not need and whose nodes may be down. A gap or a trim gets the benefit of the doubt.
func endsInUse(ctx context.Context, log *client.Log, bounds *api.TailResponse) (bool, error) {
	for next := bounds.Tail; next > lookAtEnd(bounds.TrimPoint, bounds.Tail).next; next-- {
		for e, err := range log.Read(ctx, client.From(next-1), client.Limit(1)) {
			if k, _ := parseEntry(e.Data); k != kindForeign || overtaken(err) {
				return true, nil
			} else if err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// onlyForeign reads up to the first entry of a replica.
func onlyForeign(ctx context.Context, log *client.Log, from uint64) (foreign bool, _ error) {
	for e, err := range log.Read(ctx, client.From(from), client.Borrow()) {
		if k, _ := parseEntry(e.Data); err != nil || k != kindForeign {
			return false, err
		}
		foreign = true
	}
	return foreign, nil
}
