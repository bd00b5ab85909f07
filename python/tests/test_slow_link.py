"""A call that takes more than two seconds over one message, at every node alike, must be given longer."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

import pytest
import virtual
from conftest import Cluster

from switchyard import aio

RATE = 250_000  # 2 Mbit/s, in bytes a second
ENTRY = b"x" * (1 << 20)  # which takes 4.2 s


@contextlib.asynccontextmanager
async def slow_link(endpoints: list[str]) -> AsyncIterator[list[str]]:
    """Gives each endpoint a proxy that carries RATE each way on each connection, and loses nothing."""

    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, back: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError):
            while not back.is_closing() and (packet := await source.read(4096)):
                await asyncio.sleep(len(packet) / RATE)
                sink.write(packet)
        sink.transport.abort()

    async def proxy(endpoint: str) -> asyncio.Server:
        async def serve(near: asyncio.StreamReader, to_near: asyncio.StreamWriter) -> None:
            host, _, port = endpoint.rpartition(":")
            far, to_far = await asyncio.open_connection(host, int(port))
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.gather(carry(near, to_far, to_near), carry(far, to_near, to_far))

        return await asyncio.start_server(serve, "127.0.0.1", 0)

    servers = [await proxy(endpoint) for endpoint in endpoints]
    try:
        yield [f"127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in servers]
    finally:
        for server in servers:
            server.close()


def test_a_large_entry_is_read_over_a_slow_link(cluster: Cluster) -> None:
    async def scenario() -> None:
        async with aio.Client(cluster.endpoints()) as near:
            await (await near.create_log("slow-link")).append(ENTRY)
        async with slow_link(cluster.endpoints()) as endpoints, aio.Client(endpoints) as far:
            assert [len(entry.data) async for entry in far.log("slow-link").read()] == [len(ENTRY)]

    asyncio.run(scenario())


def test_a_large_entry_is_appended_over_a_slow_link(cluster: Cluster) -> None:
    async def scenario() -> None:
        async with slow_link(cluster.endpoints()) as endpoints, aio.Client(endpoints, timeout=60) as far:
            assert await (await far.create_log("slow-link-up")).append(ENTRY) == 0

    asyncio.run(scenario())


def test_a_call_that_is_slow_at_every_node_is_given_longer(monkeypatch: pytest.MonkeyPatch) -> None:
    prompt = virtual.Node.Tail

    async def slow(node: virtual.Node, receive: Callable[[], Awaitable[Any]], pipe: Any) -> None:
        await asyncio.sleep(2.5)
        await prompt(node, receive, pipe)

    monkeypatch.setattr(virtual.Node, "Tail", slow)

    async def scenario(cluster: virtual.Cluster) -> None:
        await cluster.dial(timeout=600).tail()

    virtual.run(3, scenario)
