"""Reading in order and without gaps, from whichever node is up."""

import contextlib
import datetime
import itertools
from collections.abc import AsyncGenerator
from typing import NamedTuple

from switchyard import errors
from switchyard._budget import RetryBudget
from switchyard._call import call
from switchyard._connection import Connection, result, running
from switchyard._failures import RETRYABLE, GaveUp, Stalled, timed_out, too_old_for_tags
from switchyard._pieces import entries_of
from switchyard._retry import Retrier
from switchyard._router import Router
from switchyard._timeouts import SILENCE, now, stretch
from switchyard.v1 import log_pb2

_NO_END = 2**64 - 1
_READ_ONLY_PATIENCE = 2.0  # It lets a rebuild hear from nodes that have only just been started.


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
    segment_id: int = 0
    """Tells it from any other entry that a restore may put at its position. See `after_segment` in `Log.read`."""
    tag: int = 0
    """The one that it was appended with. See `tags` in `Log.read`."""


class Chunk(list[Entry]):
    """Entries that arrived together. That of a read with tags may have none."""

    next: int
    """The position that the read has reached. To go on later, give it as `start`."""
    segment_id: int
    """That of the entry before `next`, to give as `after_segment`."""


def _chunk(response: log_pb2.ReadResponse) -> Chunk:
    all_data = entries_of(response)
    entries, count, segment_id = Chunk(), len(all_data), response.segment_id
    filtered = response.HasField("next")
    entries.next = response.next if filtered else response.position + count
    positions = response.positions if filtered else range(response.position, entries.next)
    rest = zip(positions, all_data, response.tags or itertools.repeat(0), strict=False)
    for span in response.spans:
        when, fence, generation, size = span.time.ToDatetime(datetime.UTC), span.fence, span.generation, span.batch_size
        batch = range(span.batch_start, span.batch_start + size)
        for position, data, tag in itertools.islice(rest, span.count):
            if position >= batch.stop and size:
                start = position - (position - batch.stop) % size
                batch = range(start, start + size)
            entries.append(Entry(position, data, when, fence, generation, batch, segment_id, tag))
    if len(entries) != count:
        raise errors.Unknown("the spans of a response do not describe its entries")
    return entries


class Reader:
    def __init__(
        self,
        router: Router,
        budget: RetryBudget,
        log: str,
        start: int | None,
        stop: int | None,
        *,
        follow: bool,
        since: datetime.datetime | None,
        last: int | None,
        limit: int | None,
        tags: list[int] | None = None,
        after_segment: int = 0,
    ) -> None:
        if since is not None and since.utcoffset() is None:
            raise errors.Invalid("since needs a time zone, as in datetime.now(UTC)")
        if tags == []:
            raise errors.Invalid("a read with tags must name at least one")
        self._since, self._last, self._limit = since, last, limit  # until the read is placed
        self._tags = tags  # With these, the read keeps what is left of its limit.
        self._started = False  # whether the caller has had a chunk
        self._router, self._nodes = router, router.nodes
        self._log, self._stop, self._follow = log, stop, follow
        self._next = start  # None until an entry has shown where the trim point is
        self._log_id = 0  # until the first response
        self._after = after_segment  # the segment of the entry before the next, if it is known
        self._retry = Retrier(router, budget)
        self._tail = 0  # the highest that a check has shown
        self._progress = 0.0  # when the client's timeout last began to run
        self._read_only_since: float | None = None
        self._cut_short: errors.Refused | None = None  # why, once the read has been limited to what can be read

    async def chunks(self, *, stop_if_read_only: bool) -> AsyncGenerator[Chunk]:
        nodes, self._progress = self._nodes, now()
        while True:
            async with nodes.deadline(self._progress):
                connection = await self._router.acquire()
            try:
                with nodes.stream():
                    async with contextlib.aclosing(self._stream(connection)) as stream:
                        async for chunk in stream:
                            self._made_progress()  # The caller may take no more.
                            yield chunk
                            self._progress = now()
                break
            except GaveUp:  # The caller's timeout is no evidence against the node.
                raise
            except RETRYABLE as error:
                if stop_if_read_only and isinstance(error, errors.Refused) and error.value:
                    self._note_read_only(error)
                async with nodes.deadline(self._progress):
                    await self._retry.failed(connection, error)
        # Otherwise the read has reached its limit.
        if self._cut_short and self._stop == self._cut_short.value - 1 and self._limit != 0:
            raise self._cut_short

    def _note_read_only(self, refusal: errors.Refused) -> None:
        """Once such refusals have lasted, limits the read to what can be read. Raises the refusal if nothing can."""
        if self._read_only_since is None:
            self._read_only_since = now()
        if now() - self._read_only_since < _READ_ONLY_PATIENCE:
            return
        end = refusal.value - 1
        if self._cut_short or end <= (self._next or 0):
            raise refusal
        self._stop, self._cut_short = min(end, _NO_END if self._stop is None else self._stop), refusal

    async def _stream(self, connection: Connection) -> AsyncGenerator[Chunk]:
        """Reads from one node, and ends only when the read is over."""
        nodes, patience = self._nodes, self._retry.patience
        request = log_pb2.ReadRequest(
            log=self._log, to=self._stop, follow=self._follow, log_id=self._log_id, last=self._last, limit=self._limit
        )
        request.after_segment_id, request.knows_tags, request.accepts_zstd = self._after, True, True
        request.tags.extend(self._tags or ())
        if self._since is not None:
            request.since.FromDatetime(self._since)
        if self._next is not None:
            setattr(request, "from", self._next)  # a keyword in Python
        stream = connection.log.Read(request, metadata=nodes.credentials.metadata())
        responses = aiter(stream)
        position, end, idle_since, heard = self._next or 0, self._stop, now(), False
        owed_after, at_least = stretch(SILENCE, self._retry.timeouts), 0.0
        try:
            while True:
                began = now()
                with running(anext(responses, None)) as reading:
                    async with nodes.deadline(self._progress, at_least):
                        await connection.await_response(reading, owed_after)
                if (response := result(reading)) is None:
                    # A proxy may end a stream cleanly, so only the position shows that the read is whole.
                    # An old node names no end.
                    whole = position >= end if end is not None else heard and not self._follow
                    if not whole and self._limit != 0:
                        raise errors.Unknown("the node ended the stream")
                    return
                heard = True
                if response.HasField("next") != bool(self._tags):
                    raise too_old_for_tags()
                if self._next not in (None, response.position):
                    raise errors.Unknown(f"the node sent position {response.position} instead of {self._next}")
                connection.hear(response.routing if response.HasField("routing") else None)
                if at_least:  # The first response has no entries.
                    patience.answered(now() - began)
                # An idle follower outlasts a timeout that is shorter than a keepalive.
                owed_after, at_least = patience.timeout, SILENCE
                self._log_id = self._log_id or response.log_id
                if response.HasField("end"):
                    end = response.end
                chunk = _chunk(response)
                position = chunk.next
                advanced = position > response.position
                news = advanced or (bool(self._tags) and self._since is None and not self._started)
                if advanced or response.segment_id:
                    self._after = response.segment_id
                if news or self._last is not None:
                    # This fixes both ends. If each node took the tail anew, a reader slower than the log might never
                    # reach it, and a follower of the last entries would miss those that came as it failed over.
                    if self._limit is not None and self._tags:
                        self._limit -= len(chunk)
                    elif self._limit is not None:
                        end = min(response.position + self._limit, _NO_END if end is None else end)
                        self._limit = None
                    self._next, self._stop = position, end
                    self._since = self._last = None
                if news:
                    chunk.segment_id, self._started = self._after, True
                    yield chunk
                    if self._reached(position) or self._limit == 0:
                        return
                    idle_since = now()
                elif now() - idle_since > stretch(SILENCE, self._retry.timeouts):
                    await self._check_idle(position)
                    idle_since = now()
        except errors.Unknown as error:
            if at_least and timed_out(error):
                patience.ran_out()
            raise
        finally:
            stream.cancel()

    async def _check_idle(self, position: int) -> None:
        """A node that has fallen behind looks just like an idle log. A tail check, which any node may answer, tells."""
        if not self._follow or self._tail > position:
            raise Stalled("the node is alive but makes no progress")
        request = log_pb2.TailRequest(log=self._log)
        async with self._nodes.deadline():
            self._tail = (await call(self._router, lambda node: node.log.Tail, request)).tail
        self._made_progress()

    def _reached(self, position: int) -> bool:
        return self._stop is not None and position >= self._stop

    def _made_progress(self) -> None:
        self._retry.succeeded()
        self._progress = now()
