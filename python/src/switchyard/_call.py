"""Calls that have one request and one answer."""

import asyncio
import itertools
from collections.abc import Callable
from typing import TypeVar

import grpc

from switchyard import errors
from switchyard._failures import RETRYABLE, Stalled, in_doubt
from switchyard._nodes import SILENCE, STALL, Connection, Nodes, Retrier, outwait, result, running

Request = TypeVar("Request")
Response = TypeVar("Response")


async def call(
    nodes: Nodes,
    method: "Callable[[Connection], grpc.aio.UnaryUnaryMultiCallable[Request, Response]]",
    request: Request,
    *,
    changes: bool = False,
) -> Response:
    """Tries one node at a time until one gives a final answer.

    A call may rightly be slow, so the node's life is judged by probes beside it.
    """
    retry = Retrier(nodes)
    while True:
        with nodes.use() as connection:
            try:
                if changes:  # A frozen node would act on the request whenever it woke, so look first.
                    await _probe(nodes, connection, retry.timeouts)
                limit = nodes.patience(2 * STALL if changes else STALL, retry.timeouts)
                with running(method(connection)(request, metadata=nodes.credentials.metadata())) as answer:
                    for waits in itertools.count(1):
                        await asyncio.wait([answer], timeout=SILENCE / 2)
                        if answer.done():
                            response = result(answer)
                            retry.succeeded()
                            return response
                        if waits * SILENCE / 2 > limit:
                            raise Stalled("the node is alive but makes no progress")
                        await _probe(nodes, connection, retry.timeouts)
            except RETRYABLE as error:
                await retry.failed(connection, error)
        if changes and nodes.closed:
            raise in_doubt(errors.Closed("the client is closed"))


async def _probe(nodes: Nodes, connection: Connection, timeouts: int) -> None:
    """Checks that the node is alive. Any answer of its own will do."""
    check: grpc.aio.UnaryUnaryMultiCallable[bytes, bytes]
    check = connection.channel.unary_unary("/grpc.health.v1.Health/Check")
    with running(check(b"", metadata=nodes.credentials.metadata())) as answer:
        took = await outwait(answer, nodes.patience(SILENCE, timeouts))
    try:
        result(answer)
    except errors.Error as error:
        if isinstance(error, RETRYABLE):
            raise
    nodes.observe(took)
