package kafka

import (
	"context"
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/switchyard-log/switchyard/client"
)

// refuse is one of Kafka's errors, with the reason for it.
func refuse(kind *kerr.Error, format string, args ...any) error {
	return &refusal{kind, fmt.Sprintf(format, args...)}
}

type refusal struct {
	kind   *kerr.Error
	reason string
}

func (r *refusal) Error() string { return r.reason }
func (r *refusal) Unwrap() error { return r.kind }

// topicErrors has Kafka's error for each of the cluster's. The first that matches counts.
var topicErrors = []struct {
	cause error
	kind  *kerr.Error
}{
	// A producer takes this error to mean that its batch may have landed, and sends the same again.
	{client.ErrUnknown, kerr.RequestTimedOut},
	{client.ErrClosed, kerr.RequestTimedOut},
	{client.ErrRefused, kerr.RequestTimedOut},
	{client.ErrStopped, kerr.RequestTimedOut},
	{client.ErrOutOfSequence, kerr.RequestTimedOut},
	{client.ErrTokenReused, kerr.RequestTimedOut}, // See [producer.replay] for the answer that the retry gets.
	{client.ErrExpired, kerr.RequestTimedOut},     // See forgotten.go for the answer that the retry gets.
	{context.DeadlineExceeded, kerr.RequestTimedOut},
	{context.Canceled, kerr.RequestTimedOut},

	{client.ErrNoSuchLog, kerr.UnknownTopicOrPartition},
	{client.ErrLogExists, kerr.TopicAlreadyExists},
	{client.ErrForbidden, kerr.TopicAuthorizationFailed},
	{client.ErrFenced, kerr.PolicyViolation},
	{client.ErrTooLarge, kerr.MessageTooLarge},
	{client.ErrAlreadyLanded, kerr.DuplicateSequenceNumber},
	{client.ErrInvalid, kerr.InvalidRequest},
	{client.ErrTrimmed, kerr.OffsetOutOfRange},
	{client.ErrPastTail, kerr.OffsetOutOfRange},
	// Told that it is out of range, a consumer would skip to the end in silence. This error reaches the program.
	{client.ErrLost, kerr.InvalidRecord},
	{client.ErrForked, kerr.InvalidRecord},
}

func kindOf(err error) *kerr.Error {
	if kind, ok := errors.AsType[*kerr.Error](err); ok {
		return kind
	}
	for _, known := range topicErrors {
		if errors.Is(err, known.cause) {
			return known.kind
		}
	}
	return kerr.UnknownServerError
}

// code is Kafka's code for the outcome of a call about a topic or a group, which subject names.
// Few responses have room for a reason, so the reason is logged, unless the error is a bare code.
func (c *connection) code(subject string, err error) int16 {
	if err == nil {
		return 0
	} else if errors.Is(err, client.ErrUnauthenticated) {
		c.hangUp(err) // The token has lapsed. The caller will show a new one, or be told at its next handshake.
	}
	kind := kindOf(err)
	if err != error(kind) && kind != kerr.UnknownTopicOrPartition && kind != kerr.TopicAlreadyExists && c.ctx.Err() == nil {
		c.warn("answered with an error", "about", fmt.Sprintf("%.128s", subject), "code", kind.Message, "why", err)
	}
	return kind.Code
}

// groupCode is [connection.code] for a call about a group.
func (c *connection) groupCode(group string, err error) int16 {
	switch code := c.code(group, err); code {
	case kerr.RequestTimedOut.Code, kerr.UnknownTopicOrPartition.Code:
		return kerr.CoordinatorNotAvailable.Code
	case kerr.TopicAuthorizationFailed.Code:
		return kerr.GroupAuthorizationFailed.Code
	case kerr.MessageTooLarge.Code:
		return kerr.InvalidCommitOffsetSize.Code
	default:
		return code
	}
}

func messageOf(err error) *string {
	if err == nil {
		return nil
	}
	return new(fmt.Sprintf("%.1000s", err))
}
