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
	// After a tail check as slow as outage, holders may have been unable to renew,
	// so they get a grace in which to.
	outage = 500 * time.Millisecond
	grace  = minTTL * time.Second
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
func (db *DB) expire(ctx context.Context) {
	var graceEnds time.Time
	every(ctx, upkeepInterval, func() {
		began := time.Now()
		if began.Before(graceEnds) || len(db.store.Due(1)) == 0 {
			return
		}
		if err := db.replica.Sync(ctx); err != nil || time.Since(began) >= outage {
			graceEnds = time.Now().Add(grace)
			return
		}
		for terms := range slices.Chunk(db.store.Due(10*maxExpiries), maxExpiries) {
			if _, err := db.replica.Propose(ctx, expiryOf(terms)); err != nil {
				return
			}
		}
	})
}
