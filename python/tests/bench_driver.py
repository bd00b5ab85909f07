"""Lets test/interfaces measure the clients. Its driver.go has the protocol."""

import asyncio
import contextlib
import sys
import time
from collections.abc import Iterator

import switchyard


class Job:
    def __init__(self, mode: str, endpoints: str, log: str, size: str, most: str, seconds: str) -> None:
        self.mode, self.endpoints, self.log, self.entry = mode, endpoints, log, b"x" * int(size)
        self._most, self._seconds = int(most), float(seconds)
        self._count, self._began = 0, 0.0

    def positions(self) -> Iterator[int]:
        self._began = time.monotonic()
        while self._count < self._most and time.monotonic() - self._began < self._seconds:
            first, self._count = self._count, min(self._count + 64, self._most)
            yield from range(first, self._count)

    def report(self) -> None:
        print(self._count, time.monotonic() - self._began)


def blocking(job: Job) -> None:
    with switchyard.Client(job.endpoints, in_order=True) as client:
        log = client.log(job.log)
        log.tail()
        if job.mode == "lone":
            for position in job.positions():
                assert log.append(job.entry) == position
        elif job.mode == "pipelined":
            with log.writer() as writer:
                for _ in job.positions():
                    writer.send(job.entry)
        else:
            for position, entry in zip(job.positions(), log.read(), strict=False):
                assert (entry.position, entry.data) == (position, job.entry)
        job.report()


async def asynchronous(job: Job) -> None:
    async with switchyard.aio.Client(job.endpoints, in_order=True) as client:
        log = client.log(job.log)
        await log.tail()
        if job.mode == "lone":
            for position in job.positions():
                assert await log.append(job.entry) == position
        elif job.mode == "pipelined":
            async with log.writer() as writer:
                for _ in job.positions():
                    await writer.send(job.entry)
        else:
            async with contextlib.aclosing(log.read()) as entries:
                for position in job.positions():
                    entry = await anext(entries)
                    assert (entry.position, entry.data) == (position, job.entry)
        job.report()


if __name__ == "__main__":
    if sys.argv[1] == "blocking":
        blocking(Job(*sys.argv[2:]))
    else:
        asyncio.run(asynchronous(Job(*sys.argv[2:])))
