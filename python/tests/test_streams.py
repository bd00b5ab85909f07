"""How many streams a client may have, and what they leave behind."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import grpc
import pytest
import virtual

from switchyard import aio, errors
from switchyard.v1 import log_pb2, log_pb2_grpc


def test_a_stream_beyond_the_limit_is_refused_and_not_left_waiting(monkeypatch: pytest.MonkeyPatch) -> None:
    async def scenario(cluster: virtual.Cluster) -> None:
        log = cluster.dial()
        async with contextlib.aclosing(log.read()) as first:
            await anext(first)
            with pytest.raises(errors.Invalid, match="at most 1 reads and writers"):
                await anext(log.read())
            with pytest.raises(errors.Invalid):
                await log.append(b"entry")
        await asyncio.sleep(0)
        await log.append(b"entry")

    monkeypatch.setattr("switchyard._nodes.MAX_STREAMS", 1)
    virtual.run(3, scenario)


class FailingNode(log_pb2_grpc.LogServicer):
    """Ends every stream by itself, while the client is still ready to send on it."""

    async def WatchNode(
        self, requests: AsyncIterator[log_pb2.WatchNodeRequest], context: object
    ) -> AsyncIterator[log_pb2.WatchNodeResponse]:
        yield log_pb2.WatchNodeResponse(node="n1", serving=True)

    async def Tail(self, request: log_pb2.TailRequest, context: object) -> log_pb2.TailResponse:
        return log_pb2.TailResponse()

    async def AppendStream(
        self, requests: AsyncIterator[log_pb2.AppendStreamRequest], context: object
    ) -> AsyncIterator[log_pb2.AppendStreamResponse]:
        yield log_pb2.AppendStreamResponse()


@pytest.mark.parametrize("only_grpc", [True, False], ids=["only gRPC", "behind a proxy"])
def test_streams_that_a_node_ends_leave_no_tasks_behind(only_grpc: bool) -> None:
    async def scenario() -> None:
        server = grpc.aio.server()
        log_pb2_grpc.add_LogServicer_to_server(FailingNode(), server)  # type: ignore[abstract]
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        async with aio.Client(f"127.0.0.1:{port}", only_grpc=only_grpc, timeout=1) as client:
            with pytest.raises(errors.Unknown):
                await client.log("orders").append(b"entry")
        await server.stop(None)
        if others := asyncio.all_tasks() - {asyncio.current_task()}:
            assert not (await asyncio.wait(others, timeout=10))[1]

    asyncio.run(scenario())
