"""The client's way to one node."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from typing import TYPE_CHECKING, Any, TypeVar

import grpc

from switchyard import _dial, _direct, errors
from switchyard._failures import Left, Stalled, from_status
from switchyard._timeouts import DIAL_TIMEOUT, LONG_OUTAGE, RECONNECT_TIMEOUT, SILENCE, STALL, Outage, now
from switchyard._turn import Turn
from switchyard.v1 import admin_pb2_grpc, log_pb2, log_pb2_grpc

if TYPE_CHECKING:
    from switchyard._router import Router
    from switchyard.v1.admin_pb2_grpc import AdminAsyncStub
    from switchyard.v1.log_pb2_grpc import LogAsyncStub

T = TypeVar("T")


class Connection:
    """It begins with a call of WatchNode, whose first response says which node has answered.

    On a spare that call stays open, for the word that the active node is lost.
    """

    def __init__(self, router: "Router", endpoint: str, watched: str) -> None:
        self._router, self._nodes, self.endpoint = router, router.nodes, endpoint
        self.session = _dial.Session(endpoint)
        self.channel = self._nodes.credentials.dial(self.session)
        self.log: LogAsyncStub = log_pb2_grpc.LogStub(self.channel)
        self.admin: AdminAsyncStub = admin_pb2_grpc.AdminStub(self.channel)
        self.name = ""
        self.same_zone: Sequence[str] = ()
        # Its result says why the router has moved on.
        self.left: asyncio.Future[str] = asyncio.get_running_loop().create_future()

        self.watching: asyncio.Task[None] | None = None  # greets the node, and then listens
        self._question = log_pb2.WatchNodeRequest(node=watched)
        self._questions: asyncio.Queue[log_pb2.WatchNodeRequest | None] = asyncio.Queue()  # None ends the call.
        self._watch: Any = None
        self._answers: AsyncIterator[log_pb2.WatchNodeResponse] | None = None

        self._heard = 0  # counts the node's responses
        # Since the last of them, calls that were given up have waited from the one time to the other.
        self._silent_from = self._silent_to = -math.inf
        self._outage = Outage()
        self.turn: Turn | None = None  # set while the router waits to make a spare for it
        self.answers_owed = 0  # counts the calls in `await_answer`

    async def greet(self) -> log_pb2.WatchNodeResponse | None:
        """Connects. Returns None if the node has answered with an error, which other calls will get for themselves."""
        if not isinstance(self.channel, _direct.Channel):  # That one finds the address with its first connection.
            try:
                await self.session.choose()
            except OSError as error:
                raise errors.Unknown(f"connection error: {error}") from None
        self.ask()
        self._watch = self.log.WatchNode(self._requests(), metadata=self._nodes.credentials.metadata())
        self._answers = aiter(self._watch)
        try:
            first = await self.listen()
            if first is None:
                raise errors.Unknown("the node ended the stream")
        except (errors.Unknown, asyncio.CancelledError):
            await self.channel.close(None)  # The attempt is not over until its dial is.
            raise
        except errors.Error:
            first = None
        else:
            self.name, self.same_zone = first.node, first.same_zone
        if isinstance(self.channel, _direct.Channel):
            self.channel.before_call, self.channel.attempt = self._end_watch, self._reconnect
        return first

    async def listen(self) -> log_pb2.WatchNodeResponse | None:
        """Returns the watch's next response, or None at its end."""
        assert self._answers is not None
        try:
            return await anext(self._answers, None)
        except grpc.aio.AioRpcError as failure:
            raise from_status(failure) from None

    def ask(self) -> None:
        """Has the node respond to the watch again."""
        self._questions.put_nowait(self._question)

    async def _requests(self) -> AsyncIterator[log_pb2.WatchNodeRequest]:
        while (question := await self._questions.get()) is not None:
            yield question

    async def _end_watch(self) -> None:
        """Frees the watch's direct connection for another call, and waits for that."""
        if self.watching is not None and not self.watching.done():
            self._questions.put_nowait(None)
            await asyncio.wait([self.watching])

    async def _reconnect(self, connect: Callable[[], Awaitable[None]]) -> None:
        """Makes one more direct connection. Callers that give up close theirs, so attempts are paced until an answer.

        Whether the node is silent is for `await_response` to say.
        """
        while True:
            pause, limit = self._outage.attempt(RECONNECT_TIMEOUT, self._nodes.spread)
            self.expect_attempt(limit)
            with contextlib.suppress(TimeoutError):
                return await self._nodes.attempt(pause, limit, connect)
            # There is one attempt at a time, so another here would hold up the search for its whole limit.
            await self._router.not_searching.wait()

    def expect_attempt(self, limit: float) -> None:
        """Keeps a machine without power from taking all the time that an attempt has after a long outage."""
        if isinstance(self.channel, _direct.Channel):
            self.channel.dial_timeout = DIAL_TIMEOUT if limit > LONG_OUTAGE else None

    async def await_answer(
        self, answer: asyncio.Future[Any], owed_after: float = SILENCE, probe: Callable[[], None] | None = None
    ) -> None:
        """Is `await_response` for one that the node has no reason to put off. If that is overdue, so is the turn.

        Halfway there, `probe` asks the node for a sign of life.
        """
        began, loop = self._waiting_since(), asyncio.get_running_loop()
        alarms, probe_at = [], math.inf
        if self.turn and (early := self.turn.early(began)) is not None:
            alarms.append(loop.call_at(early, self._router.hurry, self))
            if probe:
                alarms.append(loop.call_at(probe_at := (began + early) / 2, probe))
        self.answers_owed += 1
        try:
            await self.await_response(answer, owed_after)
        finally:
            self.answers_owed -= 1
            for alarm in alarms:
                alarm.cancel()
        if self.turn:
            self.turn.answered(began, now() >= probe_at)

    def _waiting_since(self) -> float:
        if self._silent_to > -math.inf:
            return self._silent_from + max(now() - self._silent_to - SILENCE / 2, 0)
        return now()

    async def await_response(self, response: asyncio.Future[Any], owed_after: float = SILENCE) -> None:
        """Waits for a response, until the router leaves the node. If the node is silent for long, it tells the router.

        If the node has said nothing when the caller gives up, the next call goes on from there. Otherwise a caller
        with a short deadline would never leave a silent node. The pause between them counts for SILENCE / 2 at most.
        """
        heard, began = self._heard, self._waiting_since()
        remaining = began + owed_after - now()
        while True:
            try:
                await asyncio.wait([response, self.left], timeout=remaining, return_when=asyncio.FIRST_COMPLETED)
            except asyncio.CancelledError:
                if self._heard == heard:
                    self._silent_from, self._silent_to = began, now()
                raise
            if response.done():
                return
            if self.left.done():
                raise Left(self.left.result())
            if self._heard == heard:
                self._router.silent(self)
            elif now() - began >= owed_after + STALL:  # The node answers other calls, so it is this one that is stuck.
                raise Stalled("the node is alive but makes no progress")
            heard, remaining = self._heard, SILENCE

    def hear(self, routing: log_pb2.Routing | None = None) -> None:
        """Notes a response from the node, and what that says of the cluster."""
        self._heard, self._silent_to = self._heard + 1, -math.inf
        self._outage.end()
        self._router.heard(self, routing)

    def leave(self, why: str) -> None:
        """Ends the calls that wait for the node, and makes no more connections to it."""
        if not self.left.done():
            self.left.set_result(why)
        if isinstance(self.channel, _direct.Channel):
            self.channel.stop_dialing()

    def close(self) -> None:
        self.leave("the connection was closed")
        if self.watching is not None:
            self.watching.cancel()
        if self._watch is not None:
            self._watch.cancel()
            self._questions.put_nowait(None)  # If the call is over already, gRPC goes on waiting for a request.
        self._nodes.spawn(self.channel.close(None))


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
