"""What a client does once a long outage is over."""

import asyncio
import functools
from typing import Any

import pytest
import virtual

from switchyard import _timeouts


@pytest.mark.parametrize("lasts", range(20, 40, 3))
def test_machines_without_power_do_not_keep_a_client_from_the_nodes_that_are_back(
    lasts: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    connect = virtual.Cluster.open_connection

    async def some_are_silent(cluster: virtual.Cluster, host: str, port: int, **options: Any) -> Any:
        if port >= 3:
            await asyncio.Event().wait()
        return await connect(cluster, host, port, **options)

    async def scenario(cluster: virtual.Cluster) -> None:
        for node in cluster.nodes:
            node.dead = True
        tail = asyncio.ensure_future(cluster.dial(timeout=600).tail())
        await asyncio.sleep(lasts)
        for node in cluster.nodes:
            node.dead = False
        async with asyncio.timeout(6):
            await tail

    monkeypatch.setattr(virtual.Cluster, "open_connection", some_are_silent)
    virtual.run(5, scenario)


@pytest.mark.parametrize("idle", range(0, 30, 3))
def test_a_failure_that_an_idle_client_never_acted_on_lengthens_no_attempt_much(
    idle: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    outage = _timeouts.Outage()
    outage.begin(100)
    monkeypatch.setattr(_timeouts, "now", lambda: 100 + idle)
    _, timeout = outage.attempt(_timeouts.CONNECT_TIMEOUT, 0)
    assert timeout <= _timeouts.LONG_OUTAGE


@pytest.mark.parametrize("idle", [0.5, 2.5, 4.5, 7.5])
def test_a_client_that_was_idle_since_a_failure_gets_past_two_frozen_nodes(idle: float) -> None:
    async def scenario(cluster: virtual.Cluster) -> None:
        log = cluster.dial()
        await log.append(b"")
        await asyncio.sleep(0.2)
        cluster.nodes[1].kill()
        await asyncio.sleep(0.001)
        cluster.nodes[0].kill()
        await asyncio.sleep(idle)
        cluster.nodes[2].freeze()
        cluster.nodes[3].freeze()
        async with asyncio.timeout(3):
            await log.append(b"")

    virtual.run(5, scenario)


def test_a_client_gets_past_two_frozen_nodes_soon_after_a_long_cut() -> None:
    async def scenario(cut: int, cluster: virtual.Cluster) -> None:
        cluster.nodes[3].freeze()
        cluster.nodes[4].freeze()
        cluster.reachable.clear()
        asyncio.get_running_loop().call_later(cut, cluster.reachable.set)
        async with asyncio.timeout(cut + 10):
            await cluster.dial().tail()

    for cut in range(15, 35):
        virtual.run(5, functools.partial(scenario, cut))
