"""Which node to talk to, and how long to wait for it.

Moving is cheap and always safe, so the waits are a few times what a healthy node needs and no more.
"""

import asyncio
import collections
import contextlib
import math
import random
import time
from collections.abc import AsyncIterator, Awaitable, Iterator, Sequence
from typing import TYPE_CHECKING, Any, TypeVar

import grpc

from switchyard import errors
from switchyard._budget import TOKENS_PER_CALL, TOKENS_PER_RETRY, RetryBudget
from switchyard._credentials import Credentials
from switchyard._failures import Stalled, Timeout, from_status
from switchyard.v1 import admin_pb2_grpc, log_pb2_grpc

if TYPE_CHECKING:
    from switchyard.v1.admin_pb2_grpc import AdminAsyncStub
    from switchyard.v1.log_pb2_grpc import LogAsyncStub

T = TypeVar("T")

SILENCE = 0.12  # for any sign of life; a node gives one every 25 ms
READ_SILENCE = 1.0  # the same for a reader, which gets one every 250 ms
STALL = 2.0  # for progress from a node that is alive

_TICKS = 4
_LONGEST_BACKOFF = 8


class Connection:
    """A channel to one node. It closes once it has failed and its last user has left."""

    def __init__(self, endpoint: str, channel: grpc.aio.Channel) -> None:
        self.endpoint = endpoint
        self.channel = channel
        self.log: LogAsyncStub = log_pb2_grpc.LogStub(channel)
        self.admin: AdminAsyncStub = admin_pb2_grpc.AdminStub(channel)
        self.users = 0


class Nodes:
    """The whole client uses one node, and what one call learns of its failure helps all."""

    def __init__(self, endpoints: Sequence[str], credentials: Credentials, timeout: float | None) -> None:
        self.credentials = credentials
        self.timeout = timeout
        self.endpoints = list(endpoints)  # the current one, and then the others by how long ago they failed
        self.closed = False
        # Each log's reads and appends have their own, so that a log that is stuck costs no other its retries.
        self.budgets: dict[str, RetryBudget] = collections.defaultdict(RetryBudget)
        self._current: Connection | None = None
        self._open: set[Connection] = set()
        self._closing: set[asyncio.Task[None]] = set()
        self._delay = 0.0  # how long a healthy node has lately taken to give a first sign of life
        self._failure = ""
        self._failed_at = -math.inf

    @contextlib.contextmanager
    def use(self, endpoint: str | None = None) -> Iterator[Connection]:
        """Lends the connection to the current node, or one of its own to another endpoint."""
        if self.closed:
            raise errors.Closed("the client is closed")
        if endpoint is not None and endpoint != self.endpoints[0]:
            connection = self._dial(endpoint)
        else:
            connection = self._current = self._current or self._dial(self.endpoints[0])
        connection.users += 1
        try:
            yield connection
        finally:
            connection.users -= 1
            if connection.users == 0 and connection is not self._current:
                self._hang_up(connection)

    def _dial(self, endpoint: str) -> Connection:
        connection = Connection(endpoint, self.credentials.dial(endpoint))
        self._open.add(connection)
        return connection

    def fail(self, connection: Connection, why: errors.Error) -> None:
        """Moves on to the next node. The caller is still using the connection."""
        if connection is self._current:
            self._current = None
            self.endpoints.append(self.endpoints.pop(0))
            self._failure, self._failed_at = f"{connection.endpoint}: {why}", time.monotonic()

    def _hang_up(self, connection: Connection) -> None:
        if connection in self._open:
            self._open.remove(connection)
            closing = asyncio.create_task(connection.channel.close(None))
            self._closing.add(closing)
            closing.add_done_callback(self._closing.discard)

    async def close(self) -> None:
        self.closed = True
        for connection in list(self._open):
            self._hang_up(connection)
        await asyncio.gather(*self._closing)

    def patience(self, base: float, timeouts: int) -> float:
        """Stretches a wait to suit the network, and doubles it for every few timeouts in a row.

        One or two silent nodes are frozen, but more suggest that the wait is too short.
        """
        return max(base, 4 * self._delay) * (1 << min(timeouts // min(len(self.endpoints), 3), 5))

    def observe(self, took: float) -> None:
        """Notes how long a first sign of life took. The estimate rises fast and falls slowly."""
        self._delay += (took - self._delay) / (2 if took > self._delay else 8)

    @contextlib.asynccontextmanager
    async def deadline(self) -> AsyncIterator[None]:
        """Bounds a block by the client's timeout."""
        began = time.monotonic()
        try:
            async with asyncio.timeout(self.timeout):
                yield
        except TimeoutError:
            raise self.gave_up(began) from None

    def gave_up(self, began: float) -> errors.Unknown:
        if self._failed_at < began:
            return errors.Unknown("no answer in time")
        return errors.Unknown(f"no answer in time; the last failure was at {self._failure}")


class Retrier:
    """Follows the failures of one call since it last made progress."""

    def __init__(self, nodes: Nodes, kind: str = "") -> None:
        self._nodes, self._budget = nodes, nodes.budgets[kind]
        self._paid = False  # whether the last attempt took a token
        self.reset()

    def reset(self) -> None:
        self._failures = self._refusals = self.timeouts = 0

    def succeeded(self) -> None:
        self._budget.earn(TOKENS_PER_RETRY if self._paid else TOKENS_PER_CALL)
        self._paid = False
        self.reset()

    async def failed(self, connection: Connection, why: errors.Error, deadline: float = math.inf) -> None:
        """Blames the node as far as it deserves, and then waits, unless there is another node to try.

        After a refusal or a stall it also waits for the budget, but not beyond a deadline of the monotonic clock.
        """
        await self._blame(connection, why)
        self._paid = isinstance(why, errors.Refused | Stalled)
        while self._paid and not self._budget.spend() and not self._nodes.closed and time.monotonic() < deadline:
            await backoff(_LONGEST_BACKOFF)

    async def _blame(self, connection: Connection, why: errors.Error) -> None:
        if isinstance(why, errors.Refused):
            # An overloaded node is likely as good as any, unless it keeps refusing.
            self._refusals += 1
            if self._refusals % 3 == 0:
                self._nodes.fail(connection, why)
            await backoff(self._refusals)
            return
        self._nodes.fail(connection, why)
        if isinstance(why, Timeout):
            self.timeouts += 1
        else:
            self._failures += 1
            await backoff(self._failures - len(self._nodes.endpoints) + 1)


async def backoff(n: int) -> None:
    """The nth of a series of waits that grows to about half a second."""
    if n > 0:
        await asyncio.sleep(0.002 * (1 << min(n, _LONGEST_BACKOFF)) * random.uniform(0.5, 1))


@contextlib.contextmanager
def running(work: Awaitable[T]) -> Iterator[asyncio.Future[T]]:
    """Runs work beside a block, and abandons it, with any error that it has, when the block ends."""
    task = asyncio.ensure_future(work)
    try:
        yield task
    finally:
        task.cancel()
        task.add_done_callback(lambda done: done.cancelled() or done.exception())


async def outwait(task: asyncio.Future[Any], patience: float) -> float:
    """Waits for a task, and returns how long that took in whole ticks.

    It counts ticks instead of reading the clock, so that a pause of this process or of its event loop, however long,
    counts as one tick and is not blamed on the node.
    """
    tick = patience / _TICKS
    for ticks in range(_TICKS):
        await asyncio.wait([task], timeout=tick)
        if task.done():
            return ticks * tick
    raise Timeout("the node is silent")


def result(task: asyncio.Future[T]) -> T:
    """The result of a finished gRPC operation, or its failure as an Error."""
    if task.cancelled():
        raise errors.Unknown("the connection was closed")
    try:
        return task.result()
    except grpc.aio.AioRpcError as failure:
        raise from_status(failure) from None
