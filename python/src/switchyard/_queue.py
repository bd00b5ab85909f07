"""A writer's unanswered batches, and what to send when."""

import asyncio
import collections
import concurrent.futures
import dataclasses
import time
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from switchyard import errors
from switchyard._failures import FAILED_CONDITION, stopped_by, unknown_outcome
from switchyard._replay import Replay
from switchyard._terms import NO_GENERATION
from switchyard.v1 import log_pb2

MAX_BATCH_BYTES = 1 << 20
MAX_BATCH_ENTRIES = 8192
MAX_UNANSWERED = 4096  # how many of a writer's latest answers a log keeps

# A request is full at either of these, and so is a batch that joins sends.
_FULL_BYTES = 256 << 10
_FULL_BATCHES = 512
# A request that is not full waits until fewer than this many are unanswered. What piles up meanwhile shares one
# request, so batching needs no timer.
_FEW_REQUESTS = 4
_MAX_SENT_BYTES = 16 << 20
# A writer sends a crowded node up to _TURN_BYTES at a time. A batch cannot be split later, so one that has waited for
# _SLOW_ANSWER seconds joins the start of its backlog in pieces of that size.
_TURN_BYTES = 8 << 10
_SLOW_ANSWER = 0.2
# What an entry takes in a request, and a send in memory, beside the data.
_ENTRY_OVERHEAD = 4
_SEND_OVERHEAD = 256
TAG_BYTES = 8
_HAS_TAGS = 1 << 30  # Added to entries_each, it makes a node refuse a batch whose tags it would drop.


class Conditions(NamedTuple):
    expect_tail: int | None
    fence: int
    generation: int | None


Send = tuple[list[bytes], Conditions, Sequence[int]]  # with one tag for each entry, or none if all are 0


def memory_of(entries: Sequence[bytes]) -> int:
    """What a send adds to `Queue.memory`."""
    return sum(map(len, entries)) + len(entries) * _ENTRY_OVERHEAD + _SEND_OVERHEAD


Answer = asyncio.Future[int] | concurrent.futures.Future[int]


@dataclasses.dataclass(slots=True)
class Pipeline:
    """The batches of one `Writer`. Its first failure is never cleared."""

    failure: errors.Error | None = None
    uncompared: errors.Error | None = None  # while a batch that was AlreadyLanded may not be the one that landed


@dataclasses.dataclass(slots=True)
class Batch:
    """One token's worth of sends. Once sent it never changes, for a token must always carry the same bytes."""

    conditions: Conditions
    entries: list[bytes] = dataclasses.field(default_factory=list)
    size: int = 0
    each: int = 0  # how many entries each of its sends has, other than those with none
    # Each send's answer, and the offset of its first entry.
    sends: list[tuple[Answer, int]] = dataclasses.field(default_factory=list)
    attempts: int = 0  # those that may have landed
    first_sent: float | None = None
    last_sent: float = 0
    ends_request: bool = False
    tags: list[int] = dataclasses.field(default_factory=list)  # one for each entry, or none if all are 0
    foreign_term: bool = False  # Its fence was won in another log than the one that these attempts go to.

    @property
    def divisible(self) -> bool:
        """Whether it has several sends with entries, and no attempt that may have landed."""
        return self.each < len(self.entries) and self.attempts == 0

    def pieces(self) -> Iterator["Batch"]:
        """A batch for each send. Nothing joins those, since they count as having been sent."""
        ends = [offset for _, offset in self.sends[1:]] + [len(self.entries)]
        for (answer, offset), end in zip(self.sends, ends, strict=True):
            entries, tail = self.entries[offset:end], self.conditions.expect_tail
            conditions = self.conditions._replace(expect_tail=None if tail is None else tail + offset)
            tags = self.tags[offset:end]
            size = memory_of(entries) - _SEND_OVERHEAD + len(tags) * TAG_BYTES
            yield Batch(conditions, entries, size, len(entries), [(answer, 0)], first_sent=self.first_sent, tags=tags)

    def tag_bytes(self, entries: int, tags: Sequence[int]) -> int:
        """What its tags would gain with a send. The first tag gives every entry before it one too."""
        return (len(self.entries) + entries - len(self.tags)) * TAG_BYTES if tags or self.tags else 0

    def finish(self, outcome: int | errors.Error) -> None:
        behind: errors.Error | None = None
        if isinstance(outcome, FAILED_CONDITION) and self.conditions.expect_tail is not None:
            behind = stopped_by(outcome)  # Only the first send has had its condition judged.
        for i, (answer, offset) in enumerate(self.sends):
            if answer.cancelled():
                continue
            if isinstance(outcome, errors.Error):
                answer.set_exception(behind if i > 0 and behind else outcome)
            else:
                answer.set_result(outcome + offset)


class Queue:
    def __init__(self, *, named: bool, independent: bool, sequence: int) -> None:
        self._named, self._join = named, not named  # The second says whether sends may share a batch.
        self.independent = independent
        self.sequence = sequence  # of the oldest batch
        self.pipeline, self._pipeline_start = Pipeline(), sequence
        self.generation: int | None = None  # of the batches that name none; None if any will do
        # An earlier run of a named writer used the tokens below this. No later batch is sent until those are answered,
        # so that none lands behind one that turns out to have other bytes.
        self.replay_end = 0
        self.replay = Replay()
        self.confirmed = sequence  # the number after the last batch that got a position, or else the first
        # How many batches may be unanswered. It is one after a refusal, and each answer adds one.
        self._allowance = MAX_UNANSWERED
        # So many of the oldest batches were queued before the writer last asked whether the log knows it.
        self.covered = 0
        self.crowded = False  # whether the node says that its writers queue for seconds
        # What the current stream has been sent, and what comes after it.
        self.sent: collections.deque[Batch] = collections.deque()
        self.due: collections.deque[Batch] = collections.deque()
        self._bytes = self._sent_bytes = self._requests = 0
        self.pushed = self.popped = 0  # sends, ever

    def __len__(self) -> int:
        return len(self.sent) + len(self.due)

    @property
    def oldest(self) -> Batch:
        return (self.sent or self.due)[0]

    @property
    def unresolved(self) -> bool:
        """Whether any batch may have landed. None can have, unless the oldest has."""
        return bool(self) and self.oldest.attempts > 0

    @property
    def memory(self) -> int:
        return self._bytes + (self.pushed - self.popped) * _SEND_OVERHEAD

    def push(self, entries: Sequence[bytes], conditions: Conditions, tags: Sequence[int], answer: Answer) -> None:
        size = sum(map(len, entries)) + len(entries) * _ENTRY_OVERHEAD
        last = self.due[-1] if self._join and self.due and len(self) > self.covered else None
        if (
            last is None
            or last.first_sent is not None
            or not self._same_fate(last, conditions)
            or last.size + size + last.tag_bytes(len(entries), tags) > self._most(self.crowded or self._slow)
            or len(last.entries) + len(entries) > MAX_BATCH_ENTRIES
            # Readers are told the bounds of each send, which one number can give only if they are of one size.
            or (last.each > 0 and len(entries) not in (0, last.each))
        ):
            self.due.append(last := Batch(conditions))
        if tags or last.tags:
            size += last.tag_bytes(len(entries), tags)
            last.tags += [0] * (len(last.entries) - len(last.tags))
            last.tags += tags or [0] * len(entries)
        last.sends.append((answer, len(last.entries)))
        last.entries += entries
        last.each = max(last.each, len(entries))
        last.size += size
        self._bytes += size
        self.pushed += 1

    @property
    def _slow(self) -> bool:
        sent = self.oldest.first_sent
        return sent is not None and time.monotonic() - sent >= _SLOW_ANSWER

    def _most(self, takes_turns: bool) -> int:
        """The size at which a batch or a request is full. A heavy writer's are always large."""
        return _TURN_BYTES if takes_turns and self._bytes < _FULL_BYTES else _FULL_BYTES

    def _same_fate(self, last: Batch, conditions: Conditions) -> bool:
        """If a pipeline's batch finds the tail that it expects, so does a send that expects the tail that it leaves."""
        tail = last.conditions.expect_tail
        if tail is None:
            return conditions == last.conditions
        return not self.independent and conditions == last.conditions._replace(expect_tail=tail + len(last.entries))

    @property
    def _room(self) -> int:
        """How many more batches may be sent before one is answered."""
        replays = self.replay_end - self.sequence
        return (min(replays, self._allowance) if replays > 0 else self._allowance) - len(self.sent)

    @property
    def ready(self) -> bool:
        """Whether a request should go now."""
        if not self.due or self._room <= 0 or self._sent_bytes >= _MAX_SENT_BYTES or (self.crowded and self.sent):
            return False
        full = len(self.due) >= _FULL_BATCHES or self._bytes - self._sent_bytes >= _FULL_BYTES
        return full or self._requests < _FEW_REQUESTS

    def must_wait(self, may_begin: int) -> bool:
        """Whether the next batch is due its first attempt, which only so many of the oldest may have."""
        return len(self.sent) >= may_begin and self.due[0].attempts == 0

    def take(self, request: log_pb2.AppendStreamRequest, may_begin: int, least_fence: Callable[[int], int]) -> None:
        """Fills the next request."""
        request.settled, request.pipeline_start = self.sequence, self._pipeline_start
        request.independent = self.independent
        size, now = 0, time.monotonic()
        for _ in range(min(len(self.due), _FULL_BATCHES, self._room)):
            if request.batches and size + self.due[0].size > self._most(self.crowded):
                break
            if self.must_wait(may_begin):
                break
            batch = self.due.popleft()
            expect_tail, fence, generation = batch.conditions
            if batch.attempts == 0:
                batch.foreign_term = 0 < fence < least_fence(generation or 0)
            if batch.foreign_term:
                generation = NO_GENERATION
            request.batches.add(
                entries=batch.entries,
                sequence=self.sequence + len(self.sent),
                expect_tail=expect_tail,
                fence=fence,
                generation=self.generation if generation is None else generation,
                entries_each=(batch.each if batch.each < len(batch.entries) else 0) + (_HAS_TAGS if batch.tags else 0),
                tags=batch.tags,
                divisible=batch.divisible,
            )
            if batch.attempts == 0:
                batch.first_sent = now
            batch.attempts += 1
            batch.ends_request, batch.last_sent = False, now
            size += batch.size
            self.sent.append(batch)
        self.sent[-1].ends_request = True
        self._sent_bytes += size
        self._requests += 1

    def pop(self) -> Batch:
        """Removes the oldest batch."""
        if self.sent:
            batch = self.sent.popleft()
            self._sent_bytes -= batch.size
            self._requests -= batch.ends_request
        else:
            batch = self.due.popleft()
        self.sequence += 1
        self.covered = max(self.covered - 1, 0)
        self._bytes -= batch.size
        self._allowance = min(self._allowance + 1, MAX_UNANSWERED)
        self.popped += len(batch.sends)
        return batch

    def refused(self) -> None:
        """Notes that the current stream's attempt at the oldest batch did not land.

        Those behind it still count, since one could land as soon as the oldest has, by way of another node.
        """
        self._allowance = 1
        if self.sent:
            self.sent[0].attempts -= 1

    def divide(self) -> bool:
        """Acts on a refusal for a quota of bytes stored, and returns whether the batches now need new tokens.

        Only one send may cross such a quota, so those of the oldest batch go one by one. The batches that were sent
        behind it get new tokens in any case, which makes them divisible again.
        """
        if self._named or not self.sent or self.unresolved:
            return False
        self.rewind()
        if not self.oldest.divisible:
            return len(self) > 1 and self.due[1].attempts > 0
        self.due.extendleft(reversed(list(self.due.popleft().pieces())))
        return True

    def turned_away(self) -> None:
        """Notes that nothing has landed of what the current stream was sent and has not answered."""
        for batch in self.sent:
            batch.attempts -= 1

    def stop_after(self, cause: errors.Error) -> bool:
        """Stops the pipeline because a batch, which has left the queue, has failed. Returns whether the log has too.

        After a failed condition the log itself stops whatever was sent behind it, and leaves those sequence numbers
        free. After any other failure, what was sent is unresolved.
        """
        certain = isinstance(cause, (*FAILED_CONDITION, errors.Stopped))
        if isinstance(cause, errors.Stopped):  # The failure was in an earlier run of a named writer.
            self.sequence -= 1
        if certain:
            for batch in (*self.sent, *self.due):
                batch.attempts = 0
        self.fail_all(self.behind(cause), cause)
        return certain

    def fail(self, error: errors.Error) -> errors.Error:
        """Records a batch's failure and returns it. A thread that sees the batch fail must find the pipeline failed."""
        if self.pipeline.failure is None:
            self.pipeline.failure = error
        return error

    def resume(self) -> Pipeline:
        """The newest pipeline, which is a new one if the last has failed. So all the earlier ones have failed."""
        self.pipeline.failure = self.pipeline.failure or self.pipeline.uncompared
        if self.pipeline.failure is not None:
            self.pipeline = Pipeline()
        return self.pipeline

    def behind(self, cause: errors.Error) -> errors.Error:
        """The error of a batch that is not sent because an earlier one has failed.

        A log that has forgotten a named writer has also forgotten whether an earlier run landed this batch.
        """
        if self._named and isinstance(cause, errors.Expired):
            return self.uncertain_if_named(cause)
        return stopped_by(cause)

    def uncertain_if_named(self, error: errors.Error) -> errors.Error:
        """Takes back a node's word that an expired attempt did not land, since an earlier run may have made others."""
        return errors.Expired(str(error)) if self._named and isinstance(error, errors.Expired) else error

    def fail_all(self, error: errors.Error, cause: errors.Error | None = None) -> None:
        """Fails every batch, which stops a pipeline. Those that cannot have landed leave their tokens to the next."""
        free = self.sequence
        while self:
            batch, outcome = self.pop(), error
            if batch.attempts > 0:
                free = self.sequence
                outcome = error if isinstance(error, errors.Unknown) else unknown_outcome(cause or error)
            batch.finish(self.fail(outcome))
        self.sequence = self._pipeline_start = free

    def rewind(self) -> None:
        """Makes everything due again, for a new stream."""
        self.due.extendleft(reversed(self.sent))
        self.sent.clear()
        self._sent_bytes = self._requests = 0

    def restart(self) -> None:
        """Gives every batch a new token. None may be unresolved under its old one."""
        self.sequence = self._pipeline_start = 0
        for batch in self.due:
            batch.attempts = 0
