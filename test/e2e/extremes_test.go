package e2e

import (
	"context"
	"flag"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/harness/localcluster"
)

var extremeCalls = flag.Int64("extreme-calls", 10_000, "how many calls TestExtremeRequestsHarmNoOtherLog makes")

// Every method is called with extreme values in every field. The methods and fields are
// found by reflection, so that a new one is covered without anybody thinking of it.
func TestExtremeRequestsHarmNoOtherLog(t *testing.T) {
	t.Parallel()
	c := start(t, localcluster.Config{Nodes: 5})
	c.createLog(t, "orders", nil)
	load, archive := startLoad(t, c.Endpoints(), "orders"), "file://"+t.TempDir()
	var methods []protoreflect.MethodDescriptor
	for _, file := range []protoreflect.FileDescriptor{api.File_switchyard_v1_log_proto, api.File_switchyard_v1_admin_proto} {
		for all, i := file.Services().Get(0).Methods(), 0; i < all.Len(); i++ {
			methods = append(methods, all.Get(i))
		}
	}
	var (
		callers         sync.WaitGroup
		calls, accepted atomic.Int64
	)
	for i := range 10 {
		conn, x := dialBare(t, c.Nodes()[i%5]), extremist{rand.New(rand.NewPCG(uint64(i), 0)), archive}
		callers.Go(func() {
			for calls.Add(1) <= *extremeCalls {
				// Logs are seldom deleted, so that most calls find one.
				if method := among(x, methods...); (method.Name() != "DeleteLog" || x.IntN(30) == 0) && x.call(t.Context(), conn, method) {
					accepted.Add(1)
				}
			}
		})
	}
	callers.Wait()
	require.Positive(t, accepted.Load())
	for _, p := range c.Nodes() {
		require.True(t, p.Running(), p.Name)
	}
	c.requireAgreement(t, "orders", load.finish())
}

// An extremist makes up requests.
type extremist struct {
	*rand.Rand
	archive string
}

func among[T any](x extremist, values ...T) T { return values[x.IntN(len(values))] }

// call reports whether the node accepted the call. It may give up at any moment.
func (x extremist) call(ctx context.Context, conn *grpc.ClientConn, method protoreflect.MethodDescriptor) (accepted bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(x.Int64N(int64(200*time.Millisecond))))
	defer cancel()
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, fullName(method))
	for i := 0; err == nil && (i == 0 || method.IsStreamingClient() && i < 3); i++ {
		request := dynamicpb.NewMessage(method.Input())
		x.fill(request)
		err = stream.SendMsg(request)
	}
	if err != nil || stream.CloseSend() != nil {
		return false
	}
	for stream.RecvMsg(dynamicpb.NewMessage(method.Output())) == nil {
		accepted = true
	}
	return accepted
}

func (x extremist) fill(m protoreflect.Message) {
	for i := range m.Descriptor().Fields().Len() {
		switch f := m.Descriptor().Fields().Get(i); {
		case f.Name() == "confirmed":
			m.Set(f, protoreflect.ValueOfBool(x.IntN(8) > 0))
		case f.Name() != "log" && x.IntN(2) == 0, f.IsMap():
		case f.Name() == "log_id" && x.IntN(8) > 0, f.Name() == "fence" && x.IntN(200) > 0: // Either would have most calls refused early.
		case f.IsList():
			for range x.IntN(5) {
				list := m.Mutable(f).List()
				list.Append(x.value(f, list.NewElement()))
			}
		default:
			m.Set(f, x.value(f, m.NewField(f)))
		}
	}
}

func (x extremist) value(f protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
	number := among[uint64](x, 0, 0, 0, 1, 1, 2, 3, 5, 16, 17, 4096, x.Uint64N(300), 1<<31-1, 1<<32-1, 1<<63-1, 1<<63, math.MaxUint64-1, math.MaxUint64)
	switch f.Kind() {
	case protoreflect.MessageKind:
		x.fill(empty.Message())
		return empty
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(x.IntN(2) == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(number))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOfUint64(number)
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(number))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(uint32(number))
	case protoreflect.Int32Kind:
		return protoreflect.ValueOfInt32(int32(number))
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(make([]byte, among(x, 0, 0, 1, 100, 100, 5000)))
	}
	return protoreflect.ValueOfString(x.text(f.Name()))
}

func (x extremist) text(field protoreflect.Name) string {
	switch field {
	case "log":
		return among(x, "a", "a", "a", "b", "b", "b", "c", "a/head", "a/", "", "../a", strings.Repeat("a", 5000))
	case "protocol":
		return among(x, "", "quorum", "striped", "etcd", "archive", "x")
	case "location", "archive_to", "mirror", "archive_mirror":
		return among(x, "", "", x.archive, x.archive+"/mirror", "file:///dev/null/x", "::")
	case "nodes":
		return among(x, "n1", "n2", "n3", "n4", "n4", "")
	}
	return among(x, "", "w", "w", "x", "\x00", strings.Repeat("é", 100))
}
