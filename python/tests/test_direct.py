"""The direct transport, against the vectors that the Go tests read too, and against a real node."""

import asyncio
import contextlib
import json
from pathlib import Path
from typing import Any

import grpc
import pytest
from conftest import Cluster

from switchyard import _dial, _direct, aio, errors
from switchyard._failures import from_status
from switchyard.v1 import log_pb2

VECTORS = json.loads((Path(__file__).parents[2] / "api" / "direct_transport_vectors.json").read_text())


class Shared:
    """Stands in for the gRPC channel."""

    def unary_unary(self, method: str, **options: Any) -> Any:
        async def invoke(request: bytes, metadata: Any) -> bytes:
            return b"by gRPC"

        return invoke

    unary_stream = stream_stream = unary_unary

    async def close(self, grace: float | None) -> None:
        pass


@pytest.mark.parametrize("vector", VECTORS, ids=[vector["name"] for vector in VECTORS])
def test_vector(vector: dict[str, Any]) -> None:
    calls = [vector, *([vector["then"]] if "then" in vector else [])]
    heard: list[str] = []
    responses: list[bytes] = []

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            turns = [(vector["client_sends"][:1], vector["server_sends"][:1])]
            turns += [(vector["client_sends"][1:], vector["server_sends"][1:])]
            for due, answer in turns + [(then["client_sends"], then["server_sends"]) for then in calls[1:]]:
                heard.extend([(await reader.readexactly(len(frame) // 2)).hex() for frame in due])
                writer.write(bytes.fromhex("".join(answer)))

    async def make(channel: _direct.Channel, vector: dict[str, Any]) -> None:
        method, metadata = vector["method"], tuple(vector["headers"].items())
        requests = [bytes.fromhex(text) for text in vector["requests"]]

        async def stream() -> Any:
            for request in requests:
                yield request

        if method.endswith(("/AppendStream", "/WatchNode")):
            answers = channel.stream_stream(method)(stream(), metadata=metadata)
        elif method.endswith("/Read"):
            answers = channel.unary_stream(method)(requests[0], metadata=metadata)
        else:
            responses.append(await channel.unary_unary(method)(requests[0], metadata=metadata))
            return
        async for response in answers:
            responses.append(response)

    async def call() -> None:
        async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
            shared: Any = Shared()
            channel = _direct.Channel(_dial.Session(f"127.0.0.1:{server.sockets[0].getsockname()[1]}"), None, shared)
            channel.checksums = vector.get("checksums", False)
            try:
                for each in calls:
                    await make(channel, each)
            finally:
                await channel.close(None)

    if vector["outcome"] in ("ok", "use_grpc"):
        asyncio.run(call())
    else:
        with pytest.raises(grpc.aio.AioRpcError) as failure:
            asyncio.run(call())
        error = from_status(failure.value)
        if want := vector.get("error"):
            assert (error.code, error.value) == (log_pb2.Error.Code.Value(want["code"]), want["value"])
        else:
            assert isinstance(error, errors.Unknown)
    assert heard == [frame for each in calls for frame in each["client_sends"]]
    if vector["outcome"] == "use_grpc":
        assert responses == [b"by gRPC"]
    else:
        assert [response.hex() for response in responses] == [text for each in calls for text in each["responses"]]


@pytest.mark.parametrize("only_grpc", [False, True])
def test_more_calls_than_connections_all_succeed(cluster: Cluster, only_grpc: bool) -> None:
    async def scenario() -> None:
        async with aio.Client(cluster.endpoints()[:1], only_grpc=only_grpc) as client:
            log = await client.create_log(f"many-calls-{only_grpc}".lower())
            writers = [log.writer() for _ in range(3 * _direct.MAX_CONNECTIONS)]
            positions = await asyncio.gather(*[await writer.send(b"entry") for writer in writers])
            assert sorted(positions) == [entry.position async for entry in log.read()]
            assert await log.tail() == len(writers)
            channel = (await client._router.acquire()).channel
            assert isinstance(channel, _direct.Channel) != only_grpc
            assert not getattr(channel, "refused", False)

    asyncio.run(scenario())


@pytest.mark.parametrize("only_grpc", [False, True])
def test_a_status_comes_after_the_entries_that_were_sent_before_it(cluster: Cluster, only_grpc: bool) -> None:
    async def scenario() -> None:
        async with aio.Client(cluster.endpoints()[:1], only_grpc=only_grpc) as client:
            log = await client.create_log(f"overtaken-{only_grpc}".lower())
            for _ in range(96):
                await log.append(bytes(1 << 20))
            due = 0
            with pytest.raises(errors.Trimmed) as trimmed:
                async for entry in log.read(follow=True):
                    if due == 0:  # The node fills the connection, and then has the status to send.
                        await asyncio.sleep(0.1)
                        await log.trim(96)
                    due = entry.position + 1
                    await asyncio.sleep(0.02)
            assert f"position {due} of log" in str(trimmed.value)

    asyncio.run(scenario())
