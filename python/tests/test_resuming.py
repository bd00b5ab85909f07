"""What a caller finds when it comes back to a read, a writer or a client."""

import asyncio
import contextlib

import pytest
import virtual
from conftest import Cluster
from test_blocking import loop_held

import switchyard
from switchyard import aio, errors


@pytest.mark.parametrize("chunks", [False, True])
def test_a_read_goes_on_after_a_timeout_around_one_step(cluster: Cluster, log: switchyard.Log, chunks: bool) -> None:
    async def scenario() -> list[bytes]:
        async with aio.Client(cluster.endpoints()) as client:
            same = client.log(log.name)
            reader = (same.read_chunks if chunks else same.read)(0, 3, follow=True)
            await anext(reader)
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(reader), 0.05)
            await same.append(b"b", b"c")
            return [entry.data async for got in reader for entry in (got if isinstance(got, list) else [got])]

    log.append(b"a")
    assert asyncio.run(scenario()) == [b"b", b"c"]


def test_a_read_that_has_failed_never_looks_complete(cluster: Cluster, log: switchyard.Log) -> None:
    async def scenario() -> None:
        async with aio.Client(cluster.endpoints()) as client:
            reader = client.log(log.name).read(7)
            for _ in range(2):
                with pytest.raises(errors.PastTail):
                    await anext(reader)

    asyncio.run(scenario())


def test_an_idle_writer_gives_its_stream_back(monkeypatch: pytest.MonkeyPatch) -> None:
    async def scenario(cluster: virtual.Cluster) -> None:
        log = cluster.dial()
        await log.append(b"entry")
        await asyncio.sleep(11)
        await cluster.clients[0].log("another").append(b"entry")
        await asyncio.sleep(11)
        await log.append(b"entry")

    monkeypatch.setattr("switchyard._nodes.MAX_STREAMS", 1)
    virtual.run(3, scenario)


def test_a_client_says_that_it_belongs_to_another_event_loop(cluster: Cluster, log: switchyard.Log) -> None:
    client = aio.Client(cluster.endpoints(), timeout=10)
    with asyncio.Runner() as first:
        first.run(client.log(log.name).append(b"a"))
        try:
            for call in (client.log(log.name).tail, client.log(log.name).append):
                with pytest.raises(errors.Invalid, match="another event loop"):
                    asyncio.run(call())
        finally:
            first.run(client.close())


def test_a_flush_tells_of_a_send_that_a_close_overtook(log: switchyard.Log) -> None:
    with contextlib.closing(log.writer()) as writer:
        with loop_held() as loop:
            # This closes the writer before the loop looks in the inbox, as a task that is already under way may.
            loop.call_soon_threadsafe(lambda: next(writer._writer.close().__await__(), None))
            writer.send(b"overtaken")
        with pytest.raises(errors.Closed):
            writer.flush()


def test_generation_zero_is_a_generation(log: switchyard.Log) -> None:
    log.reset_fence(0)
    with pytest.raises(errors.Fenced):
        log.append(b"of the old generation", generation=0)
    assert log.append(b"of none") == 0
