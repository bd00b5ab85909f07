package grpcapi

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/switchyard-log/switchyard/api"
)

// When a request is over gRPC's limit, or the codec fails, gRPC ends the call with a status of its own. That status has
// no [api.Error], so a client would take the outcome for unknown and send the request again. The limit is therefore set well
// above the API's, and the codec passes its refusals around gRPC, in a [checked].
const maxReceivedBytes = 32 << 20

// A checked request is what the codec decodes into.
type checked struct {
	message any
	refusal error
}

func (c *checked) decode(data mem.BufferSlice) error {
	if data.Len() > api.MaxMessageBytes {
		c.refusal = api.Errorf(api.Error_TOO_LARGE, "a request has at most %d bytes, and one append %d", api.MaxMessageBytes, api.MaxBatchBytes)
		return nil
	}
	err := codec{}.Unmarshal(data, c.message)
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		c.refusal, err = refusal, nil
	}
	return err
}

func receiveChecked(receive func(any) error, message any) error {
	c := checked{message: message}
	err := receive(&c)
	return cmp.Or(err, c.refusal)
}

type checkedStream struct{ grpc.ServerStream }

func (s checkedStream) RecvMsg(message any) error {
	return receiveChecked(s.ServerStream.RecvMsg, message)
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
			return method.Handler(server, ctx, func(message any) error { return receiveChecked(receive, message) }, intercept)
		}
	}
	r.ServiceRegistrar.RegisterService(&wrapped, implementation)
}
