"""Reading in order and without gaps, from whichever node is up."""

import contextlib
import datetime
import itertools
import math
import time
from collections.abc import AsyncGenerator
from typing import NamedTuple

from switchyard import errors
from switchyard._call import call
from switchyard._failures import RETRYABLE, Stalled
from switchyard._hedge import await_response, route
from switchyard._nodes import Connection, Nodes, Retrier, result, running
from switchyard._timeouts import SLOWEST_HEARTBEAT, STALL, next_heartbeat
from switchyard.v1 import log_pb2

_NO_END = 2**64 - 1


class Entry(NamedTuple):
    """One entry of a log."""

    position: int
    data: bytes
    time: datetime.datetime
    """When it was given its position, in UTC. It never falls along the log, nor is ahead of most nodes' clocks."""
    fence: int
    """The one that it was appended with."""
    generation: int
    batch: range
    """The positions of its atomic batch, which is one call of `append` or `send`."""


def _entries(response: log_pb2.ReadResponse) -> list[Entry]:
    entries: list[Entry] = []
    rest = enumerate(response.entries, response.position)
    for span in response.spans:
        when, fence, generation, size = span.time.ToDatetime(datetime.UTC), span.fence, span.generation, span.batch_size
        batch = range(span.batch_start, span.batch_start + size)
        for position, data in itertools.islice(rest, span.count):
            if position == batch.stop:
                batch = range(position, position + size)
            entries.append(Entry(position, data, when, fence, generation, batch))
    if len(entries) != len(response.entries):
        raise errors.Unknown("the spans of a response do not describe its entries")
    return entries


class Reader:
    def __init__(
        self,
        nodes: Nodes,
        log: str,
        start: int | None,
        stop: int | None,
        *,
        follow: bool,
        since: datetime.datetime | None,
        last: int | None,
        limit: int | None,
    ) -> None:
        if since is not None and since.utcoffset() is None:
            raise errors.Invalid("since needs a time zone, as in datetime.now(UTC)")
        self._since, self._last, self._limit = since, last, limit  # until the read is placed
        self._nodes, self._log, self._stop, self._follow = nodes, log, stop, follow
        self._next = start  # None until an entry has shown where the trim point is
        self._log_id = 0  # until the first response
        self._retry = Retrier(nodes, f"read {log}")
        self._tail = 0  # the highest that a check has shown
        self._progress = time.monotonic()
        self._move_to: str | None = None  # where a node has advised the read to go on
        self._failed_move: str | None = None  # the last such endpoint that failed, which is not tried again

    async def chunks(self) -> AsyncGenerator[list[Entry]]:
        nodes = self._nodes
        while nodes.timeout is None or time.monotonic() - self._progress < nodes.timeout:
            endpoint, self._move_to = self._move_to, None
            with nodes.use(endpoint) as connection:
                try:
                    async with contextlib.aclosing(self._stream(connection)) as stream:
                        async for chunk in stream:
                            self._made_progress()  # The caller may take no more.
                            yield chunk
                            self._progress = time.monotonic()
                    if self._move_to is None:
                        return
                except RETRYABLE as error:
                    if endpoint is not None:
                        self._failed_move = endpoint
                    await self._retry.failed(connection, error, self._progress + (nodes.timeout or math.inf))
        raise nodes.gave_up(self._progress)

    async def _stream(self, connection: Connection) -> AsyncGenerator[list[Entry]]:
        """Reads from one node, and ends only when the read is over or is to move."""
        nodes = self._nodes
        request = log_pb2.ReadRequest(
            log=self._log, to=self._stop, follow=self._follow, log_id=self._log_id, last=self._last, limit=self._limit
        )
        if self._since is not None:
            request.since.FromDatetime(self._since)
        if self._next is not None:
            setattr(request, "from", self._next)  # a keyword in Python
        stream = connection.log.Read(request, metadata=nodes.credentials.metadata())
        responses = aiter(stream)
        position, end, idle_since = self._next or 0, self._stop, time.monotonic()
        owed_after, empty = SLOWEST_HEARTBEAT, 0  # A read may wait that long to be let in.
        try:
            while True:
                with running(anext(responses, None)) as reading:
                    await await_response(nodes, connection, reading, owed_after, self._retry.timeouts)
                if (response := result(reading)) is None:
                    if self._follow and not self._reached(position) and self._limit != 0:
                        raise errors.Unknown("the node ended the stream")
                    return
                if self._next not in (None, response.position):
                    raise errors.Unknown(f"the node sent position {response.position} instead of {self._next}")
                if response.HasField("routing"):
                    route(nodes, connection, response.routing)
                empty = 0 if response.entries else empty + 1
                owed_after = next_heartbeat(empty)
                self._log_id = self._log_id or response.log_id
                if response.HasField("end"):
                    end = response.end
                position = response.position + len(response.entries)
                entries = _entries(response)
                if entries or self._last is not None:
                    # This fixes both ends. If each node took the tail anew, a reader slower than the log might never
                    # reach it, and a follower of the last entries would miss those that came as it failed over.
                    if self._limit is not None:
                        end = min(response.position + self._limit, _NO_END if end is None else end)
                    self._next, self._stop = position, end
                    self._since = self._last = self._limit = None
                if entries:
                    yield entries
                    if self._reached(position):
                        return
                    usable = (e for e in response.move_to if e in nodes.endpoints and e != self._failed_move)
                    self._move_to = next(usable, None)
                    if self._move_to is not None:
                        return
                    idle_since = time.monotonic()
                elif time.monotonic() - idle_since > nodes.stretch(STALL, self._retry.timeouts):
                    await self._check_idle(position)
                    idle_since = time.monotonic()
        finally:
            stream.cancel()

    async def _check_idle(self, position: int) -> None:
        """A node that has fallen behind looks just like an idle log. A tail check, which any node may answer, tells."""
        if not self._follow or self._tail > position:
            raise Stalled("the node is alive but makes no progress")
        request = log_pb2.TailRequest(log=self._log)
        async with self._nodes.deadline():
            self._tail = (await call(self._nodes, lambda node: node.log.Tail, request)).tail
        self._made_progress()

    def _reached(self, position: int) -> bool:
        return self._stop is not None and position >= self._stop

    def _made_progress(self) -> None:
        self._retry.succeeded()
        self._progress = time.monotonic()
