import json
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import Cluster, dev

import switchyard
from switchyard import errors


@pytest.fixture(scope="module")
def secured(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with dev(tmp_path_factory.mktemp("secured"), "--nodes", "3", "--secure") as cluster:
        cluster.command("log", "create", "orders")
        yield cluster


def test_an_access_token_opens_only_what_it_grants(secured: Cluster) -> None:
    text = secured.command("access", "create", "auditor", "--grant", "read:orders")
    with switchyard.Client(secured.endpoints(), ca=secured.manifest["ca"], access_token=text) as client:
        orders = client.log("orders")
        assert len(list(orders.read())) == orders.tail()
        with pytest.raises(errors.Forbidden):
            orders.append(b"forged")
        with pytest.raises(errors.Forbidden):
            client.create_log("mine")


@pytest.mark.parametrize("text", [None, "wrong"])
def test_a_stranger_is_turned_away(secured: Cluster, text: str | None) -> None:
    with switchyard.Client(secured.endpoints(), ca=secured.manifest["ca"], access_token=text) as client:
        with pytest.raises(errors.Unauthenticated):
            client.log("orders").tail()
        with pytest.raises(errors.Unauthenticated):
            client.log("orders").writer("stranger").append(b"forged")


def test_an_access_token_is_not_shown_to_an_untrusted_node(secured: Cluster) -> None:
    admin = secured.manifest["access_token_file"]
    with (
        switchyard.Client(secured.endpoints(), access_token_file=admin, timeout=2) as client,
        pytest.raises(errors.Unknown, match="no answer in time"),
    ):
        client.status()


def test_a_file_is_read_again_when_its_access_token_is_replaced(secured: Cluster, tmp_path: Path) -> None:
    file = tmp_path / "billing.token"
    file.write_text(secured.command("access", "create", "billing", "--grant", "append:orders"))
    tokens = json.loads(secured.command("access", "list", "--json"))["access_tokens"]
    (old,) = [token["id"] for token in tokens if token["principal"] == "billing"]
    with switchyard.Client(secured.endpoints(), ca=secured.manifest["ca"], access_token_file=file) as client:
        orders = client.log("orders")
        first = orders.append(b"with the old")
        file.write_text(secured.command("access", "create", "billing", "--grant", "append:orders"))
        secured.command("access", "revoke", old)
        assert orders.append(b"with the new") == first + 1


def test_tls_is_the_same_after_a_long_outage(secured: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("switchyard._connection.LONG_OUTAGE", 0)
    admin = secured.manifest["access_token_file"]
    with switchyard.Client(secured.endpoints(), ca=secured.manifest["ca"], access_token_file=admin) as client:
        client.log("orders").tail()
    with (
        switchyard.Client(secured.endpoints(), access_token_file=admin, timeout=2) as client,
        pytest.raises(errors.Unknown),
    ):
        client.log("orders").tail()


@pytest.mark.parametrize("only_grpc", [False, True])
def test_a_host_name_may_end_with_a_dot(secured: Cluster, only_grpc: bool, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("socket.getaddrinfo", lambda *_, **__: [(0, 0, 0, "", ("127.0.0.1", 0))])
    endpoints = [endpoint.replace("127.0.0.1", "localhost.") for endpoint in secured.endpoints()]
    ca, admin = secured.manifest["ca"], secured.manifest["access_token_file"]
    with switchyard.Client(endpoints, ca=ca, access_token_file=admin, only_grpc=only_grpc) as client:
        assert client.create_log(f"dotted-{only_grpc}".lower()).append(b"first") == 0


@pytest.mark.parametrize("only_grpc", [False, True])
def test_a_writer_outlives_a_file_that_holds_no_access_token(secured: Cluster, tmp_path: Path, only_grpc: bool) -> None:
    file, good = tmp_path / "token", Path(secured.manifest["access_token_file"]).read_text().strip()
    file.write_text(good)
    ca = secured.manifest["ca"]
    for junk in f"{good}\n{good}".encode(), good.encode("utf-16"):
        with switchyard.Client(secured.endpoints(), ca=ca, access_token_file=file, only_grpc=only_grpc) as client:
            orders = client.log("orders")
            file.write_bytes(junk)
            with pytest.raises(errors.Unauthenticated):
                orders.append(b"turned away")
            file.write_text(good)
            orders.append(b"let in")


def test_an_authority_may_begin_with_a_byte_order_mark(secured: Cluster, tmp_path: Path) -> None:
    (ca := tmp_path / "ca.crt").write_text(Path(secured.manifest["ca"]).read_text(), "utf-8-sig")
    token = secured.manifest["access_token_file"]
    with switchyard.Client(secured.endpoints(), ca=ca, access_token_file=token, only_grpc=True) as client:
        assert client.status().nodes
