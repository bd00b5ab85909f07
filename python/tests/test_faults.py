import asyncio
import contextlib
import signal
from collections.abc import AsyncGenerator
from pathlib import Path

import pytest
from conftest import Cluster, dev

import switchyard
from switchyard import Layout, aio, errors
from switchyard._connection import Connection, result
from switchyard._read import Reader
from switchyard.v1 import log_pb2


class Load:
    """A writer that always has appends in flight, and the future position of each."""

    def __init__(self, writer: aio.Writer, label: bytes) -> None:
        self.answers: dict[bytes, asyncio.Future[int]] = {}
        self._writer, self._label, self._stopping = writer, label, False
        self._task = asyncio.create_task(self._run())

    async def _run(self) -> None:
        async with self._writer:
            while not self._stopping:
                data = b"%s %d" % (self._label, len(self.answers))
                self.answers[data] = await self._writer.send(data)

    async def progress(self) -> None:
        """Waits until appends that are sent from now on have been answered."""
        target = len(self.answers) + 500
        while len(self.answers) < target:
            assert not self._task.done(), self._task.exception()
            await asyncio.sleep(0.01)

    async def stop(self) -> None:
        self._stopping = True
        await self._task


def test_nothing_is_lost_doubled_or_reordered_through_a_swap_a_kill_and_a_freeze(tmp_path: Path) -> None:
    async def scenario(cluster: Cluster) -> None:
        # The client's node is the first to be killed, and its next one is then frozen.
        async with aio.Client(cluster.endpoints("n4"), in_order=True, timeout=120) as client:
            log = await client.create_log("orders", Layout(protocol="etcd"))
            followed: list[switchyard.Entry] = []

            async def follow() -> None:
                async with contextlib.aclosing(log.read(follow=True)) as entries:
                    async for entry in entries:
                        followed.append(entry)
                        if entry.data == b"the end":
                            return

            follower = asyncio.create_task(follow())
            loads = [Load(log.writer(name, buffer_bytes=32 << 10), b"%r" % name) for name in (None, "named")]

            async def progress() -> None:
                await asyncio.gather(*(load.progress() for load in loads))

            await progress()
            assert (await log.swap(Layout(protocol="quorum", nodes=["n4", "n5", "n3"]))).protocol == "quorum"
            await progress()
            cluster.signal("n4", signal.SIGKILL)
            await progress()
            with cluster.frozen("n1"):
                await progress()
                await asyncio.gather(*(load.stop() for load in loads))
                end = await log.append(b"the end")
                await follower

            expected = [(end, b"the end")]
            for load in loads:
                landed = [(answer.result(), data) for data, answer in load.answers.items()]
                assert landed == sorted(landed)
                expected += landed
            assert [(entry.position, entry.data) for entry in followed] == sorted(expected)
            assert followed == [entry async for entry in log.read()]
            assert [entry.time for entry in followed] == sorted(entry.time for entry in followed)
            assert [entry.position for entry in followed] == list(range(await log.tail()))

    with dev(tmp_path) as cluster:
        asyncio.run(scenario(cluster))


def test_every_kind_of_call_leaves_a_frozen_node(cluster: Cluster) -> None:
    with contextlib.ExitStack() as stack:
        clients = [switchyard.Client(cluster.endpoints("n3"), in_order=True) for _ in range(4)]
        clients[0].create_log("frozen")
        writer, checker, reader, swapper = [stack.enter_context(client).log("frozen") for client in clients]
        assert writer.append(b"before") == 0
        assert checker.tail() == reader.tail() == swapper.tail() == 1
        with cluster.frozen("n3"):
            assert writer.append(b"during") == 1
            assert checker.tail() == 2
            assert [entry[:2] for entry in reader.read()] == [(0, b"before"), (1, b"during")]
            assert swapper.swap(Layout(protocol="etcd")).protocol == "etcd"
        assert writer.append(b"after") == 2


def test_a_read_ends_though_it_keeps_breaking_and_the_log_outgrows_it(
    log: switchyard.Log, monkeypatch: pytest.MonkeyPatch
) -> None:
    whole = Reader._stream

    async def broken(reader: Reader, connection: Connection) -> AsyncGenerator[list[switchyard.Entry]]:
        async with contextlib.aclosing(whole(reader, connection)) as stream:
            async for chunk in stream:
                reader._next = chunk[0].position + 1
                yield chunk[:1]
                raise errors.Unknown("broken")

    monkeypatch.setattr(Reader, "_stream", broken)
    log.append(b"first")
    log.append(b"second")
    positions = []
    for entry in log.read():
        assert entry.position < 2
        positions.append(entry.position)
        log.append(b"more", b"more")
    assert positions == [0, 1]


def test_a_read_resumes_on_nodes_too_old_to_name_its_end(log: switchyard.Log, monkeypatch: pytest.MonkeyPatch) -> None:
    cut = False

    def old(reading: asyncio.Future[log_pb2.ReadResponse | None]) -> log_pb2.ReadResponse | None:
        """Each stream names no end, and breaks after one entry."""
        nonlocal cut
        response = result(reading)
        if cut:
            cut = False
            raise errors.Unknown("broken")
        if response is not None:
            response.ClearField("end")
            del response.entries[1:]
            cut = bool(response.entries)
        return response

    monkeypatch.setattr("switchyard._read.result", old)
    log.append(b"a", b"b", b"c")
    assert [entry.data for entry in log.read()] == [b"a", b"b", b"c"]
