"""A follower against nodes that advise it to move."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator
from typing import Any

import grpc

from switchyard import aio
from switchyard.v1 import log_pb2


async def start_node(servers: contextlib.AsyncExitStack, name: bytes, advice: list[str]) -> str:
    """Starts a node whose log never ends, and has its name in every entry."""

    async def read(request: log_pb2.ReadRequest, _: Any) -> AsyncIterator[log_pb2.ReadResponse]:
        for position in itertools.count(getattr(request, "from")):
            span = log_pb2.Span(count=1, batch_start=position, batch_size=1)
            yield log_pb2.ReadResponse(position=position, entries=[name], spans=[span], move_to=advice)

    handler: Any = grpc.unary_stream_rpc_method_handler(
        read, log_pb2.ReadRequest.FromString, log_pb2.ReadResponse.SerializeToString
    )
    server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler("switchyard.v1.Log", {"Read": handler})])
    port = server.add_insecure_port("127.0.0.1:0")
    await server.start()
    servers.push_async_callback(server.stop, None)
    return f"127.0.0.1:{port}"


def test_a_follower_moves_to_the_first_advised_node_that_it_knows() -> None:
    async def follow() -> list[tuple[int, bytes]]:
        async with contextlib.AsyncExitStack() as stack:
            unknown = await start_node(stack, b"unknown", [])
            roomy = await start_node(stack, b"roomy", [])
            full = await start_node(stack, b"full", [unknown, roomy])
            client = await stack.enter_async_context(aio.Client([full, roomy], in_order=True))
            return [(e.position, e.data) async for e in client.log("log").read(0, 5, follow=True)]

    entries = asyncio.run(follow())
    assert entries[0] == (0, b"full")
    assert entries[1:] == [(position, b"roomy") for position in range(1, 5)]
