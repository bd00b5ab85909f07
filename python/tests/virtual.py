"""Nodes in memory, on a clock that jumps. The network takes no time, so a duration is what the client chose to wait."""

import asyncio
import contextlib
import contextvars
import selectors
import struct
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import pytest

from switchyard import _direct, aio
from switchyard.v1 import admin_pb2, log_pb2

_HEADER = struct.Struct("<BI")
_MESSAGE, _END, _STATUS = 2, 3, 4
_LONGEST_TEST = 2 * 3600


class _Selector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout: float | None = None) -> list[Any]:
        assert timeout is not None and self.now < _LONGEST_TEST, "the test would wait for ever"
        self.now += timeout
        return []


class _Loop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        self._clock = _Selector()
        super().__init__(self._clock)

    def time(self) -> float:
        return self._clock.now


class _Pipe:
    """The writing end of one direction of a connection."""

    def __init__(self, to: asyncio.StreamReader, back: asyncio.StreamReader) -> None:
        self.to, self.back, self.transport = to, back, self

    def write(self, data: bytes) -> None:
        if self.to.exception() is None:
            self.to.feed_data(data)

    async def drain(self) -> None:
        pass

    def abort(self) -> None:
        self.to.set_exception(ConnectionResetError())
        self.back.set_exception(ConnectionResetError())


class Dials:
    """One client's connection attempts."""

    def __init__(self) -> None:
        self.count = self.under_way = self.most_at_once = 0


DIALS: contextvars.ContextVar[Dials] = contextvars.ContextVar("dials")


class Node:
    """It answers with its own number, as a position, a tail or an entry's size."""

    def __init__(self, cluster: "Cluster", number: int) -> None:
        self.cluster, self.number, self.endpoint = cluster, number, f"node:{number}"
        self.awake, self.answering = asyncio.Event(), asyncio.Event()  # A node that is only awake sends keepalives.
        self.awake.set()
        self.answering.set()
        self.dead = self.cut_off = self.lacks_a_log = self.tails_stick = False
        self.same_zone: list[str] = []
        self.outcome = log_pb2.Outcome(position=number)
        self.accepted = self.questions = self.streams = self.swaps = 0
        self.watches: dict[_Pipe, str] = {}
        self.pipes: set[_Pipe] = set()

    def freeze(self) -> None:
        self.awake.clear()

    def kill(self) -> None:
        self.dead = True
        for pipe in self.pipes:
            pipe.abort()

    def isolate(self) -> None:
        self.cut_off = True
        self.answering.clear()

    async def serve(self, reader: asyncio.StreamReader, pipe: _Pipe) -> None:
        async def receive() -> bytes | None:
            kind, size = _HEADER.unpack(await reader.readexactly(_HEADER.size))
            payload = await reader.readexactly(size)
            await self.awake.wait()
            return None if kind == _END else payload

        self.pipes.add(pipe)
        with contextlib.suppress(OSError):
            await reader.readexactly(len(_direct.PREFACE))
            await self.awake.wait()
            pipe.write(_direct.PREFACE)
            while method := await receive():
                await getattr(self, method.decode().rpartition("/")[2])(receive, pipe)
                pipe.write(_HEADER.pack(_STATUS, 0))
        self.pipes.remove(pipe)
        self.watches.pop(pipe, None)

    async def send(self, pipe: _Pipe, message: Any) -> None:
        await self.awake.wait()
        if failure := pipe.back.exception():
            raise failure
        payload = message if isinstance(message, bytes) else message.SerializeToString()
        pipe.write(_HEADER.pack(_MESSAGE, len(payload)) + payload)

    def _routing(self) -> log_pb2.Routing:
        if self.cut_off:
            return log_pb2.Routing(leave=True, endpoints=[n.endpoint for n in self.cluster.nodes if n is not self])
        return log_pb2.Routing(endpoints=self.cluster.up)

    async def _hold(self, pipe: _Pipe, kind: Any) -> None:
        while not self.answering.is_set():
            try:
                async with asyncio.timeout(1):
                    await self.answering.wait()
            except TimeoutError:
                await self.send(pipe, kind(routing=self._routing()))

    async def respond(self, pipe: _Pipe) -> None:
        cluster = self.cluster
        response = log_pb2.WatchNodeResponse(
            node=self.endpoint,
            serving=not self.cut_off and not self.lacks_a_log,
            in_touch=not self.cut_off,
            leave=self.watches[pipe] in cluster.lost,
            endpoints=cluster.up,
            same_zone=self.same_zone,
            spread_ms=round(cluster.spread * 1000),
            handshake_backlog_ms=round(cluster.handshake_backlog * 1000),
        )
        await self.send(pipe, response)

    async def WatchNode(self, receive: Callable[[], Awaitable[Any]], pipe: _Pipe) -> None:
        while (request := await receive()) is not None:
            self.questions += pipe in self.watches
            self.watches[pipe] = log_pb2.WatchNodeRequest.FromString(request).node
            await self.respond(pipe)
        del self.watches[pipe]

    async def Check(self, receive: Callable[[], Awaitable[Any]], pipe: _Pipe) -> None:
        await receive()
        await self.send(pipe, b"\x08\x02" if self.cut_off else b"\x08\x01")

    async def Tail(self, receive: Callable[[], Awaitable[Any]], pipe: _Pipe) -> None:
        await receive()
        if self.tails_stick:
            await receive()
        await self.send(pipe, log_pb2.TailResponse(tail=self.number))

    async def AppendStream(self, receive: Callable[[], Awaitable[Any]], pipe: _Pipe) -> None:
        self.streams += 1
        waiting: asyncio.Queue[int] = asyncio.Queue()

        async def answer() -> None:
            while True:
                outcomes = [self.outcome] * await waiting.get()
                await self._hold(pipe, log_pb2.AppendStreamResponse)
                await self.send(pipe, log_pb2.AppendStreamResponse(outcomes=outcomes, routing=self._routing()))

        self.cluster._tasks.append(answering := asyncio.ensure_future(answer()))
        try:
            while (request := await receive()) is not None:
                if batches := len(log_pb2.AppendStreamRequest.FromString(request).batches):
                    waiting.put_nowait(batches)
                else:  # a probe
                    await self.send(pipe, log_pb2.AppendStreamResponse(routing=self._routing()))
        finally:
            answering.cancel()

    async def Read(self, receive: Callable[[], Awaitable[Any]], pipe: _Pipe) -> None:
        """A follower gets the entry only from a node other than the first, which has an idle log."""
        follow = log_pb2.ReadRequest.FromString(await receive()).follow
        await self.send(pipe, log_pb2.ReadResponse())
        while follow and self.number == 0:
            await asyncio.sleep(1)
            await self.send(pipe, log_pb2.ReadResponse(routing=self._routing()))
        await self._hold(pipe, log_pb2.ReadResponse)
        span = log_pb2.Span(count=1, batch_size=1)
        await self.send(pipe, log_pb2.ReadResponse(entries=[bytes(self.number)], spans=[span], end=1))


class _Shared:
    """Stands in for a gRPC channel, which only swaps take here."""

    def __init__(self, cluster: "Cluster", endpoint: str) -> None:
        self._cluster, self._endpoint = cluster, endpoint

    def unary_unary(self, method: str, **options: Any) -> Any:
        async def swap(request: Any, metadata: Any) -> admin_pb2.SwapResponse:
            node = self._cluster.find(self._endpoint)
            node.swaps += 1
            await node.awake.wait()
            return admin_pb2.SwapResponse(segment=admin_pb2.Segment(number=node.number))

        async def get_revision(request: Any, metadata: Any) -> log_pb2.GetRevisionResponse:
            await self._cluster.find(self._endpoint).awake.wait()
            return log_pb2.GetRevisionResponse(revision=1)

        return get_revision if method.endswith("/GetRevision") else swap

    unary_stream = stream_stream = unary_unary

    async def close(self, grace: float | None) -> None:
        pass


class Cluster:
    def __init__(self, size: int) -> None:
        self.nodes = [Node(self, number) for number in range(size)]
        self.up: list[str] = []  # if set, what the nodes say is up
        self.lost: set[str] = set()
        self.spread = self.handshake_backlog = 0.0
        self.reachable = asyncio.Event()
        self.reachable.set()
        self.balancer: Iterator[int] = iter(())  # where each connection to "balancer:1" goes
        self.clients: list[aio.Client] = []
        self._tasks: list[asyncio.Task[None]] = []

    @property
    def accepted(self) -> int:
        return sum(node.accepted for node in self.nodes)

    def find(self, endpoint: str) -> Node:
        return self.nodes[next(self.balancer) if endpoint == "balancer:1" else int(endpoint.partition(":")[2])]

    def dial(self, endpoints: str = "", **options: Any) -> aio.Log:
        options = {"in_order": True, "timeout": None} | options
        self.clients.append(aio.Client(endpoints or [node.endpoint for node in self.nodes], **options))
        return self.clients[-1].log("orders")

    def declare_lost(self, lost: Node) -> None:
        self.lost.add(lost.endpoint)
        for node in self.nodes:
            for pipe, watched in node.watches.items():
                if watched == lost.endpoint and node.awake.is_set():
                    self._tasks.append(asyncio.create_task(node.respond(pipe)))

    async def open_connection(self, host: str, port: int, **options: Any) -> tuple[asyncio.StreamReader, _Pipe]:
        dials = DIALS.get(Dials())
        dials.count, dials.under_way = dials.count + 1, dials.under_way + 1
        dials.most_at_once = max(dials.most_at_once, dials.under_way)
        try:
            await self.reachable.wait()
        finally:
            dials.under_way -= 1
        node, near, far = self.find(f"{host}:{port}"), asyncio.StreamReader(), asyncio.StreamReader()
        if node.dead:
            raise ConnectionRefusedError
        node.accepted += 1
        self._tasks.append(asyncio.create_task(node.serve(far, _Pipe(near, far))))
        return near, _Pipe(far, near)


def run(size: int, scenario: Callable[[Cluster], Awaitable[None]]) -> None:
    """Runs a scenario, and then checks that closing its clients leaves nothing behind, and that nothing has crashed."""
    crashes: list[dict[str, Any]] = []

    async def main(patch: pytest.MonkeyPatch) -> None:
        asyncio.get_running_loop().set_exception_handler(lambda _, context: crashes.append(context))
        cluster = Cluster(size)
        patch.setattr("asyncio.open_connection", cluster.open_connection)
        patch.setattr("switchyard._dial._is_address", lambda _: True)  # There are no lookups here.
        patch.setattr("grpc.aio.insecure_channel", lambda endpoint, _: _Shared(cluster, endpoint))
        await scenario(cluster)
        for client in cluster.clients:
            await client.close()
        await asyncio.sleep(0.001)
        assert all(pipe.back.exception() for node in cluster.nodes for pipe in node.pipes), "a connection is open"
        assert asyncio.all_tasks() - set(cluster._tasks) == {asyncio.current_task()}

    with pytest.MonkeyPatch.context() as patch, asyncio.Runner(loop_factory=_Loop) as runner:
        runner.run(main(patch))
    assert not crashes
