package client

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/switchyard-log/switchyard/api"
)

// Match these with [errors.Is]. For the number that comes with some of them,
// take the Value of errors.AsType[*api.Error](err).
//
// An append that fails with ErrUnknown, ErrExpired or ErrAlreadyLanded may be
// in the log, once. After any other error it is not, and never will be.
// A [Named] writer that is turned away, as for its access token, has not learned what an earlier
// run landed under its tokens: send those batches again under the same ones.
// No error matches more than one of these.
var (
	// ErrInvalid means that the request is malformed.
	ErrInvalid error = api.Errorf(api.Error_INVALID, "invalid request")
	// ErrTooLarge means that a batch is over [api.MaxBatchBytes] or [api.MaxBatchEntries].
	ErrTooLarge error = api.Errorf(api.Error_TOO_LARGE, "batch too large")
	// ErrNoSuchLog means that the log was never created, or has been deleted.
	ErrNoSuchLog error = api.Errorf(api.Error_NO_SUCH_LOG, "no such log")
	// ErrLogExists means that the name is taken.
	ErrLogExists error = api.Errorf(api.Error_LOG_EXISTS, "log exists")
	// ErrNoSuchProtocol means that a layout names a protocol that the cluster lacks.
	ErrNoSuchProtocol error = api.Errorf(api.Error_NO_SUCH_PROTOCOL, "no such protocol")
	// ErrNoSuchNode means that a request names a node that the cluster lacks.
	ErrNoSuchNode error = api.Errorf(api.Error_NO_SUCH_NODE, "no such node")
	// ErrTrimmed means that a position is below the trim point, which is the Value.
	ErrTrimmed error = api.Errorf(api.Error_TRIMMED, "position is trimmed")
	// ErrLost means that an operator has accepted the loss of a position. The log goes on at the Value.
	ErrLost error = api.Errorf(api.Error_LOST, "position is lost")
	// ErrForked means that the log was restored without the entry that the reader last got. The
	// reader's entries before the Value are still the log's, and any later ones may not be.
	ErrForked error = api.Errorf(api.Error_FORKED, "the reader is beyond a fork")
	// ErrPastTail means that a position is beyond the tail, which is the Value.
	ErrPastTail error = api.Errorf(api.Error_PAST_TAIL, "position is past the tail")
	// ErrWrongTail means that the tail, which is the Value, was not the one expected.
	ErrWrongTail error = api.Errorf(api.Error_WRONG_TAIL, "not the expected tail")
	// ErrFenced means that the log's fence, which is the Value, is above the batch's, or of another generation.
	ErrFenced error = api.Errorf(api.Error_FENCED, "fenced")
	// ErrStopped means that an earlier batch of the same [Writer] failed.
	ErrStopped error = api.Errorf(api.Error_STOPPED, "stopped")
	// ErrTokenReused means that a named writer used a token again for another batch.
	ErrTokenReused error = api.Errorf(api.Error_TOKEN_REUSED, "token reused")
	// ErrOutOfSequence means that a named writer skipped its next sequence number, which is the Value.
	ErrOutOfSequence error = api.Errorf(api.Error_OUT_OF_SEQUENCE, "out of sequence")
	// ErrAlreadyLanded means that a token was used so long ago that its answer is forgotten.
	ErrAlreadyLanded error = api.Errorf(api.Error_ALREADY_LANDED, "already landed")
	// ErrExpired means that the log forgot the writer while the append was unresolved, or the answer to one that may have failed.
	ErrExpired error = api.Errorf(api.Error_EXPIRED, "writer expired")
	// ErrRefused means that a writer had no room for the batch. It is safe to send it again.
	ErrRefused error = api.Errorf(api.Error_REFUSED, "refused")
	// ErrUnknown means that the call ended without an answer, and may yet take
	// effect. If its context ended, it matches the context's error too. A change
	// also fails with it if an attempt had no answer, and another caller has changed the same thing since.
	ErrUnknown error = api.Errorf(api.Error_UNKNOWN, "outcome unknown")
	// ErrUnauthenticated means that the credentials are missing or not valid.
	ErrUnauthenticated error = api.Errorf(api.Error_UNAUTHENTICATED, "unauthenticated")
	// ErrSuperseded means that a later swap or move took the place of this one.
	ErrSuperseded error = api.Errorf(api.Error_SUPERSEDED, "superseded")
	// ErrUnconfirmed means that a change would destroy entries or put them at risk, and was not [Confirmed].
	ErrUnconfirmed error = api.Errorf(api.Error_UNCONFIRMED, "unconfirmed")
	// ErrForbidden means that the credentials do not grant the request.
	ErrForbidden error = api.Errorf(api.Error_FORBIDDEN, "forbidden")

	// ErrClosed means that the client or the writer is closed.
	ErrClosed = errors.New("the client or writer is closed")
)

// named returns the Error in the failure of an append or a change, with the named fields that an older node leaves out.
func named(err error) *api.Error {
	e := proto.CloneOf(api.AsError(err))
	return e.With(e.Value)
}

// because returns e, made to match its cause as well.
func because(e *api.Error, cause error) error { return &causedError{e, cause} }

type causedError struct {
	err   *api.Error
	cause error
}

func (e *causedError) Error() string   { return e.err.Error() }
func (e *causedError) Unwrap() []error { return []error{e.err, e.cause} }

// unknownOutcome is the error of a request that was sent and cannot be followed up. It does not match
// its cause, which would promise that the request did nothing, and so invite the caller to repeat it.
func unknownOutcome(cause error) error {
	return api.Errorf(api.Error_UNKNOWN, "the outcome is unknown: %v", cause)
}
