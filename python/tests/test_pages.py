"""A long chain comes in pages, which the client puts together."""

import asyncio
from typing import Any

import pytest

from switchyard import _client, aio
from switchyard.v1 import admin_pb2


@pytest.mark.parametrize(
    ("pages", "whole"),
    [
        ([[0, 1], [2, 3], [4]], [0, 1, 2, 3, 4]),
        ([[0, 1], [5, 6], [7]], [5, 6, 7]),  # It was trimmed meanwhile.
        ([[3, 4], [0]], [0]),  # It was made anew.
    ],
)
def test_a_chain_is_put_together(monkeypatch: pytest.MonkeyPatch, pages: list[list[int]], whole: list[int]) -> None:
    async def answer(_router: Any, _method: Any, request: admin_pb2.GetChainRequest) -> admin_pb2.GetChainResponse:
        assert request.HasField("page_token")
        n = int(request.page_token or 0)
        page = admin_pb2.GetChainResponse(version=n, segments=[admin_pb2.Segment(number=i) for i in pages[n]])
        if n + 1 < len(pages):
            page.next_page_token = str(n + 1)
        return page

    async def ask() -> admin_pb2.GetChainResponse:
        async with aio.Client(["127.0.0.1:1"]) as client:
            return await client.log("orders").chain()

    monkeypatch.setattr(_client, "_call", answer)
    chain = asyncio.run(ask())
    assert [segment.number for segment in chain.segments] == whole
    assert (chain.version, chain.HasField("next_page_token")) == (len(pages) - 1, False)
