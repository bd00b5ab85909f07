package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

func typeOf(machine any) string { return fmt.Sprintf("%T", machine) }

// ownerPatience is how long the search for a first report may take in a log that replicas use. They may not need its start, whose nodes may be down.
const ownerPatience = 2 * time.Second

// CheckOwner fails if a log is another program's, so that a mistyped name puts nothing into it. That is so if it has no gap, and either
// entries but none from a replica, or reports but none from a machine of that Go type. Where a report
// is from 0.2.0 and names no type, its [Digest.Version] decides. CheckOwner appends nothing.
func CheckOwner(ctx context.Context, log *client.Log, machine any, digestVersion uint64) error {
	for {
		foreign, err := isForeign(ctx, log, func(r report) bool {
			return r.Machine == typeOf(machine) || r.Machine == "" && r.Version == digestVersion
		})
		switch {
		case foreign:
			return fmt.Errorf("log %q holds another program's entries, and not this database's: check its name", log.Name())
		case errors.Is(err, client.ErrLost):
			return nil
		case !errors.Is(err, client.ErrTrimmed):
			return err
		}
	}
}

// isForeign reads up to the first report that is the database's own, so no stranger's can keep that from starting.
func isForeign(ctx context.Context, log *client.Log, own func(report) bool) (bool, error) {
	bounds, err := log.Bounds(ctx)
	if err != nil || bounds.LostTo > bounds.TrimPoint {
		return false, err
	}
	used, err := endsInUse(ctx, log, bounds)
	if err != nil {
		return false, err
	}
	reading, stop := context.WithCancel(ctx)
	defer stop()
	patience := time.AfterFunc(ownerPatience, stop)
	defer patience.Stop()
	if !used {
		patience.Stop()
	}
	var entries, reports bool
	for e, err := range log.Read(reading, client.From(bounds.TrimPoint), client.Borrow()) {
		if reading.Err() != nil {
			return false, ctx.Err()
		} else if err != nil {
			return false, err
		}
		k, body := parseEntry(e.Data)
		if entries, used = true, used || k != kindForeign; k != kindReport {
			continue
		}
		if r, ok := parseMessage[report](body); ok && own(r) {
			return false, nil
		} else if ok {
			reports = true
			patience.Stop()
		}
	}
	return reports || entries && !used, nil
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
