package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
)

// AppliedBy names the replicas that have reported a state beyond a position. They
// could apply the entry there, and their clients may have seen its effect. The
// remedy for the others is then a repair or an upgrade, rather than [Skip].
// A replica that died may have applied more than it reported: see [MayBeAnswered].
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

// AwaitsReplay reports whether the operator has let the replicas judge the entry at a position again, and none has got past
// that correction yet. They may then fail on the entry, although [AppliedBy] names them, since their state is another.
func AwaitsReplay(ctx context.Context, log *client.Log, position uint64) (bool, error) {
	s := lookahead{next: position}
	err := s.extend(ctx, log, nil)
	accepted := s.plan().from(s.reported).without(s.plan().from(s.settled()))
	return err == nil && accepted.firstOmitted() < position, err
}

// Skip records in a database's log that every replica is to leave out the entries
// in [from, to), and returns the position of that record. Replicas that have stopped
// with an [EntryError] get past them when they next start. Any that has applied
// them goes back to an older snapshot, and replays the log without them.
//
// If a replica has applied them and the log is no longer whole, Skip must be given the replicas' stores, or it fails
// with [ErrStoreNeeded]. It then refuses the skip unless it can read such a snapshot back from each.
func Skip(ctx context.Context, log *client.Log, from, to uint64, stores ...blob.Store) (position uint64, err error) {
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
		skip := correction{Omit: []span{{from, to}}, MadeAt: bounds.Tail, Dated: true, AsksFirst: true}
		if err := (fallback{log.Only(bounds.LogId), bounds, skip}).secure(ctx, stores); err != nil {
			return 0, err
		}
		position, err := log.Only(bounds.LogId).Append(ctx, encodeMessage(kindCorrection, skip))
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
