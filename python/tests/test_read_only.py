"""A restored log that is read-only has entries, but no tail."""

import struct
from collections.abc import Awaitable, Callable
from typing import Any

import pytest
import virtual
from google.rpc.status_pb2 import Status

from switchyard import errors
from switchyard.v1 import log_pb2

READABLE = 3


async def serve_read(node: virtual.Node, receive: Callable[[], Awaitable[Any]], pipe: Any) -> None:
    request = log_pb2.ReadRequest.FromString(await receive())
    if not 0 < request.to <= READABLE:
        status = Status(code=8)
        status.details.add().Pack(log_pb2.Error(code=log_pb2.Error.REFUSED, message="read-only", value=READABLE + 1))
        pipe.write(struct.pack("<BI", virtual._STATUS, status.ByteSize()) + status.SerializeToString())
        await receive()  # The client hangs up after a failure.
    end = min(request.to, request.limit or READABLE)
    await node.send(pipe, log_pb2.ReadResponse(end=end))
    await node.send(pipe, log_pb2.ReadResponse(entries=[b"x"] * end, spans=[log_pb2.Span(count=end, batch_size=1)]))


def test_a_read_can_stop_with_the_entries_and_the_reason(monkeypatch: pytest.MonkeyPatch) -> None:
    async def scenario(cluster: virtual.Cluster) -> None:
        log = cluster.dial(timeout=3600)
        entries = log.read(stop_if_read_only=True)
        assert [(await anext(entries)).position for _ in range(READABLE)] == [0, 1, 2]
        with pytest.raises(errors.Refused, match=r"^read-only$"):
            await anext(entries)
        assert len([entry async for entry in log.read(limit=2, stop_if_read_only=True)]) == 2
        with pytest.raises(errors.Error, match="read-only"):
            await anext(cluster.dial(timeout=10).read())

    monkeypatch.setattr(virtual.Node, "Read", serve_read)
    virtual.run(3, scenario)
