"""Callers that close their writer at each timeout, and try again with a new one."""

import asyncio
import contextlib

import virtual

from switchyard import aio


async def insist(log: aio.Log, deadline: float) -> None:
    while True:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(deadline), log.writer() as writer:
                await writer.append(b"entry")
                return


def test_a_closed_writers_call_runs_on_and_the_next_writer_waits_for_it() -> None:
    async def scenario(cluster: virtual.Cluster) -> None:
        node, loop = cluster.nodes[0], asyncio.get_running_loop()
        node.answering.clear()
        loop.call_later(5, node.answering.set)
        await insist(cluster.dial(), 0.07)
        assert node.streams == 2 and loop.time() < 5.1

    virtual.run(3, scenario)


def test_writers_that_are_closed_unanswered_thin_out() -> None:
    async def scenario(cluster: virtual.Cluster) -> None:
        node = cluster.nodes[0]

        async def hold(*arguments: object) -> None:
            await asyncio.sleep(0.1)

        node._hold = hold  # type: ignore[assignment]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(60):
                await insist(cluster.dial(), 0.07)
        assert node.streams <= 60

    virtual.run(3, scenario)
