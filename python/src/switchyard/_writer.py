"""Appending in order and at most once, with many appends in flight."""

import asyncio
import secrets
from collections.abc import Callable
from types import TracebackType
from typing import Self

from switchyard import errors
from switchyard._call import call
from switchyard._failures import RETRYABLE, in_doubt
from switchyard._nodes import Nodes, Retrier, backoff
from switchyard._queue import MAX_BATCH_BYTES, MAX_BATCH_ENTRIES, Batch, Queue
from switchyard._stream import Changes, Spent, Stream
from switchyard.v1 import log_pb2


class Writer:
    """Appends to one log. It holds each batch until it is answered, for as long as that takes.

    Batches land in the order in which their sends returned, perhaps with other writers' between them. One that fails
    does not stop those behind it. Leaving an `async with` block flushes, unless the block raised, and then closes.
    """

    def __init__(
        self, nodes: Nodes, open_writers: set["Writer"], log: str, name: str | None, sequence: int, buffer_bytes: int
    ) -> None:
        if name == "" or (name is None and sequence != 0):
            raise errors.Invalid("a first sequence number needs a name, and a name cannot be empty")
        _check_number("sequence", sequence)
        self._nodes, self._open_writers, self._log = nodes, open_writers, log
        self._named = name is not None
        self._identity = None if name is None else log_pb2.Writer(name=name)
        self._limit = max(buffer_bytes, 1)
        self._queue = Queue(join=name is None, sequence=sequence)
        self._changes = Changes()
        self._task: asyncio.Task[None] | None = None
        self._closed = False

    async def send(self, *entries: bytes, expect_tail: int | None = None, fence: int = 0) -> asyncio.Future[int]:
        """Queues one atomic batch, and returns the future position of its first entry.

        It waits while the buffer is full. If it raises, the batch is not appended and uses no token. A queued batch
        cannot be taken back, not even by cancelling its future.

        The batch fails with `WrongTail` unless the tail is `expect_tail`, and with `Fenced` if `fence` is below the
        log's fence, which it otherwise raises.
        """
        # A retry must repeat these bytes, and one bad argument must not reach a request that others share.
        copies = [entry if type(entry) is bytes else bytes(memoryview(entry)) for entry in entries]
        _check_number("fence", fence)
        _check_number("expect_tail", 0 if expect_tail is None else expect_tail)
        if (size := sum(map(len, copies))) > MAX_BATCH_BYTES or len(copies) > MAX_BATCH_ENTRIES:
            raise errors.TooLarge(
                f"a batch of {len(copies)} entries and {size} bytes is over the limit of "
                f"{MAX_BATCH_ENTRIES} entries and {MAX_BATCH_BYTES} bytes"
            )
        if self._queue.memory >= self._limit:
            try:
                await self._until(lambda: self._queue.memory < self._limit)
            except errors.Unknown as error:
                raise errors.Refused(f"the batch was not sent, because the writer's buffer is full: {error}") from None
        if self._closed or self._nodes.closed:
            raise errors.Closed("the writer is closed")
        answer: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._queue.push(copies, expect_tail, fence, answer)
        self._changes.announce()
        if self._task is None:
            self._task = asyncio.create_task(self._run())
            self._open_writers.add(self)
        return answer

    async def append(self, *entries: bytes, expect_tail: int | None = None, fence: int = 0) -> int:
        """Sends a batch and waits for its position. After a timeout, which is `Unknown`, the writer goes on trying."""
        answer = await self.send(*entries, expect_tail=expect_tail, fence=fence)
        async with self._nodes.deadline():
            return await answer

    async def flush(self) -> None:
        """Waits until every batch sent so far has its answer. A batch's own error goes to its future, not here."""
        goal = self._queue.pushed
        await self._until(lambda: self._queue.popped >= goal)

    async def close(self) -> None:
        """Stops the writer at once. What is unanswered fails with `Unknown`."""
        self._closed = True
        if self._task is not None:
            self._task.cancel()
            await asyncio.wait([self._task])
        self._fail_all(lambda _: in_doubt(errors.Closed("the writer is closed")))
        self._open_writers.discard(self)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        try:
            if error is None:
                await self.flush()
        finally:
            await self.close()

    async def _until(self, condition: Callable[[], bool]) -> None:
        async with self._nodes.deadline():
            while not condition():
                await asyncio.wait([self._changes.next()])

    async def _run(self) -> None:
        """Runs one stream after another."""
        retry, births = Retrier(self._nodes, f"append {self._log}"), 0
        while True:
            while not self._queue:
                births = 0
                await asyncio.wait([self._changes.next()])
            try:
                await self._stream(await self._identify(), retry)
            except Spent:
                self._identity = None
                await backoff(births)
                births += 1
            except errors.Error as error:  # No stream was opened.
                self._turn_away(error, untouched=self._queue.oldest.attempts == 0)

    async def _identify(self) -> log_pb2.Writer:
        """Who the log knows this writer as, which is someone new if it has no identity.

        gRPC may lose the reason why a stream was turned away, which leaves its batches in doubt. So while none is, a
        tail check tries the door first.
        """
        if self._identity is None:
            self._queue.restart()
        elif self._queue.oldest.attempts > 0:
            return self._identity
        bounds = await call(self._nodes, lambda node: node.log.Tail, log_pb2.TailRequest(log=self._log))
        if self._identity is None:
            self._identity = log_pb2.Writer(name=secrets.token_urlsafe(16), birth=bounds.birth)
        return self._identity

    async def _stream(self, identity: log_pb2.Writer, retry: Retrier) -> None:
        stream = Stream(self._nodes, self._queue, self._changes, self._log, identity)
        with self._nodes.use() as connection:
            try:
                await stream.run(connection, retry)
            except RETRYABLE as error:
                await retry.failed(connection, error)
            except errors.Error as error:
                self._turn_away(error, untouched=stream.untouched)

    def _turn_away(self, error: errors.Error, *, untouched: bool) -> None:
        """Fails the whole queue. The error speaks for a batch only if no node can have taken that batch."""
        self._fail_all(lambda batch: error if untouched or batch.attempts == 0 else in_doubt(error))
        if not self._named:
            self._identity = None  # Its sequence now has a gap.

    def _fail_all(self, why: Callable[[Batch], errors.Error]) -> None:
        while self._queue:
            batch = self._queue.pop()
            batch.finish(why(batch))
        self._changes.announce()


def _check_number(name: str, number: int) -> None:
    if type(number) is not int or not 0 <= number < 1 << 64:
        raise errors.Invalid(f"{name} must be an unsigned 64-bit integer, not {number!r}")
