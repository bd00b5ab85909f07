"""The blocking client: the asyncio one, run on a thread of its own. That one's docstrings hold here too."""

import asyncio
import concurrent.futures
import datetime
import os
import threading
from collections.abc import AsyncGenerator, Callable, Coroutine, Generator, Iterable, Iterator, Sequence
from types import TracebackType
from typing import Any, Self, TypeVar

from switchyard import aio, errors
from switchyard._client import BUFFER_BYTES, Term
from switchyard._credentials import StrPath
from switchyard._iterators import next_chunk
from switchyard._position import Position
from switchyard._queue import Send, memory_of
from switchyard._read import Chunk, Entry
from switchyard._writer import checked
from switchyard.v1 import admin_pb2, log_pb2

T = TypeVar("T")


class _Background:
    """One event loop for the whole process, started by the first call."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._running: tuple[asyncio.AbstractEventLoop, int | None] | None = None  # with its thread's identifier
        self._forked = False

    def _start(self) -> tuple[asyncio.AbstractEventLoop, int | None]:
        with self._lock:
            if self._running is None:
                loop = asyncio.new_event_loop()
                thread = threading.Thread(target=loop.run_forever, name="switchyard", daemon=True)
                thread.start()
                if hasattr(os, "fork"):
                    os.register_at_fork(after_in_child=lambda: setattr(self, "_forked", True))
                self._running = loop, thread.ident
            return self._running

    def loop(self) -> asyncio.AbstractEventLoop:
        loop, thread = self._running or self._start()
        if threading.get_ident() == thread or self._forked:
            raise RuntimeError("the blocking client cannot be called from a future's callback, or after a fork")
        return loop

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        try:
            loop = self.loop()
        except RuntimeError:
            work.close()
            raise
        future = asyncio.run_coroutine_threadsafe(work, loop)
        try:
            return future.result()
        finally:
            future.cancel()  # after a KeyboardInterrupt


_background = _Background()
_run = _background.run


class _Read(Generator[T, None, None]):
    """Yields the parts of each chunk. A real generator is over once it has raised, and would look like a whole read."""

    def __init__(self, chunks: AsyncGenerator[Chunk], parts: Callable[[Chunk], list[T]]) -> None:
        self._chunks: AsyncGenerator[Chunk] | None = chunks
        self._parts, self._lock = parts, threading.Lock()
        self._rest: Iterator[T] = iter(())
        # A step that has failed, or whose caller was interrupted, stays the next.
        self._step: concurrent.futures.Future[Chunk | None] | None = None

    def send(self, value: None = None) -> T:
        if (part := next(self._rest, None)) is not None:
            return part
        loop = _background.loop()
        with self._lock:
            while (part := next(self._rest, None)) is None:
                if self._step is None and self._chunks is not None:
                    self._step = asyncio.run_coroutine_threadsafe(next_chunk(self._chunks), loop)
                if self._step is None or (chunk := self._step.result()) is None:
                    raise StopIteration
                self._rest, self._step = iter(self._parts(chunk)), None
            return part

    __next__ = send

    def throw(self, *error: Any) -> T:
        self.close()
        return super().throw(*error)  # It raises the error.

    def close(self) -> None:
        """The event loop closes a stream that has been dropped. To wait for that here could block a finalizer."""
        if self._step is not None:
            self._step.cancel()
        self._chunks, self._step, self._rest = None, None, iter(())

    __del__ = close


class Client:
    """`switchyard.aio.Client` with calls that block. Threads may share it, and its logs and writers."""

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        timeout: float | None = 30,
        ca: StrPath | None = None,
        access_token: str | None = None,
        access_token_file: StrPath | None = None,
        # For these two, see `aio.Client`, journal/spare-connection.md and journal/direct-transport.md.
        in_order: bool = False,
        only_grpc: bool = False,
    ) -> None:
        self._client = aio.Client(
            endpoints,
            timeout=timeout,
            ca=ca,
            access_token=access_token,
            access_token_file=access_token_file,
            in_order=in_order,
            only_grpc=only_grpc,
        )

    def log(self, name: str) -> "Log":
        return Log(self._client.log(name))

    def create_log(self, name: str, layout: admin_pb2.Layout | None = None, *, confirmed: bool = False) -> "Log":
        return Log(_run(self._client.create_log(name, layout, confirmed=confirmed)))

    def delete_log(self, name: str) -> None:
        _run(self._client.delete_log(name))

    def list_logs(self) -> list[admin_pb2.LogSummary]:
        return _run(self._client.list_logs())

    def status(self) -> admin_pb2.StatusResponse:
        return _run(self._client.status())

    def close(self) -> None:
        _run(self._client.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        self.close()


class Log:
    """`switchyard.aio.Log` with calls that block."""

    def __init__(self, log: aio.Log) -> None:
        self._log, self.name = log, log.name

    def writer(
        self,
        name: str | None = None,
        sequence: int = 0,
        *,
        epoch: int | None = None,
        # See `aio.Log.writer`, and journal/deduplication.md.
        independent: bool = False,
        buffer_bytes: int = BUFFER_BYTES,
    ) -> "Writer":
        return Writer(self._log.writer(name, sequence, epoch=epoch, independent=independent, buffer_bytes=buffer_bytes))

    def append(
        self,
        *entries: bytes,
        tags: Sequence[int] = (),
        expect_tail: int | None = None,
        fence: int = 0,
        generation: int | None = None,
    ) -> int:
        return _run(self._log.append(*entries, tags=tags, expect_tail=expect_tail, fence=fence, generation=generation))

    def lead(self, announcement: bytes) -> Term:
        return _run(self._log.lead(announcement))

    def read(
        self,
        start: int | None = None,
        stop: int | None = None,
        *,
        follow: bool = False,
        since: datetime.datetime | None = None,
        last: int | None = None,
        limit: int | None = None,
        tags: Iterable[int] | None = None,
        after_segment: int = 0,
        stop_if_read_only: bool = False,
    ) -> Generator[Entry]:
        chunks = self._log.read_chunks(
            start,
            stop,
            follow=follow,
            since=since,
            last=last,
            limit=limit,
            tags=tags,
            after_segment=after_segment,
            stop_if_read_only=stop_if_read_only,
        )
        return _Read(chunks, lambda chunk: chunk)

    def read_chunks(
        self,
        start: int | None = None,
        stop: int | None = None,
        *,
        follow: bool = False,
        since: datetime.datetime | None = None,
        last: int | None = None,
        limit: int | None = None,
        tags: Iterable[int] | None = None,
        after_segment: int = 0,
        stop_if_read_only: bool = False,
    ) -> Generator[Chunk]:
        chunks = self._log.read_chunks(
            start,
            stop,
            follow=follow,
            since=since,
            last=last,
            limit=limit,
            tags=tags,
            after_segment=after_segment,
            stop_if_read_only=stop_if_read_only,
        )
        return _Read(chunks, lambda chunk: [chunk])

    def tail(self) -> int:
        return _run(self._log.tail())

    def bounds(self) -> log_pb2.TailResponse:
        return _run(self._log.bounds())

    def trim(self, before: int) -> int:
        return _run(self._log.trim(before))

    def cancel_trim(self) -> int:
        return _run(self._log.cancel_trim())

    def reset_fence(self, generation: int, fence: int = 0) -> int:
        return _run(self._log.reset_fence(generation, fence))

    def set_cursor(self, name: str, position: int, *, after_segment: int = 0) -> None:
        _run(self._log.set_cursor(name, position, after_segment=after_segment))

    def delete_cursor(self, name: str) -> None:
        _run(self._log.delete_cursor(name))

    def swap(self, layout: admin_pb2.Layout, *, confirmed: bool = False) -> admin_pb2.Segment:
        return _run(self._log.swap(layout, confirmed=confirmed))

    def chain(self) -> admin_pb2.GetChainResponse:
        return _run(self._log.chain())


class Writer:
    """`switchyard.aio.Writer` with calls that block.

    To wait for the event loop would cost a send many times its own work. So while the writer has room, a send is only
    put in an inbox, which the loop empties before it gets to any later call.
    """

    def __init__(self, writer: aio.Writer) -> None:
        self._writer, self._sender, self._pipeline = writer, writer._sender, writer._pipeline
        self._lock = threading.Lock()
        self._inbox: list[tuple[Send, concurrent.futures.Future[int]]] = []
        self._inbox_bytes = 0

    def send(
        self,
        *entries: bytes,
        tags: Sequence[int] = (),
        expect_tail: int | None = None,
        fence: int = 0,
        generation: int | None = None,
    ) -> concurrent.futures.Future[int]:
        """The future's callbacks run on the client's thread, so they must not block."""
        loop, send = _background.loop(), checked(entries, tags, expect_tail, fence, generation)
        position = Position()
        with self._lock:
            if self._pipeline.failure is None and self._sender.has_room(self._inbox_bytes):
                if not self._inbox:
                    loop.call_soon_threadsafe(self._empty_inbox)
                self._inbox.append((send, position))
                self._inbox_bytes += memory_of(send[0])
                return position

        async def wait_and_send() -> None:
            await self._sender.await_room()
            self._sender.push(send, position, self._pipeline)

        _run(wait_and_send())
        return position

    def _empty_inbox(self) -> None:
        failed = []
        with self._lock:  # A sender must find each batch counted, either in the inbox or in the writer.
            for send, position in self._inbox:
                try:
                    self._sender.push(send, position, self._pipeline)
                except errors.Error as error:
                    self._pipeline.failure = self._pipeline.failure or error  # The send has returned, so a flush tells.
                    failed.append((position, error))
            self._inbox, self._inbox_bytes = [], 0
        for position, failure in failed:
            position.set_exception(failure)

    def append(
        self,
        *entries: bytes,
        tags: Sequence[int] = (),
        expect_tail: int | None = None,
        fence: int = 0,
        generation: int | None = None,
    ) -> int:
        return _run(
            self._writer.append(*entries, tags=tags, expect_tail=expect_tail, fence=fence, generation=generation)
        )

    def flush(self) -> None:
        _run(self._writer.flush())

    def resume(self) -> "Writer":
        async def on_the_loop() -> aio.Writer:
            return self._writer.resume()

        resumed = _run(on_the_loop())
        return self if resumed is self._writer else Writer(resumed)

    def close(self) -> None:
        _run(self._writer.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        _run(self._writer.__aexit__(kind, error, traceback))
