"""When a client that has no spare makes one, by the rules of the Go client.

When a node is lost, thousands of clients need a new spare, and each waits for its turn, which may be seconds away.
Suppose that a second node freezes meanwhile. Nobody can tell its clients that have no spare, and a new spare's first
response would. So a client whose answer is overdue takes its turn early. That makes no connection which was not due.

A slow cluster must not bring all the turns forward, or their handshakes would make it slower still. So halfway
through the wait a writer probes its node, which responds at once however long the backlog is. And a response is
overdue only if it takes far longer than the last did. And the further off a turn is, the longer it must be overdue.
"""

import dataclasses

from switchyard._timeouts import now

OVERDUE_ANSWER = 0.04  # the shortest wait that brings a turn forward
HURRY_FACTOR = 32  # Beyond that, a wait counts so many times towards the turn.
# An answer may take _SLOW_FACTOR times as long as the last. That allowance halves for each _SLOW_HALF_LIFE between.
_SLOW_FACTOR, _SLOW_HALF_LIFE = 3, 2.0


@dataclasses.dataclass
class Turn:
    opens: float  # A wait that began before this is the failover's own doing, and does not count.
    due: float
    _last_answer: float = 0
    _last_wait: float = 0
    _probed: bool = False  # If that wait had a probe, the next response may be right behind, and say nothing.

    def early(self, owed: float) -> float | None:
        """When to take the turn if an answer that has been owed since a time has still not come."""
        if owed < self.opens:
            return None
        allowance = _SLOW_FACTOR * self._last_wait * 0.5 ** max((owed - self._last_answer) // _SLOW_HALF_LIFE, 0)
        return owed + max(OVERDUE_ANSWER, allowance) + (self.due - owed) / HURRY_FACTOR

    def answered(self, owed: float, probed: bool) -> None:
        """Notes an answer that had been owed since a time."""
        least = self._last_wait if self._probed and owed - self._last_answer < OVERDUE_ANSWER else 0
        self._last_answer, self._last_wait, self._probed = now(), max(now() - owed, least), probed
