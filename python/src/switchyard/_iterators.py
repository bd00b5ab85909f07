"""The iterators that a read returns.

An asynchronous generator is over once it has raised anything, even because its caller stopped waiting. The next loop
over it would then end at once, just as a complete read does.
"""

import asyncio
from collections.abc import AsyncGenerator, Iterator
from typing import Any

from switchyard._read import Chunk, Entry


class Chunks(AsyncGenerator[Chunk, None]):
    """Takes each step in a task, which outlasts a caller that stops waiting. A step that has failed stays the next."""

    def __init__(self, chunks: AsyncGenerator[Chunk]) -> None:
        self._chunks = chunks
        self._step: asyncio.Task[Chunk | None] | None = None

    async def asend(self, value: None) -> Chunk:
        while self._step is None or not self._step.done():
            if self._step is None:
                self._step = asyncio.create_task(next_chunk(self._chunks))
                self._step.add_done_callback(lambda step: step.cancelled() or step.exception())  # Nobody may come back.
            await asyncio.wait([self._step])
        chunk, self._step = self._step.result(), None
        if chunk is None:
            raise StopAsyncIteration
        return chunk

    async def athrow(self, *error: Any) -> Chunk:
        await self.aclose()
        return await super().athrow(*error)  # It raises the error.

    async def aclose(self) -> None:
        if self._step is not None:
            self._step.cancel()
            await asyncio.wait([self._step])
            self._step = None
        await self._chunks.aclose()

    def __del__(self) -> None:
        if self._step is not None and not self._step.get_loop().is_closed():
            self._step.get_loop().call_soon_threadsafe(self._step.cancel)


async def next_chunk(chunks: AsyncGenerator[Chunk]) -> Chunk | None:
    return await anext(chunks, None)


class Entries(AsyncGenerator[Entry, None]):
    """The entries of some chunks, one at a time."""

    def __init__(self, chunks: AsyncGenerator[Chunk]) -> None:
        self._chunks = chunks
        self._rest: Iterator[Entry] = iter(())

    async def asend(self, value: None = None) -> Entry:
        while (entry := next(self._rest, None)) is None:
            self._rest = iter(await anext(self._chunks))
        return entry

    __anext__ = asend

    async def athrow(self, *error: Any) -> Entry:
        self._rest = iter(())
        self._rest = iter(await self._chunks.athrow(*error))
        return await self.asend()

    async def aclose(self) -> None:
        self._rest = iter(())
        await self._chunks.aclose()
