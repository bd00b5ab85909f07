"""Pipelines, epochs, replays and generations."""

import asyncio
import time
from collections.abc import Sequence

import pytest
from conftest import Cluster

import switchyard
from switchyard import Layout, aio, errors
from switchyard._stream import Stream
from switchyard.v1 import log_pb2

WINDOW = 2.0


def limit_table(cluster: Cluster, log: switchyard.Log, *flags: str) -> None:
    cluster.command("log", "policy", log.name, *flags)
    log.swap(Layout(protocol="quorum"))  # so that the sequencer has the policy


def outlast_window(cluster: Cluster, name: str) -> None:
    """Keeps a log busy until it has forgotten the writers that are idle now."""
    with switchyard.Client(cluster.endpoints()) as client:
        end = time.monotonic() + 1.5 * WINDOW
        while time.monotonic() < end:
            client.log(name).append(b"busy")
            time.sleep(WINDOW / 20)


def contents(log: switchyard.Log) -> list[bytes]:
    return [entry.data for entry in log.read() if entry.data != b"busy"]


@pytest.mark.parametrize("name", [None, "named"])
def test_a_pipeline_stays_stopped_until_it_is_resumed(cluster: Cluster, log: switchyard.Log, name: str | None) -> None:
    async def scenario() -> None:
        async with aio.Client(cluster.endpoints()) as client:
            writer = client.log(log.name).writer(name)
            # The first expects an empty log. Each of the others would land if it were judged by itself.
            answers = [await writer.send(b"record", expect_tail=tail) for tail in range(10_000)]
            failures = await asyncio.gather(*answers, return_exceptions=True)
            assert [type(failure) for failure in failures] == [errors.WrongTail] + [errors.Stopped] * 9_999
            with pytest.raises(errors.TooLarge):
                await writer.append(bytes(2 << 20))  # That tells the caller nothing of the failure.
            with pytest.raises(errors.Stopped):
                await writer.send(b"unaware")
            with pytest.raises(errors.WrongTail):
                await writer.flush()
            writer = writer.resume()
            with pytest.raises(errors.WrongTail):
                await writer.append(b"late", expect_tail=0)
            assert await writer.resume().append(b"aware") == 1

    log.append(b"a stranger's")
    asyncio.run(scenario())
    assert contents(log) == [b"a stranger's", b"aware"]
    if name is not None:  # Only the two failed conditions used tokens.
        assert log.writer(name, 2).append(b"aware") == 1


def test_leaving_a_block_raises_a_failure_that_nobody_has_seen(log: switchyard.Log) -> None:
    with pytest.raises(errors.WrongTail), log.writer() as writer:
        writer.send(b"late", expect_tail=7)


def test_callers_of_log_append_never_fail_each_other(cluster: Cluster, log: switchyard.Log) -> None:
    async def scenario() -> list[int | BaseException]:
        async with aio.Client(cluster.endpoints()) as client:
            appends = [client.log(log.name).append(b"x", expect_tail=999 if i % 2 else None) for i in range(100)]
            return await asyncio.gather(*appends, return_exceptions=True)

    outcomes = asyncio.run(scenario())
    assert outcomes[::2] == list(range(50))
    assert all(isinstance(outcome, errors.WrongTail) for outcome in outcomes[1::2])


def test_nothing_lands_behind_a_replay_of_other_bytes(cluster: Cluster, log: switchyard.Log) -> None:
    async def run(*entries: bytes) -> list[int | BaseException]:
        async with aio.Client(cluster.endpoints()) as client:
            writer = client.log(log.name).writer("importer")
            return await asyncio.gather(*[await writer.send(entry) for entry in entries], return_exceptions=True)

    assert asyncio.run(run(b"a", b"b")) == [0, 1]
    again = asyncio.run(run(b"a", b"changed", b"c"))
    assert [type(outcome) for outcome in again] == [int, errors.TokenReused, errors.Stopped]
    assert contents(log) == [b"a", b"b"]


def test_idle_writers_renew_their_epochs_unless_the_caller_keeps_one(
    cluster: Cluster, log: switchyard.Log, monkeypatch: pytest.MonkeyPatch
) -> None:
    limit_table(cluster, log, "--dedup-window", f"{WINDOW}s", "--dedup-bytes", "16KiB")
    epoch = log.bounds().epoch
    named = log.writer("shipping")
    log.writer("billing", epoch=epoch).append(b"once")
    named.append(b"named 0")
    log.append(b"plain 0")
    for i in range(20):  # Named writers outstay the window while they take little room.
        log.writer(f"other {i}").append(b"busy")
    outlast_window(cluster, log.name)

    # Each append's first answer is lost, as in a failover. Under the old epoch the second attempt would be Expired.
    match, lose = Stream._match, False

    def lossy(stream: Stream, outcomes: Sequence[log_pb2.Outcome]) -> None:
        nonlocal lose
        if lose := not lose:
            raise errors.Unknown("lost")
        match(stream, outcomes)

    monkeypatch.setattr(Stream, "_match", lossy)
    named.append(b"named 1")
    log.append(b"plain 1")
    with pytest.raises(errors.Expired):
        log.writer("billing", epoch=epoch).append(b"once")
    assert contents(log) == [b"once", b"named 0", b"plain 0", b"named 1", b"plain 1"]


def test_a_named_writer_settles_its_answers_and_so_fits_a_small_table(cluster: Cluster, log: switchyard.Log) -> None:
    limit_table(cluster, log, "--dedup-bytes", "16KiB")
    for _ in range(2):
        with log.writer("importer") as writer:
            answers = [writer.send(b"%d" % i) for i in range(3000)]
        assert [answer.result(0) for answer in answers] == list(range(3000))


def test_only_a_shared_writer_goes_on_to_a_log_that_was_made_again(cluster: Cluster) -> None:
    with switchyard.Client(cluster.endpoints()) as client:
        log = client.log("remade")
        named = log.writer("early")
        with pytest.raises(errors.NoSuchLog):
            named.append(b"too early")
        client.create_log("remade")
        assert named.resume().append(b"a", b"b", b"c") == 0  # The failure left its token free.
        pipeline = log.writer()
        assert (log.append(b"d"), pipeline.append(b"e")) == (3, 4)

        client.delete_log("remade")
        client.create_log("remade")
        assert log.tail() == 0  # A node that has not heard yet would try the deleted log first, and be left unresolved.
        assert log.append(b"f") == 0
        with pytest.raises(errors.NoSuchLog):
            pipeline.append(b"its predecessors are gone")
        with pytest.raises(errors.NoSuchLog):
            pipeline.resume().append(b"they still are")
        assert log.writer().append(b"g") == 1


def test_what_may_have_landed_in_a_deleted_log_does_not_land_in_the_next(
    cluster: Cluster, log: switchyard.Log, monkeypatch: pytest.MonkeyPatch
) -> None:
    def remake(stream: Stream, outcomes: Sequence[log_pb2.Outcome]) -> None:
        monkeypatch.undo()
        cluster.command("log", "delete", log.name, "--yes")
        cluster.command("log", "create", log.name)
        raise errors.Unknown("lost")

    monkeypatch.setattr(Stream, "_match", remake)
    with pytest.raises(errors.Unknown):
        log.append(b"in the first log")
    assert log.append(b"in the second") == 0


def test_a_new_generation_shuts_out_the_writers_of_the_last(log: switchyard.Log) -> None:
    unfenced, mistake = log.writer(), (1 << 64) - 2
    unfenced.append(b"before any leader")
    log.append(fence=mistake)
    with pytest.raises(errors.Fenced):
        log.append(b"shut out")
    assert log.reset_fence(0) == log.reset_fence(0) == log.bounds().generation == 1
    assert log.append(b"let in again") == 1
    with pytest.raises(errors.Fenced):
        unfenced.append(b"of the old generation")
    with pytest.raises(errors.Fenced):
        log.writer().append(fence=mistake)
    assert log.writer().append(b"new leader", fence=1, generation=1) == 2
