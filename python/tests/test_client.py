import contextlib
import re
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from conftest import Cluster

import switchyard
from switchyard import errors
from switchyard.v1 import log_pb2


def test_the_readme_runs(cluster: Cluster) -> None:
    programs = re.findall(r"```python\n(.*?)```", (Path(__file__).parents[1] / "README.md").read_text(), re.DOTALL)
    program = re.sub(r'"127\.0\.0\.1:7400[^"]*"', repr(cluster.endpoints()), "\n".join(programs))
    ran = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (ran.returncode, ran.stderr) == (0, "")
    assert ran.stdout == "0 b'hello'\n1 b'order 0'\n2 b'order 1'\n1100 b'hi' range(1100, 1101)\n"


def test_every_code_of_the_api_has_an_error() -> None:
    assert {kind.code for kind in errors.Error.__subclasses__()} == set(log_pb2.Error.Code.values())


def test_threads_share_a_log_and_batches_stay_whole(log: switchyard.Log) -> None:
    with ThreadPoolExecutor(16) as threads:
        positions = list(threads.map(lambda i: log.append(b"%d a" % i, b"%d b" % i), range(300)))
    read = {entry.position: entry.data for entry in log.read()}
    assert len(read) == log.tail() == 600
    assert [(read[p], read[p + 1]) for p in positions] == [(b"%d a" % i, b"%d b" % i) for i in range(300)]


def test_an_independent_writers_failure_does_not_stop_the_batches_behind_it(log: switchyard.Log) -> None:
    with pytest.raises(errors.WrongTail), log.writer(independent=True) as writer:
        first = writer.send(b"first", expect_tail=0, fence=2)
        late = writer.send(b"late", expect_tail=0, fence=2)
        deposed = writer.send(b"deposed", fence=1)
        second = writer.send(b"second", fence=2)
    assert (first.result(0), second.result(0)) == (0, 1)
    with pytest.raises(errors.WrongTail) as wrong:
        late.result(0)
    with pytest.raises(errors.Fenced) as fenced:
        deposed.result(0)
    assert (wrong.value.value, fenced.value.value, log.bounds().fence) == (1, 2, 2)


def test_a_named_writer_that_starts_again_gets_its_old_positions(log: switchyard.Log) -> None:
    for count in (100, 150):
        with log.writer("importer") as writer:
            answers = [writer.send(b"%d" % i) for i in range(count)]
        assert [answer.result(0) for answer in answers] == list(range(count))
    assert log.tail() == 150
    with contextlib.closing(log.writer("importer", 149)) as writer, pytest.raises(errors.TokenReused):
        writer.append(b"other bytes")


def test_a_cursor_holds_a_trim_back(log: switchyard.Log) -> None:
    log.append(b"a", b"b", b"c", b"d")
    log.set_cursor("backup", 2)
    assert log.trim(3) == 2
    assert [entry[:2] for entry in log.read(stop=3)] == [(2, b"c")]
    with pytest.raises(errors.Trimmed) as trimmed:
        list(log.read(0))
    assert trimmed.value.value == 2
    log.delete_cursor("backup")
    assert not log.chain().cursors


def test_a_bad_send_uses_no_token(log: switchyard.Log) -> None:
    with log.writer("careless") as writer:
        with pytest.raises(errors.TooLarge):
            writer.send(bytes(1 << 20), b"x")
        with pytest.raises(TypeError):
            writer.send("text")  # type: ignore[arg-type]
        with pytest.raises(errors.Invalid):
            writer.send(b"x", fence=-1)
        assert writer.append(bytes(1 << 20)) == 0
    assert [entry[:2] for entry in log.read()] == [(0, bytes(1 << 20))]


def test_logs_come_and_go(cluster: Cluster) -> None:
    with switchyard.Client(cluster.endpoints()) as client:
        brief = client.log("brief")
        for writer in (brief.writer(), brief.writer("named")):
            with pytest.raises(errors.NoSuchLog):
                writer.append(b"early")
        client.create_log("brief")
        with pytest.raises(errors.LogExists):
            client.create_log("brief")
        assert "brief" in [log.name for log in client.list_logs()]
        assert len(client.status().nodes) == 3
        client.delete_log("brief")
        with pytest.raises(errors.NoSuchLog):
            brief.tail()
    with pytest.raises(errors.Closed):
        brief.append(b"late")


def test_without_a_cluster_a_full_buffer_refuses_and_the_rest_is_unknown() -> None:
    with socket.socket() as nobody:
        nobody.bind(("127.0.0.1", 0))
        endpoint = f"127.0.0.1:{nobody.getsockname()[1]}"
        with switchyard.Client(endpoint, timeout=0.5) as client:
            writer = client.log("orders").writer(buffer_bytes=1)
            held = writer.send(b"held")
            with pytest.raises(errors.Refused):
                writer.send(b"no room")
            with pytest.raises(errors.Unknown, match="no answer in time"):
                writer.flush()
            with pytest.raises(errors.Unknown, match="no answer in time"):
                list(client.log("orders").read())
    assert isinstance(held.exception(0), errors.Unknown)


def test_a_reader_sees_each_send_as_its_own_batch_with_its_fence_and_time(log: switchyard.Log) -> None:
    sizes = [1, 1, 1, 0, 3, 3, 0, 3, 2, 1] * 50
    with log.writer() as writer:
        answers = [writer.send(*[b"x"] * size, fence=i // 100) for i, size in enumerate(sizes)]
    entries = list(log.read())
    assert [(entry.batch, entry.fence) for entry in entries] == [
        (range(answer.result(0), answer.result(0) + size), i // 100)
        for i, (answer, size) in enumerate(zip(answers, sizes, strict=True))
        for _ in range(size)
    ]
    times = [entry.time for entry in entries]
    assert times == sorted(times)
    assert datetime.now(UTC) - timedelta(hours=1) < times[0] <= times[-1] <= datetime.now(UTC)

    for time in set(times):
        assert list(log.read(since=time, limit=5)) == entries[times.index(time) :][:5]
    assert not list(log.read(since=times[-1] + timedelta(microseconds=1)))
    assert list(log.read(last=4)) == entries[-4:]
    assert list(log.read(stop=20, last=4, limit=3, follow=True)) == entries[16:19]
    assert not list(log.read(limit=0, follow=True))
    with pytest.raises(errors.Invalid, match="time zone"):
        next(log.read(since=times[0].replace(tzinfo=None)))
    with pytest.raises(errors.Invalid, match="only one of"):
        next(log.read(0, last=1))
