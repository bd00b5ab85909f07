package configdb

import (
	"bytes"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

// Field numbers from etcd's rpc.proto.
const (
	putKey, putValue = 1, 2
	txnSuccess       = 2
	requestOpPut     = 2
)

// A decoder is proto.Unmarshal with a short cut for what a busy log is full of:
// plain puts, alone or in a transaction without conditions. Every replica decodes
// each of them, on the one goroutine that applies, so it allocates only the value.
// The rest of a request is valid until the next call, and as long as its encoding.
type decoder struct {
	lone pb.PutRequest
	many pb.TxnRequest
	ops  []*pb.RequestOp // all puts
}

func (d *decoder) put(body []byte) (*pb.PutRequest, error) {
	if plainPut(body, &d.lone) {
		return &d.lone, nil
	}
	return decode[pb.PutRequest](body)
}

func (d *decoder) txn(body []byte) (*pb.TxnRequest, error) {
	n := 0
	for rest := body; len(rest) > 0; n++ {
		if n == len(d.ops) {
			d.ops = append(d.ops, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: new(pb.PutRequest)}})
		}
		var op []byte
		op, rest = cutField(rest, txnSuccess)
		if put, extra := cutField(op, requestOpPut); len(extra) > 0 || !plainPut(put, d.ops[n].GetRequestPut()) {
			return decode[pb.TxnRequest](body)
		}
	}
	d.many.Success = d.ops[:n]
	return &d.many, nil
}

func plainPut(body []byte, req *pb.PutRequest) bool {
	key, body := cutField(body, putKey)
	value, body := cutField(body, putValue)
	if len(key) == 0 || len(body) > 0 {
		return false
	}
	req.Key, req.Value = key, bytes.Clone(value)
	return true
}

// cutField cuts a field of bytes from the front of a message, if it is there.
func cutField(message []byte, number protowire.Number) (field, rest []byte) {
	if len(message) > 0 && uint64(message[0]) == protowire.EncodeTag(number, protowire.BytesType) {
		if field, n := protowire.ConsumeBytes(message[1:]); n > 0 {
			return field, message[1+n:]
		}
	}
	return nil, message
}

func decode[T any, Message interface {
	*T
	proto.Message
}](body []byte) (*T, error) {
	message := new(T)
	return message, proto.Unmarshal(body, Message(message))
}
