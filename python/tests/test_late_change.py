"""A change that a node gets round to after the client has had its answer, and has gone on."""

import asyncio
from typing import Any

import grpc
import pytest
from conftest import Cluster

import switchyard
from switchyard import _client
from switchyard.v1 import admin_pb2_grpc, log_pb2_grpc


def test_the_requests_of_changes_that_are_over_do_nothing(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    sent: list[Any] = []
    change = _client._change

    async def recorded(router: Any, method: Any, request: Any) -> Any:
        sent.append(request)
        return await change(router, method, request)

    monkeypatch.setattr(_client, "_change", recorded)
    with switchyard.Client(cluster.endpoints()) as client, grpc.insecure_channel(cluster.endpoints()[0]) as channel:
        client.delete_log("late")
        log = client.create_log("late")
        log.append(b"a", b"b", b"c")
        log.delete_cursor("billing")
        log.set_cursor("billing", 0)
        log.trim(3)
        log.cancel_trim()

        admin, data = admin_pb2_grpc.AdminStub(channel), log_pb2_grpc.LogStub(channel)
        with pytest.raises(grpc.RpcError, match="changed since"):
            admin.DeleteLog(sent[0])
        # These two were made, so a copy has the same answer.
        data.DeleteCursor(sent[2])
        assert data.Trim(sent[4]).trim_point == 0
        chain = log.chain()
        assert (chain.pending_trim, dict(chain.cursors)) == (0, {"billing": 0})


@pytest.mark.parametrize("undone", [True, False])
def test_a_change_whose_answer_is_lost_is_made_once(
    undone: bool, cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    retrying = _client.retrying  # type: ignore[attr-defined]
    with switchyard.Client(cluster.endpoints()) as client, switchyard.Client(cluster.endpoints()) as other:
        log = client.create_log(f"once-{undone}")

        async def losing(router: Any, attempt: Any, *args: Any, **options: Any) -> Any:
            monkeypatch.undo()
            await retrying(router, attempt, *args, **options)
            if undone:
                await asyncio.to_thread(other.log(log.name).delete_cursor, "billing")
            return await retrying(router, attempt, *args, **options)

        monkeypatch.setattr(_client, "retrying", losing)
        log.set_cursor("billing", 0)
        assert ("billing" in log.chain().cursors) != undone
