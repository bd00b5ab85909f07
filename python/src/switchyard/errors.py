"""What a call can raise.

An append that raises `Unknown`, `Expired` or `AlreadyLanded` may be in the log, once. After any other error it is not,
and never will be. A named writer that is turned away, as for its access token, has not learned what an earlier run
landed under its tokens: send those batches again under the same ones.
"""

from typing import ClassVar

from switchyard.v1 import log_pb2


class Error(Exception):
    """The base of every error here. `value` is the number that some of them come with."""

    code: ClassVar[int] = log_pb2.Error.CODE_UNSPECIFIED

    def __init__(self, message: str, value: int = 0) -> None:
        super().__init__(message)
        self.value = value


class Closed(Error):
    """The client or the writer is closed."""


class Invalid(Error):
    """The request is malformed."""

    code = log_pb2.Error.INVALID


class TooLarge(Error):
    """A batch is over 1 MiB or 8,192 entries."""

    code = log_pb2.Error.TOO_LARGE


class NoSuchLog(Error):
    """The log was never created, or has been deleted."""

    code = log_pb2.Error.NO_SUCH_LOG
    none_reached_log = False
    """None of the writer's unanswered batches reached the log before it was deleted."""


class LogExists(Error):
    """The name is taken."""

    code = log_pb2.Error.LOG_EXISTS


class NoSuchProtocol(Error):
    """A layout names a protocol that the cluster lacks."""

    code = log_pb2.Error.NO_SUCH_PROTOCOL


class NoSuchNode(Error):
    """A request names a node that the cluster lacks."""

    code = log_pb2.Error.NO_SUCH_NODE


class Trimmed(Error):
    """The position is below the trim point, which is the value."""

    code = log_pb2.Error.TRIMMED


class PastTail(Error):
    """The position is beyond the tail, which is the value."""

    code = log_pb2.Error.PAST_TAIL


class WrongTail(Error):
    """The tail, which is the value, was not the one expected."""

    code = log_pb2.Error.WRONG_TAIL


class Fenced(Error):
    """The log's fence, which is the value, is above the batch's, or is in another generation."""

    code = log_pb2.Error.FENCED


class TokenReused(Error):
    """A named writer used a token again for another batch."""

    code = log_pb2.Error.TOKEN_REUSED


class OutOfSequence(Error):
    """A named writer skipped its next sequence number, which is the value."""

    code = log_pb2.Error.OUT_OF_SEQUENCE


class AlreadyLanded(Error):
    """The token was used so long ago that its answer is forgotten."""

    code = log_pb2.Error.ALREADY_LANDED


class Stopped(Error):
    """The batch was not appended, because an earlier one of the same writer failed."""

    code = log_pb2.Error.STOPPED


class Expired(Error):
    """The log forgot the writer while the append was unresolved."""

    code = log_pb2.Error.EXPIRED
    attempt_did_not_land = False
    """The batch is certain not to be in the log."""


class Refused(Error):
    """There was no room for the batch in time. It is safe to send it again."""

    code = log_pb2.Error.REFUSED
    at_stored_quota = False
    """The log has no room in a quota of bytes stored."""
    no_room_for_oldest = False
    """For an append: the log had no room to remember the answer to the oldest unanswered batch."""


class Unknown(Error):
    """The call ended without an answer, and may yet take effect."""

    code = log_pb2.Error.UNKNOWN


class Unauthenticated(Error):
    """The access token is missing, wrong, expired or revoked."""

    code = log_pb2.Error.UNAUTHENTICATED


class Forbidden(Error):
    """The access token does not grant this."""

    code = log_pb2.Error.FORBIDDEN


class Lost(Error):
    """An operator has accepted the loss of the position. The log goes on at the value."""

    code = log_pb2.Error.LOST


class Forked(Error):
    """The log was restored without the entry that the reader last got. Those before the value are still the log's."""

    code = log_pb2.Error.FORKED


class Unconfirmed(Error):
    """The change would put entries at risk, and was not confirmed. The message says what would be lost."""

    code = log_pb2.Error.UNCONFIRMED


class Superseded(Error):
    """A later swap took the place of this one."""

    code = log_pb2.Error.SUPERSEDED


class Stale(Error):
    """Another change came between a change's revision and the change. The client never raises this."""

    code = log_pb2.Error.STALE
    may_have_changed = False
    """Some attempt has made the change, or may have."""
    not_made = False
    """No attempt with this revision has made the change, and none ever will."""
