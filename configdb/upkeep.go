package configdb

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Every replica does this upkeep, with no leader among them. What it proposes is
// harmless if another has proposed it first, and the replicas tick at different
// moments, so that is rare. What fails is due again at the next tick.
const upkeepInterval = 50 * time.Millisecond

const (
	// maxExpiries is how many leases expire in one command. Each takes a revision, and
	// any other command takes at most one.
	maxExpiries = 100
	// After a round trip through the log as slow as outage, holders may have been unable to renew,
	// so they get a grace in which to.
	outage = 500 * time.Millisecond
	// The holder may see the log again a little later than the replica does.
	grace = minTTL*time.Second + upkeepInterval
	// After an outage that has cut the replicas off, one may need so long to end an attempt to connect, and to make the next.
	reconnecting = 11 * time.Second
)

func every(ctx context.Context, interval time.Duration, f func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			f()
		case <-ctx.Done():
			return
		}
	}
}

// prune frees compacted history, but lends slow watches half as much again.
func (db *DB) prune() { db.store.Prune(db.config.HistoryBytes * 3 / 2) }

// compact keeps history within its budget, but for what is younger than HistoryAge.
// That is kept too, as long as history is no larger than the quota.
func (db *DB) compact(ctx context.Context) {
	type sample struct {
		at       time.Time
		revision int64
	}
	// Replayed history counts as new. Only the first sample can be older than HistoryAge.
	samples := []sample{{time.Now(), 0}}
	every(ctx, upkeepInterval, func() {
		if age := db.config.HistoryAge; time.Since(samples[len(samples)-1].at) >= age/100 {
			samples = append(samples, sample{time.Now(), db.store.Stats().Revision})
			for len(samples) > 1 && time.Since(samples[1].at) >= age {
				samples = samples[1:]
			}
		}
		revision, due := db.store.CompactionFor(db.config.HistoryBytes)
		if !due {
			return
		}
		forced, _ := db.store.CompactionFor(max(db.config.HistoryBytes, db.config.QuotaBytes))
		revision = max(forced, min(revision, samples[0].revision))
		if revision > max(0, db.store.Stats().Compacted) {
			propose[*pb.CompactionResponse](ctx, db, opCompact, &pb.CompactionRequest{Revision: revision})
		}
	})
}

// expire proposes the end of the lease terms that have run out. The log decides:
// a renewal that lands first has begun a new term, and the proposal does nothing.
//
// A lease must not end because the log kept its holder from renewing. So from shortly before a
// lease falls due, the replica keeps sending an empty command the way that a renewal would go.
// A tail check would not do: it passes while full disks hold the appends up.
func (db *DB) expire(ctx context.Context) {
	var outages graces
	began, ended := time.Now(), time.Now() // of the last round that succeeded
	every(ctx, upkeepInterval, func() {
		now, contact := time.Now(), db.contact.Load()
		if len(db.store.Due(now.Add(outage+upkeepInterval), 1)) > 0 {
			if _, err := db.replica.Propose(ctx, expiryOf(nil)); err != nil {
				return
			}
		}
		outages.pass(began, time.Since(ended), !contact.inTouch || contact.Err() != nil)
		began, ended = now, time.Now()
		for terms := range slices.Chunk(db.store.Due(outages.spareFrom(now), 10*maxExpiries), maxExpiries) {
			if _, err := db.replica.Propose(ctx, expiryOf(terms)); err != nil {
				return
			}
		}
	})
}

// graces are those of the recent outages, oldest first. Each spares only the leases that fell due once its own outage
// had begun, so leases still end while one outage follows another, as when every round is slow.
type graces []gracePeriod

type gracePeriod struct {
	since time.Time
	left  time.Duration
}

// pass counts a round, before which the log was last known to be in reach at since.
func (gs *graces) pass(since time.Time, took time.Duration, cutOff bool) {
	for i := range *gs {
		(*gs)[i].left -= min(took, outage)
	}
	*gs = slices.DeleteFunc(*gs, func(g gracePeriod) bool { return g.left <= 0 })
	if cutOff && took >= outage {
		*gs = append(*gs, gracePeriod{since, grace + reconnecting})
	} else if took >= outage {
		*gs = append(*gs, gracePeriod{since, grace})
	}
}

func (gs graces) spareFrom(now time.Time) time.Time {
	if len(gs) > 0 {
		return gs[0].since
	}
	return now
}
