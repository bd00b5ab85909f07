"""When a client leaves a node, and what waiting costs. These tests run in virtual time."""

import asyncio
import contextlib
import itertools
import random
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import pytest
from virtual import DIALS, Cluster, Dials, run

from switchyard import Layout, aio, errors
from switchyard._call import retrying
from switchyard._timeouts import (
    BACKLOG_SHARE,
    CONNECT_TIMEOUT,
    FORGIVE_AFTER,
    GRACE,
    LINGER,
    MAX_CONNECT_PAUSE,
    RECONNECT_TIMEOUT,
    SILENCE,
    SPARE_TIMEOUT,
    STALL,
    now,
)
from switchyard._turn import HURRY_FACTOR, OVERDUE_ANSWER
from switchyard.v1 import log_pb2

MS = 0.001


async def append(log: aio.Log) -> int:
    return await log.append(b"")


async def new_writer(log: aio.Log) -> int:
    async with log.writer() as writer:
        return await writer.append(b"")


async def tail(log: aio.Log) -> int:
    return await log.tail()


async def read(log: aio.Log, follow: bool = False) -> int:
    return sum([len(entry.data) async for entry in log.read(follow=follow)])


async def follow(log: aio.Log) -> int:
    return await read(log, follow=True)


async def swap(log: aio.Log) -> int:
    return (await log.swap(Layout())).number


# Each returns the number of the node that served it.
Call = Callable[[aio.Log], Awaitable[int]]
CALLS: list[Call] = [append, new_writer, tail, read, swap]
each_call = pytest.mark.parametrize("call", [*CALLS, follow])


def virtually(size: int) -> Callable[[Callable[[Cluster, aio.Log], Awaitable[None]]], None]:
    """Runs a scenario at once, with a client that has appended at the first node and has its spare at the second."""

    def tell(scenario: Callable[[Cluster, aio.Log], Awaitable[None]]) -> None:
        async def prepared(cluster: Cluster) -> None:
            log = cluster.dial()
            assert await append(log) == 0
            await asyncio.sleep(LINGER + MS)
            await scenario(cluster, log)

        run(size, prepared)

    return tell


@contextlib.contextmanager
def takes(least: float, most: float | None = None) -> Iterator[None]:
    began = now()
    yield
    assert least - MS <= now() - began <= (least if most is None else most) + MS


def after(seconds: float, action: Callable[..., object], *args: Any) -> None:
    asyncio.get_running_loop().call_later(seconds, action, *args)


async def insist(call: Call, log: aio.Log, deadline: float) -> int:
    """Gives up and calls again, until a call succeeds."""
    while True:
        with contextlib.suppress(TimeoutError):
            return await asyncio.wait_for(call(log), deadline)


@each_call
def test_every_call_leaves_a_lost_node_as_soon_as_it_is_told(call: Call) -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        before = cluster.accepted
        cluster.nodes[0].freeze()
        after(20 * MS, cluster.declare_lost, cluster.nodes[0])
        with takes(20 * MS):
            assert await call(log) == 1
        assert cluster.nodes[1].accepted == 1, "the move took a handshake"
        assert cluster.nodes[0].swaps == 0, "a frozen node was handed a change"
        await asyncio.sleep(LINGER + MS)
        assert len(cluster.nodes[2].watches) == 1 and cluster.accepted <= before + 2


@each_call
def test_every_call_leaves_a_node_that_only_this_client_cannot_reach(call: Call) -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        cluster.nodes[0].freeze()
        with takes(SILENCE + GRACE):
            assert await call(log) == 1


@each_call
def test_every_call_finds_a_third_node_if_the_spare_is_lost_too(call: Call) -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        cluster.nodes[0].freeze()
        cluster.nodes[1].freeze()
        # A call that needs a new connection to the frozen node keeps the search waiting for that attempt.
        with takes(SILENCE + SPARE_TIMEOUT, RECONNECT_TIMEOUT + GRACE + (RECONNECT_TIMEOUT - SILENCE)):
            assert await call(log) == 2


@pytest.mark.parametrize("call", CALLS)
def test_a_client_without_a_spare_gets_past_two_silent_nodes(call: Call) -> None:
    async def scenario(cluster: Cluster) -> None:
        log = cluster.dial()
        await append(log)
        for node in cluster.nodes[:2]:
            node.freeze()
            cluster.declare_lost(node)
        with takes(0, 2 * RECONNECT_TIMEOUT + MAX_CONNECT_PAUSE):
            await insist(call, log, 0.5)

    run(5, scenario)


@pytest.mark.parametrize("call", CALLS)
def test_a_caller_that_gives_up_sooner_leaves_in_the_same_time(call: Call) -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        cluster.nodes[0].freeze()
        with takes(0, SILENCE + GRACE + 13 * MS):
            assert await insist(call, log, 13 * MS) >= 1  # An append is behind those that were given up.


@pytest.mark.parametrize("call", [read, swap])
def test_a_caller_that_gives_up_sooner_and_calls_rarely_leaves_too(call: Call) -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        cluster.nodes[0].freeze()
        for _ in range(3):
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(call(log), 100 * MS)
            await asyncio.sleep(5)
        await asyncio.wait_for(call(log), 100 * MS)


@pytest.mark.parametrize("call", [append, read, follow, swap])
def test_calls_leave_two_nodes_that_say_they_are_cut_off(call: Call) -> None:
    @virtually(5)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        for node in cluster.nodes[:2]:
            node.isolate()
        with takes(0, SILENCE):
            assert await call(log) == 2


def test_a_writer_goes_to_a_node_that_reaches_its_log_though_none_reaches_every_log() -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        for node in cluster.nodes:
            node.lacks_a_log = True
        for node in cluster.nodes[:2]:
            node.isolate()
        with takes(0, SILENCE):
            assert await append(log) == 2


def test_a_silent_node_is_left_even_if_no_other_is_serving() -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        cluster.nodes[0].freeze()
        for node in cluster.nodes[1:]:
            node.isolate()
        with takes(0, RECONNECT_TIMEOUT + GRACE + (RECONNECT_TIMEOUT - SILENCE)):
            assert await tail(log) > 0


def test_a_writer_stays_with_a_node_that_says_it_is_cut_off_if_the_others_are_dead() -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        cluster.nodes[1].kill()
        cluster.nodes[2].freeze()
        cluster.nodes[0].isolate()
        after(10.5, cluster.nodes[0].answering.set)
        with takes(10.5):
            assert await append(log) == 0
        assert cluster.nodes[0].streams == 1


def test_a_search_that_finds_no_other_node_comes_back_to_the_clients_own() -> None:
    @virtually(2)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        own, other = cluster.nodes
        other.freeze()
        own.isolate()
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(read(log), 2)
        own.freeze()
        own.cut_off = False
        own.answering.set()
        after(30, own.awake.set)
        assert await asyncio.wait_for(tail(log), 300) == 0


def test_a_new_client_tries_the_next_node_soon() -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        cluster.nodes[0].freeze()
        with takes(CONNECT_TIMEOUT):
            assert await append(cluster.dial()) == 1


def test_the_spare_is_up_and_in_another_zone() -> None:
    async def scenario(cluster: Cluster) -> None:
        cluster.nodes[0].same_zone, cluster.up = ["node:1"], ["node:0", "node:1", "node:3"]
        await append(cluster.dial())
        await asyncio.sleep(3600)
        assert (len(cluster.nodes[3].watches), cluster.accepted) == (1, 2)

    run(4, scenario)


@pytest.mark.parametrize("killed", [False, True])
def test_a_spare_that_is_lost_is_replaced(killed: bool) -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        if killed:
            cluster.nodes[1].kill()
        else:
            cluster.nodes[1].freeze()
            cluster.up = ["node:0", "node:2"]
        await append(log)
        await asyncio.sleep(LINGER + MS)
        assert len(cluster.nodes[2].watches) == 1


def test_a_search_leaves_no_spare_at_the_active_node() -> None:
    @virtually(2)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        """The writer's own connection is stuck for a while, and the search comes round to a new one."""
        active, spare = cluster.nodes
        (stuck,) = active.pipes
        held: list[bytes] = []
        stuck.write = held.append  # type: ignore[method-assign, assignment]
        spare.freeze()
        appending = asyncio.create_task(append(log))
        while not active.watches:  # noqa: ASYNC110
            await asyncio.sleep(MS)
        del stuck.write
        stuck.write(b"".join(held))
        assert await appending == 0
        spare.awake.set()
        await asyncio.sleep(FORGIVE_AFTER + 32 * LINGER)  # The pause doubles while the spare's node is avoided.
        assert (len(active.watches), len(spare.watches)) == (0, 1)


def test_a_client_looks_for_a_spare_less_and_less_often() -> None:
    @virtually(2)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        cluster.nodes[1].isolate()
        await append(cluster.dial())
        before = cluster.accepted
        await asyncio.sleep(600)
        assert 5 <= cluster.accepted - before <= 30


def test_a_node_that_is_said_to_be_gone_is_the_last_resort() -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        cluster.up = ["node:0", "node:2"]
        await append(log)
        for killed, successor in ((0, 2), (2, 1)):
            cluster.nodes[killed].kill()
            with takes(0, 10 * MS):
                assert await append(log) == successor


def test_a_slow_cluster_is_not_left() -> None:
    @virtually(3)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        before = cluster.accepted
        cluster.nodes[0].answering.clear()
        after(20.5, cluster.nodes[0].answering.set)
        with takes(20.5):
            assert await append(log) == 0
        assert (cluster.accepted, cluster.nodes[1].questions) == (before, 0)


def test_after_a_pause_of_every_node_the_own_has_time_to_catch_up() -> None:
    @virtually(2)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        for node, pause in zip(cluster.nodes, (2 * SPARE_TIMEOUT, SPARE_TIMEOUT - MS), strict=True):
            node.freeze()
            after(SILENCE + pause, node.awake.set)
        assert await append(log) == 0
        assert (cluster.nodes[1].streams, cluster.nodes[1].questions) == (0, 1)


def test_a_call_that_is_stuck_beside_others_that_are_answered_is_made_again() -> None:
    @virtually(2)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        cluster.nodes[0].answering.clear()
        cluster.nodes[0].tails_stick = True
        appending = asyncio.create_task(append(log))
        with takes(SILENCE + STALL, 2 * SILENCE + STALL):
            assert await tail(log) == await appending == 1


def test_a_client_with_one_endpoint_keeps_its_spare_behind_the_balancer() -> None:
    async def scenario(cluster: Cluster) -> None:
        cluster.balancer = itertools.cycle([0, 0, 1, 1])
        log = cluster.dial("balancer:1")
        await append(log)
        await asyncio.sleep(2 * FORGIVE_AFTER)
        cluster.nodes[0].freeze()
        cluster.declare_lost(cluster.nodes[0])
        with takes(0):
            assert await append(log) == 1

    run(2, scenario)


def test_a_move_leaves_the_first_attempt_unresolved() -> None:
    @virtually(2)
    async def scenario(cluster: Cluster, log: aio.Log) -> None:
        cluster.nodes[0].freeze()
        cluster.nodes[1].outcome = log_pb2.Outcome(error=log_pb2.Error(code=log_pb2.Error.EXPIRED, value=1))
        with pytest.raises(errors.Expired) as expired:
            await append(log)
        assert expired.value.value == 0


@each_call
def test_every_call_ends_at_the_clients_timeout_and_blames_nobody_for_it(call: Call) -> None:
    async def scenario(cluster: Cluster) -> None:
        log = cluster.dial(timeout=0.5)
        await append(log)
        await asyncio.sleep(LINGER + MS)
        cluster.nodes[0].freeze()
        with takes(0.5), pytest.raises(errors.Unknown, match=r"no answer in time$"):
            await call(log)
        cluster.nodes[0].awake.set()
        assert await tail(log) == 0

    run(2, scenario)


def test_an_idle_follower_outlasts_the_clients_timeout() -> None:
    async def scenario(cluster: Cluster) -> None:
        log = cluster.dial(timeout=0.5)
        with takes(60), pytest.raises(TimeoutError):
            await asyncio.wait_for(follow(log), 60)

    run(2, scenario)


FLEET = 300
SPREAD = 1.6  # what a cluster with 60,000 clients asks for


async def fleet(cluster: Cluster, size: int = FLEET) -> list[tuple[aio.Log, Dials]]:
    """Each client has a writer and a spare. What it dials is counted if DIALS is set when it is called."""
    cluster.spread, members = SPREAD, []
    for _ in range(size):
        DIALS.set(dials := Dials())
        members.append((log := cluster.dial(in_order=False), dials))
        await append(log)
    await asyncio.sleep(2 * SPREAD)
    return members


@pytest.mark.parametrize("call", CALLS)
@pytest.mark.parametrize("unreachable", [False, True])
def test_a_pause_of_the_whole_cluster_costs_each_client_three_connections_at_most(
    call: Call, unreachable: bool
) -> None:
    pause = 5

    async def caller(log: aio.Log, dials: Dials) -> None:
        DIALS.set(dials)
        await asyncio.sleep(random.random())
        await insist(call, log, 0.5)

    async def scenario(cluster: Cluster) -> None:
        members = await fleet(cluster)
        for log, dials in members:
            DIALS.set(dials)
            await call(log)
            dials.count = 0
        for gate in [node.awake for node in cluster.nodes] + [cluster.reachable] * unreachable:
            gate.clear()
            after(pause, gate.set)
        with takes(pause, pause + 2):
            await asyncio.gather(*itertools.starmap(caller, members))
        await asyncio.sleep(20)
        assert max(dials.count for _, dials in members) <= 3
        assert max(dials.most_at_once for _, dials in members) == 1

    run(9, scenario)


def test_a_lost_nodes_clients_move_at_once_and_replace_their_spares_slowly() -> None:
    async def scenario(cluster: Cluster) -> None:
        members = await fleet(cluster)
        before = cluster.accepted
        cluster.nodes[0].freeze()
        cluster.up = [node.endpoint for node in cluster.nodes[1:]]
        cluster.declare_lost(cluster.nodes[0])
        with takes(0):
            await asyncio.gather(*(append(log) for log, _ in members))
        assert cluster.accepted == before
        for _ in range(12):
            before = cluster.accepted
            await asyncio.sleep(SPREAD / 10)
            assert cluster.accepted - before <= FLEET / 10
        assert sum(len(node.watches) for node in cluster.nodes[1:]) == FLEET

    run(9, scenario)


async def lose_first_node(cluster: Cluster) -> list[tuple[aio.Log, Dials]]:
    """Leaves part of a fleet without a spare, and returns once all their turns are open."""
    members = await fleet(cluster)
    cluster.nodes[0].freeze()
    cluster.up = [node.endpoint for node in cluster.nodes[1:]]
    cluster.declare_lost(cluster.nodes[0])
    await append_in_pause(cluster, members, MS)
    await asyncio.sleep(LINGER + SPREAD / BACKLOG_SHARE)
    return members


async def append_in_pause(cluster: Cluster, members: list[tuple[aio.Log, Dials]], pause: float) -> int:
    """Returns how many connections were made meanwhile."""
    before = cluster.accepted
    for node in cluster.nodes[1:]:
        node.freeze()
        after(pause, node.awake.set)
    await asyncio.gather(*(append(log) for log, _ in members))
    return cluster.accepted - before


@pytest.mark.parametrize("call", [append, tail])
def test_clients_that_have_no_spare_yet_leave_a_second_lost_node_soon(call: Call) -> None:
    async def scenario(cluster: Cluster) -> None:
        members = await lose_first_node(cluster)
        await asyncio.gather(*(call(log) for log, _ in members))  # A dial to the frozen node would hold up the spare's.
        cluster.nodes[1].freeze()
        cluster.up.remove(cluster.nodes[1].endpoint)
        cluster.declare_lost(cluster.nodes[1])
        with takes(0, OVERDUE_ANSWER + SPREAD / HURRY_FACTOR):
            await asyncio.gather(*(call(log) for log, _ in members))

    run(5, scenario)


def test_a_client_whose_early_turn_fails_tries_one_more_node() -> None:
    async def scenario(cluster: Cluster) -> None:
        cluster.spread = 32
        await append(log := cluster.dial())
        await asyncio.sleep(LINGER + cluster.spread / BACKLOG_SHARE)
        cluster.nodes[0].freeze()
        cluster.declare_lost(cluster.nodes[0])
        cluster.nodes[1].kill()
        with takes(0, OVERDUE_ANSWER + cluster.spread / HURRY_FACTOR):
            assert await append(log) == 2

    run(3, scenario)


def test_a_cluster_that_stays_slow_brings_no_turn_forward() -> None:
    async def scenario(cluster: Cluster) -> None:
        members, latency = await lose_first_node(cluster), SPREAD / 10
        for pause in (latency / 5, latency / 2, latency, latency):
            assert await append_in_pause(cluster, members, pause) <= FLEET / 15

    run(9, scenario)


def test_a_backlog_behind_nodes_that_respond_brings_no_turn_forward() -> None:
    async def scenario(cluster: Cluster) -> None:
        members = await lose_first_node(cluster)
        before = cluster.accepted
        for node in cluster.nodes:
            node.answering.clear()
            after(SPREAD / 10, node.answering.set)
        await asyncio.gather(*(append(log) for log, _ in members))
        assert cluster.accepted - before <= FLEET / 15

    run(9, scenario)


def test_after_an_outage_of_every_node_the_appends_go_before_any_spare() -> None:
    async def scenario(cluster: Cluster) -> None:
        members = await fleet(cluster, 50)
        cluster.spread = 0  # The nodes come back without clients.
        for node in cluster.nodes:
            node.kill()
            after(1, setattr, node, "dead", False)
        with takes(1, 3):
            await asyncio.gather(*(append(log) for log, _ in members))
        before = cluster.accepted
        await asyncio.sleep(SPREAD / 2)
        assert cluster.accepted == before
        await asyncio.sleep(10 * SPREAD)
        assert sum(len(node.watches) for node in cluster.nodes) == len(members)

    run(9, scenario)


def test_a_large_fleet_does_not_give_up_a_slow_handshake_for_a_spare() -> None:
    async def scenario(cluster: Cluster) -> None:
        DIALS.set(dials := Dials())
        cluster.spread = SPREAD
        await append(cluster.dial())
        cluster.reachable.clear()
        before = dials.count
        after(LINGER + SPREAD + CONNECT_TIMEOUT + MS, cluster.reachable.set)  # Its turn comes within the spread.
        await asyncio.sleep(10 * SPREAD)
        assert dials.count == before + 1

    run(3, scenario)


def test_attempts_at_a_dead_cluster_thin_out() -> None:
    async def caller(log: aio.Log, dials: Dials) -> None:
        DIALS.set(dials)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(insist(tail, log, 50 * MS), 5)
        dials.count = 0
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(insist(tail, log, 50 * MS), 10)
        assert 3 <= dials.count <= 10

    async def scenario(cluster: Cluster) -> None:
        members = await fleet(cluster, 30)
        for node in cluster.nodes:
            node.kill()
        await asyncio.gather(*itertools.starmap(caller, members))

    run(9, scenario)


def test_a_client_makes_no_spare_while_others_wait_for_their_handshakes() -> None:
    async def scenario(cluster: Cluster) -> None:
        cluster.handshake_backlog = 10
        await append(cluster.dial())
        before = cluster.accepted
        await asyncio.sleep(9)
        assert cluster.accepted == before
        await asyncio.sleep(12)
        assert cluster.accepted == before + 1

    run(3, scenario)


@pytest.mark.parametrize("first, told", [(errors.Unknown, errors.Unknown), (errors.Refused, errors.Unauthenticated)])
def test_a_change_that_may_have_been_made_is_not_reported_as_turned_away(
    first: type[errors.Error], told: type[errors.Error]
) -> None:
    answers = [errors.Unauthenticated("the access token expired"), first("the first attempt")]

    async def attempt(_: object) -> None:
        raise answers.pop()

    async def scenario(cluster: Cluster) -> None:
        with pytest.raises(told, match="expired"):
            await retrying(cluster.dial()._router, attempt, STALL, changes=True)

    run(3, scenario)


def test_a_call_whose_answer_cannot_be_decoded_is_made_again() -> None:
    answers = ["whole", None]

    async def attempt(_: object) -> str | None:
        return answers.pop()

    async def scenario(cluster: Cluster) -> None:
        assert await retrying(cluster.dial()._router, attempt, STALL, changes=False) == "whole"

    run(3, scenario)


def test_a_writer_outlives_an_exception_that_is_not_the_clients(monkeypatch: pytest.MonkeyPatch) -> None:
    async def scenario(cluster: Cluster) -> None:
        log = cluster.dial()
        await tail(log)
        with monkeypatch.context() as patch, pytest.raises(errors.Unknown, match="ZeroDivisionError"):
            patch.setattr(log._router.nodes.credentials, "metadata", lambda: 1 / 0)
            await asyncio.wait_for(append(log), 5)
        await append(log)

    run(3, scenario)
