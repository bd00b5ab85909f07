"""Clusters of real processes, started by `switchyard dev`."""

import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

import switchyard

BINARY = Path(__file__).parents[2] / "bin" / "switchyard"


@pytest.fixture(autouse=True)
def fixed_seed() -> None:
    """Gives each test the same random numbers in every run, unless TEST_SEED names another seed."""
    random.seed(int(os.environ.get("TEST_SEED") or 1))


class Cluster:
    def __init__(self, directory: Path) -> None:
        self.manifest = json.loads((directory / "cluster.json").read_text())
        self._nodes = {node["name"]: node for node in self.manifest["nodes"]}

    def endpoints(self, first: str = "n1") -> list[str]:
        return [self._nodes[name]["endpoint"] for name in sorted(self._nodes, key=lambda name: name != first)]

    def signal(self, name: str, number: signal.Signals) -> None:
        pid = self._nodes[name]["pid"]
        os.kill(pid, number)
        # A process stops only once one of its threads has taken the signal. The others can answer a call meanwhile.
        state = ["ps", "-o", "state=", "-p", str(pid)]
        while number == signal.SIGSTOP and "T" not in subprocess.check_output(state, text=True):
            time.sleep(0.001)

    @contextlib.contextmanager
    def frozen(self, name: str) -> Iterator[None]:
        self.signal(name, signal.SIGSTOP)
        try:
            yield
        finally:
            self.signal(name, signal.SIGCONT)

    def command(self, *args: str) -> str:
        """Runs the command line, as the admin if the cluster is secured."""
        flags = ["--endpoints", ",".join(self.endpoints())]
        if self.manifest.get("ca"):
            flags += ["--ca", self.manifest["ca"], "--access-token-file", self.manifest["access_token_file"]]
        return subprocess.run([BINARY, *args, *flags], check=True, stdout=subprocess.PIPE, text=True).stdout


def reserve_ports() -> tuple[int, socket.socket]:
    """Claims 200 ports as the Go tests do, by listening on the last."""
    while True:
        first = random.SystemRandom().randrange(10_000, 32_400, 200)
        with contextlib.suppress(OSError):
            for port in range(first, first + 199):
                socket.create_server(("127.0.0.1", port)).close()
            return first, socket.create_server(("127.0.0.1", first + 199))


@contextlib.contextmanager
def dev(directory: Path, *flags: str) -> Iterator[Cluster]:
    port, claim = reserve_ports()
    with claim, subprocess.Popen([BINARY, "dev", "--dir", directory, "--port", str(port), *flags]) as process:
        try:
            while not (directory / "cluster.json").exists():
                assert process.poll() is None, "switchyard dev failed"
                time.sleep(0.05)
            yield Cluster(directory)
        finally:
            process.terminate()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Shared by the tests that leave it whole."""
    with dev(tmp_path_factory.mktemp("cluster"), "--nodes", "3") as cluster:
        yield cluster


@pytest.fixture
def log(cluster: Cluster, request: pytest.FixtureRequest) -> Iterator[switchyard.Log]:
    with switchyard.Client(cluster.endpoints()) as client:
        yield client.create_log(re.sub(r"\W", "-", request.node.name))
