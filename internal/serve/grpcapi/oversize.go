package grpcapi

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/switchyard-log/switchyard/api"
	"github.com/switchyard-log/switchyard/internal/transport/uncompressed"
)

// When a request is over gRPC's limit, or the codec fails, gRPC ends the call with a status of its own. That status has
// no [api.Error], so a client would take the outcome for unknown and send the request again. So requests are read
// here, from the stream beneath gRPC's, and one that is too large is refused by its header.

// messages is the part of gRPC's transport stream that gRPC itself reads requests with.
type messages interface {
	ReadMessageHeader(header []byte) error
	Read(n int) (mem.BufferSlice, error)
}

// receiveChecked decodes the next request of a call. It leaves that to receive if a program has been built with a gRPC that hides its [messages].
func receiveChecked(ctx context.Context, receive func(any) error, message any) error {
	stream, ok := grpc.ServerTransportStreamFromContext(ctx).(messages)
	if !ok {
		return receive(message)
	}
	var header [5]byte
	if err := stream.ReadMessageHeader(header[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(header[1:])
	if header[0] != 0 {
		return api.Errorf(api.Error_INVALID, "%v", uncompressed.ErrCompressed)
	} else if size > api.MaxMessageBytes {
		return api.Errorf(api.Error_TOO_LARGE, "a request has at most %d bytes, and one append %d", api.MaxMessageBytes, api.MaxBatchBytes)
	}
	data, err := stream.Read(int(size))
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	} else if err != nil {
		return err
	}
	defer data.Free()
	err = codec{}.Unmarshal(data, message)
	if _, refused := errors.AsType[*api.Error](err); err == nil || refused {
		return err
	}
	return api.Errorf(api.Error_INVALID, "the request cannot be decoded: %v", err)
}

type checkedStream struct{ grpc.ServerStream }

func (s checkedStream) RecvMsg(message any) error {
	return receiveChecked(s.Context(), s.ServerStream.RecvMsg, message)
}

// checkStream must be the first interceptor, since the others look at the messages.
func checkStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return handle(service, checkedStream{stream})
}

// checkedUnary does the same for unary calls, which are decoded before any interceptor runs.
type checkedUnary struct{ grpc.ServiceRegistrar }

func (r checkedUnary) RegisterService(service *grpc.ServiceDesc, implementation any) {
	wrapped := *service
	wrapped.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		wrapped.Methods[i].Handler = func(server any, ctx context.Context, receive func(any) error, intercept grpc.UnaryServerInterceptor) (any, error) {
			return method.Handler(server, ctx, func(message any) error {
				if err := receiveChecked(ctx, receive, message); !errors.Is(err, io.EOF) {
					return err
				}
				return api.Errorf(api.Error_INVALID, "the call has no request")
			}, intercept)
		}
	}
	r.ServiceRegistrar.RegisterService(&wrapped, implementation)
}
