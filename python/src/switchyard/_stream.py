"""One attempt to get a writer's queue answered, by one node."""

import asyncio
import time
from collections.abc import AsyncIterator, Sequence
from typing import Any

from switchyard import errors
from switchyard._closed import ClosedWriters
from switchyard._connection import Connection, result, running
from switchyard._failures import FAILED_CONDITION, RETRYABLE, from_message, timed_out, too_old_for_tags, unknown_outcome
from switchyard._identity import LAST_SEQUENCE, Identity
from switchyard._nodes import Nodes
from switchyard._queue import Queue
from switchyard._retry import Retrier
from switchyard._timeouts import now
from switchyard.v1 import log_pb2

_SMALL_BYTES = 4 << 10  # which cross any link in time
_ANSWER_AGE = 1.0  # A node that answers a question by itself speaks of so many seconds before.
_MAX_ASK_IDLE = 60.0  # It may do so only for a writer that has been idle for less.
_MAX_IDLE = 10.0  # A stream is closed after so many seconds, so that a client may write to any number of logs in turn.


class Spent(Exception):
    """The writer needs a new identity, and nothing is unresolved under the old one."""


class Restart(Exception):
    """The writer needs a new stream, through no fault of the node."""


class Changes:
    """Lets tasks wait for the queue to change."""

    def __init__(self) -> None:
        self._next: asyncio.Future[None] | None = None

    def next(self) -> asyncio.Future[None]:
        """A future that all waiters share, so wait for it with asyncio.wait, which does not cancel it."""
        if self._next is None:
            self._next = asyncio.get_running_loop().create_future()
        return self._next

    def announce(self) -> None:
        if self._next is not None:
            self._next.set_result(None)
            self._next = None


class Stream:
    def __init__(self, nodes: Nodes, queue: Queue, changes: Changes, identity: Identity, closed: ClosedWriters) -> None:
        self._nodes, self._queue, self._changes, self._identity = nodes, queue, changes, identity
        self._greeting = log_pb2.AppendStreamRequest(log=identity.log, writer=identity.writer, bind=identity.binds)
        self._closed_writers = closed
        self._over = False
        self._running_on = False  # its writer is closed, and it waits only for the node's next answer
        self._spent = False  # the log takes nothing more from this identity
        self._stale = False  # the stream is ending so that the writer can renew its epoch
        self._heard = False
        self._probing = False  # a request without batches is due, which a live node responds to at once
        self._asked: float | None = None  # when it asked whether the log knows the writer, until that is answered

    def run_on(self) -> bool:
        """Notes that the writer is being closed, and returns whether the node owes it an answer."""
        self._running_on = True
        return bool(self._queue.sent) or self._asked is not None

    async def run(self, connection: Connection, retry: Retrier) -> None:
        """Raises why the stream ended, with the queue rewound."""
        nodes, queue = self._nodes, self._queue
        call = connection.log.AppendStream(self._requests(), metadata=nodes.credentials.metadata())
        responses = aiter(call)
        try:
            while True:
                with running(anext(responses, None)) as reading:
                    while not (queue or self._running_on or reading.done() or connection.left.done()):
                        either: list[asyncio.Future[Any]] = [reading, self._changes.next(), connection.left]
                        done, _ = await asyncio.wait(either, timeout=_MAX_IDLE, return_when=asyncio.FIRST_COMPLETED)
                        if not (done or queue):
                            raise Restart
                    began = now()
                    await connection.await_answer(reading, retry.patience.timeout, self._probe)
                if (response := result(reading)) is None:
                    raise Restart if self._stale else errors.Unknown("the node ended the stream")
                if response.stream_id:
                    self._greeting = log_pb2.AppendStreamRequest(stream_id=response.stream_id)
                    self._changes.announce()
                    continue
                self._heard, queue.crowded = True, response.crowded
                connection.hear(response.routing if response.HasField("routing") else None)
                if response.outcomes:
                    if self._running_on:
                        raise Restart
                    if queue.popped == 0:
                        self._closed_writers.in_a_row = 0
                    retry.patience.answered(now() - began)
                    self._match(response.outcomes)
                    retry.succeeded()
        except errors.Refused as error:
            if error.no_room_for_oldest:
                queue.refused()
            if error.at_stored_quota and queue.divide():
                raise Spent from error
            raise
        except errors.Unknown as error:
            if timed_out(error) and sum(batch.size for batch in queue.sent) > _SMALL_BYTES:
                retry.patience.ran_out()
            raise
        except errors.Error as error:
            # A cluster without tags has answered all that it took. An older node says only that a number is wrong.
            if isinstance(error, errors.Invalid) and not self._identity.takes_tags and any(b.tags for b in queue.sent):
                queue.turned_away()
                raise too_old_for_tags() from error
            # A log may be deleted just after it took a batch. Any other error that comes first is a refusal.
            if error.none_reached_log if isinstance(error, errors.NoSuchLog) else not self._heard:
                queue.turned_away()
            raise
        finally:
            self._over = True
            call.cancel()
            queue.rewind()
            if self._asked is not None:
                queue.covered = 0
            self._changes.announce()

    def _probe(self) -> None:
        self._probing = True
        self._changes.announce()

    async def _requests(self) -> AsyncIterator[log_pb2.AppendStreamRequest]:
        # New batches wait for the stream's ID, and name it. A proxy that repeats the stream then lands none by the
        # copy, so a batch that counts as having had one attempt has had no other. Those that may have landed already
        # never count so again, and so they go with the greeting.
        if self._greeting.bind:
            if self._queue.unresolved and self._queue.ready:
                self._queue.take(self._greeting, 0, self._identity.least_fence)
            yield self._greeting
        while self._greeting.bind and not self._over:
            await asyncio.wait([self._changes.next()])
        queue, request = self._queue, self._greeting
        while not self._over:
            probing, self._probing = self._probing, False
            if probing and request is not self._greeting and (queue.sent or self._asked is not None):
                yield log_pb2.AppendStreamRequest()
                continue
            may_begin = self._may_begin()
            if not queue.ready or self._asked is not None or (queue.must_wait(may_begin) and queue.unresolved):
                await asyncio.wait([self._changes.next()])
                continue
            # The first request goes in any case, or a round trip of half the window would stop the writer for good.
            if request is not self._greeting and not queue.sent and self._identity.stale:
                self._stale = True
                return
            if queue.must_wait(may_begin):  # A batch that is out of sequence asks whether the log knows the writer.
                self._asked, queue.covered = time.monotonic(), len(queue)
                request.independent, request.only_asks = True, self._identity.idle < _MAX_ASK_IDLE
                request.batches.add(sequence=LAST_SEQUENCE)
            else:
                queue.take(request, may_begin, self._identity.least_fence)
            yield request
            request = log_pb2.AppendStreamRequest()

    def _may_begin(self) -> int:
        """How many of the oldest batches may have a first attempt. The others would expire with the unresolved."""
        if self._spent or (self._queue.unresolved and self._identity.aged):
            return 0
        return self._queue.covered if self._identity.was_away else len(self._queue)

    def _match(self, outcomes: Sequence[log_pb2.Outcome]) -> None:
        """Hands out answers, as far as they are final."""
        queue, identity = self._queue, self._identity
        if len(outcomes) > len(queue.sent) + (self._asked is not None):
            raise errors.Unknown("the node answered batches that it was not sent")
        self._changes.announce()
        for outcome in outcomes:
            error = from_message(outcome.error) if outcome.HasField("error") else None
            if isinstance(error, RETRYABLE):
                raise error
            if self._asked is not None:
                if isinstance(error, errors.Expired):
                    raise Spent
                identity.checked, self._asked = self._asked - (_ANSWER_AGE if error is None else 0), None
                return
            if identity.needs_new_name(error):
                raise Spent  # This batch never landed, so none behind it did: all can take new tokens.
            batch = queue.pop()
            if isinstance(error, errors.Expired) and batch.attempts > 1:
                error.value, error.attempt_did_not_land = 0, False  # It speaks only for the last attempt.
            if isinstance(error, errors.OutOfSequence) and batch.attempts > 1:
                error = unknown_outcome(error)  # An earlier attempt lands if the numbers before it are used first.
            identity.used(batch.first_sent or 0)
            if error is None:  # A log that has forgotten a writer gives it no position.
                identity.checked, queue.confirmed = batch.last_sent, queue.sequence
            elif isinstance(error, errors.AlreadyLanded):
                queue.pipeline.uncompared = queue.replay.add(error, outcome.error.forgotten)
            else:
                error = queue.fail(queue.uncertain_if_named(error))
            batch.finish(outcome.position if error is None else error)
            if error is None or isinstance(error, errors.AlreadyLanded):
                continue
            if not queue.independent:
                answers_due = bool(queue.sent)
                if not queue.stop_after(error):
                    raise Spent
                if answers_due:
                    raise Restart  # At once, so that no batch of the next pipeline goes on this stream.
            elif isinstance(error, errors.Expired) or not (identity.named or isinstance(error, FAILED_CONDITION)):
                self._spent = True
        if self._spent and not queue.unresolved:
            raise Spent
