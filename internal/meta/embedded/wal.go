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
func ReadPosition(dir string) (Position, error) {
	logs, err := listLogs(dir)
	if err != nil {
		return Position{}, err
	}
	return logScan{}.positionAfter(logs)
}

// ErrOlderCopy says that a member's log ends before an entry that it had synced.
var ErrOlderCopy = errors.New("its data is an older copy")

// CheckLog is [ReadPosition], but fails unless the directory has the write-ahead log of the member with an ID, up to an index.
// etcd would take a missing log for a new member's, vote from an older copy of one, and run as whichever member wrote it.
func CheckLog(dir string, id, synced uint64) (Position, error) {
	logs, err := listLogs(dir)
	if err != nil {
		return Position{}, err
	} else if len(logs) == 0 {
		return Position{}, errors.New("its data is gone")
	}
	path := logs[len(logs)-1]
	scan, err := scanLog(path)
	if err == nil {
		err = scan.check(path, id, synced)
	}
	if err != nil {
		return Position{}, err
	}
	return scan.positionAfter(logs[:len(logs)-1])
}

// A logScan is what one file of a log holds. A file has up to 64 MB, and a restart waits while it is read.
type logScan struct {
	// owner is the ID of the member that wrote it, if that can be read.
	owner uint64
	// term and highest are the highest term of a state, and index of an entry or a snapshot.
	term, highest uint64
	// entry and snapshot are the last of each.
	entry, snapshot EntryID
	// end is the offset after the last record.
	end int64
}

func scanLog(path string) (s logScan, err error) {
	s.end, err = readLog(path, func(record *walpb.Record) {
		switch record.GetType() {
		case wal.MetadataType:
			if metadata := new(pb.Metadata); proto.Unmarshal(record.Data, metadata) == nil {
				s.owner = metadata.GetNodeID()
			}
		case wal.StateType:
			s.term = max(s.term, wal.MustUnmarshalState(record.Data).GetTerm())
		case wal.EntryType:
			entry := wal.MustUnmarshalEntry(record.Data)
			s.entry = EntryID{entry.GetTerm(), entry.GetIndex()}
		case wal.SnapshotType:
			if snapshot := new(walpb.Snapshot); proto.Unmarshal(record.Data, snapshot) == nil {
				s.snapshot = EntryID{snapshot.GetTerm(), snapshot.GetIndex()}
			}
		}
		s.highest = max(s.highest, s.entry.Index, s.snapshot.Index)
	})
	return s, err
}

// check is [CheckLog] for the scan of a log's last file.
func (s logScan) check(path string, id, synced uint64) error {
	var sequence, first uint64
	if _, err := fmt.Sscanf(filepath.Base(path), "%016x-%016x.wal", &sequence, &first); err != nil {
		return fmt.Errorf("the name of %s: %w", path, err)
	}
	switch last := max(max(first, 1)-1, s.highest); {
	case s.owner != 0 && s.owner != id:
		return fmt.Errorf("its data is that of another member, %x", s.owner)
	case last < synced:
		// An older copy names its member, and has nothing after its last record.
		if file, err := os.ReadFile(path); err != nil {
			return err
		} else if s.owner == 0 || int64(len(bytes.TrimRight(file, "\x00"))) > s.end {
			return fmt.Errorf("its log is damaged after entry %d of at least %d", last, synced)
		}
		return fmt.Errorf("%w, which ends at entry %d of at least %d", ErrOlderCopy, last, synced)
	}
	return nil
}

// positionAfter returns where a log ends, given the files before the scanned one. It reads back as far as the last entry.
func (s logScan) positionAfter(earlier []string) (p Position, err error) {
	for ; ; earlier = earlier[:len(earlier)-1] {
		p = Position{max(p.Term, s.term), slices.MaxFunc([]EntryID{p.Last, s.entry, s.snapshot}, EntryID.Compare)}
		if err != nil || s.entry.Index > 0 || len(earlier) == 0 {
			return p, err
		}
		s, err = scanLog(earlier[len(earlier)-1])
	}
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
