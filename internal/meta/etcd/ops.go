package etcd

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// PrefixEnd is the first key after all that have the prefix.
func PrefixEnd(prefix string) []byte { return []byte(clientv3.GetPrefixRangeEnd(prefix)) }

// WrittenAt is the condition that key was last written at revision, or is absent if that is zero.
func WrittenAt(key string, revision int64) *pb.Compare {
	return &pb.Compare{
		Key:         []byte(key),
		Target:      pb.Compare_MOD,
		Result:      pb.Compare_EQUAL,
		TargetUnion: &pb.Compare_ModRevision{ModRevision: revision},
	}
}

// Absent is the condition that key does not exist.
func Absent(key string) *pb.Compare { return WrittenAt(key, 0) }

// Present is the condition that key exists.
func Present(key string) *pb.Compare {
	c := Absent(key)
	c.Result = pb.Compare_NOT_EQUAL
	return c
}

// Put is the operation that writes key.
func Put(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

// Delete is the operation that deletes key.
func Delete(key string) *pb.RequestOp { return deleteRange(key, nil) }

// DeletePrefix is the operation that deletes every key with the prefix.
func DeletePrefix(prefix string) *pb.RequestOp { return deleteRange(prefix, PrefixEnd(prefix)) }

func deleteRange(key string, end []byte) *pb.RequestOp {
	request := &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: end}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

// CountPrefix is the operation that counts the keys with the prefix.
func CountPrefix(prefix string) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte(prefix), RangeEnd: PrefixEnd(prefix), CountOnly: true}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}
