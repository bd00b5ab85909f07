package etcd

import (
	"reflect"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

// transport returns what carries the member's Raft messages. etcd does not export it, and has no other
// way to silence a server that cannot stop. The tests of that fail if an upgrade moves the field.
func (m *Member) transport() rafthttp.Transporter {
	field := reflect.ValueOf(m.server).Elem().FieldByName("r").FieldByName("transport")
	return *(*rafthttp.Transporter)(field.Addr().UnsafePointer())
}
