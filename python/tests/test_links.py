"""The client through links that reset in the middle of a message, lose answers and deliver late."""

import asyncio
import contextlib
import functools
import itertools
import random

import pytest
from conftest import Cluster

import switchyard
from switchyard import Layout, aio, errors

HARMS = 60  # The test goes on until the links have done this many.
LONGEST_DELAY = 3


class Links:
    def __init__(self) -> None:
        self.harms = 0
        self.relays: set[asyncio.Future[tuple[None, None]]] = set()

    @property
    def calm(self) -> bool:
        return self.harms >= HARMS

    async def open(self, endpoint: str, servers: contextlib.AsyncExitStack) -> str:
        async def relay(near_reader: asyncio.StreamReader, near: asyncio.StreamWriter) -> None:
            far_reader, far = await asyncio.open_connection(*endpoint.split(":"))
            self.relays.add(asyncio.gather(self._pump(near_reader, far), self._pump(far_reader, near)))

        server = await asyncio.start_server(relay, "127.0.0.1", 0)
        servers.callback(server.close)
        return f"127.0.0.1:{server.sockets[0].getsockname()[1]}"

    async def _pump(self, source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while data := await source.read(32 << 10):
                if not self.calm and random.randrange(100) == 0:
                    self.harms += 1
                    harm = random.choice(["reset", "lose", "delay"])
                    if harm == "reset":
                        sink.write(data[: random.randrange(len(data))])
                    else:
                        await asyncio.sleep(LONGEST_DELAY * random.random())
                    if harm != "delay":
                        return
                sink.write(data)
                await sink.drain()


def test_no_answer_is_wrong_through_bad_links_swaps_and_services_that_die(
    cluster: Cluster, log: switchyard.Log
) -> None:
    links = Links()
    acknowledged: dict[bytes, int] = {}
    failed: set[bytes] = set()
    seen: dict[int, bytes] = {}
    pipelines: list[list[bytes]] = []

    def note(entry: bytes, answer: asyncio.Future[int]) -> None:
        if answer.cancelled() or isinstance(answer.exception(), errors.Unknown):
            return
        if answer.exception():
            failed.add(entry)
        else:
            acknowledged[entry] = answer.result()

    async def live(writer: aio.Writer, name: str, *, independent: bool) -> None:
        pipeline: list[bytes] = []
        pipelines.append(pipeline)
        for i in range(random.randrange(300)):
            entry, doomed = f"{name} {i}".encode(), random.randrange(20) == 0
            try:
                answer = await writer.send(entry, expect_tail=1 << 60 if doomed else None)
            except errors.Stopped:
                failed.add(entry)
                with pytest.raises(errors.WrongTail):
                    await writer.flush()
                pipelines.append(pipeline := [])
                continue
            if not (doomed and independent):
                pipeline.append(entry)
            answer.add_done_callback(functools.partial(note, entry))
            await asyncio.sleep(random.random() / 50)
            if random.randrange(10) == 0:
                answer.cancel()
            if links.calm:
                return

    async def serve(endpoints: list[str], number: int) -> None:
        for life in itertools.count():
            name, independent = f"{number}/{life}", number % 3 == 0
            async with aio.Client(endpoints) as client:  # It closes with appends in flight.
                writer = client.log(log.name).writer(name if number % 2 else None, independent=independent)
                await live(writer, name, independent=independent)
            if links.calm:
                return

    async def read(endpoints: list[str]) -> None:
        async with aio.Client(endpoints, timeout=120) as client:
            while not links.calm:
                floor = max(acknowledged.values(), default=-1) + 1
                assert await client.log(log.name).tail() >= floor
                due = max(0, floor - 3000)
                async for entry in client.log(log.name).read(due):
                    assert entry[:2] == (due, seen.setdefault(due, entry.data))
                    due += 1
                assert due >= floor
                await asyncio.sleep(0.1)

    async def swap() -> None:
        async with aio.Client(cluster.endpoints(), timeout=120) as client:
            while not links.calm:
                await client.log(log.name).swap(Layout(protocol=random.choice(["quorum", "striped", "etcd"])))
                await asyncio.sleep(random.random())

    async def scenario() -> None:
        async with contextlib.AsyncExitStack() as servers:
            endpoints = [await links.open(endpoint, servers) for endpoint in cluster.endpoints()]
            await asyncio.gather(swap(), read(endpoints), read(endpoints), *(serve(endpoints, n) for n in range(10)))
            await asyncio.wait(links.relays, timeout=LONGEST_DELAY)  # What was held back arrives.

    asyncio.run(scenario())
    entries = [entry.data for entry in log.read()]
    where = {entry: position for position, entry in enumerate(entries)}
    assert acknowledged and failed
    assert len(where) == len(entries), "an entry is in the log twice"
    assert not failed & where.keys()
    assert acknowledged.items() <= where.items()
    assert all(entries[position] == entry for position, entry in seen.items())
    for pipeline in pipelines:
        landed = [entry for entry in pipeline if entry in where]
        assert landed == pipeline[: len(landed)], "an entry landed behind one that did not"
    latest: dict[bytes, int] = {}
    for writer, number in map(bytes.split, entries):
        assert int(number) > latest.get(writer, -1), "a writer's entries are out of order"
        latest[writer] = int(number)
