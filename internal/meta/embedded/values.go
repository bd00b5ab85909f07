package embedded

import (
	"errors"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"google.golang.org/protobuf/proto"
)

// ReadValues visits every value in the directory of a member that does not run, and changes nothing. It visits none in any other directory.
//
// The database lags behind what was acknowledged, so the values of the write-ahead log follow those of the database.
// Some therefore come twice, and some were never committed or have been deleted. A value is valid only during its visit.
func ReadValues(dir string, visit func([]byte)) error {
	logs, err := listLogs(dir)
	if err != nil || len(logs) == 0 {
		return err
	}
	err = readDatabase(datadir.ToBackendFileName(dir), visit)
	for _, path := range logs {
		_, failure := readLog(path, func(record *walpb.Record) {
			request := new(pb.InternalRaftRequest)
			if record.GetType() != wal.EntryType || proto.Unmarshal(wal.MustUnmarshalEntry(record.Data).GetData(), request) != nil {
				return
			}
			for _, operation := range request.GetTxn().GetSuccess() {
				visit(operation.GetRequestPut().GetValue())
			}
		})
		err = errors.Join(err, failure)
	}
	return err
}

func readDatabase(path string, visit func([]byte)) error {
	if err := checkPages(path); err != nil {
		return err
	}
	db, err := bolt.Open(path, 0, &bolt.Options{ReadOnly: true, Timeout: time.Second})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bolt.Tx) error {
		keys := tx.Bucket(schema.Key.Name())
		if keys == nil {
			return nil
		}
		return keys.ForEach(func(_, stored []byte) error {
			if pair := new(mvccpb.KeyValue); proto.Unmarshal(stored, pair) == nil {
				visit(pair.Value)
			}
			return nil
		})
	})
}
