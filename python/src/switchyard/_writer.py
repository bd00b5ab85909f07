"""Appending in order and at most once, with many appends in flight."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator, Sequence
from types import TracebackType
from typing import Self

from switchyard import errors
from switchyard._closed import ClosedWriters
from switchyard._failures import RETRYABLE, stopped_by, unknown_outcome
from switchyard._identity import Identity
from switchyard._queue import MAX_BATCH_BYTES, MAX_BATCH_ENTRIES, Answer, Conditions, Pipeline, Queue
from switchyard._retry import Retrier, backoff
from switchyard._router import Router
from switchyard._stream import Changes, Restart, Spent, Stream

Send = tuple[list[bytes], Conditions]


class Writer:
    """Appends to one log. It holds each batch until it is answered, for as long as that takes.

    Batches land in the order in which their sends returned, perhaps with other writers' between them. A writer is a
    pipeline, which stops at its first failure: the batches behind that one fail with `Stopped`, and so does every later
    send, until `append` or `flush` has raised the failure. So batches that each expect the tail which the last one
    leaves make a write-ahead log without holes. The batches of an independent writer each land or fail by themselves.

    Leaving an `async with` block flushes, unless the block raised, and then closes.
    """

    def __init__(
        self,
        router: Router,
        open_writers: set["Writer"],
        closed_writers: ClosedWriters,
        log: str,
        *,
        name: str | None,
        sequence: int,
        epoch: int | None,
        independent: bool,
        buffer_bytes: int,
    ) -> None:
        if name == "" or (name is None and (sequence != 0 or epoch is not None)):
            raise errors.Invalid("a first sequence number or an epoch needs a name, and a name cannot be empty")
        _check_name("log", log)
        _check_name("writer", "" if name is None else name)
        _check_number("sequence", sequence)
        _check_number("epoch", 0 if epoch is None else epoch)
        self._router, self._nodes, self._open_writers = router, router.nodes, open_writers
        self._closed_writers, self._name = closed_writers, name
        self._limit = max(buffer_bytes, 1)
        self._queue = Queue(join=name is None, independent=independent, sequence=sequence)
        self._identity = Identity(router, self._queue, log, name, epoch)
        self._changes = Changes()
        self._task: asyncio.Task[None] | None = None
        self._running_on: asyncio.Task[None] | None = None  # if it was closed unanswered
        self._call: Identity | Stream | None = None  # whichever is making one
        self._closed = False

    async def send(
        self, *entries: bytes, expect_tail: int | None = None, fence: int = 0, generation: int = 0
    ) -> asyncio.Future[int]:
        """Queues one atomic batch, and returns the future position of its first entry.

        It waits while the buffer is full. If it raises, the batch is not appended and uses no token. A queued batch
        cannot be taken back, not even by cancelling its future.

        The batch fails with `WrongTail` unless the tail is `expect_tail`, and with `Fenced` if `fence` is below the
        log's fence, which it otherwise raises. `generation` is the one that `fence` belongs to, which `Log.bounds`
        gives. A batch with neither is of the generation in which its pipeline's writer began.
        """
        send = checked(entries, expect_tail, fence, generation)
        if self._queue.memory >= self._limit:
            await self._await_room()
        answer: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._push(send, answer)
        return answer

    async def _await_room(self) -> None:
        try:
            await self._until(lambda: self._queue.memory < self._limit)
        except errors.Unknown as error:
            raise errors.Refused(f"the batch was not sent, because the writer's buffer is full: {error}") from None

    def _pipeline_with_room(self, on_the_way: int) -> Pipeline | None:
        """The pipeline that a send would join without a wait or an error, if there is one. Any thread may ask."""
        pipeline = self._queue.pipeline
        if self._closed or self._nodes.closed or pipeline.failure is not None:
            return None
        return pipeline if self._queue.memory + on_the_way < self._limit else None

    def _push(self, send: Send, answer: Answer, pipeline: Pipeline | None = None) -> None:
        """Queues a send. If another thread accepted it for a pipeline that has failed since, it is stopped."""
        if self._closed or self._nodes.closed:
            raise errors.Closed("the writer is closed")
        if (failure := (pipeline or self._queue.pipeline).failure) is not None:
            raise stopped_by(failure)
        self._queue.push(*send, answer)
        self._changes.announce()
        if self._task is None:
            self._task = asyncio.create_task(self._run())
            self._open_writers.add(self)

    async def append(self, *entries: bytes, expect_tail: int | None = None, fence: int = 0, generation: int = 0) -> int:
        """Sends a batch and waits for its position. After a timeout, which is `Unknown`, the writer goes on trying.

        If it raises a failure that stopped the pipeline, or `Stopped`, the next batch starts a new one.
        """
        try:
            answer = await self.send(*entries, expect_tail=expect_tail, fence=fence, generation=generation)
        except errors.Stopped:
            self._resume(self._queue.pipeline)
            raise
        pipeline = self._queue.pipeline
        async with self._nodes.deadline():
            try:
                return await answer
            except errors.Error as error:
                if not isinstance(error, errors.AlreadyLanded):
                    self._resume(pipeline)
                raise

    async def flush(self) -> None:
        """Waits until every batch sent so far has its answer.

        If the pipeline has stopped, it raises the failure that stopped it, and the next batch starts a new one. The
        errors of an independent writer's batches go only to their futures.
        """
        target, pipeline = self._queue.pushed, self._queue.pipeline
        await self._until(lambda: self._queue.popped >= target)
        if pipeline.failure is not None:
            self._resume(pipeline)
            raise pipeline.failure

    def _resume(self, pipeline: Pipeline) -> None:
        """Takes batches again, now that the caller is told of a pipeline's failure, unless another was quicker."""
        if pipeline is self._queue.pipeline and pipeline.failure is not None:
            self._queue.pipeline = Pipeline()

    async def close(self) -> None:
        """Stops the writer at once. What is unanswered fails with `Unknown`, and is not sent again."""
        self._closed = True
        if self._task is not None and self._queue and not self._nodes.closed:
            if self._call is None or (isinstance(self._call, Stream) and not self._call.run_on()):
                self._task.cancel()
            self._running_on = self._closed_writers.run_on(self._name, self._task)
            self._running_on.add_done_callback(lambda _: self._open_writers.discard(self))
        elif self._running_on is None or self._nodes.closed:
            for task in filter(None, (self._running_on, self._task)):
                task.cancel()
                await asyncio.wait([task])
            self._open_writers.discard(self)
        self._fail_all(unknown_outcome(errors.Closed("the writer is closed")))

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
        retry, epochs = Retrier(self._router, f"append {self._identity.log}"), 0
        await self._closed_writers.await_predecessor(self._name)
        while not self._closed:
            while not self._queue:
                epochs = 0
                await asyncio.wait([self._changes.next()])
            try:
                with self._calling(self._identity):
                    await self._identity.ensure()
                if self._queue:
                    await self._stream(retry)
            except Restart:
                pass
            except Spent:
                self._identity.writer = None
                await asyncio.sleep(backoff(epochs))
                epochs += 1
            except errors.Error as error:
                self._fail_all(error)
                self._identity.writer = None
                if isinstance(error, errors.NoSuchLog):
                    self._identity.log_id = 0

    async def _stream(self, retry: Retrier) -> None:
        queue, connection = self._queue, await self._router.acquire()
        try:
            stream = Stream(self._nodes, queue, self._changes, self._identity, self._closed_writers)
            with self._nodes.stream(), self._calling(stream):
                await stream.run(connection, retry)
        except RETRYABLE as error:
            await retry.failed(connection, error)
        except (errors.NoSuchLog, errors.Expired) as error:  # The second means that the node has a copy of the log.
            if not queue.independent or self._identity.named:
                raise
            # What may have landed in the deleted log, and been read there, must not land again in the next.
            while queue.unresolved:
                queue.pop().finish(unknown_outcome(error))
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
        self._queue.fail_all(error)
        self._changes.announce()


def checked(entries: Sequence[bytes], expect_tail: int | None, fence: int, generation: int) -> Send:
    """A retry must repeat a send's bytes, and one bad argument must not reach a request that others share."""
    copies = [entry if type(entry) is bytes else bytes(memoryview(entry)) for entry in entries]
    _check_number("fence", fence)
    _check_number("generation", generation)
    _check_number("expect_tail", 0 if expect_tail is None else expect_tail)
    if (size := sum(map(len, copies))) > MAX_BATCH_BYTES or len(copies) > MAX_BATCH_ENTRIES:
        raise errors.TooLarge(
            f"a batch of {len(copies)} entries and {size} bytes is over the limit of "
            f"{MAX_BATCH_ENTRIES} entries and {MAX_BATCH_BYTES} bytes"
        )
    return copies, Conditions(expect_tail, fence, generation)


def _check_number(name: str, number: int) -> None:
    if type(number) is not int or not 0 <= number < 1 << 64:
        raise errors.Invalid(f"{name} must be an unsigned 64-bit integer, not {number!r}")


def _check_name(kind: str, name: str) -> None:
    """A name that cannot be encoded would end the writer's task, and leave its batches waiting for ever."""
    try:
        str.encode(name)
    except (TypeError, UnicodeError):
        raise errors.Invalid(f"a {kind}'s name must be a string that UTF-8 can encode, not {name!r}") from None
