"""A writer's unanswered batches, and what to send when."""

import asyncio
import collections
import dataclasses
from collections.abc import Sequence

from switchyard import errors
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
# What an entry takes in a request, and a send in memory, beside the data.
_ENTRY_OVERHEAD = 4
_SEND_OVERHEAD = 256


@dataclasses.dataclass(slots=True)
class Batch:
    """One token's worth of sends. Once sent it never changes, for a token must always carry the same bytes."""

    expect_tail: int | None
    fence: int
    entries: list[bytes] = dataclasses.field(default_factory=list)
    size: int = 0
    # Each send's answer, and the offset of its first entry.
    sends: list[tuple[asyncio.Future[int], int]] = dataclasses.field(default_factory=list)
    attempts: int = 0
    ends_request: bool = False

    def finish(self, outcome: int | errors.Error) -> None:
        for answer, offset in self.sends:
            if answer.cancelled():
                continue
            if isinstance(outcome, errors.Error):
                answer.set_exception(outcome)
            else:
                answer.set_result(outcome + offset)


class Queue:
    def __init__(self, *, join: bool, sequence: int) -> None:
        self._join = join  # whether sends may share a batch
        self.sequence = sequence  # of the oldest batch
        # What the current stream has been sent, and what comes after it.
        self.sent: collections.deque[Batch] = collections.deque()
        self.due: collections.deque[Batch] = collections.deque()
        self._bytes = self._sent_bytes = self._requests = 0
        self.pushed = self.popped = 0  # sends, ever

    def __bool__(self) -> bool:
        return bool(self.sent or self.due)

    @property
    def oldest(self) -> Batch:
        return (self.sent or self.due)[0]

    @property
    def memory(self) -> int:
        return self._bytes + (self.pushed - self.popped) * _SEND_OVERHEAD

    def push(self, entries: Sequence[bytes], expect_tail: int | None, fence: int, answer: asyncio.Future[int]) -> None:
        size = sum(map(len, entries)) + len(entries) * _ENTRY_OVERHEAD
        last = self.due[-1] if self._join and self.due else None
        if (
            last is None
            or last.attempts > 0
            or (last.expect_tail, expect_tail, last.fence) != (None, None, fence)
            or last.size + size > _FULL_BYTES
            or len(last.entries) + len(entries) > MAX_BATCH_ENTRIES
        ):
            self.due.append(last := Batch(expect_tail, fence))
        last.sends.append((answer, len(last.entries)))
        last.entries += entries
        last.size += size
        self._bytes += size
        self.pushed += 1

    @property
    def ready(self) -> bool:
        """Whether a request should go now."""
        if not self.due or len(self.sent) >= MAX_UNANSWERED or self._sent_bytes >= _MAX_SENT_BYTES:
            return False
        full = len(self.due) >= _FULL_BATCHES or self._bytes - self._sent_bytes >= _FULL_BYTES
        return full or self._requests < _FEW_REQUESTS

    def take(self, request: log_pb2.AppendStreamRequest) -> None:
        """Fills the next request."""
        size = 0
        for _ in range(min(len(self.due), _FULL_BATCHES, MAX_UNANSWERED - len(self.sent))):
            if request.batches and size + self.due[0].size > _FULL_BYTES:
                break
            batch = self.due.popleft()
            sequence = self.sequence + len(self.sent)
            request.batches.add(
                entries=batch.entries, sequence=sequence, expect_tail=batch.expect_tail, fence=batch.fence
            )
            batch.attempts += 1
            batch.ends_request = False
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
        self._bytes -= batch.size
        self.popped += len(batch.sends)
        return batch

    def rewind(self) -> None:
        """Makes everything due again, for a new stream."""
        self.due.extendleft(reversed(self.sent))
        self.sent.clear()
        self._sent_bytes = self._requests = 0

    def restart(self) -> None:
        """Gives every batch a new token. None may be in doubt under its old one."""
        self.sequence = 0
        for batch in self.due:
            batch.attempts = 0
