"""Who a log knows a writer as, and which log that is."""

import contextlib
import secrets
import time

from switchyard import errors
from switchyard._call import call
from switchyard._failures import from_message
from switchyard._queue import Queue
from switchyard._router import Router
from switchyard._terms import NO_GENERATION, Terms
from switchyard.v1 import log_pb2

LAST_SEQUENCE = (1 << 64) - 1
# An accepted loss makes a log forget its writers. It takes an outage of so many seconds.
_LEAST_LOSS_OUTAGE = 2.0
# This begins the name of a writer that always gives an epoch, and of which a log therefore keeps no fingerprint.
_RANDOM_WRITER = "random/"


class Identity:
    def __init__(
        self, router: Router, queue: Queue, terms: Terms, log: str, name: str | None, epoch: int | None
    ) -> None:
        self._router, self._queue, self._terms, self.log = router, queue, terms, log
        self._name, self._epoch = name, epoch  # if the caller chose them
        self.named = name is not None
        self.writer: log_pb2.Writer | None = None  # None while it needs an epoch
        self.log_id = 0
        self.binds = False  # whether the nodes can bind a stream
        self.takes_tags = False  # whether they keep tags
        # The log remembers the writer for at least the window after its last use, which is by time.monotonic.
        self._window = self._last_use = 0.0
        self._wall_clock_offset = 0.0
        self._renewed_at = 0  # the first sequence number of the epoch
        self.checked = 0.0  # when the writer last sent something whose answer showed that the log knew it

    def least_fence(self, generation: int) -> int:
        return self._terms.least_fence(self.log, self.log_id, generation)

    def used(self, when: float) -> None:
        self._last_use, self._wall_clock_offset = max(self._last_use, when), time.time() - time.monotonic()

    @property
    def stale(self) -> bool:
        """Whether the writer should take a new epoch before it sends more.

        Suppose that the log has forgotten an idle writer, and its next append is sent twice because of a failover. The
        second attempt is EXPIRED, and nobody can tell whether the first one landed. So the writer renews its epoch
        first, while nothing is unresolved. A wrong clock here can cause that error again, but never a wrong answer.
        """
        return not self._queue.unresolved and self.aged

    @property
    def aged(self) -> bool:
        """Whether half of the window has passed since the writer's last use."""
        return self._window != 0 and self._epoch is None and self.idle > self._window / 2

    @property
    def outlived_window(self) -> bool:
        """Whether the log need no longer keep the writer's name."""
        return self.writer is None or self.idle > self._window

    @property
    def idle(self) -> float:
        """The seconds since the writer's last use."""
        # The monotonic clock stands still while a machine is suspended, and the wall clock does not.
        return max(time.monotonic(), time.time() - self._wall_clock_offset) - self._last_use

    @property
    def was_away(self) -> bool:
        """Whether a loss may have been accepted since the log last knew the writer, which should then ask first.

        If a new batch had to be sent twice, it would be EXPIRED like one that may have landed before the loss.
        """
        return not self.named and time.monotonic() - max(self._last_use, self.checked) > _LEAST_LOSS_OUTAGE

    def needs_new_name(self, error: errors.Error | None) -> bool:
        """Whether the only attempt at the oldest batch has failed for the name's sake alone.

        Besides expiry, a restore may have set a name's count back while its writer was idle.
        """
        expired = isinstance(error, errors.Expired) and error.attempt_did_not_land
        set_back = isinstance(error, errors.OutOfSequence) and 0 < self._renewed_at == self._queue.sequence
        return (expired or set_back) and self._queue.oldest.attempts == 1 and not self.named

    async def ensure(self) -> None:
        """Gives the writer an identity if it has none, or if the log may have forgotten it.

        gRPC may lose the reason why a stream was turned away, which leaves its batches unresolved. So while none is, a
        tail check tries the node's access check first.
        """
        queue = self._queue
        if self.writer is not None and queue.unresolved:
            if not self.binds:  # The cluster may have been upgraded. If this check fails, so will the stream.
                with contextlib.suppress(errors.Error):
                    self.binds = (await self._bounds()).binds_streams
            return
        began, queued = time.monotonic(), len(queue.due)
        bounds = await self._bounds()
        if not queue:  # The writer has been closed.
            return
        # A pipeline never goes on in a copy of its log, where a deposed leader's fence would count anew.
        if self.log_id not in (0, bounds.log_id) and bounds.HasField("copy") and not queue.independent:
            message = f"log {self.log!r} is a copy, perhaps of the log in which this writer began; use a new writer"
            raise from_message(log_pb2.Error(code=log_pb2.Error.EXPIRED, message=message, value=1))
        if self.log_id not in (0, bounds.log_id) and not queue.independent:
            raise errors.NoSuchLog(f"log {self.log!r} has been deleted, and another has its name")
        self.binds = bounds.binds_streams
        former = self.writer if self.log_id == bounds.log_id else None
        if former is not None and not self.stale:
            return
        # An earlier run of the program may have used the next token. An epoch would then be the writer's false word
        # that the token is new, and a log that has forgotten the name would take it again.
        may_replay = self.named and (self.log_id != bounds.log_id or queue.sequence < queue.replay_end)
        writer = log_pb2.Writer(
            name=self._name or _RANDOM_WRITER + secrets.token_urlsafe(16),
            epoch=bounds.epoch if self._epoch is None and not may_replay else self._epoch,
            log_id=bounds.log_id,
            replays=self.named,
        )
        if self.named:
            queue.replay_end = await self._next_sequence(writer)
            await self._use_up_expired(writer, queue.replay_end)
            # An earlier run may have sent the next token late. Only a log that still knows how far the name went can
            # say that it has not landed.
            if self._epoch is None and not 0 < queue.replay_end <= queue.sequence:
                writer.ClearField("epoch")
        elif former is None:
            queue.restart()
        else:  # A writer that only needs a new epoch keeps its name, and so its one place in the log's table.
            writer.name = former.name
        if not self.named:
            queue.covered = queued
        if queue.generation is None and not queue.independent:
            queue.generation = bounds.generation
        self.takes_tags = bounds.takes_tags
        self.writer, self.log_id, self._renewed_at = writer, bounds.log_id, queue.sequence
        self._window, self._last_use = bounds.dedup_window_ms / 1000, 0
        self.used(began)

    async def _bounds(self) -> log_pb2.TailResponse:
        return await call(self._router, lambda node: node.log.Tail, log_pb2.TailRequest(log=self.log))

    async def _next_sequence(self, writer: log_pb2.Writer) -> int:
        """Asks the log how many tokens a named writer has used, by sending one that is out of sequence."""
        batch = log_pb2.Batch(sequence=LAST_SEQUENCE)
        request = log_pb2.AppendRequest(log=self.log, writer=writer, batch=batch, next_as_position=True)
        return (await call(self._router, lambda node: node.log.Append, request)).position

    async def _use_up_expired(self, writer: log_pb2.Writer, used: int) -> None:
        """Uses the tokens of batches that have expired without landing, since the log takes only the next number.

        To give them to later batches would upset a program that counts its own. Each is used by a batch that fails its
        condition, which stops any late attempt of the old pipeline from landing behind the hole.
        """
        if used == 0 or used < self._queue.confirmed:  # The gap is not of this writer's making.
            return
        for sequence in range(used, self._queue.sequence):
            if not self._queue:  # The writer has been closed.
                return
            batch = log_pb2.Batch(sequence=sequence, generation=NO_GENERATION)
            request = log_pb2.AppendRequest(log=self.log, writer=writer, batch=batch, settled=sequence)
            with contextlib.suppress(errors.Fenced, errors.TokenReused):
                await call(self._router, lambda node: node.log.Append, request)
