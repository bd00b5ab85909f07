"""One attempt to get a writer's queue answered, by one node."""

import asyncio
import time
from collections.abc import AsyncIterator, Sequence
from typing import Any

from switchyard import errors
from switchyard._failures import RETRYABLE, Stalled, from_message
from switchyard._nodes import SILENCE, STALL, Connection, Nodes, Retrier, outwait, result, running
from switchyard._queue import Queue
from switchyard.v1 import log_pb2


class Spent(Exception):
    """The writer needs a new identity, and nothing is in doubt under the old one."""


class Changes:
    """Lets tasks wait for the queue to change."""

    def __init__(self) -> None:
        self._next: asyncio.Future[None] | None = None

    def next(self) -> asyncio.Future[None]:
        """A future that all waiters share, so wait for it with asyncio.wait, which does not cancel it."""
        if self._next is None:
            self._next = asyncio.get_running_loop().create_future()
        return self._next

    def announce(self) -> None:
        if self._next is not None:
            self._next.set_result(None)
            self._next = None


class Stream:
    def __init__(self, nodes: Nodes, queue: Queue, changes: Changes, log: str, identity: log_pb2.Writer) -> None:
        self._nodes, self._queue, self._changes = nodes, queue, changes
        self._greeting = log_pb2.AppendStreamRequest(log=log, writer=identity)
        self._named = not identity.HasField("birth")
        self._over = False
        self._spent = False  # the log takes nothing more from this identity
        # While this holds, an error of the stream's means that it was turned away at the door.
        self.untouched = queue.oldest.attempts == 0

    async def run(self, connection: Connection, retry: Retrier) -> None:
        """Raises why the stream ended, with the queue rewound."""
        nodes, queue = self._nodes, self._queue
        call = connection.log.AppendStream(self._requests(), metadata=nodes.credentials.metadata())
        responses = aiter(call)
        try:
            progress = time.monotonic()
            while True:
                with running(anext(responses, None)) as reading:
                    from_idle = self.untouched or not queue.sent
                    while not queue and not reading.done():
                        either: list[asyncio.Future[Any]] = [reading, self._changes.next()]
                        await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
                        progress = time.monotonic()
                    took = await outwait(reading, nodes.patience(SILENCE, retry.timeouts))
                if (response := result(reading)) is None:
                    raise errors.Unknown("the node ended the stream")
                self.untouched = False
                if from_idle:
                    nodes.observe(took)
                if response.outcomes:
                    self._match(response.outcomes)
                    retry.succeeded()
                    progress = time.monotonic()
                elif queue.sent and time.monotonic() - progress > STALL:
                    retry.reset()  # The node was heard, so silence needs no more patience.
                    raise Stalled("the node is alive but makes no progress")
        finally:
            self._over = True
            call.cancel()
            queue.rewind()
            self._changes.announce()

    async def _requests(self) -> AsyncIterator[log_pb2.AppendStreamRequest]:
        queue, request = self._queue, self._greeting
        while not self._over:
            if not queue.ready or (self._spent and queue.due[0].attempts == 0):
                await asyncio.wait([self._changes.next()])
                continue
            if not self._named:
                request.settled = queue.sequence
            request.independent = True
            queue.take(request)
            yield request
            request = log_pb2.AppendStreamRequest()

    def _match(self, outcomes: Sequence[log_pb2.Outcome]) -> None:
        """Hands out answers, as far as they are final."""
        queue = self._queue
        if len(outcomes) > len(queue.sent):
            raise errors.Unknown("the node answered batches that it was not sent")
        self._changes.announce()
        for outcome in outcomes:
            if not outcome.HasField("error"):
                queue.pop().finish(outcome.position)
                continue
            error = from_message(outcome.error)
            if isinstance(error, RETRYABLE):
                raise error
            if not self._named and isinstance(error, errors.Expired | errors.OutOfSequence):
                if isinstance(error, errors.Expired) and error.value == 1 and queue.oldest.attempts == 1:
                    raise Spent  # This batch never landed, so none behind it did: all can take new tokens.
                self._spent = True
            queue.pop().finish(error)
        if self._spent and (not queue or queue.oldest.attempts == 0):
            raise Spent
