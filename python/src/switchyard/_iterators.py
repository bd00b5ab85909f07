"""The iterators that a read returns.

An asynchronous generator is over once it has raised anything, even because its caller stopped waiting. The next loop
over it would then end at once, just as a complete read does.
"""

import asyncio
from collections.abc import AsyncGenerator, Callable, Iterator
from typing import Any

from switchyard._read import Entry


class Chunks(AsyncGenerator[list[Entry], None]):
    """Goes on where it was after a cancellation, and raises an error again at every later step."""

    def __init__(self, go_on: Callable[[], AsyncGenerator[list[Entry]]]) -> None:
        self._go_on, self._chunks = go_on, go_on()
        self._failure: BaseException | None = None

    async def asend(self, value: None) -> list[Entry]:
        if self._failure is not None:
            raise self._failure.with_traceback(None)
        try:
            return await anext(self._chunks)
        except asyncio.CancelledError:
            self._chunks = self._go_on()
            raise
        except StopAsyncIteration:
            raise
        except BaseException as error:
            self._failure = error
            raise

    async def athrow(self, *error: Any) -> list[Entry]:
        return await self._chunks.athrow(*error)

    async def aclose(self) -> None:
        await self._chunks.aclose()


class Entries(AsyncGenerator[Entry, None]):
    """The entries of some chunks, one at a time."""

    def __init__(self, chunks: AsyncGenerator[list[Entry]]) -> None:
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
