package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/switchyard-log/switchyard/internal/meta/etcd"
	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A Scrub is the outcome of reading all of a member's database.
type Scrub struct {
	// Damage is the first that was found, if any.
	Damage error
	// Unsummed is set if the metadata has values that 0.1.0 wrote, in which damage cannot show.
	Unsummed bool

	database backend.Backend
}

// Scrub reads the member's database, once it has caught up with its cluster, and rests for half of the time.
// It fails only if it is cut short, as it is if etcd wedges with its database locked.
func (m *Member) Scrub(ctx context.Context, check etcd.Check) (Scrub, error) {
	var (
		outcome Scrub
		err     error
	)
	if !m.unlessWedged(func() { outcome, err = m.scrub(ctx, check) }) {
		return Scrub{}, context.Cause(m.wedged)
	}
	return outcome, err
}

func (m *Member) scrub(ctx context.Context, check etcd.Check) (s Scrub, err error) {
	err = m.use(ctx, func(ctx context.Context) error {
		if m.damage.Load() == nil { // A damaged one may never catch up.
			select {
			case <-m.server.ReadyNotify():
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		m.suspect.Store(false)
		s.database = m.server.Backend()
		if err := m.checkHistory(ctx); err != nil {
			return err
		}
		s.Damage, err = m.findDamage(ctx, func(previous, key, value []byte) error {
			s.Unsummed = s.Unsummed || m.config.Profile == etcd.Metadata && etcd.Unsummed(value) && !bytes.HasPrefix(key, []byte(etcd.UpkeepKey))
			return check(previous, key, value)
		}, true)
		return err
	})
	return s, err
}

// halfSpeed returns a function to call between pages, which now and then rests for as long as they took. It reports whether to go on.
func halfSpeed(ctx context.Context) func() bool {
	began := time.Now()
	return func() bool {
		if worked := time.Since(began); worked > retryPause {
			sleep.For(ctx, worked)
			began = time.Now()
		}
		return ctx.Err() == nil
	}
}

func (m *Member) findDamage(ctx context.Context, check etcd.Check, resting bool) (damage, _ error) {
	for last, rest := []byte{}, halfSpeed(ctx); ; {
		from := append(bytes.Clone(last), 0)
		page, err := m.server.KV().Range(ctx, from, []byte{}, mvcc.RangeOptions{Limit: tunings[m.config.Profile].scrubKeys})
		if known := m.damage.Load(); known != nil {
			return *known, nil
		} else if err != nil || len(page.KVs) == 0 {
			return nil, err
		}
		// The index has each key as it was when the member started, or wrote it.
		indexed, _ := m.server.KV().Range(ctx, from, []byte{}, mvcc.RangeOptions{Limit: int64(len(page.KVs)), Rev: page.Rev, FastKeysOnly: true})
		for i, kv := range page.KVs {
			switch {
			case string(kv.Key) <= string(last):
				damage = fmt.Errorf("the key %q is out of order", kv.Key)
			case indexed != nil && i < len(indexed.KVs) && !bytes.Equal(indexed.KVs[i].Key, kv.Key):
				damage = fmt.Errorf("the record of %q does not match the index", indexed.KVs[i].Key)
			default:
				damage = check(last, kv.Key, kv.Value)
			}
			if needed, ok := errors.AsType[etcd.Needs](damage); ok {
				if found, err := m.server.KV().Range(ctx, []byte(needed), nil, mvcc.RangeOptions{CountOnly: true}); err != nil || found.Count > 0 {
					damage = nil
				}
			}
			if damage != nil {
				return damage, nil
			}
			last = kv.Key
		}
		if resting && !rest() {
			return nil, ctx.Err()
		}
	}
}

// Covers reports whether a scrub was of the database that the member has now, which it is not once the leader has sent another. It blocks.
func (m *Member) Covers(s Scrub) bool { return s.database == m.server.Backend() }

// Suspect reports whether a read has met damage in this member since its last scrub began.
func (m *Member) Suspect() bool { return m.suspect.Load() }
