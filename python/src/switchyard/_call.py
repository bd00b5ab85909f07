"""Calls that have one request and one answer."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import Any, TypeVar

import grpc

from switchyard import errors
from switchyard._failures import RETRYABLE, Left, NotServing, Stalled, in_doubt
from switchyard._hedge import ask_health, await_response, hedge, is_serving, probe
from switchyard._nodes import Connection, Nodes, Retrier, result, running
from switchyard._timeouts import FIRST_HEARTBEAT, STALL, UNHURRIED, next_heartbeat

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
                if changes:
                    await _look_first(nodes, connection, retry)
                with running(method(connection)(request, metadata=nodes.credentials.metadata())) as answer:
                    await (_await_change if changes else _await_query)(nodes, connection, answer, retry.timeouts)
                    response = result(answer)
                    retry.succeeded()
                    return response
            except RETRYABLE as error:
                await retry.failed(connection, error)
        if changes and nodes.closed:
            raise in_doubt(errors.Closed("the client is closed"))


async def _look_first(nodes: Nodes, connection: Connection, retry: Retrier) -> None:
    """A frozen node would act on a change whenever it woke.

    One that says that it is cut off gets the change only once all have been tried, since the change may mend that.
    """
    try:
        await probe(nodes, connection, retry.timeouts)
    except NotServing:
        if retry.failures + retry.timeouts < len(nodes.endpoints) - 1:
            raise


async def _await_change(nodes: Nodes, connection: Connection, answer: asyncio.Future[Any], timeouts: int) -> None:
    """A change is not hedged, since sending it again may make it twice."""
    for _ in range(round(nodes.stretch(2 * STALL, timeouts) / UNHURRIED)):
        if (await asyncio.wait([answer], timeout=UNHURRIED))[0]:
            return
        with contextlib.suppress(NotServing):
            await probe(nodes, connection, timeouts)
    raise Stalled("the node is alive but makes no progress")


async def _await_query(nodes: Nodes, connection: Connection, answer: asyncio.Future[Any], timeouts: int) -> None:
    """A query has no heartbeats, so health checks take their place."""
    waited, checks, heard = 0.0, 0, connection.heard
    while waited < nodes.stretch(STALL, timeouts):
        if connection.left.done():
            raise Left(connection.left.result())
        # Earlier calls may have been given up during a silence, and then there is no reason to wait before checking.
        pause, began = 0 if connection.silent else next_heartbeat(checks), time.monotonic()
        try:
            await asyncio.wait([answer, connection.left], timeout=pause, return_when=asyncio.FIRST_COMPLETED)
        except asyncio.CancelledError:
            if connection.heard == heard:
                connection.silent = max(connection.silent, min(time.monotonic() - began, pause))
            raise
        if not answer.done():
            with running(ask_health(nodes, connection)) as health:
                with running(asyncio.wait([answer, health], return_when=asyncio.FIRST_COMPLETED)) as either:
                    await await_response(nodes, connection, either, FIRST_HEARTBEAT, timeouts)
                if not answer.done() and not is_serving(health):
                    hedge(nodes, connection, cut_off=True)
        if answer.done():
            nodes.hear(connection, 0)
            return
        waited, checks = waited + pause, checks + 1
    raise Stalled("the node is alive but makes no progress")
