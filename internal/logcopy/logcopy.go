// Package logcopy copies a log with its positions, times, fences and atomic batches. A fork, a standby,
// a backup and a restore are all one [Copier], whose [Source] and [Target] are each a [Log] or a [Backup].
//
// A copier keeps no state. It asks the target where it ends, reads the source from there, and passes on pieces that end with
// whole atomic batches. A target takes a piece only where that continues what it has. So a copier may be killed at any time, and several may run at once.
package logcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A Piece is some runs of entries, a gap, or a report on the source.
type Piece = api.ImportRequest

// A Place is a position in one history of the source. Segment is the ID of the segment with the entry before it, or zero if there is none.
type Place struct{ Position, Segment uint64 }

// endless is the end of a copy that follows its source.
const endless = math.MaxUint64

// A Source is what a copier reads.
type Source interface {
	// look says which log the source holds, from which position, and how far.
	look(ctx context.Context) (*api.Source, *api.SourceReport, error)
	// seek returns the position of the first entry of a time or later, or endless if there is none.
	seek(ctx context.Context, t time.Time) (uint64, error)
	// reaches fails if the source is known to lack something before a position that it should have.
	reaches(end uint64) error
	// forks is a [placeCheck].
	forks(ctx context.Context, at Place) (bool, error)
	// read gives emit the pieces from a place to the last end of an atomic batch that is not beyond a position.
	read(ctx context.Context, from Place, to uint64, emit func(*Piece) error) error
	// cursors returns the positions of the cursors that the caller's copiers have set, and the prefix of their names.
	cursors(ctx context.Context) (prefix string, _ map[string]uint64, _ error)
	// hold keeps the entries from a position on with a cursor, until release.
	hold(ctx context.Context, cursor string, position uint64) error
	release(ctx context.Context, cursor string) error
}

// A Target is what a copier writes.
type Target interface {
	fmt.Stringer
	// address says where the target is, even before it exists. Other copies may have the same.
	address(ctx context.Context) (string, error)
	// find says what the target is a copy of, and where it ends. The source is nil if the target does not exist.
	find(ctx context.Context) (*api.Source, Place, error)
	// create makes the target, unless another copier just has.
	create(ctx context.Context, of *api.Source) error
	// identify returns the identity of the target that has been found.
	identify(ctx context.Context) (identity, error)
	// checkHistory fails if that target, which was found to have a given end, is not of the source's history.
	checkHistory(ctx context.Context, end Place, check placeCheck) error
	// confirm fails unless that target, as it is now, has every position from its start to before an end, and nothing of another history.
	confirm(ctx context.Context, end uint64, check placeCheck) (identity, error)
	// write stores pieces until the channel is closed, and calls stored for each in turn once that is durable.
	write(ctx context.Context, pieces <-chan *Piece, stored func(*Piece)) error
	// finish ends a fork or a restore that has reached a position. If that is exact, the target must not be longer.
	finish(ctx context.Context, end uint64, exact bool) error
}

// A Copier brings a target up to its source.
type Copier struct {
	Source Source
	Target Target
	// Before and Until, if set, leave out the entries from a position or a time on.
	Before *uint64
	Until  *time.Time
	// Follow goes on at the tail, through any outage, until the context ends or the target is promoted. It takes no bounds.
	Follow bool
	// Timeout bounds each call to a cluster but the copying itself. A call to a backup's store may take any time while it makes progress.
	Timeout time.Duration
	// OnProgress is called a few times a second. OnWarning is told of each failure that the copier outlasts.
	OnProgress func(Progress)
	OnWarning  func(error)

	cursor   hold
	history  *history
	of       *api.Source // as the target has it
	end      uint64
	progress Progress
}

// Progress is how far a copy has got.
type Progress struct {
	// The target has the source's positions from Start to before Tail, and the copier knows of more up to Goal.
	Start, Tail, Goal uint64
	// Entries and Bytes count what this copier has passed on.
	Entries, Bytes uint64
	// Standby is set if the target was made to follow its source, and Promoted if it was promoted while this copier followed.
	Standby, Promoted bool
}

// Run copies until the target is complete. If the context ends first, Run stores what it has read, and fails unless it follows.
func (c *Copier) Run(ctx context.Context) (Progress, error) {
	for _, side := range []any{c.Source, c.Target} {
		if log, ok := side.(*Log); ok {
			log.timeout = c.Timeout
		}
	}
	_, isBackup := c.Target.(*Backup)
	c.cursor = hold{source: c.Source, warn: c.OnWarning, isBackup: isBackup}
	err := c.copy(ctx)
	interrupted := ctx.Err() != nil
	ctx = context.WithoutCancel(ctx)
	fenced := errors.Is(err, client.ErrFenced)
	switch promoted := fenced && c.of != nil; {
	case promoted && c.Follow:
		c.progress.Promoted, c.progress.Tail, err = true, api.AsError(err).Value, nil
	case promoted && api.AsError(err).Value == c.end: // Another copier has finished the same fork.
		c.progress.Tail, err = c.end, nil
	case fenced:
	case c.Follow && interrupted && c.of != nil:
		_, err = c.Target.confirm(blob.WithPatience(ctx, c.Timeout), c.progress.Tail, c.history.forks)
		return c.progress, err
	case c.Follow && interrupted: // The target may just have been made, so its reservation stays.
		return c.progress, err
	case c.cursor.lasting && err == nil: // The cursor stays for the next copier. A short run has not moved it yet.
		if failure := c.cursor.move(ctx, c.progress.Tail); failure != nil && !errors.Is(failure, client.ErrTrimmed) {
			c.OnWarning(failure)
		}
	case err == nil:
		err = c.Target.finish(ctx, c.progress.Tail, c.bounded())
	}
	done := c.cursor.passing
	if fenced && c.of != nil || err != nil && !api.AsError(err).Retryable() && c.targetIsDeleted(ctx) {
		done = append(done, c.cursor.name)
	} else if fenced { // A target that was promoted while no copier ran has left a cursor behind.
		c.cursor.identity, _ = c.Target.identify(ctx) // Only a log is ever promoted, and that knows its ID.
		left, _ := c.cursor.own(endless)
		done = append(done, left...)
	}
	c.cursor.release(ctx, done...)
	return c.progress, err
}

// targetIsDeleted reports whether the cluster in which the copier found its target says that this log is gone.
// Another cluster at the same endpoints may yet be replaced by a restore, and a backup's volume may be mounted again.
func (c *Copier) targetIsDeleted(ctx context.Context) bool {
	log, isLog := c.Target.(*Log)
	if !isLog || c.of == nil || !log.isGone(ctx) {
		return false
	}
	address, err := log.address(ctx)
	return err == nil && address == c.cursor.address
}

func (c *Copier) bounded() bool { return c.Before != nil || c.Until != nil }

// copy begins again from the target's end whenever another copier has moved that, or a follower has met an outage.
func (c *Copier) copy(ctx context.Context) error {
	for {
		from, report, err := c.prepare(ctx)
		if err == nil {
			err = c.transfer(ctx, from, report)
		}
		switch {
		case err == nil || ctx.Err() != nil:
			return err
		case (errors.Is(err, client.ErrWrongTail) || errors.Is(err, client.ErrTrimmed)) && c.overtaken(ctx):
		case c.Follow && c.isOutage(err):
			c.OnWarning(err)
			sleep.For(ctx, time.Second)
		default:
			return err
		}
	}
}

// isOutage reports whether a failure may pass. Until the copy has begun, only a cluster's failure
// counts, since a blob store that has never worked is more likely misnamed than down.
func (c *Copier) isOutage(err error) bool {
	_, ofCluster := errors.AsType[*api.Error](err)
	return (ofCluster || c.of != nil) && api.AsError(err).Retryable()
}

// overtaken reports whether another copier has taken the target further than this one has. The source may have been trimmed behind it.
func (c *Copier) overtaken(ctx context.Context) bool {
	_, now, err := c.Target.find(ctx)
	return c.of != nil && (err != nil || now.Position > c.progress.Tail) // The next attempt reports an error of the target's.
}

// prepare finds or makes the target, checks that it is a copy of the source, and holds what it lacks. It returns where the target ends.
func (c *Copier) prepare(ctx context.Context) (from Place, _ *api.SourceReport, _ error) {
	ctx = blob.WithPatience(ctx, c.Timeout)
	began := time.Now()
	source, report, err := c.Source.look(ctx)
	if err == nil && c.of == nil {
		c.end, err = c.chooseEnd(ctx, source.Start, report.Tail)
		if err = cmp.Or(err, c.Source.reaches(c.end), c.checkUntil(report, began)); err == nil {
			c.cursor.address, err = c.Target.address(ctx)
		}
	}
	if err == nil {
		err = c.cursor.look(ctx) // It comes first, so no cursor of the target's is seen beyond the end that is found next.
	}
	if err != nil {
		return from, nil, err
	}
	of, from, err := c.Target.find(ctx)
	if err == nil && of == nil {
		if err = c.create(ctx, source); err == nil {
			of, from, err = c.Target.find(ctx)
		}
	}
	switch _, isLog := c.Target.(*Log); {
	case err != nil:
		return from, nil, err
	case of.GetLogId() != source.LogId:
		return from, nil, refusal("%s is a copy of another log, which was named %q; choose another target", c.Target, of.GetLog())
	case c.Follow && isLog && !of.Follows: // It would pass for a standby, until any copier without Follow promoted it unasked.
		return from, nil, refusal("%s was begun as a fork or a restore, and cannot become a standby; choose another target, or delete this one", c.Target)
	case c.bounded() && from.Position > c.end:
		return from, nil, refusal("%s already goes on to position %d, beyond %d; choose another target, or delete this one", c.Target, from.Position, c.end)
	}
	// The source may have been restored since the last pass. No cursor moves, and the target hears nothing, until its history has been checked.
	seen := &history{source: c.Source, ends: map[uint64]uint64{}}
	if err := c.Target.checkHistory(ctx, from, seen.forks); err != nil {
		return from, nil, err
	}
	c.history = seen
	if c.cursor.identity, err = c.Target.identify(ctx); err != nil {
		return from, nil, err
	} else if c.of == nil {
		c.cursor.warnOfNamesakes(from.Position)
	}
	c.cursor.lasting = c.cursor.lasting || c.Follow || of.Follows
	// If the position is trimmed, the read says so too, unless another copier has only moved the cursor on.
	// An interrupt waits for the claim, which would otherwise leave the target with two cursors, or with one that its copier knows nothing of.
	if err := c.cursor.claim(context.WithoutCancel(ctx), min(from.Position, report.Tail)); err != nil && !errors.Is(err, client.ErrTrimmed) {
		return from, nil, err
	}
	// The target may be beyond the end. Another copier has then got further, or else the source has gone back, which the read finds out.
	c.of, c.end = of, max(c.end, from.Position)
	c.progress.Start, c.progress.Tail, c.progress.Standby = of.Start, from.Position, of.Follows
	return from, report, nil
}

// chooseEnd returns the position before which the copy ends, given the source's bounds.
func (c *Copier) chooseEnd(ctx context.Context, start, tail uint64) (uint64, error) {
	end := *cmp.Or(c.Before, &tail)
	switch {
	case c.Follow:
		return endless, nil
	case end > tail:
		return 0, refusal("the source ends at position %d, so it cannot be copied up to %d", tail, end)
	case end < start:
		return 0, refusal("the source has nothing before position %d: it was trimmed to %d", end, start)
	case c.Until == nil:
		return end, nil
	}
	found, err := c.Source.seek(ctx, *c.Until)
	if err == nil && found <= start && start > 0 {
		err = refusal("the source has nothing from before %s: it was trimmed to position %d", c.Until.UTC().Format(time.RFC3339Nano), start)
	}
	return min(end, found), err
}

// checkUntil refuses a time that a backup or a standby may not have reached, since the copy would pass for the log as it was then.
// A log that takes appends is complete up to any look at it, and this one began at a given time.
func (c *Copier) checkUntil(report *api.SourceReport, began time.Time) error {
	if complete := report.CompleteUntil.AsTime(); c.Until == nil || c.end < report.Tail || !complete.Before(*c.Until) || !complete.Before(began) {
		return nil
	}
	return refusal("the source is itself a copy, and has no entry of %s or later, so it may lack earlier ones; bring it up to date, or leave out --until to take all that it has, up to position %d",
		c.Until.UTC().Format(time.RFC3339Nano), report.Tail)
}

// create makes the target, which begins at the source's trim point. It holds that first, since retention may be moving it.
func (c *Copier) create(ctx context.Context, source *api.Source) error {
	if c.of != nil {
		return api.Errorf(api.Error_NO_SUCH_LOG, "%s has been deleted", c.Target)
	}
	err := c.cursor.reserve(ctx, source.Start)
	for errors.Is(err, client.ErrTrimmed) && source.Start < api.AsError(err).Value && (!c.bounded() || api.AsError(err).Value <= c.end) {
		source.Start = api.AsError(err).Value
		err = c.cursor.reserve(ctx, source.Start)
	}
	if err != nil {
		return err
	}
	source.Follows = c.Follow
	return c.Target.create(ctx, source)
}

// refusal is an error that no retry would mend.
func refusal(format string, args ...any) error { return api.Errorf(api.Error_INVALID, format, args...) }
