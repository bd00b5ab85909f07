package replica

import (
	"cmp"
	"context"

	"github.com/switchyard-log/switchyard/blob"
)

// Supporters is how many replicas are known to agree with this one at the newest check, itself included.
func (r *Replica[R]) Supporters() int {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.Checks) == 0 {
		return 0
	}
	return r.Checks[len(r.Checks)-1].For
}

// PretendRestored makes the replica take its log for one whose cluster has been restored from a backup.
func (r *Replica[R]) PretendRestored() {
	l := *r.lineage.Load()
	l.own, l.ancestors = l.own+1, []uint64{l.own}
	r.lineage.Store(&l)
}

// CheckEntry is the entry that calls a check.
func CheckEntry() []byte { return encodeMessage(kindCheck, struct{}{}) }

// WriteRehearsalsRoll writes what a replica of another cluster would, beside a snapshot.
func WriteRehearsalsRoll(ctx context.Context, store blob.Store, name string) error {
	r := &Replica[int]{config: Config{Snapshots: store, Name: cmp.Or(name, "random")}, named: name != ""}
	r.lineage.Store(&lineage{own: 1})
	return r.writeRoll(ctx, r.roll())
}

// ExpectedByRoll returns the replicas that the store would have this one wait for at a gap, after a restart.
func (r *Replica[R]) ExpectedByRoll(ctx context.Context) ([]string, error) {
	c := crossing[R]{Replica: &Replica[R]{config: r.config, logID: r.logID, ctx: ctx}, others: holders{}}
	c.lineage.Store(r.lineage.Load())
	err := c.readRoll()
	return c.others.unheard(), err
}
