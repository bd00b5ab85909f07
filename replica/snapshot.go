package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// ErrUnconfirmed means that no snapshot was written, because the other replicas
// have not confirmed this one's state.
var ErrUnconfirmed = errors.New("the state is not confirmed")

var errNotMyTurn = errors.New("another replica is taking the snapshot")

// confirmTimeout is how long a replica holds on to an image for want of reports,
// beyond the ReportInterval that it may have to wait in any case.
const confirmTimeout = 10 * time.Second

const snapshotFormat = 5

// A snapshot is a header, the list of its files in JSON, and then the state machine's
// bytes, all in frames.
type header struct {
	Format uint64
	// Cluster is a hash of the ID of the cluster whose log it is of. See [holdings].
	Cluster uint64
	Point   point
	Digest  Digest
	// ListBytes is the length of the list.
	ListBytes uint64
}

// A capture is a snapshot that has not been written.
type capture struct {
	header
	image Image
	err   error
}

// capture needs the lock held for writing.
func (r *Replica[R]) capture() capture {
	image, err := r.machine.Snapshot()
	return capture{header{Format: snapshotFormat, Cluster: r.cluster, Point: r.point, Digest: r.digest}, image, err}
}

// An attempt is filled in when the replica comes to its own claim, and that has won.
type attempt struct {
	capture
	check *check
}

// Snapshot captures the state now, waits until another replica has confirmed it,
// writes it out and moves the cursor. It returns the first position that the snapshot
// does not cover. Commands go on meanwhile.
func (r *Replica[R]) Snapshot(ctx context.Context) (position uint64, err error) {
	if r.config.Snapshots == nil {
		return 0, errors.New("the replica has no store for snapshots")
	}
	for {
		if position, err := r.snapshot(ctx, func() bool { return true }); !errors.Is(err, errNotMyTurn) {
			return position, err
		}
	}
}

// snapshot claims one turn, if a snapshot is still wanted once the replica has caught up.
func (r *Replica[R]) snapshot(ctx context.Context, wanted func() bool) (position uint64, err error) {
	select {
	case r.snapshotting <- struct{}{}:
		defer func() { <-r.snapshotting }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if err := r.Sync(ctx); err != nil {
		return 0, err
	}
	trust := r.Trust()
	a, err := r.claim(ctx, wanted)
	defer a.image.release()
	if err != nil {
		return 0, err
	}
	// Two wrong replicas may agree before two right ones have spoken, so it takes a
	// majority of the most replicas that have reported lately. If some of those have
	// gone, they get a ReportInterval, and then those that did report decide. That holds
	// for a SingleReplica too, whose operator may have added others and forgotten the setting.
	err = r.awaitReports(ctx, trust, func(waited bool) bool {
		c := a.check
		return c.reported && (c.For > 1 || r.config.SingleReplica) && (waited || 2*c.For > r.Checks.turnout())
	})
	if err != nil {
		return 0, err
	}
	// A report that lands during a long write can still stop the snapshot, or the trim.
	stillSound := func() error { return r.awaitReports(ctx, trust, func(bool) bool { return true }) }
	before := r.saved.Swap(a.Point.Position)
	if err := r.write(ctx, a.capture, stillSound); err != nil {
		r.saved.Store(before)
		return 0, err
	}
	r.ownTurn.Store(a.Point.Position)
	if err := stillSound(); err != nil {
		return 0, err
	}
	return a.Point.Position, r.release(ctx)
}

func (r *Replica[R]) claim(ctx context.Context, wanted func() bool) (*attempt, error) {
	a := new(attempt)
	r.mu.Lock()
	proceed, message := wanted(), claim{r.config.Cursor, r.proposals.proposer, r.Position}
	r.attempt = a
	r.mu.Unlock()
	var err error
	if proceed {
		err = r.announce(ctx, kindClaim, message)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.attempt = nil; err == nil && a.check == nil {
		err = errNotMyTurn
	}
	return a, cmp.Or(err, a.err)
}

// mayWrite says why the replica must not write a snapshot or trim, if it has had
// any doubt since it took the trust. The lock is held.
func (r *Replica[R]) mayWrite(trust context.Context) error {
	if err := context.Cause(trust); err != nil {
		return err
	}
	if tie := r.Checks.dispute(); tie != nil {
		return fmt.Errorf("%w: as many replicas contradict it as agree, at position %d; start another replica to break the tie", ErrUnconfirmed, tie.Position)
	}
	return nil
}

// awaitReports waits until the replica may write and the reports are enough, and
// fails if it may not. A tie is no failure while the reports to break it may yet come.
func (r *Replica[R]) awaitReports(ctx, trust context.Context, enough func(waited bool) bool) error {
	interval := r.config.ReportInterval
	if r.config.SingleReplica { // It may be set to check seldom, having nobody to compare with.
		interval = min(interval, DefaultReportInterval)
	}
	patience, timeout := time.NewTimer(interval), (<-chan time.Time)(nil)
	defer patience.Stop()
	for waited := false; ; {
		r.mu.RLock()
		err, tie, next := r.mayWrite(trust), r.Checks.dispute(), r.Position+1
		undecided := trust.Err() == nil && tie != nil && !waited && tie.For+tie.Against < r.Checks.turnout()
		confirmed := enough(waited)
		r.mu.RUnlock()
		if !undecided && (err != nil || confirmed) {
			return err
		}
		select {
		case <-r.progress.reached(next):
		case <-trust.Done():
		case <-patience.C:
			waited, timeout = true, time.After(confirmTimeout)
		case <-timeout:
			return fmt.Errorf("%w: no other replica has reported its checksum; start another, or set this one to be the single replica", ErrUnconfirmed)
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrUnconfirmed, ctx.Err())
		case <-r.ctx.Done():
			return r.Err()
		}
	}
}

// write puts a capture in the store, unless veto fails just before its last byte.
func (r *Replica[R]) write(ctx context.Context, c capture, veto func() error) error {
	if c.err != nil {
		return c.err
	}
	if held, err := r.ownSnapshots(ctx); err != nil {
		return err
	} else if slices.Contains(held.foreign, c.Point.Position) {
		return fmt.Errorf("another cluster has a snapshot at position %d in the same store", c.Point.Position)
	}
	began := time.Now()
	u, err := r.upload(ctx, c.image.Dir, c.Point.Position)
	if err != nil {
		return fmt.Errorf("write a snapshot's files: %w", err)
	}
	from, to := io.Pipe()
	frames, written := newFrameWriter(to), make(chan struct{})
	go func() {
		defer close(written)
		err := c.writeTo(frames, u.files)
		if err == nil {
			err = cmp.Or(veto(), r.stillWhole(ctx, u))
		}
		if err == nil {
			err = frames.Close()
		}
		to.CloseWithError(err)
	}()
	err = r.config.Snapshots.Put(ctx, fmt.Sprintf(snapshotName, c.Point.Position), from)
	from.Close()
	<-written
	if err != nil {
		return fmt.Errorf("write a snapshot: %w", err)
	}
	size := frames.written
	for _, f := range u.files {
		for _, p := range f.Pieces {
			size += p.Size
		}
	}
	r.tell(kindSaved, saved{c.Point.Position, size})
	r.config.Logger.Info("wrote a snapshot", "position", c.Point.Position, "bytes", size, "took", time.Since(began))
	return nil
}

func (c capture) writeTo(w io.Writer, files []file) error {
	list, _ := json.Marshal(files)
	c.ListBytes = uint64(len(list))
	if err := binary.Write(w, binary.LittleEndian, c.header); err != nil {
		return err
	}
	if _, err := w.Write(list); err != nil || c.image.Write == nil {
		return err
	}
	return c.image.Write(w)
}
