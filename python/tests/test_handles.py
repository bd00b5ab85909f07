"""What a client keeps of the logs that it has used."""

import asyncio
import gc
import weakref

import pytest
import virtual


def test_an_idle_writer_keeps_no_task_and_goes_on() -> None:
    async def scenario(cluster: virtual.Cluster) -> None:
        await cluster.dial().append(b"entry")
        client = cluster.clients[0]
        await asyncio.sleep(60)
        before = asyncio.all_tasks() - set(cluster._tasks)
        for _ in range(2):
            for n in range(5):
                await client.log(f"job-{n}").append(b"entry")
                await asyncio.sleep(60)
            assert len(asyncio.all_tasks() - set(cluster._tasks)) <= len(before)

    virtual.run(3, scenario)


@pytest.mark.parametrize("window", [0, 600])
def test_a_handle_that_nobody_holds_lasts_as_long_as_its_name(monkeypatch: pytest.MonkeyPatch, window: int) -> None:
    async def scenario(cluster: virtual.Cluster) -> None:
        held = cluster.dial()
        client = cluster.clients[0]
        await client.log("job").append(b"entry")
        client.log("job")._shared._sender.identity._window = window
        handle = weakref.ref(client.log("job"))
        await asyncio.sleep(60)
        for n in range(20):
            client.log(f"other-{n}")
        gc.collect()
        assert (handle() is not None) == (window > 0)
        assert client.log(held.name) is held

    monkeypatch.setattr("switchyard._handles._FEW", 4)
    virtual.run(3, scenario)
