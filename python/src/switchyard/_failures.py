"""Turns what comes over the wire into errors."""

import grpc
from google.rpc.status_pb2 import Status

from switchyard import errors
from switchyard.v1 import log_pb2

RETRYABLE = (errors.Refused, errors.Unknown)
# As a batch's outcome, these say that it has used its token, and that the log has stopped its pipeline.
FAILED_CONDITION = (errors.WrongTail, errors.Fenced, errors.Forbidden)

_BY_CODE = {kind.code: kind for kind in errors.Error.__subclasses__() if kind.code}
_NAMED_FIELDS = {
    log_pb2.Error.EXPIRED: "attempt_did_not_land",
    log_pb2.Error.REFUSED: "no_room_for_oldest",
    log_pb2.Error.NO_SUCH_LOG: "none_reached_log",
    log_pb2.Error.STALE: "may_have_changed",
}

# These come without details from gRPC itself, or from a proxy.
_BY_STATUS: dict[grpc.StatusCode, type[errors.Error]] = {
    grpc.StatusCode.UNAUTHENTICATED: errors.Unauthenticated,
    grpc.StatusCode.PERMISSION_DENIED: errors.Forbidden,
    grpc.StatusCode.UNIMPLEMENTED: errors.Invalid,
}


class Stalled(errors.Unknown):
    """The client's own verdict: the node is alive but makes no progress, perhaps because it is overloaded."""


class GaveUp(errors.Unknown):
    """The client's timeout has passed."""


class Left(errors.Unknown):
    """The client has moved to another node."""


SILENT = "the node is silent"


def timed_out(error: errors.Error) -> bool:
    """Whether it was the client that gave up waiting for the node."""
    return isinstance(error, Stalled) or (isinstance(error, Left) and str(error) == SILENT)


def from_message(error: log_pb2.Error) -> errors.Error:
    made = _BY_CODE.get(error.code, errors.Error)(error.message, error.value)
    if field := _NAMED_FIELDS.get(error.code):
        setattr(made, field, getattr(error, field) or error.value == 1)  # An older node sets only the value.
    if isinstance(made, errors.Refused):
        made.at_stored_quota = error.at_stored_quota
    elif isinstance(made, errors.Stale):
        made.not_made = error.not_made
    return made


def from_status(failure: grpc.aio.AioRpcError) -> errors.Error:
    """A failure that carries no Error says nothing about what happened, and so is Unknown."""
    status = failure.trailing_metadata().get("grpc-status-details-bin")
    if isinstance(status, bytes):
        for detail in Status.FromString(status).details:
            if detail.Unpack(error := log_pb2.Error()):
                return from_message(error)
    return _BY_STATUS.get(failure.code(), errors.Unknown)(failure.details() or failure.code().name)


def stopped_by(cause: errors.Error) -> errors.Stopped:
    error = errors.Stopped(f"the batch was not appended, because an earlier one of this writer failed: {cause}")
    error.__cause__ = cause
    return error


def unknown_outcome(cause: errors.Error) -> errors.Unknown:
    """The error of a request that was sent and cannot be followed up."""
    error = errors.Unknown(f"the outcome is unknown: {cause}")
    error.__cause__ = cause
    return error


def too_old_for_tags() -> errors.Invalid:
    return errors.Invalid("tags need cluster version 5: upgrade every node, and run 'switchyard upgrade confirm'")
