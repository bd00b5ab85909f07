"""A real log forgets a writer only after a long time, so these tests use a node that follows a script."""

import asyncio
from collections.abc import AsyncIterator

import grpc
import pytest

from switchyard import aio, errors
from switchyard.v1 import log_pb2, log_pb2_grpc

EXPIRED = log_pb2.Outcome(error=log_pb2.Error(code=log_pb2.Error.EXPIRED, value=1))
UNKNOWN = log_pb2.Outcome(error=log_pb2.Error(code=log_pb2.Error.UNKNOWN))


class Node(log_pb2_grpc.LogServicer):
    """Answers the first writer that it meets from a script, and gives any other position 7."""

    def __init__(self, script: list[log_pb2.Outcome]) -> None:
        self.script, self.first = script, ""

    async def Tail(self, request: log_pb2.TailRequest, context: object) -> log_pb2.TailResponse:
        return log_pb2.TailResponse(tail=7)

    async def AppendStream(
        self, requests: AsyncIterator[log_pb2.AppendStreamRequest], context: object
    ) -> AsyncIterator[log_pb2.AppendStreamResponse]:
        async for request in requests:
            self.first = self.first or request.writer.name
            assert [batch.sequence for batch in request.batches] == [0]
            if request.writer.name != self.first:
                outcome = log_pb2.Outcome(position=7)
            else:
                outcome = self.script.pop(0) if len(self.script) > 1 else self.script[0]
            yield log_pb2.AppendStreamResponse(outcomes=[outcome])


async def append(script: list[log_pb2.Outcome]) -> int:
    server = grpc.aio.server()
    log_pb2_grpc.add_LogServicer_to_server(Node(script), server)  # type: ignore[abstract]
    port = server.add_insecure_port("127.0.0.1:0")
    await server.start()
    try:
        async with aio.Client(f"127.0.0.1:{port}") as client:
            return await client.log("orders").append(b"entry")
    finally:
        await server.stop(None)


def test_a_forgotten_writer_takes_a_new_identity() -> None:
    assert asyncio.run(append([EXPIRED])) == 7


def test_a_batch_unresolved_never_takes_a_new_token() -> None:
    with pytest.raises(errors.Expired) as expired:
        asyncio.run(append([UNKNOWN, EXPIRED]))
    assert expired.value.value == 0


class SlowNode(log_pb2_grpc.LogServicer):
    """Forgets its first writer while that one's first append is unresolved, and gives any other position 7."""

    def __init__(self) -> None:
        self.first, self.asked, self.forgotten = "", asyncio.Event(), asyncio.Event()

    async def Tail(self, request: log_pb2.TailRequest, context: object) -> log_pb2.TailResponse:
        return log_pb2.TailResponse(tail=7, dedup_window_ms=100)

    async def AppendStream(
        self, requests: AsyncIterator[log_pb2.AppendStreamRequest], context: object
    ) -> AsyncIterator[log_pb2.AppendStreamResponse]:
        writer = ""
        async for request in requests:
            writer = writer or request.writer.name
            if not self.first:
                self.first = writer
                self.asked.set()
                await self.forgotten.wait()
                yield log_pb2.AppendStreamResponse(outcomes=[UNKNOWN])
                return
            outcome = EXPIRED if writer == self.first else log_pb2.Outcome(position=7)
            yield log_pb2.AppendStreamResponse(outcomes=[outcome] * len(request.batches))


def test_an_append_does_not_expire_with_an_older_one_that_is_in_doubt() -> None:
    async def scenario() -> None:
        server, node = grpc.aio.server(), SlowNode()  # type: ignore[abstract]
        log_pb2_grpc.add_LogServicer_to_server(node, server)
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        try:
            async with aio.Client(f"127.0.0.1:{port}") as client:
                log = client.log("orders")
                older = asyncio.ensure_future(log.append(b"older"))
                await node.asked.wait()
                await asyncio.sleep(0.1)
                newer = asyncio.ensure_future(log.append(b"newer"))
                await asyncio.sleep(0.05)
                node.forgotten.set()
                with pytest.raises(errors.Expired):
                    await older
                assert await newer == 7
        finally:
            await server.stop(None)

    asyncio.run(scenario())
