package etcd

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"google.golang.org/protobuf/proto"
)

// Applied is the index of the last entry that the member has applied.
func (m *Member) Applied() uint64 { return m.server.AppliedIndex() }

// Synced returns an index that the member's write-ahead log will reach after any crash.
//
// etcd applies entries while it is still writing them. But it takes one batch of Raft's
// output at a time, so once it has served a later linearizable read, that write is over.
func (m *Member) Synced(ctx context.Context) (index uint64, err error) {
	err = m.use(ctx, func(ctx context.Context) error {
		index = m.Applied()
		return m.server.LinearizableReadNotify(ctx)
	})
	return index, err
}

// CheckLog fails for a member's directory whose write-ahead log ends before an index. etcd
// would take a missing log for a new member's, and would vote from an older copy of one.
func CheckLog(dir string, synced uint64) error {
	logs, _ := filepath.Glob(filepath.Join(dir, "member", "wal", "*.wal"))
	if len(logs) == 0 {
		return errors.New("its data is gone")
	}
	last, err := lastIndex(logs[len(logs)-1])
	if err == nil && last < synced {
		err = fmt.Errorf("its data is an older copy, which ends at entry %d of at least %d", last, synced)
	}
	return err
}

// lastIndex returns the highest index in the log, of which path is the last file.
func lastIndex(path string) (last uint64, err error) {
	var sequence, first uint64
	if _, err := fmt.Sscanf(filepath.Base(path), "%016x-%016x.wal", &sequence, &first); err != nil {
		return 0, fmt.Errorf("the name of %s: %w", path, err)
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	last = max(first, 1) - 1
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for record := new(walpb.Record); ; {
		if err := decoder.Decode(record); errors.As(err, new(*fs.PathError)) {
			return 0, err
		} else if err != nil {
			return last, nil // The log ends here, perhaps with a torn record.
		}
		switch snapshot := new(walpb.Snapshot); record.GetType() {
		case wal.CrcType:
			decoder.UpdateCRC(record.GetCrc())
		case wal.EntryType:
			last = max(last, wal.MustUnmarshalEntry(record.Data).GetIndex())
		case wal.SnapshotType:
			if proto.Unmarshal(record.Data, snapshot) == nil {
				last = max(last, snapshot.GetIndex())
			}
		}
	}
}
