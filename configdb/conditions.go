package configdb

import (
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// Condition makes the machine a [replica.Conditional]. The description goes to the replica's log, so it has keys, but no values.
func (m *machine) Condition(command []byte) string {
	if len(command) == 0 {
		return ""
	}
	body := command[1:]
	behind := func(numbers int) []byte {
		_, request := cutStamp(body[min(len(body), 8*numbers):])
		return request
	}
	switch op(command[0]) {
	case opDeleteRange, opPart, opAddMember, opRemoveMember, opUpgrade, opBump, opForkByMargin, opFork:
		return ""
	case opCompact: // The correction compacts all history in any case.
		return ""
	case opPut:
		return describe(body, func(req *pb.PutRequest) string { return onlyIf(putCanFail(req), describePut(req)) })
	case opTxn:
		return describe(behind(0), func(req *pb.TxnRequest) string { return onlyIf(txnCanTurn(req), describeTxn(req)) })
	case opTakeByRevision:
		return describe(body, describeTxn)
	case opAttempt:
		return describe(behind(1), describeTxn)
	case opTake, opStampedTake:
		return describe(behind(2), describeTxn)
	case opGrant:
		return describe(body, func(req *pb.LeaseGrantRequest) string { return fmt.Sprintf("grant lease %x", req.ID) })
	case opRevoke:
		return describe(body, func(req *pb.LeaseRevokeRequest) string { return fmt.Sprintf("revoke lease %x", req.ID) })
	case opRenew:
		return describe(body, func(req *pb.LeaseKeepAliveRequest) string { return fmt.Sprintf("renew lease %x", req.ID) })
	case opExpire:
		var leases []string
		for ; len(body) >= 16; body = body[16:] {
			leases = append(leases, fmt.Sprintf("%x", numberAt(body, 0)))
		}
		return onlyIf(len(leases) > 0, "expire lease "+strings.Join(leases, ", "))
	case opRun: // Even a plain put fails if one of its parts is left out.
		return "run a large request, whose parts are in earlier entries"
	case opImport:
		return "import a snapshot of etcd"
	}
	return fmt.Sprintf("operation %d, which needs a newer version", command[0])
}

// describe returns "" for a malformed request, which has no effect in any state.
func describe[T any, Message interface {
	*T
	proto.Message
}](body []byte, text func(*T) string) string {
	req, err := decode[T, Message](body)
	if err != nil {
		return ""
	}
	return text(req)
}

func onlyIf(conditional bool, description string) string {
	if conditional {
		return description
	}
	return ""
}

// putCanFail reports whether a put needs its lease, or its key, to exist.
func putCanFail(req *pb.PutRequest) bool {
	return req.GetLease() != 0 || req.GetIgnoreValue() || req.GetIgnoreLease()
}

// txnCanTurn reports whether the state decides which branch a transaction takes, or whether it fails.
func txnCanTurn(req *pb.TxnRequest) bool {
	return len(req.GetCompare()) > 0 || slices.ContainsFunc(req.GetSuccess(), func(op *pb.RequestOp) bool {
		return putCanFail(op.GetRequestPut()) || op.GetRequestRange().GetRevision() > 0 || txnCanTurn(op.GetRequestTxn())
	})
}

func describePut(req *pb.PutRequest) string {
	text := fmt.Sprintf("put %q", req.Key)
	if req.Lease != 0 {
		text += fmt.Sprintf(" with lease %x", req.Lease)
	}
	if req.IgnoreValue || req.IgnoreLease {
		text += " again"
	}
	return text
}

func describeTxn(req *pb.TxnRequest) string {
	if len(req.Compare) == 0 {
		return describeOps(req.Success)
	}
	var compares []string
	for _, c := range req.Compare {
		compares = append(compares, describeCompare(c))
	}
	return fmt.Sprintf("if %s then %s else %s", strings.Join(compares, " and "), describeOps(req.Success), describeOps(req.Failure))
}

var operators = map[pb.Compare_CompareResult]string{pb.Compare_EQUAL: "=", pb.Compare_NOT_EQUAL: "!=", pb.Compare_GREATER: ">", pb.Compare_LESS: "<"}

// describeCompare follows the notation of 'etcdctl txn'.
func describeCompare(c *pb.Compare) string {
	operand := fmt.Sprint(comparedRevision(c))
	switch c.Target {
	case pb.Compare_VERSION:
		operand = fmt.Sprint(c.GetVersion())
	case pb.Compare_LEASE:
		operand = fmt.Sprintf("%x", c.GetLease())
	case pb.Compare_VALUE:
		operand = fmt.Sprintf("(%d bytes)", len(c.GetValue()))
	}
	return fmt.Sprintf("%s(%s) %s %s", strings.ToLower(c.Target.String()), describeKeys(c.Key, c.RangeEnd), operators[c.Result], operand)
}

func describeOps(ops []*pb.RequestOp) string {
	var texts []string
	for _, op := range ops {
		switch op := op.Request.(type) {
		case *pb.RequestOp_RequestRange:
			texts = append(texts, "get "+describeKeys(op.RequestRange.Key, op.RequestRange.RangeEnd))
		case *pb.RequestOp_RequestPut:
			texts = append(texts, describePut(op.RequestPut))
		case *pb.RequestOp_RequestDeleteRange:
			texts = append(texts, "delete "+describeKeys(op.RequestDeleteRange.Key, op.RequestDeleteRange.RangeEnd))
		case *pb.RequestOp_RequestTxn:
			texts = append(texts, "("+describeTxn(op.RequestTxn)+")")
		}
	}
	if len(texts) == 0 {
		return "nothing"
	}
	return strings.Join(texts, ", ")
}

func describeKeys(key, end []byte) string {
	if len(end) == 0 {
		return fmt.Sprintf("%q", key)
	}
	return fmt.Sprintf("%q to %q", key, end)
}
