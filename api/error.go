// Package api is Switchyard's public gRPC API. The .proto files in
// switchyard/v1 document it; most programs want package client instead.
package api

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// StopFence is the highest fence. A log that has it is stopped: every new append is FENCED, whatever its own fence.
const StopFence uint64 = 1<<64 - 1

// AskSinceLapse is a sequence number that asks for a name's next one as far as the log has seen the
// name since it last forgot all its writers. See [AppendRequest.NextAsPosition].
const AskSinceLapse uint64 = 1<<64 - 2

// The limits of the API.
const (
	// MaxSourceEndpoints bounds [Source.Endpoints].
	MaxSourceEndpoints = 8
	// MaxBatchBytes bounds the entries of one atomic batch together, and so any one entry.
	MaxBatchBytes = 1 << 20
	// MaxBatchEntries bounds how many entries one atomic batch has.
	MaxBatchEntries = 8192
	// MaxMessageBytes bounds a gRPC message in either direction.
	MaxMessageBytes = 4<<20 + 256<<10
	// CoalesceBytes is how much of a backlog of appends each stage joins together: a client's
	// request, a gateway's submission and a sequencer's batch. Only a single append makes
	// a larger one. A stage that joined more would keep the oldest waiting for the rest.
	CoalesceBytes = 256 << 10
	// SmallRequestBytes is the most that a stream may send, with nothing
	// else unanswered, and not queue behind the backlogs of others. A batch counts 256 bytes more than its entries.
	SmallRequestBytes = 4 << 10
	// TurnBytes is the most that a writer sends at a time to a node that is crowded, unless one batch is larger.
	TurnBytes = 8 << 10
	// MaxUnanswered is how many of a writer's latest answers a log keeps.
	MaxUnanswered = 4096
	// RandomWriter begins the name of a writer that always gives an epoch, and of which a log therefore keeps no fingerprint.
	RandomWriter = "random/"
	// MaxDedupBytes is the size of a log's deduplication table, unless its policy asks for less.
	MaxDedupBytes = 64 << 20
)

// NeedsOperator begins the message of a retryable error if no node will serve until an operator
// acts. The rest names the remedy. A client that gives up reports that in place of its other failures.
const NeedsOperator = "an operator is needed: "

// maxErrorBytes bounds an error's message, which may quote a request and is kept until the caller reads it.
const maxErrorBytes = 4 << 10

// Errorf returns an error with the given code. A very long message loses its middle, since the end says what to do.
func Errorf(code Error_Code, format string, args ...any) *Error {
	message := fmt.Sprintf(format, args...)
	if len(message) > maxErrorBytes {
		const gap = " ... "
		const half = (maxErrorBytes - len(gap)) / 2
		message = strings.ToValidUTF8(message[:half]+gap+message[len(message)-half:], "")
	}
	return &Error{Code: code, Message: message}
}

// With sets the number that the error's code describes. For four codes the number 1 stands for a named field, which With sets too.
// A client calls it to fill in those fields for a node that sends only the number.
func (e *Error) With(value uint64) *Error {
	e.Value = value
	switch set := value == 1; e.Code {
	case Error_EXPIRED:
		e.AttemptDidNotLand = set
	case Error_REFUSED:
		e.NoRoomForOldest = set
	case Error_NO_SUCH_LOG:
		e.NoneReachedLog = set
	case Error_STALE:
		e.MayHaveChanged = set
	}
	return e
}

func (e *Error) Error() string { return e.GetMessage() }

// Is matches errors by their code.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.GetCode() == e.GetCode()
}

// Retryable reports whether the same request may succeed later or elsewhere.
func (e *Error) Retryable() bool {
	return e.GetCode() == Error_REFUSED || e.GetCode() == Error_UNKNOWN
}

// FailedCondition reports whether the error, as the outcome of a batch, says that the
// log considered the batch and turned it down. Such a batch has used up its sequence
// number, and has stopped its pipeline.
func (e *Error) FailedCondition() bool {
	return e.GetCode() == Error_WRONG_TAIL || e.GetCode() == Error_FENCED || e.GetCode() == Error_FORBIDDEN
}

// GRPCStatus lets a handler return the error as it is.
func (e *Error) GRPCStatus() *status.Status {
	plain := status.New(grpcCodes[e.GetCode()], e.GetMessage())
	if detailed, err := plain.WithDetails(e); err == nil {
		return detailed
	}
	return plain
}

// AsError finds the Error in err, whether it is wrapped or came over gRPC. Any
// other failure says nothing about what happened, and so is UNKNOWN.
func AsError(err error) *Error {
	if err == nil {
		return nil
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return Errorf(Error_UNKNOWN, "no answer in time")
	}
	s := status.Convert(err)
	for _, detail := range s.Details() {
		if e, ok := detail.(*Error); ok {
			return e
		}
	}
	return Errorf(Error_UNKNOWN, "%s", s.Message())
}

var grpcCodes = map[Error_Code]codes.Code{
	Error_CODE_UNSPECIFIED: codes.Unknown,
	Error_INVALID:          codes.InvalidArgument,
	Error_TOO_LARGE:        codes.InvalidArgument,
	Error_NO_SUCH_LOG:      codes.NotFound,
	Error_LOG_EXISTS:       codes.AlreadyExists,
	Error_NO_SUCH_PROTOCOL: codes.InvalidArgument,
	Error_NO_SUCH_NODE:     codes.NotFound,
	Error_TRIMMED:          codes.OutOfRange,
	Error_PAST_TAIL:        codes.OutOfRange,
	Error_WRONG_TAIL:       codes.Aborted,
	Error_FENCED:           codes.FailedPrecondition,
	Error_TOKEN_REUSED:     codes.InvalidArgument,
	Error_OUT_OF_SEQUENCE:  codes.FailedPrecondition,
	Error_ALREADY_LANDED:   codes.AlreadyExists,
	Error_EXPIRED:          codes.FailedPrecondition,
	Error_REFUSED:          codes.ResourceExhausted,
	Error_UNKNOWN:          codes.Unavailable,
	Error_UNAUTHENTICATED:  codes.Unauthenticated,
	Error_FORBIDDEN:        codes.PermissionDenied,
	Error_SUPERSEDED:       codes.Aborted,
	Error_UNCONFIRMED:      codes.FailedPrecondition,
	Error_STOPPED:          codes.Aborted,
	Error_STALE:            codes.Aborted,
	Error_LOST:             codes.DataLoss,
	Error_FORKED:           codes.DataLoss,
}
