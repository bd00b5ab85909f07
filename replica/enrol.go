package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/switchyard-log/switchyard/blob"
	"github.com/switchyard-log/switchyard/client"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// An enrolment is a replica's word, in the store, that it has started. Suppose that a new replica takes commands while the
// others are down, and that the log then loses all that it has said. Only the store can tell the others to wait for it.
type enrolment struct {
	Name    string
	Cluster uint64
	// Position is where the replica was. Once it has had the time to report, the log and the roll take over.
	Position uint64
	// Left is set by [Replica.leave], whose word in the log may be lost.
	Left bool `json:",omitempty"`
}

func (r *Replica[R]) enrolmentPrefix() string { return fmt.Sprintf("started-%016x-", r.logID) }

// enrol must wait until the replica has caught up, and so knows whether its store has had snapshots.
func (r *Replica[R]) enrol(ctx context.Context) (ok bool) {
	ctx = blob.WithPatience(ctx, restartPatience)
	err := r.markStore(ctx, 0)
	if err == nil {
		err = r.putEnrolment(ctx, false)
	}
	if err != nil && r.ctx.Err() == nil {
		r.config.Logger.Warn("cannot write to the store of snapshots", "error", err)
	}
	r.enrolled.Store(err == nil)
	return err == nil
}

func (r *Replica[R]) putEnrolment(ctx context.Context, left bool) error {
	e := enrolment{r.config.Name, r.lineage.Load().own, r.progress.position.Load(), left}
	body, _ := json.Marshal(e)
	return r.config.Snapshots.Put(ctx, fmt.Sprintf("%s%016x", r.enrolmentPrefix(), fold(e.Cluster, xxhash.Sum64String(e.Name))), bytes.NewReader(body))
}

// stayEnrolled enrols the replica in a store that was down when it started, or whose volume has been mounted since.
func (r *Replica[R]) stayEnrolled(shared bool) {
	for pause := time.Second; sleep.For(r.ctx, pause); {
		if r.followMount(r.ctx) == nil && !r.enrolled.Load() && !r.enrol(r.ctx) {
			pause = min(2*pause, time.Minute)
		}
		shared = shared || r.lookForPeers(r.ctx, false)
		r.dropNeedlessFlag()
	}
}

// enrolments returns, by their objects' names, those of this cluster and of any that it may have been restored from.
// It includes all that have left, since a rehearsal's replicas may have written the roll.
func (r *Replica[R]) enrolments(ctx context.Context) (map[string]enrolment, error) {
	objects, err := r.config.Snapshots.List(ctx, r.enrolmentPrefix())
	if err != nil {
		return nil, fmt.Errorf("list the replicas in the store: %w", err)
	}
	found, l := map[string]enrolment{}, r.lineage.Load()
	for _, object := range objects {
		body, err := r.readObject(ctx, object.Name)
		if errors.Is(err, blob.ErrNotFound) {
			continue
		} else if err != nil {
			return nil, err
		}
		e, ok := parseMessage[enrolment](body)
		if !ok {
			e = enrolment{Name: damagedRoll, Cluster: l.own}
		}
		unknown := slices.Contains(l.ancestors, xxhash.Sum64String("")) && !slices.Contains(l.ignored, e.Cluster)
		if e.Left || e.Cluster == l.own || slices.Contains(l.ancestors, e.Cluster) || unknown {
			found[object.Name] = e
		}
	}
	return found, nil
}

// dropEnrolments deletes this cluster's from before the oldest snapshot that is kept. Those that stay only make a replica at a gap wait.
func (r *Replica[R]) dropEnrolments(ctx context.Context, oldest uint64) {
	found, _ := r.enrolments(ctx)
	for name, e := range found {
		if e.Cluster == r.lineage.Load().own && e.Position < oldest {
			_ = r.config.Snapshots.Delete(ctx, name)
		}
	}
}

// leavePatience is how long a log or a store that is down delays the end of a replica.
const leavePatience = time.Second

// leave tells the others not to wait for a replica without a name, which has stopped and so has lost its state for good.
func (r *Replica[R]) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), leavePatience)
	defer cancel()
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() { r.lowerFlag(ctx) })
	if r.enrolled.Load() {
		writing.Go(func() { _ = r.putEnrolment(ctx, true) })
	}
	_, _ = r.messages.Append(ctx, client.Batch{Entries: [][]byte{encodeMessage(kindSaved, saved{Left: r.config.Name})}})
}
