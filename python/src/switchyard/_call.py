"""Calls that have one request and one answer."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

import grpc

from switchyard import errors
from switchyard._connection import Connection, result, running
from switchyard._failures import RETRYABLE, unknown_outcome
from switchyard._retry import Retrier
from switchyard._router import CUT_OFF, Router
from switchyard._timeouts import SILENCE, STALL, stretch
from switchyard.v1 import log_pb2

Request = TypeVar("Request")
Response = TypeVar("Response")

# The messages of grpc.health.v1, encoded by hand to spare users a dependency.
_LOG_SERVICE = b"\x0a\x11switchyard.v1.Log"
_NOT_SERVING = b"\x08\x02"


async def call(
    router: Router,
    method: "Callable[[Connection], grpc.aio.UnaryUnaryMultiCallable[Request, Response]]",
    request: Request,
    *,
    changes: bool = False,
) -> Response:
    """Sends a request until it has a final answer. A change may rightly be slow."""
    owed_after = STALL if changes else SILENCE if isinstance(request, log_pb2.TailRequest) else 2 * SILENCE
    metadata = router.nodes.credentials.metadata
    return await retrying(router, lambda node: method(node)(request, metadata=metadata()), owed_after, changes=changes)


async def retrying(
    router: Router, attempt: Callable[[Connection], Awaitable[Response]], owed_after: float, *, changes: bool
) -> Response:
    """Makes attempts at the active node, one at a time, until one has a final answer."""
    nodes, retry = router.nodes, Retrier(router, router.nodes.budget)
    unanswered = False  # whether an attempt may have made the change
    while True:
        connection, sent = await router.acquire(), False
        try:
            # A frozen node would act on a change whenever it woke, so look first. One that says that it is cut off
            # gets the change only once all have been tried, since the change may be what mends the cluster.
            cut_off = changes and not await _is_serving(router, connection)
            if cut_off and retry.failures + retry.timeouts < len(nodes.endpoints) - 1:
                raise errors.Unknown(CUT_OFF)
            sent = changes
            response = await _watched(connection, attempt(connection), stretch(owed_after, retry.timeouts))
        except RETRYABLE as error:
            unanswered |= sent and not isinstance(error, errors.Refused)
            await retry.failed(connection, error)
        except (errors.Unauthenticated, errors.Forbidden) as refusal:
            if unanswered:  # The refusal speaks only for the last attempt.
                raise unknown_outcome(refusal) from None
            raise
        else:
            retry.succeeded()
            return response
        if changes and nodes.closed:
            raise unknown_outcome(errors.Closed("the client is closed"))


async def _is_serving(router: Router, connection: Connection) -> bool:
    """Any answer of the node's own will do, but for that it is not serving. It raises if there was none."""
    check: grpc.aio.UnaryUnaryMultiCallable[bytes, bytes]
    check = connection.channel.unary_unary("/grpc.health.v1.Health/Check")
    try:
        answer = await _watched(connection, check(_LOG_SERVICE, metadata=router.nodes.credentials.metadata()), SILENCE)
    except RETRYABLE:
        raise
    except errors.Error:
        return True
    if connection.left.done():  # Its channel may be closed by now.
        raise errors.Unknown(connection.left.result())
    return answer != _NOT_SERVING


async def _watched(connection: Connection, attempt: Awaitable[Response], owed_after: float) -> Response:
    with running(attempt) as answer:
        await connection.await_answer(answer, owed_after)
    try:
        response = result(answer)
    except errors.Error as error:
        if not isinstance(error, RETRYABLE):
            connection.hear()
        raise
    if response is None:  # That is what gRPC makes of a message which it cannot decode.
        raise errors.Unknown("the answer cannot be decoded")
    connection.hear()
    return response
