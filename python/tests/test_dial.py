"""Host names and proxies, against real nodes. Only the lookups, and the addresses that drop packets, are pretended."""

import asyncio
import socket
import threading
from typing import Any

import pytest
from conftest import Cluster

import switchyard
from switchyard import _dial, errors

SILENT, REFUSING, LIVE = "127.0.0.3", "127.0.0.2", "127.0.0.1"


class NameServer:
    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        self.addresses = [SILENT, REFUSING, LIVE]
        self.error = 0
        self.answering = threading.Event()
        self.answering.set()
        self._connect = asyncio.open_connection
        _dial._name.cache_clear()
        monkeypatch.setattr(socket, "getaddrinfo", self._look_up)
        monkeypatch.setattr(asyncio, "open_connection", self._open)

    def _look_up(self, host: str, port: None, **options: Any) -> list[Any]:
        self.answering.wait()
        if self.error:
            raise socket.gaierror(self.error, "no luck")
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (address, 0)) for address in self.addresses]

    async def _open(self, host: str, port: int, **options: Any) -> _dial.Streams:
        if host == SILENT:
            await asyncio.Event().wait()
        return await self._connect(host, port, **options)


def by_name(cluster: Cluster) -> list[str]:
    return [endpoint.replace(LIVE, "nodes.test") for endpoint in cluster.endpoints()]


@pytest.mark.parametrize("only_grpc", [False, True])
def test_a_slow_lookup_is_named_and_then_outlasted(
    cluster: Cluster, only_grpc: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    names, name = NameServer(monkeypatch), f"by-name-{only_grpc}".lower()
    names.answering.clear()
    with (
        switchyard.Client(by_name(cluster), only_grpc=only_grpc, timeout=2) as client,
        pytest.raises(errors.Unknown, match=r"lookup nodes\.test: no name server has answered"),
    ):
        client.create_log(name)

    names.answering.set()
    with switchyard.Client(by_name(cluster), only_grpc=only_grpc) as client:
        assert client.create_log(name).append(b"first") == 0
    names.answering.clear()
    with switchyard.Client(by_name(cluster), only_grpc=only_grpc) as client:
        assert client.log(name).append(b"second") == 1
    names.answering.set()


def test_addresses_are_kept_until_a_name_server_says_otherwise(monkeypatch: pytest.MonkeyPatch) -> None:
    names, name = NameServer(monkeypatch), _dial._name("nodes.test")
    monkeypatch.setattr(_dial, "FRESH_WAIT", 60)
    assert asyncio.run(name.resolve()) == [SILENT, REFUSING, LIVE]
    names.addresses = [LIVE]
    assert asyncio.run(name.resolve()) == [LIVE]
    names.error = socket.EAI_AGAIN
    assert asyncio.run(name.resolve()) == [LIVE]
    names.error = socket.EAI_NONAME
    with pytest.raises(OSError, match=r"lookup nodes\.test: .*no luck"):
        asyncio.run(name.resolve())


def test_the_environments_proxy_is_not_used(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    with socket.create_server((LIVE, 0)) as proxy:  # It never answers.
        monkeypatch.setenv("https_proxy", f"http://{LIVE}:{proxy.getsockname()[1]}")
        monkeypatch.delenv("no_proxy", raising=False)
        with switchyard.Client(cluster.endpoints()) as client:
            assert client.create_log("past-the-proxy").tail() == 0
