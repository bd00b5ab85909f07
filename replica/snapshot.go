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
	"sync"
	"time"

	"github.com/switchyard-log/switchyard/client"
)

var errNotMyTurn = errors.New("another replica is taking the snapshot")

const snapshotFormat = 5

// A snapshot is a header, the list of its files in JSON, and then the state machine's
// bytes, all in frames.
type header struct {
	Format uint64
	// Cluster is a hash of the ID of the cluster whose log it is of. See [lineage].
	Cluster uint64
	Point   point
	Digest  Digest
	// ListBytes is the length of the list.
	ListBytes uint64
}

// A capture is a snapshot that has not been written.
type capture struct {
	header
	image    Image
	versions versions
	err      error
}

// capture needs the lock held for writing.
//
// From here until the image is released, nothing that the snapshot does may wait for that
// lock or for the replica to apply more. Apply may itself be waiting for the release: bbolt,
// for one, cannot grow its file while a read transaction is open.
func (r *Replica[R]) capture() capture {
	image, err := r.machine.Snapshot()
	release := func() {}
	if image.Release != nil {
		release = sync.OnceFunc(image.Release)
	}
	image.Release = release
	return capture{header{Format: snapshotFormat, Cluster: r.lineage.Load().own, Point: r.point, Digest: r.digest}, image, r.versions.clone(), err}
}

// An attempt is filled in when the replica comes to its own claim, and that has won.
type attempt struct {
	capture
	// checks is a copy of the replica's, which ends with the claim's own.
	checks checks
	// captured is closed once the rest is set.
	captured chan struct{}
}

// Snapshot captures the state now, waits until another replica has confirmed it,
// writes it out, reads it back and moves the cursor. It returns the first position that the snapshot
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
	err = r.reachTail(ctx)
	trust := r.snapshotTrust.context()
	if err = cmp.Or(err, context.Cause(trust)); err != nil {
		return 0, err
	}
	a, err := r.claim(ctx, wanted)
	if err != nil {
		return 0, err
	}
	defer a.image.Release()
	if a.err != nil {
		return 0, a.err
	}
	confirmedAt, err := r.awaitConfirmation(ctx, trust, a)
	if err != nil {
		return 0, err
	}
	// A correction before the confirming report, or a report that lands during a long write, can still
	// stop the snapshot, or the trim. The image has been released by the time that this is asked.
	stillSound := func() error {
		return r.awaitReports(ctx, trust, r.ownTally, func(t tally, _ bool) bool { return t.position >= confirmedAt })
	}
	before := r.saved.Swap(a.Point.Position)
	if err := r.write(ctx, a.capture, stillSound); err != nil {
		r.saved.Store(before)
		if errors.Is(err, errDamaged) {
			err = errors.Join(err, r.config.Snapshots.Delete(ctx, fmt.Sprintf(snapshotName, a.Point.Position)))
			r.replaceDamaged()
		}
		return 0, err
	}
	r.ownTurn.Store(a.Point.Position)
	defer r.vouched.Store(false)
	if err := stillSound(); err != nil {
		return 0, err
	}
	return a.Point.Position, r.release(ctx, a.Point.Position)
}

// claim appends a claim, and returns what the replica captured there if the claim won.
func (r *Replica[R]) claim(ctx context.Context, wanted func() bool) (*attempt, error) {
	r.mu.RLock()
	proceed, message := wanted(), claim{r.config.Cursor, r.proposals.proposer, r.Position}
	r.mu.RUnlock()
	if !proceed {
		return nil, errNotMyTurn
	}
	a := &attempt{captured: make(chan struct{})}
	r.attempt.Store(a)
	position, err := r.messages.Append(ctx, client.Batch{Entries: [][]byte{encodeMessage(kindClaim, message)}})
	if err == nil {
		select {
		case <-a.captured:
		case <-r.progress.reached(position + 1):
		case <-ctx.Done():
			err = ctx.Err()
		case <-r.ctx.Done():
			err = r.Err()
		}
	}
	withdrawn := r.attempt.CompareAndSwap(a, nil)
	if withdrawn {
		return nil, cmp.Or(err, errNotMyTurn)
	}
	<-a.captured
	if err != nil {
		a.image.Release()
		return nil, err
	}
	return a, nil
}

// write puts a capture in the store and reads it back, unless veto fails just before its last byte.
// It releases the image before it asks, so veto may take the replica's lock.
func (r *Replica[R]) write(ctx context.Context, c capture, veto func() error) error {
	if c.err != nil {
		return c.err
	}
	if held, err := r.ownSnapshots(ctx); err != nil {
		return err
	} else if slices.Contains(slices.Concat(held.foreign, held.unreadable), c.Point.Position) {
		return fmt.Errorf("the store has a snapshot at position %d that may be another cluster's", c.Point.Position)
	}
	if err := r.markStore(ctx, c.Point.Position); err != nil {
		return fmt.Errorf("write a snapshot: %w", err)
	}
	r.expectObjects()
	began := time.Now()
	r.sweep(ctx)
	u, err := r.upload(ctx, c.image.Dir, c.Point.Position)
	if err != nil {
		return fmt.Errorf("write a snapshot's files: %w", err)
	}
	from, to := io.Pipe()
	frames, written := newFrameWriter(to), make(chan struct{})
	go func() {
		defer close(written)
		err := c.writeTo(frames, u.files)
		c.image.Release()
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
	if err == nil { // Another may have landed after the last byte. One that lands from now on sees this one, and spares its pieces.
		err = r.stillWhole(ctx, u)
	}
	if err == nil {
		err = r.store().readBack(ctx, c.Point.Position)
		r.afresh.Store(errors.Is(err, errDamaged))
	}
	if err != nil {
		return fmt.Errorf("write a snapshot: %w", err)
	}
	size := frames.written
	for _, f := range u.files {
		for _, p := range f.Pieces {
			size += p.Size
		}
	}
	r.tell(kindSaved, saved{Position: c.Point.Position, Size: size, MarkedBy: c.Cluster, versions: c.versions})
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
