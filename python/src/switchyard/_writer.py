"""Appending in order and at most once, with many appends in flight."""

import asyncio
from collections.abc import Iterable, Sequence
from types import TracebackType
from typing import Self

from switchyard import errors
from switchyard._queue import MAX_BATCH_BYTES, MAX_BATCH_ENTRIES, TAG_BYTES, Conditions, Send
from switchyard._sender import Sender

_FREE_TAGS = 4096  # So many of a batch's tags do not count towards its size.


class Writer:
    """Appends to one log. It holds each batch until it is answered, for as long as that takes.

    Batches land in the order in which their sends returned, perhaps with other writers' between them. A writer is a
    pipeline, which stops for good at its first failure: the batches behind that one fail with `Stopped`, as does every
    later send, and every `flush` raises the failure. To go on, take another writer from `resume`. So batches that each
    expect the tail which the last one leaves make a write-ahead log without holes. The batches of an independent writer
    each land or fail by themselves.

    Leaving an `async with` block flushes, unless the block raised, and then closes.
    """

    def __init__(self, sender: Sender) -> None:
        self._sender, self._pipeline = sender, sender.queue.resume()

    async def send(
        self,
        *entries: bytes,
        tags: Sequence[int] = (),
        expect_tail: int | None = None,
        fence: int = 0,
        generation: int | None = None,
    ) -> asyncio.Future[int]:
        """Queues one atomic batch, and returns the future position of its first entry.

        It waits while the buffer is full. If it raises, the batch is not appended and uses no token. A queued batch
        cannot be taken back, not even by cancelling its future.

        `tags` has a 64-bit number for each entry, by which readers can choose it. Without them, all are 0.

        The batch fails with `WrongTail` unless the tail is `expect_tail`, and with `Fenced` if `fence` is below the
        log's fence, which it otherwise raises. `generation` is the one that `fence` belongs to, which `Log.bounds`
        gives. A batch with neither is of the generation in which its pipeline's writer began.
        """
        send = checked(entries, tags, expect_tail, fence, generation)
        if not self._sender.has_room(0):
            await self._sender.await_room()
        answer: asyncio.Future[int] = asyncio.get_running_loop().create_future()
        self._sender.push(send, answer, self._pipeline)
        return answer

    async def append(
        self,
        *entries: bytes,
        tags: Sequence[int] = (),
        expect_tail: int | None = None,
        fence: int = 0,
        generation: int | None = None,
    ) -> int:
        """Sends a batch and waits for its position. After a timeout, which is `Unknown`, the writer goes on trying."""
        answer = await self.send(*entries, tags=tags, expect_tail=expect_tail, fence=fence, generation=generation)
        async with self._sender.nodes.deadline():
            return await answer

    async def flush(self) -> None:
        """Waits until every batch sent so far has its answer, and returns only if all have landed.

        Once a batch of this writer has failed, every flush raises that first failure, whoever sent the batch and
        whoever has been told of it. Other batches may have landed, and only their futures say which.

        `AlreadyLanded` stops nothing, but a flush raises it until the log has compared all the batches that got it with
        those that used their tokens. If some differ, it raises `TokenReused`. The log compares them at the last of
        them, and only if the replay began where the name or its latest run did. `resume` goes on without that.
        """
        await self._sender.drain()
        if (error := self._pipeline.failure or self._pipeline.uncompared) is not None:
            raise error.with_traceback(None)

    def resume(self) -> "Writer":
        """A writer that goes on after this one's failure, in the same log and generation, with the next unused token.

        This writer stays failed. So a task that still uses it can neither send past a failure that it has not seen,
        nor have a flush succeed because another task has dealt with that failure. To close either closes both.
        """
        return Writer(self._sender) if self._pipeline.failure or self._pipeline.uncompared else self

    async def close(self) -> None:
        """Stops the writer at once. What is unanswered fails with `Unknown`, and is not sent again."""
        await self._sender.close()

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


def check_options(log: str, name: str | None, sequence: int, epoch: int | None) -> None:
    if name == "" or (name is None and (sequence != 0 or epoch is not None)):
        raise errors.Invalid("a first sequence number or an epoch needs a name, and a name cannot be empty")
    _check_name("log", log)
    _check_name("writer", "" if name is None else name)
    _check_number("sequence", sequence)
    _check_number("epoch", 0 if epoch is None else epoch)


def checked(
    entries: Sequence[bytes], tags: Sequence[int], expect_tail: int | None, fence: int, generation: int | None
) -> Send:
    """A retry must repeat a send's bytes, and one bad argument must not reach a request that others share."""
    copies = [entry if type(entry) is bytes else bytes(memoryview(entry)) for entry in entries]
    _check_number("fence", fence)
    _check_number("generation", 0 if generation is None else generation)
    _check_number("expect_tail", 0 if expect_tail is None else expect_tail)
    size = sum(map(len, copies))
    if tags != ():
        tags = checked_tags(tags)
        if tags and len(tags) != len(copies):
            raise errors.Invalid(f"{len(copies)} entries cannot have {len(tags)} tags: give one for each, or none")
        tags = tags if any(tags) else ()
        size += max(len(tags) - _FREE_TAGS, 0) * TAG_BYTES
    if size > MAX_BATCH_BYTES or len(copies) > MAX_BATCH_ENTRIES:
        raise errors.TooLarge(
            f"a batch of {len(copies)} entries and {size} bytes is over the limit of "
            f"{MAX_BATCH_ENTRIES} entries and {MAX_BATCH_BYTES} bytes"
        )
    return copies, Conditions(expect_tail, fence, 0 if fence and generation is None else generation), tags


def checked_tags(tags: Iterable[int]) -> list[int]:
    if not isinstance(tags, Iterable) or isinstance(tags, str | bytes):
        raise errors.Invalid(f"tags must be a list of numbers, not {tags!r}")
    copy = list(tags)
    for tag in copy:
        _check_number("a tag", tag)
    return copy


def _check_number(name: str, number: int) -> None:
    if type(number) is not int or not 0 <= number < 1 << 64:
        raise errors.Invalid(f"{name} must be an unsigned 64-bit integer, not {number!r}")


def _check_name(kind: str, name: str) -> None:
    """A name that cannot be encoded would end the writer's task, and leave its batches waiting for ever."""
    try:
        str.encode(name)
    except (TypeError, UnicodeError):
        raise errors.Invalid(f"a {kind}'s name must be a string that UTF-8 can encode, not {name!r}") from None
