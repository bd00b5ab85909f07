package embedded

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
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

// listLogs returns the paths of the files of the write-ahead log in a member's directory, oldest first.
func listLogs(dir string) (paths []string, _ error) {
	dir = datadir.ToWALDir(dir)
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) == ".wal" {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths, err
}

// ReadPosition returns how far the member with the data in a directory had got.
func ReadPosition(dir string) (p Position, _ error) {
	logs, err := listLogs(dir)
	if err != nil {
		return p, err
	}
	for _, path := range slices.Backward(logs) {
		var last, snapshot EntryID
		_, err := readLog(path, func(record *walpb.Record) {
			switch s := new(walpb.Snapshot); record.GetType() {
			case wal.StateType:
				p.Term = max(p.Term, wal.MustUnmarshalState(record.Data).GetTerm())
			case wal.EntryType:
				entry := wal.MustUnmarshalEntry(record.Data)
				last = EntryID{entry.GetTerm(), entry.GetIndex()}
			case wal.SnapshotType:
				if proto.Unmarshal(record.Data, s) == nil {
					snapshot = EntryID{s.GetTerm(), s.GetIndex()}
				}
			}
		})
		if p.Last = slices.MaxFunc([]EntryID{p.Last, last, snapshot}, EntryID.Compare); err != nil || last.Index > 0 {
			return p, err
		}
	}
	return p, nil
}

// ErrOlderCopy says that a member's log ends before an entry that it had synced.
var ErrOlderCopy = errors.New("its data is an older copy")

// CheckLog fails unless a directory has the write-ahead log of the member with an ID, up to an index. etcd would
// take a missing log for a new member's, vote from an older copy of one, and run as whichever member wrote it.
func CheckLog(dir string, id, synced uint64) error {
	logs, err := listLogs(dir)
	if err != nil {
		return err
	} else if len(logs) == 0 {
		return errors.New("its data is gone")
	}
	path := logs[len(logs)-1]
	switch owner, last, end, err := scanLog(path); {
	case err != nil:
		return err
	case owner != 0 && owner != id:
		return fmt.Errorf("its data is that of another member, %x", owner)
	case last < synced:
		// An older copy names its member, and has nothing after its last record.
		if file, err := os.ReadFile(path); err != nil {
			return err
		} else if owner == 0 || int64(len(bytes.TrimRight(file, "\x00"))) > end {
			return fmt.Errorf("its log is damaged after entry %d of at least %d", last, synced)
		}
		return fmt.Errorf("%w, which ends at entry %d of at least %d", ErrOlderCopy, last, synced)
	}
	return nil
}

// scanLog returns the ID of the member that wrote a log, if that can be read, its highest index, and where its records end.
// The path is that of its last file.
func scanLog(path string) (owner, last uint64, end int64, err error) {
	var sequence, first uint64
	if _, err := fmt.Sscanf(filepath.Base(path), "%016x-%016x.wal", &sequence, &first); err != nil {
		return 0, 0, 0, fmt.Errorf("the name of %s: %w", path, err)
	}
	last = max(first, 1) - 1
	end, err = readLog(path, func(record *walpb.Record) {
		switch snapshot := new(walpb.Snapshot); record.GetType() {
		case wal.MetadataType:
			if metadata := new(pb.Metadata); proto.Unmarshal(record.Data, metadata) == nil {
				owner = metadata.GetNodeID()
			}
		case wal.EntryType:
			last = max(last, wal.MustUnmarshalEntry(record.Data).GetIndex())
		case wal.SnapshotType:
			if proto.Unmarshal(record.Data, snapshot) == nil {
				last = max(last, snapshot.GetIndex())
			}
		}
	})
	return owner, last, end, err
}

// readLog visits the records of one file of a log, and returns the offset after the last.
func readLog(path string, visit func(*walpb.Record)) (end int64, _ error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	decoder := wal.NewDecoder(fileutil.NewFileReader(file))
	for record := new(walpb.Record); ; visit(record) {
		if err := decoder.Decode(record); errors.As(err, new(*fs.PathError)) {
			return 0, err
		} else if err != nil {
			return decoder.LastOffset(), nil // The log ends here, perhaps with a torn record.
		}
		if record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		}
	}
}
