"""Which node to talk to, and when to try again."""

import asyncio
import collections
import contextlib
import math
import random
import time
from collections.abc import AsyncIterator, Awaitable, Coroutine, Iterator, Sequence
from typing import TYPE_CHECKING, Any, TypeVar

import grpc

from switchyard import errors
from switchyard._budget import TOKENS_PER_CALL, TOKENS_PER_RETRY, RetryBudget
from switchyard._credentials import Credentials
from switchyard._failures import Left, Stalled, Timeout, from_status
from switchyard._timeouts import STALL, Estimator
from switchyard.v1 import admin_pb2_grpc, log_pb2_grpc

if TYPE_CHECKING:
    from switchyard.v1.admin_pb2_grpc import AdminAsyncStub
    from switchyard.v1.log_pb2_grpc import LogAsyncStub

T = TypeVar("T")

_LONGEST_BACKOFF = 8


class Connection:
    """A channel to one node. It closes once it has failed and its last user has left."""

    def __init__(self, endpoint: str, channel: grpc.aio.Channel) -> None:
        self.endpoint = endpoint
        self.channel = channel
        self.log: LogAsyncStub = log_pb2_grpc.LogStub(channel)
        self.admin: AdminAsyncStub = admin_pb2_grpc.AdminStub(channel)
        self.users = 0
        self.heard = 0  # counts the node's signs of life
        self.silent = 0.0  # how long calls that were given up had waited since the last
        self.hedging: asyncio.Task[None] | None = None
        # Its result says why the client has moved its calls to another node.
        self.left: asyncio.Future[str] = asyncio.get_running_loop().create_future()


class Nodes:
    """The whole client uses one node, and what one call learns of its failure helps all."""

    def __init__(self, endpoints: Sequence[str], credentials: Credentials, timeout: float | None) -> None:
        self.credentials = credentials
        self.timeout = timeout
        self.endpoints = list(endpoints)  # the current one first
        self.estimator = Estimator()
        self.closed = False
        # Each log's reads and appends have their own, so that a log that is stuck costs no other its retries.
        self.budgets: dict[str, RetryBudget] = collections.defaultdict(RetryBudget)
        self._current: Connection | None = None
        self._open: set[Connection] = set()
        self._closing: set[asyncio.Task[None]] = set()
        self._hedges: set[asyncio.Task[None]] = set()
        self._failed: dict[str, float] = {}  # when each endpoint last did
        self._gone: set[str] = set()  # those that the cluster last said were down or retired
        self._failure = ""
        self._failed_at = -math.inf

    def use(self, endpoint: str | None = None) -> contextlib.AbstractContextManager[Connection]:
        """Lends the connection to the current node, or one of its own to another endpoint."""
        if endpoint is not None and endpoint != self.endpoints[0]:
            return self.use_other(endpoint)
        if self._current is None or self.closed:
            self._current = self._dial(self.endpoints[0])
        return self._using(self._current)

    def use_other(self, endpoint: str) -> contextlib.AbstractContextManager[Connection]:
        """A new connection, which closes afterwards unless the client leaves for it."""
        return self._using(self._dial(endpoint))

    def _dial(self, endpoint: str) -> Connection:
        if self.closed:
            raise errors.Closed("the client is closed")
        connection = Connection(endpoint, self.credentials.dial(endpoint))
        self._open.add(connection)
        return connection

    @contextlib.contextmanager
    def _using(self, connection: Connection) -> Iterator[Connection]:
        connection.users += 1
        try:
            yield connection
        finally:
            connection.users -= 1
            if connection.users == 0 and connection is not self._current:
                self._hang_up(connection)

    def alternatives(self, instead: str, among: Sequence[str] = ()) -> list[str]:
        """Ranks the other endpoints, or only the given ones if the client has any of them.

        First come those that have never failed, and then the others by how long ago they did. One that is gone counts
        as having failed a moment ago. A client's only endpoint is its own alternative, since a load balancer may send
        a new connection to another node.
        """
        lately = time.monotonic() - STALL
        others = sorted(
            (endpoint for endpoint in self.endpoints if endpoint != instead),
            key=lambda e: max(self._failed.get(e, -math.inf), lately if e in self._gone else -math.inf),
        )
        return [endpoint for endpoint in others if endpoint in among] or others or [instead]

    def note_up(self, endpoints: Sequence[str]) -> None:
        """If none of the endpoints that are up is the client's, it reaches the nodes by other names."""
        if set(endpoints) & set(self.endpoints):
            self._gone = set(self.endpoints) - set(endpoints)

    def note_failure(self, endpoint: str) -> None:
        self._failed[endpoint] = time.monotonic()

    def fail(self, connection: Connection, why: errors.Error | str) -> None:
        """Moves on to the next node. The caller is still using the connection."""
        self.note_failure(connection.endpoint)
        if connection is self._current:
            self._failure, self._failed_at = f"{connection.endpoint}: {why}", time.monotonic()
            self._move(self.alternatives(connection.endpoint)[0], None)

    def leave(self, connection: Connection, to: Connection, why: str) -> None:
        """Moves the client, with its streams and queries, to a connection that has just answered."""
        self.fail(connection, why)
        if self._current is None:
            self._move(to.endpoint, to)
        connection.left.set_result(why)

    def _move(self, endpoint: str, connection: Connection | None) -> None:
        old, self._current = self._current, connection
        if old is not None and old.users == 0:
            self._hang_up(old)
        first = self.endpoints.index(endpoint)
        self.endpoints = self.endpoints[first:] + self.endpoints[:first]

    def spawn(self, hedge: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Runs a hedge until it ends or the client is closed."""
        task = asyncio.create_task(hedge)
        self._hedges.add(task)
        task.add_done_callback(self._hedges.discard)
        return task

    def _hang_up(self, connection: Connection) -> None:
        if connection in self._open:
            self._open.remove(connection)
            closing = asyncio.create_task(connection.channel.close(None))
            self._closing.add(closing)
            closing.add_done_callback(self._closing.discard)

    async def close(self) -> None:
        self.closed = True
        for task in self._hedges:
            task.cancel()
        await asyncio.gather(*self._hedges, return_exceptions=True)
        for connection in list(self._open):
            self._hang_up(connection)
        await asyncio.gather(*self._closing)

    def stretch(self, timeout: float, timeouts: int) -> float:
        """Doubles a timeout for every few timeouts in a row.

        One or two silent nodes are frozen, but more suggest that the timeout is too short.
        """
        return timeout * (1 << min(timeouts // min(len(self.endpoints), 3), 4))

    def hear(self, connection: Connection, late: float) -> None:
        """Notes a sign of life from a node, and how late it was."""
        connection.heard, connection.silent = connection.heard + 1, 0.0
        self.estimator.observe(late)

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
        self.failures = self._refusals = self.timeouts = 0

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
        elif not isinstance(why, Left):
            self.failures += 1
            await backoff(self.failures - len(self._nodes.endpoints) + 1)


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


def result(task: asyncio.Future[T]) -> T:
    """The result of a finished gRPC operation, or its failure as an Error."""
    if task.cancelled():
        raise errors.Unknown("the connection was closed")
    try:
        return task.result()
    except grpc.aio.AioRpcError as failure:
        raise from_status(failure) from None
