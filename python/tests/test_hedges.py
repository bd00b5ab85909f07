"""Leaving a bad node. The timeouts are an hour here, so only a hedge can end these tests."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

import grpc
import pytest

from switchyard import aio, errors
from switchyard.v1 import log_pb2, log_pb2_grpc


class Node:
    """Answers with its own number, as a position or a tail."""

    def __init__(self, number: int) -> None:
        self.number, self.endpoint, self.calls = number, "", 0
        self.silent = self.cut_off = False
        self.routing = log_pb2.Routing()

    async def _arrive(self) -> None:
        self.calls += 1
        if self.silent:
            await asyncio.Future()

    async def check(self, request: bytes, context: object) -> bytes:
        await self._arrive()
        return b"\x08\x02" if self.cut_off else b"\x08\x01"

    async def Tail(self, request: log_pb2.TailRequest, context: object) -> log_pb2.TailResponse:
        await self._arrive()
        if self.cut_off:
            await asyncio.Future()
        return log_pb2.TailResponse(tail=self.number)

    async def AppendStream(
        self, requests: AsyncIterator[log_pb2.AppendStreamRequest], context: object
    ) -> AsyncIterator[log_pb2.AppendStreamResponse]:
        async for request in requests:
            await self._arrive()
            routing: log_pb2.Routing | None = log_pb2.Routing(leave=True)
            while self.cut_off:
                yield log_pb2.AppendStreamResponse(routing=routing)
                routing = None
                await asyncio.sleep(0.005)
            outcomes = [log_pb2.Outcome(position=self.number)] * len(request.batches)
            yield log_pb2.AppendStreamResponse(outcomes=outcomes, routing=self.routing)

    async def Read(self, request: log_pb2.ReadRequest, context: object) -> AsyncIterator[log_pb2.ReadResponse]:
        await self._arrive()
        routing: log_pb2.Routing | None = log_pb2.Routing(leave=True)
        while self.cut_off:
            yield log_pb2.ReadResponse(routing=routing)
            routing = None
            await asyncio.sleep(0.005)
        yield log_pb2.ReadResponse(entries=[bytes(self.number)], end=1, spans=[log_pb2.Span(count=1, batch_size=1)])

    def __getattr__(self, name: str) -> Any:
        return self.Tail  # for the service's other calls, which no test makes


@contextlib.asynccontextmanager
async def cluster(timeout: float = 60) -> AsyncIterator[tuple[list[Node], aio.Log]]:  # noqa: ASYNC109
    nodes = [Node(number) for number in range(3)]
    async with contextlib.AsyncExitStack() as stack:
        for node in nodes:
            server = grpc.aio.server()
            log_pb2_grpc.add_LogServicer_to_server(node, server)  # type: ignore[arg-type]
            health: dict[str, Any] = {"Check": grpc.unary_unary_rpc_method_handler(node.check)}
            server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("grpc.health.v1.Health", health)])
            node.endpoint = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
            await server.start()
            stack.push_async_callback(server.stop, None)
        client = aio.Client([node.endpoint for node in nodes], in_order=True, timeout=timeout)
        yield nodes, (await stack.enter_async_context(client)).log("orders")


@pytest.fixture(autouse=True)
def no_timeouts(monkeypatch: pytest.MonkeyPatch) -> None:
    for name in ("_hedge.SILENCE", "_call.STALL", "_stream.STALL", "_read.STALL"):
        monkeypatch.setattr(f"switchyard.{name}", 3600)
    monkeypatch.setattr("switchyard._hedge.TOKENS_PER_HEDGE", 0)


async def read(log: aio.Log) -> int:
    return sum([len(entry.data) async for entry in log.read()])


Call = Callable[[aio.Log], Awaitable[int]]
CALLS: list[Call] = [lambda log: log.append(b""), lambda log: log.tail(), read]


async def warm_up(nodes: list[Node], log: aio.Log, monkeypatch: pytest.MonkeyPatch) -> None:
    """Connects to the first node, however busy the machine is."""
    with monkeypatch.context() as patch:
        patch.setattr("switchyard._timeouts.MARGIN", 60)
        assert await log.append(b"") == nodes[0].number


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("fault", ["silent", "cut_off"])
def test_every_call_leaves_two_bad_nodes(call: Call, fault: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def run() -> None:
        async with cluster() as (nodes, log):
            await warm_up(nodes, log, monkeypatch)
            for node in nodes[:2]:
                setattr(node, fault, True)
            if fault == "cut_off":  # The advice comes once, so no probe may time out.
                monkeypatch.setattr("switchyard._timeouts.MARGIN", 60)
            assert await call(log) == 2

    asyncio.run(run())


def test_a_caller_that_gives_up_sooner_leaves_too(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run() -> None:
        async with cluster() as (nodes, log):
            await warm_up(nodes, log, monkeypatch)
            nodes[0].silent = True
            async with asyncio.timeout(60):
                while nodes[1].calls + nodes[2].calls == 0:
                    with contextlib.suppress(TimeoutError, errors.Unknown):
                        await asyncio.wait_for(log.tail(), 0.015)

    asyncio.run(run())


def test_a_node_that_is_known_to_be_gone_is_not_tried(monkeypatch: pytest.MonkeyPatch) -> None:
    async def run() -> None:
        async with cluster() as (nodes, log):
            nodes[0].routing.endpoints.extend([nodes[0].endpoint, nodes[2].endpoint])
            await warm_up(nodes, log, monkeypatch)
            monkeypatch.setattr("switchyard._timeouts.MARGIN", 60)
            nodes[0].cut_off = True
            assert await log.append(b"") == 2
            assert nodes[1].calls == 0

    asyncio.run(run())
