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
