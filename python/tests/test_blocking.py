"""The blocking writer's sends, which do not wait for the event loop."""

import asyncio
import concurrent.futures
import contextlib
import threading
from collections.abc import Iterator

import pytest
from conftest import Cluster

import switchyard
from switchyard import errors
from switchyard._blocking import _background


@contextlib.contextmanager
def loop_held() -> Iterator[asyncio.AbstractEventLoop]:
    loop, held, released = _background.loop(), threading.Event(), threading.Event()

    def hold() -> None:
        held.set()
        released.wait()

    loop.call_soon_threadsafe(hold)
    held.wait()
    try:
        yield loop
    finally:
        released.set()


def test_sends_that_the_loop_has_yet_to_see_come_before_later_calls(log: switchyard.Log) -> None:
    with log.writer() as writer:
        with loop_held():
            answers = [writer.send(b"%d" % i) for i in range(100)]
        assert writer.append(b"last") == 100
    assert [answer.result(0) for answer in answers] == list(range(100))


def test_a_send_stops_with_its_pipeline_though_another_caller_has_begun_the_next(log: switchyard.Log) -> None:
    with contextlib.closing(log.writer()) as writer:
        inner = writer._writer

        def fail_and_resume() -> None:
            inner._sender.queue.fail(errors.WrongTail("an earlier batch"))
            inner.resume()

        with loop_held() as loop:
            loop.call_soon_threadsafe(fail_and_resume)
            behind = writer.send(b"behind")
        assert isinstance(behind.exception(), errors.Stopped)
        assert writer.resume().append(b"next") == 0


def test_the_inbox_counts_against_the_buffer(cluster: Cluster) -> None:
    with cluster.frozen("n1"), switchyard.Client(cluster.endpoints()[:1], timeout=0.1) as client:
        writer = client.log("orders").writer(buffer_bytes=2500)
        with loop_held():
            answers = [writer.send(bytes(1000)) for _ in range(2)]
            assert not writer._sender.has_room(writer._inbox_bytes)
        with pytest.raises(errors.Refused):
            writer.send(bytes(1000))
    assert all(isinstance(answer.exception(0), errors.Unknown) for answer in answers)


def test_a_position_is_an_ordinary_future_whenever_it_is_first_looked_at(log: switchyard.Log) -> None:
    seen: list[int] = []
    with log.writer() as writer:
        with loop_held():
            early, late = writer.send(b"early"), writer.send(b"late")
            early.add_done_callback(lambda done: seen.append(done.result()))
            assert not early.cancel()
            with pytest.raises(TimeoutError):
                early.result(0)
        racing = [writer.send(b"racing") for _ in range(5000)]
        assert {done.result() for done in concurrent.futures.as_completed(racing, 60)} == set(range(2, 5002))
    late.add_done_callback(lambda done: seen.append(done.result()))
    assert seen == [0, 1]
    assert (late.done(), late.exception()) == (True, None)
