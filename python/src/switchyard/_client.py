"""The handles on a cluster and on its logs."""

import asyncio
import contextlib
import datetime
import random
import secrets
from collections.abc import AsyncGenerator, Callable, Iterable, Sequence
from types import TracebackType
from typing import NamedTuple, Self, TypeVar

import grpc

from switchyard import errors
from switchyard._budget import RetryBudget
from switchyard._call import Request, Response, call, retrying
from switchyard._closed import ClosedWriters
from switchyard._connection import Connection
from switchyard._credentials import Credentials, StrPath
from switchyard._failures import unknown_outcome
from switchyard._handles import Handles
from switchyard._iterators import Chunks, Entries
from switchyard._nodes import Nodes
from switchyard._read import Chunk, Entry, Reader
from switchyard._retry import backoff
from switchyard._router import Router
from switchyard._sender import Sender
from switchyard._terms import Terms
from switchyard._timeouts import STALL
from switchyard._writer import Writer, check_options, checked_tags
from switchyard.v1 import admin_pb2, log_pb2

BUFFER_BYTES = 64 << 20

ChangeToLog = log_pb2.TrimRequest | log_pb2.ResetFenceRequest | log_pb2.SetCursorRequest | log_pb2.DeleteCursorRequest
Change = TypeVar(
    "Change",
    bound=admin_pb2.CreateLogRequest | admin_pb2.DeleteLogRequest | admin_pb2.SwapRequest | ChangeToLog,
)


class Client:
    """A handle on one cluster. Share it: its logs, writers and readers use one node.

    Args:
        endpoints: The host:port of some nodes, in a list or separated by commas. No others are ever used.
        timeout: The seconds after which a call that is still retrying raises `Unknown`; None for no limit.
        ca: The cluster's ca.crt, to use TLS.
        access_token: An access token. Without `ca` it uses TLS too, and trusts the usual authorities.
        access_token_file: A file that holds one, and is read again as it changes.
        in_order: Try the endpoints in the order given. By default each client draws its own, which spreads the load.
        only_grpc: Send every call by gRPC. By default appends, reads and tail checks take the direct transport.
    """

    def __init__(
        self,
        endpoints: str | Sequence[str],
        *,
        timeout: float | None = 30,
        ca: StrPath | None = None,
        access_token: str | None = None,
        access_token_file: StrPath | None = None,
        # Prefers a near node, by a gain that was not measured. Off, or a fleet with one list would all use its first
        # node. Turn it on when the first endpoints are nearer. See journal/spare-connection.md.
        in_order: bool = False,
        # Passes a proxy that speaks only gRPC, so turn it on behind one. Off because it gains no speed, and 60,000 Go
        # clients at 150,000 appends a second collapsed by gRPC. See journal/direct-transport.md.
        only_grpc: bool = False,
    ) -> None:
        endpoints = [e.strip() for e in (endpoints.split(",") if isinstance(endpoints, str) else endpoints)]
        if not endpoints or not all(":" in e and e.rpartition(":")[2].isdigit() for e in endpoints):
            raise errors.Invalid(f"give the host:port of at least one node, not {endpoints}")
        if not in_order:
            random.SystemRandom().shuffle(endpoints)
        self._router = Router(Nodes(endpoints, Credentials(ca, access_token, access_token_file, only_grpc), timeout))
        self._logs: Handles[Log] = Handles()
        self._terms = Terms()
        self._open_writers: set[Sender] = set()

    def log(self, name: str) -> "Log":
        """The handle on a log, the same one each time. It does not check that the log exists."""
        return self._logs.get(name, lambda: Log(self, name))

    async def create_log(self, name: str, layout: admin_pb2.Layout | None = None, *, confirmed: bool = False) -> "Log":
        """Creates a log, and returns it once it takes appends. Raises `LogExists` if another call made it.

        A layout with one replica raises `Unconfirmed`, unless it is `confirmed`.
        """
        request = admin_pb2.CreateLogRequest(
            log=name, layout=layout, request_id=secrets.randbits(64) | 1, confirmed=confirmed
        )
        await _change(self._router, lambda node: node.admin.CreateLog, request)
        return self.log(name)

    async def delete_log(self, name: str) -> None:
        """Deletes a log and all its entries, if it exists. Calling it is the confirmation."""
        request = admin_pb2.DeleteLogRequest(log=name, request_id=secrets.randbits(64) | 1, confirmed=True)
        with contextlib.suppress(errors.NoSuchLog):
            await _change(self._router, lambda node: node.admin.DeleteLog, request)

    async def list_logs(self) -> list[admin_pb2.LogSummary]:
        """The cluster's logs."""
        return list((await _call(self._router, lambda node: node.admin.ListLogs, admin_pb2.ListLogsRequest())).logs)

    async def status(self) -> admin_pb2.StatusResponse:
        """The cluster's health, as one node sees it."""
        return await _call(self._router, lambda node: node.admin.Status, admin_pb2.StatusRequest())

    async def close(self) -> None:
        """Closes the client's writers and its connections. Calls that are in progress fail."""
        self._router.nodes.closed = True
        for writer in list(self._open_writers):
            await writer.close()
        await self._router.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        await self.close()


class Term(NamedTuple):
    """One caller's time as the leader of a log. Give its fence and generation with each of the leader's batches."""

    fence: int
    generation: int
    start: int
    """The tail when the term began. Earlier leaders wrote only before it, so read up to it before you write."""


class Log:
    """A handle on one log. Positions are dense from 0, and the tail is the first unwritten position."""

    def __init__(self, client: Client, name: str) -> None:
        self._router, self._open_writers, self.name = client._router, client._open_writers, name
        self._handles, self._terms = client._logs, client._terms
        self._closed_writers = ClosedWriters(self._router.nodes)
        # Each log has its own, so that a log that is stuck costs no other its retries.
        self._append_budget, self._read_budget = RetryBudget(), RetryBudget()
        self._shared = self.writer(independent=True)

    def _may_go(self) -> bool:
        return self._shared._sender.may_go

    def writer(
        self,
        name: str | None = None,
        sequence: int = 0,
        *,
        epoch: int | None = None,
        # Off because a failed batch would leave a hole in a write-ahead log. Turn it on when batches do not depend on
        # each other. No gain in speed was measured. See journal/deduplication.md.
        independent: bool = False,
        buffer_bytes: int = BUFFER_BYTES,
    ) -> Writer:
        """A new writer, whose sends wait while it holds `buffer_bytes` unanswered.

        With a name, its sends get the tokens (name, sequence), (name, sequence+1) and so on. A program that restarts
        can then send the same batches again: those that landed get their old positions. A name starts at sequence 0,
        and must have one writer at a time. Without one, the tokens last as long as the writer does.

        No batch lands twice, however late it is sent again. The log may forget a name once its deduplication window has
        passed, and a new writer of that name then fails with `Expired`. A log that can no longer tell new names from
        old ones takes only writers with an `epoch`, which `bounds` gave before the name's first append.

        An `independent` writer is for callers that share it unknowingly: no batch's failure stops another, though it
        fails every flush, and the writer goes on to a later log of the same name.
        """
        check_options(self.name, name, sequence, epoch)
        sender = Sender(
            self._router,
            self._open_writers,
            self._closed_writers,
            self._terms,
            self._append_budget,
            self.name,
            name=name,
            sequence=sequence,
            epoch=epoch,
            independent=independent,
            buffer_bytes=buffer_bytes,
        )
        return Writer(sender)

    async def append(
        self,
        *entries: bytes,
        tags: Sequence[int] = (),
        expect_tail: int | None = None,
        fence: int = 0,
        generation: int | None = None,
    ) -> int:
        """`Writer.append` on an independent writer that all callers share, so concurrent appends travel together."""
        self._handles.keep(self)
        return await self._shared.append(
            *entries, tags=tags, expect_tail=expect_tail, fence=fence, generation=generation
        )

    async def lead(self, announcement: bytes) -> Term:
        """Makes the caller the log's leader, and shuts out every earlier one, with no lease and no clock.

        It appends one entry, the announcement, which may be empty but which readers will see. It raises `Fenced` if
        another candidate has won meanwhile. After any error the announcement may be in the log, and the earlier leader
        may have been shut out. This client's batches of the term raise `Fenced` in any later log of the same name.
        """
        bounds = await self.bounds()
        async with self.writer() as writer:
            writer._sender.identity.log_id = bounds.log_id  # The fence means nothing in a later log of the name.
            fence = max(bounds.fence, self._terms.least_fence(self.name, bounds.log_id, bounds.generation))
            position = await writer.append(announcement, fence=fence, generation=bounds.generation)
            # A fence lets its equals through, so adding one could make two leaders. No two calls get this sum, since a
            # later announcement has a higher position and no lower fence.
            fence += position + 1
            start = await writer.append(fence=fence, generation=bounds.generation)
            self._terms.won(self.name, bounds.log_id, bounds.generation, fence)
            return Term(fence, bounds.generation, start)

    def read(
        self,
        start: int | None = None,
        stop: int | None = None,
        *,
        follow: bool = False,
        since: datetime.datetime | None = None,
        last: int | None = None,
        limit: int | None = None,
        tags: Iterable[int] | None = None,
        after_segment: int = 0,
        stop_if_read_only: bool = False,
    ) -> AsyncGenerator[Entry]:
        """Yields entries in order, each once and without gaps, from `start` or the trim point to before `stop`.

        It ends at the tail, having covered every append that was acknowledged before it began, unless told to `follow`.
        The client's timeout bounds only the time for which the cluster does not answer. To cancel a step, as with a
        timeout around `anext`, loses no entry. After an error, every further step raises it again.

        Instead of at `start`, it may begin at the first entry whose time is `since` or later, or with the `last` so
        many before the tail or `stop`. Either leaves out what has been trimmed. It ends after `limit` entries.

        With `tags` it yields only the entries that have one of those, and `limit` counts only them.

        To go on from an earlier read, give the `segment_id` of the entry before `start` as `after_segment`. The read
        raises `Forked` if the log has been restored without that entry, as does a read that runs through the restore.

        A restored log has no tail while it is read-only, so the read waits. With `stop_if_read_only` it yields the
        entries that can be read instead, and then raises `Refused` with the reason.
        """
        chunks = self.read_chunks(
            start,
            stop,
            follow=follow,
            since=since,
            last=last,
            limit=limit,
            tags=tags,
            after_segment=after_segment,
            stop_if_read_only=stop_if_read_only,
        )
        return Entries(chunks)

    def read_chunks(
        self,
        start: int | None = None,
        stop: int | None = None,
        *,
        follow: bool = False,
        since: datetime.datetime | None = None,
        last: int | None = None,
        limit: int | None = None,
        tags: Iterable[int] | None = None,
        after_segment: int = 0,
        stop_if_read_only: bool = False,
    ) -> AsyncGenerator[Chunk]:
        """`read`, in the chunks that arrive. Their bounds have nothing to do with those of batches.

        With `tags` it also yields empty chunks: one that says where it starts, unless it has `since`, and then one
        whenever it has passed entries of other tags. So `Chunk.next` always says how far the read has got.
        """
        reader = Reader(
            self._router,
            self._read_budget,
            self.name,
            start,
            stop,
            follow=follow,
            since=since,
            last=last,
            limit=limit,
            tags=None if tags is None else checked_tags(tags),
            after_segment=after_segment,
        )
        return Chunks(reader.chunks(stop_if_read_only=stop_if_read_only and not follow))

    async def tail(self) -> int:
        """The first unwritten position. It covers every append that was acknowledged, to anyone, before the call."""
        return (await self.bounds()).tail

    async def bounds(self) -> log_pb2.TailResponse:
        """The tail, with the trim point, the fence and its generation, and an epoch for a named writer."""
        return await _call(self._router, lambda node: node.log.Tail, log_pb2.TailRequest(log=self.name))

    async def trim(self, before: int) -> int:
        """Discards the entries before a position, and returns the trim point, which a cursor may hold lower."""
        request = log_pb2.TrimRequest(log=self.name, before=before)
        return (await _change(self._router, lambda node: node.log.Trim, request)).trim_point

    async def cancel_trim(self) -> int:
        """Withdraws what cursors still hold back of all earlier trims, and returns the trim point."""
        request = log_pb2.TrimRequest(log=self.name, cancel=True)
        return (await _change(self._router, lambda node: node.log.Trim, request)).trim_point

    async def reset_fence(self, generation: int, fence: int = 0) -> int:
        """Ends a generation of the fence, unless that has ended already, and returns the one that the log is in.

        The next generation starts at `fence`, and shuts out every batch of the earlier ones.
        """
        request = log_pb2.ResetFenceRequest(log=self.name, generation=generation, fence=fence)
        return (await _change(self._router, lambda node: node.log.ResetFence, request)).generation

    async def set_cursor(self, name: str, position: int, *, after_segment: int = 0) -> None:
        """Creates or moves a named cursor, which holds trimming back. It checks `after_segment` as `read` does."""
        request = log_pb2.SetCursorRequest(log=self.name, name=name, position=position, after_segment_id=after_segment)
        await _change(self._router, lambda node: node.log.SetCursor, request)

    async def delete_cursor(self, name: str) -> None:
        """Removes a cursor, if it exists."""
        request = log_pb2.DeleteCursorRequest(log=self.name, name=name)
        await _change(self._router, lambda node: node.log.DeleteCursor, request)

    async def swap(self, layout: admin_pb2.Layout, *, confirmed: bool = False) -> admin_pb2.Segment:
        """Opens a segment with this layout, and returns it once it takes appends.

        Going to a protocol that cannot carry the load raises `Unconfirmed`, unless it is `confirmed`.
        """
        request = admin_pb2.SwapRequest(
            log=self.name, layout=layout, request_id=secrets.randbits(64) | 1, confirmed=confirmed
        )
        return (await _change(self._router, lambda node: node.admin.Swap, request)).segment

    async def chain(self) -> admin_pb2.GetChainResponse:
        """The log's chain of segments, as the metadata store has it now."""
        request = admin_pb2.GetChainRequest(log=self.name, page_token="")
        segments: list[admin_pb2.Segment] = []
        while True:
            page = await _call(self._router, lambda node: node.admin.GetChain, request)
            if segments and page.segments[0].number != segments[-1].number + 1:
                segments.clear()  # The log has been trimmed, restored or made anew meanwhile.
            segments.extend(page.segments)
            if not page.HasField("next_page_token"):
                break
            request.page_token = page.next_page_token
        whole = admin_pb2.GetChainResponse()
        whole.CopyFrom(page)
        whole.ClearField("segments")
        whole.segments.extend(segments)
        return whole


async def _call(
    router: Router,
    method: "Callable[[Connection], grpc.aio.UnaryUnaryMultiCallable[Request, Response]]",
    request: Request,
    *,
    changes: bool = False,
) -> Response:
    async with router.nodes.deadline():
        return await call(router, method, request, changes=changes)


async def _change(
    router: Router,
    method: "Callable[[Connection], grpc.aio.UnaryUnaryMultiCallable[Change, Response]]",
    request: Change,
) -> Response:
    """Makes a change, with a revision from before it, so that an attempt which a node gets round to late does nothing.

    A request may be repeated on its way, unknown to the client. So it takes a new revision only when a node has proved
    that the change was not made with the old one. Otherwise another caller may have undone the change since.
    """
    change_id = secrets.randbits(64) | 1

    async def attempt(node: Connection) -> Response:
        metadata = router.nodes.credentials.metadata()
        if not request.HasField("attempt"):
            if isinstance(request, ChangeToLog):
                found = await node.log.Identify(log_pb2.IdentifyRequest(log=request.log), metadata=metadata)
                request.log_id = request.log_id or found.log_id  # No retry may reach a later log of the same name.
                request.attempt.revision = found.revision
            else:
                request.attempt.revision = await _revision(node, metadata)
            request.attempt.id = change_id
        return await method(node)(request, metadata=metadata)

    rounds = 0
    async with router.nodes.deadline():
        while True:
            try:
                return await retrying(router, attempt, STALL, changes=True)
            except errors.Stale as stale:
                if not stale.not_made:
                    raise errors.Unknown(
                        "the outcome is unknown: the same thing has been changed meanwhile, perhaps after this change "
                        "was made; see how it stands, and repeat the call if it is still wanted"
                    ) from None
            except errors.Unauthenticated as refusal:
                # The credentials were good for the revision, and so perhaps for a copy of the change.
                if request.HasField("attempt"):
                    raise unknown_outcome(refusal) from None
                raise
            request.ClearField("attempt")
            rounds += 1
            await asyncio.sleep(backoff(rounds))


async def _revision(node: Connection, metadata: tuple[tuple[str, str], ...]) -> int:
    return (await node.log.GetRevision(log_pb2.GetRevisionRequest(), metadata=metadata)).revision
