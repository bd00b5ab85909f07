"""All the client's timeouts, which are those of the Go client.

None is on the path of a failover, which the cluster announces. They are for the faults that only this client can see.
"""

import asyncio
import random

SILENCE = 1.5  # how long a node may owe a call a response before the client asks its spare; keepalives come each second
GRACE = 0.5  # how long the silent node still has once the spare has answered
SPARE_TIMEOUT = 1.0  # how long the spare has to answer, before the client tries other nodes
MAX_SEARCH_SPREAD = 6.0  # in a large fleet, that search begins at random within three times the spread, up to this
STALL = 4.0  # when a call gives up on a node that is alive, and does nothing for it
LINGER = 0.1  # the least time after a move before the old connection is closed, or a new spare is made
FORGIVE_AFTER = 2.0  # how long a node that has failed is not connected to by choice

# A connection attempt has this long at first. A node that has answered before is probably only busy, and has longer.
CONNECT_TIMEOUT, RECONNECT_TIMEOUT = 0.5, 3.0
MAX_CONNECT_TIMEOUT = 10.0
# Of an attempt that has more than LONG_OUTAGE, the machine has only DIAL_TIMEOUT to accept the connection, which its
# kernel does however busy the node is.
LONG_OUTAGE, DIAL_TIMEOUT = 5.0, 2.0
# If the node has still not answered such an attempt after this long, the next node is tried beside it.
OVERDUE_AFTER = DIAL_TIMEOUT + CONNECT_TIMEOUT
MAX_CONNECT_PAUSE = 1.0  # between attempts, but for the spread that the cluster asks for
MAX_SPARE_PAUSE = 60.0  # between attempts to get a spare
# A handshake costs as much as ten appends, so the first eighth of the spread is left to those that a failover held up.
BACKLOG_SHARE = 8
# After so many failed attempts, it is likelier that the whole cluster is down than that each of those nodes is.
_WIDE_ATTEMPTS = 3


def now() -> float:
    return asyncio.get_running_loop().time()


def stretch(timeout: float, timed_out: int) -> float:
    """Doubles a timeout for each attempt in a row that has timed out, since it may be too short for this call."""
    return timeout * (1 << min(timed_out, 3))


def jitter(seconds: float) -> float:
    return seconds * random.uniform(0.5, 1)


def mostly_late(seconds: float) -> float:
    """Draws a time that is seldom in the first half, so that a cluster which was paused wakes to few connections."""
    return seconds * max(random.random() for _ in range(3))


class Outage:
    """Paces connection attempts while no node answers.

    Each attempt, and the pause before it, is in proportion to how long the outage has lasted, so both grow
    exponentially.
    """

    def __init__(self) -> None:
        self._began: float | None = None
        self._last_attempt: float | None = None
        self._attempts = 0

    @property
    def wide(self) -> bool:
        """Whether every other client of the cluster is probably trying to connect too."""
        return self._attempts > _WIDE_ATTEMPTS

    def begin(self, since: float) -> None:
        """Notes that the client has needed an answer since a time, unless it knows of this outage already.

        An idle client makes no attempt after a failure, and hears no answer that would end its outage. So that is
        forgotten before it counts as long.
        """
        if self._last_attempt is not None:
            over = now() - self._last_attempt > MAX_CONNECT_TIMEOUT
        else:
            over = self._began is None or now() - self._began > LONG_OUTAGE
        if over:
            self._began, self._last_attempt, self._attempts = since, None, 0

    def end(self) -> None:
        self._began, self._last_attempt, self._attempts = None, None, 0

    def attempt(self, least_timeout: float, spread: float) -> tuple[float, float]:
        """Returns the pause before the next attempt, and that attempt's timeout.

        When a large fleet connects all at once, its attempts keep the nodes from starting, and then queue for their
        handshakes. An attempt that is given up has wasted its part of one. So they are fewer, and wait longer.
        """
        self.begin(now())
        assert self._began is not None
        lasted, pause = now() - self._began, 0.0
        self._attempts += 1
        if self._last_attempt is not None:
            gap = jitter(min(0.001 + lasted / 2, MAX_CONNECT_PAUSE + spread))
            if self.wide:
                gap = max(gap, random.uniform(0, min(spread / 4, 2 * MAX_CONNECT_PAUSE)))
                least_timeout = max(least_timeout, min(spread, LONG_OUTAGE))
            pause = max(self._last_attempt + gap - now(), 0)
        self._last_attempt = now() + pause
        return pause, min(max(lasted, least_timeout), MAX_CONNECT_TIMEOUT)


class Patience:
    """How long a stream waits for a response.

    Only a whole message counts as hearing from a node, and on a slow link a large one takes longer than SILENCE, at
    every node alike. So the wait doubles whenever one may have been cut off on its way, and halves whenever one comes
    in half of the time.
    """

    def __init__(self) -> None:
        self.timeout = SILENCE

    def ran_out(self) -> None:
        self.timeout = min(2 * self.timeout, 64 * SILENCE)  # enough for the largest entry at 100 kbit/s

    def answered(self, after: float) -> None:
        if after < self.timeout / 2:
            self.timeout = max(self.timeout / 2, SILENCE)
