package metastore

import (
	"fmt"

	"github.com/switchyard-log/switchyard/loop"
)

// ProbeKey is the key that [Store.CheckWritable] writes. Nothing reads it.
const ProbeKey = "probe"

// CheckWritable makes one write. A read proves less: a store that is over its quota, or whose
// members' disks hang, goes on answering reads while it commits nothing.
func (s *Store) CheckWritable(t *loop.Task) error {
	if _, err := s.probes.call(t, Txn{}); err != nil {
		return noWrites(err)
	}
	return s.CheckMarks(t)
}

func (s *Store) writeProbe(t *loop.Task, _ Txn) (Revision, error) {
	return s.kv.Commit(t, Txn{Then: []Pair{{Key: ProbeKey, Value: encode(s.endpoint.Name)}}})
}

// WriteFailure says why this node's last attempt to change a chain failed, if it did.
// Such a change is retried without end, so its caller cannot say.
func (s *Store) WriteFailure() error {
	if s.writeFailure != nil {
		return noWrites(s.writeFailure)
	}
	return nil
}

func noWrites(cause error) error { return fmt.Errorf("the metadata store takes no writes: %w", cause) }
