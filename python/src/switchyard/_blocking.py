"""The blocking client: the asyncio one, run on a thread of its own. That one's docstrings hold here too."""

import asyncio
import concurrent.futures
import contextlib
import datetime
import threading
from collections.abc import Coroutine, Generator, Sequence
from types import TracebackType
from typing import Any, Self, TypeVar

from switchyard import aio
from switchyard._client import BUFFER_BYTES
from switchyard._credentials import StrPath
from switchyard._read import Entry
from switchyard.v1 import admin_pb2, log_pb2

T = TypeVar("T")


class _Background:
    """One event loop for the whole process, started by the first call."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._running: tuple[asyncio.AbstractEventLoop, threading.Thread] | None = None

    def run(self, work: Coroutine[Any, Any, T]) -> T:
        with self._lock:
            if self._running is None:
                loop = asyncio.new_event_loop()
                self._running = loop, threading.Thread(target=loop.run_forever, name="switchyard", daemon=True)
                self._running[1].start()
        loop, thread = self._running
        if threading.current_thread() is thread or not thread.is_alive():
            work.close()
            raise RuntimeError("the blocking client cannot be called from a future's callback, or after a fork")
        future = asyncio.run_coroutine_threadsafe(work, loop)
        try:
            return future.result()
        finally:
            future.cancel()  # after a KeyboardInterrupt


_run = _Background().run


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

    def append(self, *entries: bytes, expect_tail: int | None = None, fence: int = 0, generation: int = 0) -> int:
        return _run(self._log.append(*entries, expect_tail=expect_tail, fence=fence, generation=generation))

    def read(
        self,
        start: int | None = None,
        stop: int | None = None,
        *,
        follow: bool = False,
        since: datetime.datetime | None = None,
        last: int | None = None,
        limit: int | None = None,
        after_segment: int = 0,
        stop_if_read_only: bool = False,
    ) -> Generator[Entry]:
        chunks = self.read_chunks(
            start,
            stop,
            follow=follow,
            since=since,
            last=last,
            limit=limit,
            after_segment=after_segment,
            stop_if_read_only=stop_if_read_only,
        )
        with contextlib.closing(chunks):
            for chunk in chunks:
                yield from chunk

    def read_chunks(
        self,
        start: int | None = None,
        stop: int | None = None,
        *,
        follow: bool = False,
        since: datetime.datetime | None = None,
        last: int | None = None,
        limit: int | None = None,
        after_segment: int = 0,
        stop_if_read_only: bool = False,
    ) -> Generator[list[Entry]]:
        # Once this is dropped, the event loop closes the stream: waiting for that here could block a finalizer.
        chunks = self._log.read_chunks(
            start,
            stop,
            follow=follow,
            since=since,
            last=last,
            limit=limit,
            after_segment=after_segment,
            stop_if_read_only=stop_if_read_only,
        )

        async def next_chunk() -> list[Entry] | None:
            return await anext(chunks, None)

        while chunk := _run(next_chunk()):
            yield chunk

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
    """`switchyard.aio.Writer` with calls that block."""

    def __init__(self, writer: aio.Writer) -> None:
        self._writer = writer

    def send(
        self, *entries: bytes, expect_tail: int | None = None, fence: int = 0, generation: int = 0
    ) -> concurrent.futures.Future[int]:
        """The future's callbacks run on the client's thread, so they must not block."""
        position: concurrent.futures.Future[int] = concurrent.futures.Future()
        position.set_running_or_notify_cancel()

        def relay(answer: asyncio.Future[int]) -> None:
            if error := answer.exception():
                position.set_exception(error)
            else:
                position.set_result(answer.result())

        async def send() -> None:
            (
                await self._writer.send(*entries, expect_tail=expect_tail, fence=fence, generation=generation)
            ).add_done_callback(relay)

        _run(send())
        return position

    def append(self, *entries: bytes, expect_tail: int | None = None, fence: int = 0, generation: int = 0) -> int:
        return _run(self._writer.append(*entries, expect_tail=expect_tail, fence=fence, generation=generation))

    def flush(self) -> None:
        _run(self._writer.flush())

    def close(self) -> None:
        _run(self._writer.close())

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        _run(self._writer.__aexit__(kind, error, traceback))
