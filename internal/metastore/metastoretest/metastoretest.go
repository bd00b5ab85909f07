// Package metastoretest is a metadata store in memory, for nodes that share one loop.
package metastoretest

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// latency is how long a request takes, and then its answer.
const latency = time.Millisecond

// A Store is the keys and their history. The zero value is empty.
type Store struct {
	// History has the pairs that each transaction wrote. The first has revision 1.
	History [][]metastore.Pair

	keys    map[string]metastore.Pair
	changed loop.Signal
}

// Apply is [metastore.KV.Commit], at once.
func (s *Store) Apply(txn metastore.Txn) metastore.Revision {
	if slices.ContainsFunc(txn.If, func(p metastore.Pair) bool { return s.keys[p.Key].Revision != p.Revision }) {
		return 0
	}
	if s.keys == nil {
		s.keys = map[string]metastore.Pair{}
	}
	written, revision := slices.Clone(txn.Then), metastore.Revision(len(s.History)+1)
	for i, p := range written {
		written[i].Revision = revision
		if s.keys[p.Key] = written[i]; p.Value == nil {
			delete(s.keys, p.Key)
		}
	}
	s.History = append(s.History, written)
	s.changed.Broadcast()
	return revision
}

// Keys lists the keys, in order.
func (s *Store) Keys() []string { return slices.Sorted(maps.Keys(s.keys)) }

// A Client is one node's [metastore.KV].
type Client struct {
	*Store
	// Deaf holds its watch back.
	Deaf bool
	// Divert, if set, is given the next transaction, which then times out.
	Divert func(metastore.Txn)
	// Read counts the pairs that Range has returned.
	Read int
}

// Range implements [metastore.KV].
func (c *Client) Range(t *loop.Task, prefix string, since metastore.Revision) (pairs []metastore.Pair, _ metastore.Revision, _ error) {
	t.Sleep(latency)
	for _, key := range c.Keys() {
		if p := c.keys[key]; strings.HasPrefix(key, prefix) && p.Revision > since {
			pairs = append(pairs, p)
		}
	}
	revision := metastore.Revision(len(c.History))
	c.Read += len(pairs)
	t.Sleep(latency)
	return pairs, revision, nil
}

// Commit implements [metastore.KV].
func (c *Client) Commit(t *loop.Task, txn metastore.Txn) (metastore.Revision, error) {
	t.Sleep(latency)
	if divert := c.Divert; divert != nil {
		c.Divert = nil
		divert(txn)
		t.Sleep(time.Second)
		return 0, loop.ErrTimeout
	}
	revision := c.Apply(txn)
	t.Sleep(latency)
	return revision, nil
}

// Watch implements [metastore.KV].
func (c *Client) Watch(t *loop.Task, since metastore.Revision, apply func([]metastore.Pair)) error {
	for ; ; since++ {
		for int(since) >= len(c.History) {
			c.changed.Wait(t)
		}
		for t.Sleep(2 * latency); c.Deaf; {
			t.Sleep(100 * latency)
		}
		apply(c.History[since])
	}
}
