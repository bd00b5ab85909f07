"""The task that gets a writer's queue answered, by one stream after another."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator

from switchyard import errors
from switchyard._budget import RetryBudget
from switchyard._closed import ClosedWriters
from switchyard._failures import RETRYABLE, unknown_outcome
from switchyard._identity import Identity
from switchyard._queue import Answer, Pipeline, Queue, Send
from switchyard._retry import Retrier, backoff
from switchyard._router import Router
from switchyard._stream import Changes, Restart, Spent, Stream
from switchyard._terms import Terms


class Sender:
    """What a writer shares with those that resume it."""

    def __init__(
        self,
        router: Router,
        open_writers: set["Sender"],
        closed_writers: ClosedWriters,
        terms: Terms,
        budget: RetryBudget,
        log: str,
        *,
        name: str | None,
        sequence: int,
        epoch: int | None,
        independent: bool,
        buffer_bytes: int,
    ) -> None:
        self._router, self.nodes, self._open_writers = router, router.nodes, open_writers
        self._closed_writers, self._budget, self._name = closed_writers, budget, name
        self._limit = max(buffer_bytes, 1)
        self.queue = Queue(named=name is not None, independent=independent, sequence=sequence)
        self.identity = Identity(router, self.queue, terms, log, name, epoch)
        self._changes = Changes()
        self._task: asyncio.Task[None] | None = None
        self._running_on: asyncio.Task[None] | None = None  # if it was closed unanswered
        self._call: Identity | Stream | None = None  # whichever is making one
        self._closed = False

    async def await_room(self) -> None:
        try:
            await self._until(lambda: self.queue.memory < self._limit)
        except errors.Unknown as error:
            raise errors.Refused(f"the batch was not sent, because the writer's buffer is full: {error}") from None

    def has_room(self, on_the_way: int) -> bool:
        """Whether the writer is open, and a send would not wait. Any thread may ask."""
        return not (self._closed or self.nodes.closed) and self.queue.memory + on_the_way < self._limit

    def push(self, send: Send, answer: Answer, pipeline: Pipeline) -> None:
        if self._closed or self.nodes.closed:
            raise errors.Closed("the writer is closed")
        self.nodes.check_loop()
        if pipeline.failure is not None and not self.queue.independent:
            raise self.queue.behind(pipeline.failure)
        self.queue.push(*send, answer)
        self._changes.announce()
        if self._task is None:
            self._task = asyncio.create_task(self._run())
            self._open_writers.add(self)

    @property
    def may_go(self) -> bool:
        """Whether the writer is at rest, and its log is free to forget it. Any thread may ask."""
        return self._task is None and self.identity.outlived_window

    async def drain(self) -> None:
        """Waits until every batch sent so far has its answer."""
        target = self.queue.pushed
        await self._until(lambda: self.queue.popped >= target)

    async def close(self) -> None:
        """Stops the writer at once. What is unanswered fails with `Unknown`, and is not sent again."""
        self._closed = True
        if self._task is not None and self.queue and not self.nodes.closed:
            if self._call is None or (isinstance(self._call, Stream) and not self._call.run_on()):
                self._task.cancel()
            self._running_on = self._closed_writers.run_on(self._name, self._task)
            self._running_on.add_done_callback(lambda _: self._open_writers.discard(self))
        elif self._running_on is None or self.nodes.closed:
            for task in filter(None, (self._running_on, self._task)):
                task.cancel()
                await asyncio.wait([task])
            self._open_writers.discard(self)
        self._fail_all(unknown_outcome(errors.Closed("the writer is closed")))

    async def _until(self, condition: Callable[[], bool]) -> None:
        async with self.nodes.deadline():
            while not condition():
                await asyncio.wait([self._changes.next()])

    async def _run(self) -> None:
        """Runs one stream after another, until one ends with nothing left to send. The next push starts it again."""
        retry, epochs, answered = Retrier(self._router, self._budget), 0, self.queue.popped
        if answered == 0:
            await self._closed_writers.await_predecessor(self._name)
        while not self._closed:
            if not self.queue:
                self._task = None
                self._open_writers.discard(self)
                return
            try:
                with self._calling(self.identity):
                    await self.identity.ensure()
                if self.queue:
                    await self._stream(retry)
            except Restart:
                pass
            except Spent:
                self.identity.writer = None
                epochs, answered = epochs if self.queue.popped == answered else 0, self.queue.popped
                await asyncio.sleep(backoff(epochs))
                epochs += 1
            except Exception as failure:  # Whatever it is, the callers must hear of it, and the writer must go on.
                error = (
                    failure if isinstance(failure, errors.Error) else errors.Unknown(f"the writer failed: {failure!r}")
                )
                self._fail_all(self.queue.uncertain_if_named(error))
                self.identity.writer = None

    async def _stream(self, retry: Retrier) -> None:
        queue, connection = self.queue, await self._router.acquire()
        try:
            stream = Stream(self.nodes, queue, self._changes, self.identity, self._closed_writers)
            with self.nodes.stream(), self._calling(stream):
                await stream.run(connection, retry)
        except RETRYABLE as error:
            await retry.failed(connection, error)
        except (errors.NoSuchLog, errors.Expired) as error:  # The second means that the node has a copy of the log.
            if not queue.independent or self.identity.named:
                raise
            # What may have landed in the deleted log, and been read there, must not land again in the next.
            while queue.unresolved:
                queue.pop().finish(queue.fail(unknown_outcome(error)))
            self._changes.announce()
            raise Spent from None

    @contextlib.contextmanager
    def _calling(self, call: Identity | Stream) -> Iterator[None]:
        self._call = call
        try:
            yield
        finally:
            self._call = None

    def _fail_all(self, error: errors.Error) -> None:
        self.queue.fail_all(error)
        self._changes.announce()
