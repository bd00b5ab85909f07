package etcd

import (
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A Check fails if a key or its value is damaged. In a scrub it is also given the key before, which is
// empty for the first. In a read that is nil. It may be called on any goroutine.
//
// Damage is thus shown by the data itself. Comparing the members' hashes, as etcd can, would not say which of two is right.
type Check func(previous, key, value []byte) error

// Needs is how a [Check] says, in a scrub, that a pair is intact only if the database has another key, which is never deleted.
type Needs string

func (n Needs) Error() string { return fmt.Sprintf("the key %q is missing", string(n)) }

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
				r.member.NoteDamage()
			}
			if c.prefixes && i > 0 {
				return found[:i], nil
			}
			return nil, fmt.Errorf("at %s, %w", r.endpoint, err)
		}
	}
	return found, nil
}
