// Package metastoretest is a metadata store in memory. Its clients are for nodes that
// share one loop.
package metastoretest

import (
	"slices"
	"strings"
	"time"

	"github.com/switchyard-log/switchyard/internal/meta/metastore"
	"github.com/switchyard-log/switchyard/loop"
)

// latency is how long a request takes, and then its answer.
const latency = time.Millisecond

// A Store is the keys and their history. The zero value is empty.
type Store struct {
	// History has the pairs that each transaction wrote. The first has revision 1.
	History [][]metastore.Pair

	pairs   []metastore.Pair // in order of key
	changed loop.Signal
}

// Revision is that of the latest transaction.
func (s *Store) Revision() metastore.Revision { return metastore.Revision(len(s.History)) }

func (s *Store) find(key string) (int, bool) {
	return slices.BinarySearchFunc(s.pairs, key, func(p metastore.Pair, key string) int { return strings.Compare(p.Key, key) })
}

// Pairs is [metastore.KV.Range], at once.
func (s *Store) Pairs(prefix string, since metastore.Revision) (pairs []metastore.Pair) {
	for i, _ := s.find(prefix); i < len(s.pairs) && strings.HasPrefix(s.pairs[i].Key, prefix); i++ {
		if s.pairs[i].Revision > since {
			pairs = append(pairs, s.pairs[i])
		}
	}
	return pairs
}

// Apply is [metastore.KV.Commit], at once.
func (s *Store) Apply(txn metastore.Txn) metastore.Revision {
	for _, condition := range txn.If {
		var revision metastore.Revision
		if i, ok := s.find(condition.Key); ok {
			revision = s.pairs[i].Revision
		}
		if revision != condition.Revision {
			return 0
		}
	}
	written := slices.Clone(txn.Then)
	for j := range written {
		written[j].Revision = s.Revision() + 1
		i, ok := s.find(written[j].Key)
		if ok {
			s.pairs = slices.Delete(s.pairs, i, i+1)
		}
		if written[j].Value != nil {
			s.pairs = slices.Insert(s.pairs, i, written[j])
		}
	}
	s.History = append(s.History, written)
	s.changed.Broadcast()
	return s.Revision()
}

// Keys lists the keys, in order.
func (s *Store) Keys() (keys []string) {
	for _, p := range s.pairs {
		keys = append(keys, p.Key)
	}
	return keys
}

// A Client is one node's [metastore.KV].
type Client struct {
	*Store
	// Deaf holds its watch back.
	Deaf bool
	// Cut has its reads time out.
	Cut bool
	// Divert, if set, is given the next transaction, which then times out.
	Divert func(metastore.Txn)
	// Read counts the pairs that Range has returned.
	Read int
	// Scanned counts those that it has had to look at.
	Scanned int
}

// Range implements [metastore.KV].
func (c *Client) Range(t *loop.Task, prefix string, since metastore.Revision) ([]metastore.Pair, metastore.Revision, error) {
	if c.Cut {
		t.Sleep(time.Second)
		return nil, 0, loop.ErrTimeout
	}
	t.Sleep(latency)
	pairs, revision := c.Pairs(prefix, since), c.Revision()
	c.Read += len(pairs)
	c.Scanned += len(c.Pairs(prefix, 0))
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
func (c *Client) Watch(t *loop.Task, since metastore.Revision, apply func([]metastore.Pair) error) error {
	for {
		for since >= c.Revision() {
			c.changed.Wait(t)
		}
		sent := c.Revision()
		for t.Sleep(2 * latency); c.Deaf; {
			t.Sleep(100 * latency)
		}
		for ; since < sent; since++ {
			if err := apply(c.History[since]); err != nil {
				return err
			}
		}
	}
}
