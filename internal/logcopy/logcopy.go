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
	// read gives emit the pieces from a place to the last end of an atomic batch that is not beyond a position.
	read(ctx context.Context, from Place, to uint64, emit func(*Piece) error) error
	// hold keeps the entries from a position on for the target with a key, until release.
	hold(ctx context.Context, key string, position uint64) error
	release(ctx context.Context, key string) error
	holds(ctx context.Context, key string) (bool, error)
}

// A Target is what a copier writes.
type Target interface {
	fmt.Stringer
	// key tells the target from all others, even before it exists.
	key(ctx context.Context) (string, error)
	// find says what the target is a copy of, and where it ends. The source is nil if the target does not exist.
	find(ctx context.Context) (*api.Source, Place, error)
	// create makes the target, unless another copier just has.
	create(ctx context.Context, of *api.Source) error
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
	// Timeout bounds each step but the copying itself.
	Timeout time.Duration
	// OnProgress is called a few times a second. OnWarning is told of each failure that the copier outlasts.
	OnProgress func(Progress)
	OnWarning  func(error)

	key      string      // of the cursor that the copier moves
	borrowed bool        // whether that cursor is a follower's, which a copier that does not follow must leave behind
	replaces string      // the key of a cursor that a single run may have left when it was killed, until this copier has removed that
	of       *api.Source // as the target has it
	end      uint64
	holding  bool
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
	err := c.copy(ctx)
	interrupted := ctx.Err() != nil
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.Timeout)
	defer cancel()
	promoted := errors.Is(err, client.ErrFenced) && c.of != nil
	switch {
	case promoted && c.Follow:
		c.progress.Promoted, c.progress.Tail, err = true, api.AsError(err).Value, nil
	case promoted && api.AsError(err).Value == c.end: // Another copier has finished the same fork.
		c.progress.Tail, err = c.end, nil
	case c.Follow && interrupted && c.of != nil:
		return c.progress, nil
	case c.borrowed || (c.Follow || c.of.GetFollows()) && (c.of != nil || interrupted) && !promoted && !errors.Is(err, client.ErrNoSuchLog):
		// The cursor stays for the next copier. A short run has not moved it yet.
		if err == nil {
			if failure := c.Source.hold(ctx, c.key, c.progress.Tail); failure != nil && !errors.Is(failure, client.ErrTrimmed) {
				c.OnWarning(failure)
			}
		}
		return c.progress, err
	case err == nil:
		err = c.Target.finish(ctx, c.progress.Tail, c.bounded())
	}
	// A target that was promoted while no copier ran has left a cursor behind too.
	if c.holding || errors.Is(err, client.ErrFenced) {
		if failure := c.Source.release(ctx, c.key); failure != nil {
			c.OnWarning(failure)
		}
	}
	return c.progress, err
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
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	_, now, err := c.Target.find(ctx)
	return c.of != nil && (err != nil || now.Position > c.progress.Tail) // The next attempt reports an error of the target's.
}

// prepare finds or makes the target, checks that it is a copy of the source, and holds what it lacks. It returns where the target ends.
func (c *Copier) prepare(ctx context.Context) (from Place, _ *api.SourceReport, _ error) {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	source, report, err := c.Source.look(ctx)
	if err == nil && c.of == nil {
		c.end, err = c.chooseEnd(ctx, source.Start, report.Tail)
		if err = cmp.Or(err, c.Source.reaches(c.end)); err == nil {
			err = c.chooseCursor(ctx)
		}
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
	if err := c.Source.hold(ctx, c.key, min(from.Position, report.Tail)); err == nil {
		c.holding = true
	} else if !errors.Is(err, client.ErrTrimmed) { // The read says so too, unless another copier has only moved the cursor on.
		return from, nil, err
	}
	if c.holding && c.replaces != "" {
		if err := c.Source.release(ctx, c.replaces); err != nil {
			c.OnWarning(err)
		}
		c.replaces = ""
	}
	// The target may be beyond the end. Another copier has then got further, or else the source has gone back, which the read finds out.
	c.of, c.end = of, max(c.end, from.Position)
	c.progress.Start, c.progress.Tail, c.progress.Standby = of.Start, from.Position, of.Follows
	return from, report, nil
}

// chooseCursor picks the cursor by which the copier holds its source.
//
// A log records whether it follows its source, but a backup may be brought up to date in either way, even at the same time.
// So a single run of a backup removes only a cursor of its own kind. If the backup has a follower's cursor, the run moves that one instead.
func (c *Copier) chooseCursor(ctx context.Context) (err error) {
	c.key, err = c.Target.key(ctx)
	if _, isBackup := c.Target.(*Backup); err != nil || !isBackup {
		return err
	}
	single := "once " + c.key
	if !c.Follow {
		if c.borrowed, err = c.Source.holds(ctx, c.key); !c.borrowed {
			c.key = single
			return err
		}
	}
	c.replaces = single
	return nil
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

// create makes the target, which begins at the source's trim point. It holds that first, since retention may be moving it.
func (c *Copier) create(ctx context.Context, source *api.Source) error {
	if c.of != nil {
		return api.Errorf(api.Error_NO_SUCH_LOG, "%s has been deleted", c.Target)
	}
	err := c.Source.hold(ctx, c.key, source.Start)
	for errors.Is(err, client.ErrTrimmed) && source.Start < api.AsError(err).Value && (!c.bounded() || api.AsError(err).Value <= c.end) {
		source.Start = api.AsError(err).Value
		err = c.Source.hold(ctx, c.key, source.Start)
	}
	if err != nil {
		return err
	}
	c.holding, source.Follows = true, c.Follow
	return c.Target.create(ctx, source)
}

// refusal is an error that no retry would mend.
func refusal(format string, args ...any) error { return api.Errorf(api.Error_INVALID, format, args...) }
