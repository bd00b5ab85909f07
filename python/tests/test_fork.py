"""Readers of a log that is restored without the entries that they have read."""

import contextlib
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import BINARY, Cluster, dev

import switchyard
from switchyard import errors


@contextlib.contextmanager
def running(cluster: Cluster) -> Iterator[None]:
    processes = [subprocess.Popen(node["command"]) for node in cluster.manifest["nodes"]]
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def test_a_reader_that_is_beyond_a_fork_is_told(tmp_path: Path) -> None:
    with (
        dev(tmp_path / "live", "--nodes", "3") as cluster,
        switchyard.Client(cluster.endpoints(), timeout=60) as client,
    ):
        log, nodes = client.create_log("orders"), cluster.manifest["nodes"]
        log.append(b"shared")
        log.set_cursor("reader", 0)  # The nodes record the log for a restore before this returns.
        for node in nodes:
            cluster.signal(node["name"], signal.SIGKILL)
        for node in nodes:
            with contextlib.suppress(ProcessLookupError):
                while True:
                    cluster.signal(node["name"], signal.SIGKILL)
                    time.sleep(0.01)
            shutil.copytree(node["dir"], tmp_path / node["name"])

        follower = log.read(follow=True)
        with running(cluster):
            log.append(b"forgotten")
            shared, forgotten = next(follower), next(follower)

        for node in nodes:
            shutil.rmtree(node["dir"])
            shutil.copytree(tmp_path / node["name"], node["dir"])
            subprocess.run([BINARY, "metadata", "restore", "--name", node["name"], "--dir", node["dir"]], check=True)
        with running(cluster):
            with log.writer() as writer:
                assert writer.append(b"other", b"later") == 1
            with pytest.raises(errors.Forked):
                next(follower)
            with pytest.raises(errors.Forked):
                next(log.read(2, after_segment=forgotten.segment_id))
            with pytest.raises(errors.Forked):
                log.set_cursor("reader", 2, after_segment=forgotten.segment_id)
            assert [entry.data for entry in log.read(1, after_segment=shared.segment_id)] == [b"other", b"later"]
