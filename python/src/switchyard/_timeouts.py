"""All the client's timeouts, which are those of the Go client.

A node owes a sign of life by a known time, and the client hedges when that is late by more than a margin.
"""

import math
import time

FIRST_HEARTBEAT = 0.02  # from a request, or a response that has something in it, to the next response
SLOWEST_HEARTBEAT = 0.25  # each empty response in a row doubles that, up to this
UNHURRIED = 0.08  # when a sign of life is owed on a new connection
MARGIN = 0.04  # the least that the margin can be
SILENCE = 1.0  # ends a call that has had no sign of life, though no other node has answered either
STALL = 2.0  # ends a call that has had only signs of life

TICKS_PER_MARGIN = 4

_FACTOR = 3
_CEILING = 1.28
_HALF_LIFE = 20.0


def next_heartbeat(empty: int) -> float:
    """The longest time to the next response, after so many empty ones in a row."""
    return min(FIRST_HEARTBEAT * (1 << min(empty, 8)), SLOWEST_HEARTBEAT)


class Estimator:
    """The margin is three times the longest that a sign of life has lately been late, as between nodes."""

    def __init__(self) -> None:
        self._longest, self._since = 0.0, -math.inf

    @property
    def margin(self) -> float:
        return max(MARGIN, min(_FACTOR * self._longest, _CEILING))

    def observe(self, late: float) -> None:
        """Counts a lateness for no more than the present margin, since it may have been an outage."""
        now = time.monotonic()
        if now - self._since > _HALF_LIFE:
            self._longest, self._since = self._longest / 2, now
        if late > self._longest:
            self._longest, self._since = min(late, self.margin), now
