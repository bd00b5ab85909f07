package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"github.com/switchyard-log/switchyard/internal/process/sleep"
)

// A Check fails if a key or its value is damaged. In a scrub it is also given the key before, which is
// empty for the first. In a read that is nil. It may be called on any goroutine.
//
// Damage is thus shown by the data itself. Comparing the members' hashes, as etcd can, would not say which of two is right.
type Check func(previous, key, value []byte) error

// Needs is how a [Check] says, in a scrub, that a pair is intact only if the database has another key, which is never deleted.
type Needs string

func (n Needs) Error() string { return fmt.Sprintf("the key %q is missing", string(n)) }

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
func (m *Member) Scrub(ctx context.Context, check Check) (Scrub, error) {
	var (
		outcome Scrub
		err     error
	)
	if !m.unlessWedged(func() { outcome, err = m.scrub(ctx, check) }) {
		return Scrub{}, context.Cause(m.wedged)
	}
	return outcome, err
}

func (m *Member) scrub(ctx context.Context, check Check) (s Scrub, err error) {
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
			s.Unsummed = s.Unsummed || m.config.Profile == Metadata && unsummed(value) && !bytes.HasPrefix(key, []byte(upkeepKey))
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

func (m *Member) findDamage(ctx context.Context, check Check, resting bool) (damage, _ error) {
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
			if needed, ok := errors.AsType[Needs](damage); ok {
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

// CheckWith has the client pass over a member whose answer is damaged. If prefixes will do, an answer
// whose first key is intact is cut short instead. It must be called before the client is used.
func (c *Client) CheckWith(check Check, prefixes bool) { c.check, c.prefixes = check, prefixes }

// intact returns as much of what was read by way of r as may be used. The header is that of a range, or nil.
func (c *Client) intact(r *route, header *pb.ResponseHeader, found []*mvccpb.KeyValue) ([]*mvccpb.KeyValue, error) {
	for i, kv := range found {
		if c.check == nil || len(kv.Value) == 0 {
			continue
		}
		err := c.check(nil, kv.Key, kv.Value)
		if header != nil && kv.ModRevision > header.Revision {
			err = fmt.Errorf("%q has revision %d, and the store only %d", kv.Key, kv.ModRevision, header.Revision)
		}
		if err != nil {
			if r.member != nil {
				r.member.suspect.Store(true)
			}
			if c.prefixes && i > 0 {
				return found[:i], nil
			}
			return nil, fmt.Errorf("at %s, %w", r.endpoint, err)
		}
	}
	return found, nil
}
