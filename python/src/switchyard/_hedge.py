"""Leaving a node that is silent, or says that it is cut off, for one that answers.

The client does not leave at a timeout, since the whole cluster may be busy. Its calls stay open while it connects to
another node, and they move only if that node answers first. What a writer had sent to the old node may still land, so
it stays counted as an attempt of unknown outcome.
"""

import asyncio
import contextlib
import random
import time
from collections.abc import Awaitable, Sequence
from typing import Any

import grpc

from switchyard import errors
from switchyard._budget import TOKENS_PER_HEDGE
from switchyard._failures import RETRYABLE, Left, NotServing, Timeout
from switchyard._nodes import Connection, Nodes, result, running
from switchyard._timeouts import FIRST_HEARTBEAT, SILENCE, SLOWEST_HEARTBEAT, TICKS_PER_MARGIN, UNHURRIED
from switchyard.v1 import log_pb2

# The messages of grpc.health.v1, encoded by hand to spare users a dependency.
_LOG_SERVICE = b"\x0a\x11switchyard.v1.Log"
_NOT_SERVING = b"\x08\x02"


async def await_response(
    nodes: Nodes, connection: Connection, response: asyncio.Future[Any], owed_after: float, timeouts: int
) -> None:
    """Waits for a response that is owed after a given time, and hedges if it is late.

    It counts ticks instead of reading the clock, so that a pause of this process or of its event loop, however long,
    counts as one tick and is not blamed on the node.
    """
    margin, heard = nodes.estimator.margin, connection.heard
    owed_after = owed_after if heard else max(owed_after, UNHURRIED)
    limit = nodes.stretch(max(SILENCE, SLOWEST_HEARTBEAT + 2 * margin), timeouts) * random.uniform(1, 1.5)
    waited = inherited = connection.silent
    hedge_at, tick = owed_after + margin, max(owed_after - waited, 0) + margin / TICKS_PER_MARGIN
    while True:
        began = time.monotonic()
        try:
            await asyncio.wait([response, connection.left], timeout=tick, return_when=asyncio.FIRST_COMPLETED)
        except asyncio.CancelledError:
            # The next call goes on from here, or a caller with a short deadline would never leave the node.
            if connection.heard == heard:
                connection.silent = max(connection.silent, waited + min(time.monotonic() - began, tick))
            raise
        if response.done():
            nodes.hear(connection, waited + min(time.monotonic() - began, tick) - inherited - owed_after)
            return
        if connection.left.done():
            raise Left(connection.left.result())
        waited += tick
        if connection.heard != heard:  # The node has answered another call, so it was alive just now.
            heard, hedge_at = connection.heard, max(hedge_at, waited + margin)
        if waited >= limit:
            raise Timeout("the node is silent")
        if waited < hedge_at - 1e-9:
            tick = margin / TICKS_PER_MARGIN
        else:
            hedge(nodes, connection)
            tick = min(waited, limit - waited)


def route(nodes: Nodes, connection: Connection, routing: log_pb2.Routing) -> None:
    """Acts on what a node says of the cluster."""
    if routing.leave:
        hedge(nodes, connection, cut_off=True, among=routing.endpoints)
    else:
        nodes.note_up(routing.endpoints)


def hedge(nodes: Nodes, connection: Connection, *, cut_off: bool = False, among: Sequence[str] = ()) -> None:
    """Looks for another node in the background. If one answers, every call leaves the connection."""
    if connection.hedging is None and nodes.budgets[""].spend(TOKENS_PER_HEDGE):
        candidates = nodes.alternatives(connection.endpoint, among)
        connection.hedging = nodes.spawn(_hedge(nodes, connection, candidates, cut_off=cut_off))


async def _hedge(nodes: Nodes, connection: Connection, candidates: list[str], *, cut_off: bool) -> None:
    """Probes the nodes in order, the next as soon as the last has failed or is late."""
    heard = connection.heard
    probes: dict[asyncio.Future[None], Connection] = {}

    def needed() -> bool:
        return not connection.left.done() and (cut_off or connection.heard == heard)

    with contextlib.ExitStack() as stack:
        stack.callback(setattr, connection, "hedging", None)
        while needed() and (candidates or probes):
            if candidates:
                other = stack.enter_context(nodes.use_other(candidates.pop(0)))
                probes[stack.enter_context(running(probe(nodes, other, 0)))] = other
            late = nodes.estimator.margin if candidates else None
            done, _ = await asyncio.wait(probes, timeout=late, return_when=asyncio.FIRST_COMPLETED)
            for finished in done:
                other = probes.pop(finished)
                if finished.exception() is not None:
                    nodes.note_failure(other.endpoint)
                elif needed():
                    why = "is cut off from the others" if cut_off else "was silent while another answered"
                    nodes.leave(connection, other, f"the node {why}")


def ask_health(nodes: Nodes, connection: Connection) -> Awaitable[bytes]:
    check: grpc.aio.UnaryUnaryMultiCallable[bytes, bytes]
    check = connection.channel.unary_unary("/grpc.health.v1.Health/Check")
    return check(_LOG_SERVICE, metadata=nodes.credentials.metadata())


def is_serving(answer: asyncio.Future[bytes]) -> bool:
    """Any answer of the node's own will do, but for that it is not serving. It raises if there was none."""
    try:
        return result(answer) != _NOT_SERVING
    except RETRYABLE:
        raise
    except errors.Error:
        return True


async def probe(nodes: Nodes, connection: Connection, timeouts: int) -> None:
    """Checks that the node is alive and serving."""
    tick = nodes.stretch(UNHURRIED + nodes.estimator.margin, timeouts) / TICKS_PER_MARGIN
    with running(ask_health(nodes, connection)) as answer:
        for ticks in range(TICKS_PER_MARGIN):
            await asyncio.wait([answer], timeout=tick)
            if answer.done():
                serving = is_serving(answer)
                nodes.hear(connection, ticks * tick - (FIRST_HEARTBEAT if connection.heard else UNHURRIED))
                if not serving:
                    raise NotServing("the node is starting, or is cut off from the others")
                return
    raise Timeout("the node is silent")
