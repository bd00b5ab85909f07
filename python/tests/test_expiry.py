"""A real log forgets a writer only after a long time, so these tests use a node that follows a script."""

import asyncio
from collections.abc import AsyncIterator

import grpc
import pytest

from switchyard import aio, errors
from switchyard.v1 import log_pb2, log_pb2_grpc

EXPIRED = log_pb2.Outcome(error=log_pb2.Error(code=log_pb2.Error.EXPIRED, value=1))
UNKNOWN = log_pb2.Outcome(error=log_pb2.Error(code=log_pb2.Error.UNKNOWN))


class Node(log_pb2_grpc.LogServicer):
    """Answers the first writer that it meets from a script, and gives any other position 7."""

    def __init__(self, script: list[log_pb2.Outcome]) -> None:
        self.script, self.first = script, ""

    async def Tail(self, request: log_pb2.TailRequest, context: object) -> log_pb2.TailResponse:
        return log_pb2.TailResponse(tail=7)

    async def AppendStream(
        self, requests: AsyncIterator[log_pb2.AppendStreamRequest], context: object
    ) -> AsyncIterator[log_pb2.AppendStreamResponse]:
        async for request in requests:
            if not request.batches:  # A slow machine may make the client probe.
                continue
            self.first = self.first or request.writer.name
            assert [batch.sequence for batch in request.batches] == [0]
            if request.writer.name != self.first:
                outcome = log_pb2.Outcome(position=7)
            else:
                outcome = self.script.pop(0) if len(self.script) > 1 else self.script[0]
            yield log_pb2.AppendStreamResponse(outcomes=[outcome])


async def append(script: list[log_pb2.Outcome]) -> int:
    server = grpc.aio.server()
    log_pb2_grpc.add_LogServicer_to_server(Node(script), server)  # type: ignore[abstract]
    port = server.add_insecure_port("127.0.0.1:0")
    await server.start()
    try:
        async with aio.Client(f"127.0.0.1:{port}") as client:
            return await client.log("orders").append(b"entry")
    finally:
        await server.stop(None)


def test_a_forgotten_writer_takes_a_new_identity() -> None:
    assert asyncio.run(append([EXPIRED])) == 7


def test_a_batch_unresolved_never_takes_a_new_token() -> None:
    with pytest.raises(errors.Expired) as expired:
        asyncio.run(append([UNKNOWN, EXPIRED]))
    assert expired.value.value == 0


def test_out_of_sequence_speaks_only_for_the_last_attempt() -> None:
    skipped = log_pb2.Outcome(error=log_pb2.Error(code=log_pb2.Error.OUT_OF_SEQUENCE))
    with pytest.raises(errors.OutOfSequence):
        asyncio.run(append([skipped]))
    with pytest.raises(errors.Unknown):
        asyncio.run(append([UNKNOWN, skipped]))


class SlowNode(log_pb2_grpc.LogServicer):
    """Forgets its first writer while that one's first append is unresolved, and gives any other position 7."""

    def __init__(self) -> None:
        self.first, self.asked, self.forgotten = "", asyncio.Event(), asyncio.Event()

    async def Tail(self, request: log_pb2.TailRequest, context: object) -> log_pb2.TailResponse:
        return log_pb2.TailResponse(tail=7, dedup_window_ms=100)

    async def AppendStream(
        self, requests: AsyncIterator[log_pb2.AppendStreamRequest], context: object
    ) -> AsyncIterator[log_pb2.AppendStreamResponse]:
        writer = ""
        async for request in requests:
            writer = writer or request.writer.name
            if not self.first:
                self.first = writer
                self.asked.set()
                await self.forgotten.wait()
                yield log_pb2.AppendStreamResponse(outcomes=[UNKNOWN])
                return
            outcome = EXPIRED if writer == self.first else log_pb2.Outcome(position=7)
            yield log_pb2.AppendStreamResponse(outcomes=[outcome] * len(request.batches))


def test_an_append_does_not_expire_with_an_older_one_that_is_in_doubt() -> None:
    async def scenario() -> None:
        server, node = grpc.aio.server(), SlowNode()  # type: ignore[abstract]
        log_pb2_grpc.add_LogServicer_to_server(node, server)
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        try:
            async with aio.Client(f"127.0.0.1:{port}") as client:
                log = client.log("orders")
                older = asyncio.ensure_future(log.append(b"older"))
                await node.asked.wait()
                await asyncio.sleep(0.1)
                newer = asyncio.ensure_future(log.append(b"newer"))
                await asyncio.sleep(0.05)
                node.forgotten.set()
                with pytest.raises(errors.Expired):
                    await older
                assert await newer == 7
        finally:
            await server.stop(None)

    asyncio.run(scenario())


class ForgetfulNode(log_pb2_grpc.LogServicer):
    """Has two tokens of a named writer, and a window that is over at once. It notes whether each had an epoch."""

    def __init__(self) -> None:
        self.had_epoch: list[bool] = []

    async def Tail(self, request: log_pb2.TailRequest, context: object) -> log_pb2.TailResponse:
        return log_pb2.TailResponse(log_id=1, epoch=9, dedup_window_ms=1)

    async def AppendStream(
        self, requests: AsyncIterator[log_pb2.AppendStreamRequest], context: object
    ) -> AsyncIterator[log_pb2.AppendStreamResponse]:
        writer = None
        async for request in requests:
            if not request.batches:  # A slow machine may make the client probe.
                continue
            writer = writer or request.writer
            self.had_epoch.append(writer.HasField("epoch"))
            yield log_pb2.AppendStreamResponse(outcomes=[log_pb2.Outcome(position=7)])


def test_a_token_that_may_be_a_replay_gets_no_epoch_from_the_client(monkeypatch: pytest.MonkeyPatch) -> None:
    async def two_are_used(*arguments: object) -> int:
        return 2

    async def scenario() -> list[bool]:
        server, node = grpc.aio.server(), ForgetfulNode()  # type: ignore[abstract]
        log_pb2_grpc.add_LogServicer_to_server(node, server)
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        try:
            async with aio.Client(f"127.0.0.1:{port}") as client, client.log("orders").writer("import") as writer:
                for _ in range(3):
                    await writer.append(b"entry")
                    await asyncio.sleep(0.01)
        finally:
            await server.stop(None)
        return node.had_epoch

    monkeypatch.setattr("switchyard._identity.Identity._next_sequence", two_are_used)
    assert asyncio.run(scenario()) == [False, False, True]


@pytest.mark.parametrize("used", [0, 2], ids=["the log knows nothing of the name", "the token has landed late"])
def test_a_renewal_takes_no_epoch_unless_the_log_says_that_the_token_is_free(
    monkeypatch: pytest.MonkeyPatch, used: int
) -> None:
    answers = iter([1, used])

    async def next_sequence(*arguments: object) -> int:
        return next(answers)

    async def scenario() -> list[bool]:
        server, node = grpc.aio.server(), ForgetfulNode()  # type: ignore[abstract]
        log_pb2_grpc.add_LogServicer_to_server(node, server)
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        try:
            async with aio.Client(f"127.0.0.1:{port}") as client, client.log("orders").writer("import") as writer:
                for _ in range(2):
                    await writer.append(b"entry")
                    await asyncio.sleep(0.01)
        finally:
            await server.stop(None)
        return node.had_epoch

    monkeypatch.setattr("switchyard._identity.Identity._next_sequence", next_sequence)
    assert asyncio.run(scenario()) == [False, False]


class LosingNode(log_pb2_grpc.LogServicer):
    """Has a loss accepted after the first append, and then breaks the stream that was open."""

    def __init__(self) -> None:
        self.first = ""

    async def Tail(self, request: log_pb2.TailRequest, context: object) -> log_pb2.TailResponse:
        return log_pb2.TailResponse(tail=7)

    async def AppendStream(
        self, requests: AsyncIterator[log_pb2.AppendStreamRequest], context: object
    ) -> AsyncIterator[log_pb2.AppendStreamResponse]:
        writer = (await anext(requests)).writer.name
        outcome = EXPIRED if writer == self.first else log_pb2.Outcome(position=7)
        self.first = self.first or writer
        yield log_pb2.AppendStreamResponse(outcomes=[outcome])
        await anext(requests, None)


def test_an_append_on_a_stream_that_outlived_an_accepted_loss_does_not_expire() -> None:
    async def scenario() -> None:
        server = grpc.aio.server()
        log_pb2_grpc.add_LogServicer_to_server(LosingNode(), server)  # type: ignore[abstract]
        port = server.add_insecure_port("127.0.0.1:0")
        await server.start()
        try:
            async with aio.Client(f"127.0.0.1:{port}") as client:
                await client.log("orders").append(b"before")
                await asyncio.sleep(2.1)
                assert await client.log("orders").append(b"after") == 7
        finally:
            await server.stop(None)

    asyncio.run(scenario())
