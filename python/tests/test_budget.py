"""Retries are rationed, against a node that refuses every read."""

import asyncio
import time
from collections.abc import AsyncIterator
from typing import Any

import grpc
import pytest
from google.protobuf.any_pb2 import Any as Detail
from google.rpc.status_pb2 import Status

from switchyard import aio
from switchyard._budget import CREDITS_PER_SECOND, MAX_CREDITS
from switchyard.v1 import log_pb2

CALLS = 200


def test_refused_reads_are_retried_within_a_budget_and_all_pass_when_the_overload_ends(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    # A node that is slow to answer so many at once must not be taken for silent, since those retries are free.
    monkeypatch.setattr("switchyard._read.SILENCE", 60)
    attempts, over = 0, False

    async def serve(_: bytes, context: Any) -> AsyncIterator[bytes]:
        nonlocal attempts
        if not over:
            attempts += 1
            detail = Detail()
            detail.Pack(log_pb2.Error(code=log_pb2.Error.REFUSED))
            details = Status(code=8, details=[detail]).SerializeToString()
            await context.abort(grpc.StatusCode.RESOURCE_EXHAUSTED, "", (("grpc-status-details-bin", details),))
        span = log_pb2.Span(count=1, batch_size=1)
        yield log_pb2.ReadResponse(entries=[b"entry"], spans=[span], end=1).SerializeToString()

    async def run() -> None:
        nonlocal over
        server = grpc.aio.server()
        handlers: dict[str, Any] = {"Read": grpc.unary_stream_rpc_method_handler(serve)}
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("switchyard.v1.Log", handlers)])
        endpoint = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        await server.start()
        began = time.monotonic()
        async with aio.Client([endpoint], timeout=60) as client:

            async def read() -> list[bytes]:
                return [entry.data async for entry in client.log("log").read()]

            reads = asyncio.gather(*(read() for _ in range(CALLS)))
            while attempts < CALLS + MAX_CREDITS + CREDITS_PER_SECOND / 2 and not reads.done():  # noqa: ASYNC110
                await asyncio.sleep(0.001)
            got, allowed = attempts, CALLS + MAX_CREDITS + CREDITS_PER_SECOND * (time.monotonic() - began)
            over = True
            assert await reads == [[b"entry"]] * CALLS
        await server.stop(None)
        assert got <= allowed

    asyncio.run(run())
