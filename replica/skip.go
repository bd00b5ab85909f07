package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/client"
)

// AppliedBy names the replicas that have reported a state beyond a position. They
// could apply the entry there, and their clients may have seen its effect. The
// remedy for the others is then a repair or an upgrade, rather than [Skip].
func AppliedBy(ctx context.Context, log *client.Log, position uint64) (names []string, err error) {
	s := lookahead{next: position}
	err = s.extend(ctx, log, func(_ uint64, k kind, body []byte) {
		if k != kindReport {
			return
		}
		if other, ok := parseMessage[report](body); ok && other.Position > position && !slices.Contains(names, other.Name) {
			names = append(names, other.Name)
		}
	})
	slices.Sort(names)
	return names, err
}

// Skip records in a database's log that every replica is to leave out the entries
// in [from, to), and returns the position of that record. Replicas that have stopped
// with an [EntryError] get past them when they next start. Any that has applied
// them goes back to an older snapshot, and replays the log without them.
func Skip(ctx context.Context, log *client.Log, from, to uint64) (position uint64, err error) {
	for {
		bounds, err := log.Bounds(ctx)
		switch {
		case err != nil:
			return 0, err
		case from >= to:
			return 0, errors.New("the range to skip is empty")
		case from < bounds.TrimPoint:
			return 0, fmt.Errorf("position %d is trimmed, so no replica could go back to before it", from)
		case to > bounds.Tail:
			return 0, fmt.Errorf("position %d is not written yet: the tail is %d", to-1, bounds.Tail)
		}
		if bounds.TrimPoint > 0 { // Otherwise a replica can replay the whole log.
			if err := checkSnapshotBefore(ctx, log, from); err != nil {
				return 0, err
			}
		}
		position, err := log.Only(bounds.LogId).Append(ctx, encodeMessage(kindCorrection, correction{Omit: []span{{from, to}}, MadeAt: bounds.Tail, Dated: true}))
		if err != nil {
			return 0, err
		}
		s := lookahead{next: bounds.Tail}
		if err := s.extend(ctx, log, nil); err != nil {
			return 0, fmt.Errorf("the skip is at position %d, but another may have made it void: %w", position, err)
		}
		if plan(s.corrections).has(correction{Position: position}) {
			return position, nil
		}
	}
}

// checkSnapshotBefore goes by the stores' cursors, each of which stands at its oldest snapshot. Another reader's may hold the trim point further back.
func checkSnapshotBefore(ctx context.Context, log *client.Log, position uint64) error {
	cursors, err := log.Cursors(ctx, api.SnapshotsCursor)
	for name, oldest := range cursors {
		if api.GuardsSnapshots(name) && oldest > position {
			return fmt.Errorf("there is no snapshot from before position %d for the replicas to go back to: the oldest is at %d, says the cursor %q", position, oldest, name)
		}
	}
	return err
}
