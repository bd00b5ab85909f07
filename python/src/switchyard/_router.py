"""Decides which node a client's calls go to, by the same states as the Go client's router.

Suppose that a node with 12,000 clients says nothing for 100 ms. It may be dead, or the whole cluster may be busy, and
then 12,000 reconnections would turn a pause into a collapse. A timeout cannot tell which it is, but the other nodes
can. So a client keeps an idle spare connection to a second node, which says when the first is lost. Until then, waiting
is free: it causes no connection, and no packet but a keepalive each second.

There is one way to move, which is that the spare becomes the active connection. A new spare is made later, at a random
time: see `Turn`.

    IDLE ──> CONNECTING ──> SETTLED ──> ASKING ──> LEAVING ──> SETTLED, at the spare
                                          │           ^
                                          └─> SEARCHING

A settled router moves at once if the spare says so, or a call fails. The states to the right of it are for a node that
is only suspected, because it is silent towards this client or says that it is cut off.
"""

import asyncio
import dataclasses
import enum
import functools
import random
from collections.abc import Sequence

from switchyard import errors
from switchyard._connection import Connection
from switchyard._failures import RETRYABLE, SILENT
from switchyard._nodes import Nodes
from switchyard._timeouts import (
    BACKLOG_SHARE,
    CONNECT_TIMEOUT,
    FORGIVE_AFTER,
    GRACE,
    LINGER,
    LONG_OUTAGE,
    MAX_CONNECT_TIMEOUT,
    MAX_SEARCH_SPREAD,
    MAX_SPARE_PAUSE,
    RECONNECT_TIMEOUT,
    SILENCE,
    SPARE_TIMEOUT,
    STALL,
    Outage,
    jitter,
    mostly_late,
    now,
)
from switchyard._turn import Turn
from switchyard.v1 import log_pb2

_LOST = "the other nodes have lost the node, or it is stopping"
CUT_OFF = "the node is starting, or is cut off from the others"


class State(enum.Enum):
    IDLE = "No call has needed a connection."
    CONNECTING = "Calls wait while the nodes are tried in turn."
    SETTLED = "Calls go to the active connection."
    ASKING = "The spare has been asked whether it does better."
    SEARCHING = "It has not said so, and the nodes are tried in turn for another."
    LEAVING = "It has, and the active node has a last moment to respond."


@dataclasses.dataclass
class _Suspicion:
    """A reason to leave the active node if another does better. It lapses unless the calls go on reporting it."""

    why: str = ""
    among: Sequence[str] = ()  # the endpoints that might, if the node has named any
    first: float = 0
    last: float = 0


class Router:
    def __init__(self, nodes: Nodes) -> None:
        self.nodes = nodes
        self._state = State.IDLE
        self.not_searching = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None  # It runs in SETTLED, ASKING and LEAVING.
        self.active: Connection | None = None  # None in IDLE and CONNECTING
        self._spare: Connection | None = None
        self._candidate: Connection | None = None  # It is being connected to.
        # An earlier candidate whose attempt goes on beside the later ones, in CONNECTING and SEARCHING.
        self._overdue: Connection | None = None
        self._lingering: dict[Connection, asyncio.TimerHandle] = {}  # left, and not yet closed
        self._outage = Outage()
        self._spare_pause = 0.0  # It doubles while no spare is to be had.
        self._no_spare_until = 0.0  # It leaves the nodes' handshakes to the clients that have no connection at all.
        self._second_try = False  # whether the candidate is the second of one turn
        self._suspicion = _Suspicion()
        self._waiters: set[asyncio.Future[None]] = set()

    async def acquire(self) -> Connection:
        """Returns the active connection, and waits if there is none. An attempt outlives a caller that gives up."""
        while not self.nodes.closed:
            if self.active is not None:
                return self.active
            if self._state is State.IDLE:
                self._connect()
            self._waiters.add(connected := asyncio.get_running_loop().create_future())
            try:
                await connected
            finally:
                self._waiters.discard(connected)
        raise errors.Closed("the client is closed")

    def heard(self, connection: Connection, routing: log_pb2.Routing | None) -> None:
        """Notes a response to a call."""
        if connection is not self.active:
            return
        if routing is not None and routing.leave:
            self._suspect(CUT_OFF, routing.endpoints)
            return
        if routing is not None:
            self.nodes.note_up(routing.endpoints)
        if self._state is not State.SETTLED and self._suspicion.why == SILENT:
            self._settle()
        if self._state is State.SETTLED:
            self._outage.end()
        if routing is None:
            return
        if self._spare is not None and self._spare.endpoint in self.nodes.gone:
            self._lose_spare(_LOST)
        elif self._spare is None and self._state is State.SETTLED and self._spare_pause > FORGIVE_AFTER:
            self._spare_pause = 0  # A node may have come back.
            self._settle()

    def silent(self, connection: Connection) -> None:
        """Notes that a call has found its node silent."""
        if connection is self.active:
            self._suspect(SILENT, ())

    def hurry(self, connection: Connection) -> None:
        """Takes a connection's turn now."""
        if connection is self.active and connection.turn and self._state is State.SETTLED and self._spare is None:
            self._take_turn()

    def failed(self, connection: Connection, why: errors.Error) -> bool:
        """Notes that a call has failed, and returns whether its connection was still the active one.

        That begins no outage: an idle writer's stream fails too, and no answer would end it.
        """
        if connection is not self.active:
            return False
        self._move(str(why))
        return True

    async def close(self) -> None:
        self.nodes.closed = True
        for connection in (self.active, self._spare, self._candidate):
            if connection is not None:
                connection.close()
        self.active = self._spare = self._candidate = None
        for connection in list(self._lingering):
            self._hang_up(connection)
        self._enter(State.IDLE)
        self._wake()
        if self.nodes.tasks:
            await asyncio.wait(self.nodes.tasks)

    def _enter(self, state: State, timeout: float | None = None) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._state = state
        if state not in (State.CONNECTING, State.SEARCHING):
            self._drop_overdue()
        if state == State.SEARCHING:
            self.not_searching.clear()
        else:
            self.not_searching.set()
        self._timer = None if timeout is None else asyncio.get_running_loop().call_later(timeout, self._time_out)

    def _time_out(self) -> None:
        assert self.active is not None
        if self._state is State.LEAVING:
            self._move(self._suspicion.why)
        elif self._state is State.ASKING:
            assert self._spare is not None
            self.nodes.blame(self._spare.endpoint, SILENT)
            self._search()
        else:
            self._take_turn()

    def _take_turn(self, second_try: bool = False) -> None:
        """Makes an attempt at a spare for a settled router."""
        assert self.active is not None
        self.active.turn, self._second_try = None, second_try
        if endpoint := self.nodes.spare_for(self.active.endpoint, self.active.same_zone):
            self._enter(State.SETTLED)
            self._try(endpoint)
        else:
            self._settle()

    def _suspect(self, why: str, among: Sequence[str]) -> None:
        self._suspicion.last = now()
        if self._state is State.SEARCHING and why == SILENT:
            # The nodes that it had named may be out of this client's reach, and only the search can come back to it.
            self._suspicion.why, self._suspicion.among = why, ()
        if self._state is not State.SETTLED:
            return
        self._suspicion = _Suspicion(why, among, now(), now())
        self._outage.begin(now() - SILENCE)
        if self._spare is None:
            self._search()
        else:
            self._spare.ask()
            self._enter(State.ASKING, SPARE_TIMEOUT + mostly_late(min(3 * self.nodes.spread, MAX_SEARCH_SPREAD)))

    def _connect(self) -> None:
        """Tries the next node for an active connection."""
        self._enter(State.CONNECTING)
        self._try(self.nodes.next())

    def _search(self) -> None:
        """Tries the next node for a spare that does better than the active node."""
        assert self.active is not None
        if now() - self._suspicion.last > 2 * SILENCE:
            self._settle()
            return
        if self._state is not State.SEARCHING:
            self.nodes.blame(self.active.endpoint, self._suspicion.why)
        self._enter(State.SEARCHING)
        self._try(self.nodes.next(self._suspicion.among))

    def _settle(self) -> None:
        """Has calls go to the active connection, and sees to the spare later."""
        assert self.active is not None
        self._drop_candidate()
        # A search, or a load balancer, may have come round to the same node. That could never say that it is lost.
        if self._spare is not None and self._spare.name == self.active.name:
            self._drop_spare()
        if self._spare is not None:
            self._enter(State.SETTLED)
            return
        self._spare_pause = min(max(2 * self._spare_pause, LINGER), MAX_SPARE_PAUSE)
        pause = max(jitter(self._spare_pause), self._no_spare_until - asyncio.get_running_loop().time())
        self.active.turn = Turn(
            opens=now() + pause + self.nodes.spread / BACKLOG_SHARE, due=now() + pause + self.nodes.random_spread()
        )
        self._enter(State.SETTLED, self.active.turn.due - now())

    def _move(self, why: str) -> None:
        """Leaves the active node for the spare's.

        Thousands of clients leave a node at once, and most have nothing in flight. So that they do not delay those that
        have, their connections are closed later, at a random time.
        """
        assert self.active is not None
        old, delay = self.active, LINGER + self.nodes.random_spread()
        self.nodes.blame(old.endpoint, why)
        old.leave(why)
        self._lingering[old] = asyncio.get_running_loop().call_later(delay, self._hang_up, old)
        self.active, self._spare, self._spare_pause = self._spare, None, 0
        if self.active is None:
            self._drop_candidate()
            self._enter(State.IDLE)
        else:
            self._settle()

    def _hang_up(self, connection: Connection) -> None:
        self._lingering.pop(connection).cancel()
        connection.close()

    def _try(self, endpoint: str) -> None:
        """Makes one attempt at a node. While the router is settled nobody waits for it, so it is part of no outage."""
        if self._state is State.SETTLED:
            # A large fleet's handshakes queue, and to give one up would only add another.
            patience = CONNECT_TIMEOUT + self._spare_pause + min(self.nodes.spread, RECONNECT_TIMEOUT)
            pause, limit = 0.0, min(patience, MAX_CONNECT_TIMEOUT)
        else:
            pause, limit = self._outage.attempt(CONNECT_TIMEOUT, self.nodes.spread)
        self._drop_candidate()
        self._candidate = connection = Connection(self, endpoint, self.active.name if self.active else "")
        connection.expect_attempt(limit)
        connection.watching = self.nodes.spawn(self._watch(connection, pause, limit))

    async def _watch(self, connection: Connection, pause: float, limit: float) -> None:
        """Reports each event of a connection's watch. Closing the connection cancels it."""
        may_pass = self._state is not State.SETTLED and limit > LONG_OUTAGE and len(self.nodes.endpoints) > 1
        try:
            overdue = functools.partial(self._pass_over, connection) if may_pass else None
            response = await self.nodes.attempt(pause, limit, connection.greet, overdue)
            if response is not None:
                self.nodes.introduce(connection.endpoint, response.node, response.endpoint)
            self._attempted(connection, response)
            while response is not None and not connection.left.done():
                response = await connection.listen()
                if response is not None and connection is self._spare:
                    self._told(connection, response)
        except TimeoutError:
            self._watch_failed(connection, errors.Unknown(connection.session.lookup_failure() or SILENT))
        except errors.Error as error:
            self._watch_failed(connection, error)

    def _pass_over(self, connection: Connection) -> bool:
        """Goes on to the next node, and returns whether the silent candidate's attempt goes on too.

        After a long outage an attempt has up to ten seconds, because a node may be that busy when thousands of clients
        come back. But a frozen node looks the same. So one attempt keeps its time, and shorter ones are made beside it.
        """
        if connection is not self._candidate:
            return False
        if self._overdue is not None:
            self._attempt_failed(SILENT)
            return False
        self._overdue, self._candidate = connection, None
        self.nodes.blame(connection.endpoint, SILENT)
        if self._state is State.SEARCHING:
            self._search()
        else:
            self._connect()
        return True

    def _attempted(self, connection: Connection, first: log_pb2.WatchNodeResponse | None) -> None:
        if connection is self._overdue:
            self._drop_candidate()
            self._candidate, self._overdue = connection, None
        if connection is not self._candidate:
            return
        if self._state is State.CONNECTING:  # Any node will do, since a call may be what mends the cluster.
            self.active, self._candidate, self._spare_pause = connection, None, 0
            if first is not None:
                self._no_spare_until = now() + self._spare_delay(first)
                self._learn(first)
            self._wake()
            self._settle()
        elif first is None or not self._does_better(connection, first):
            self._attempt_failed(CUT_OFF)
        else:
            self._drop_spare()
            self._spare, self._candidate = connection, None
            self._told(connection, first)

    def _spare_delay(self, first: log_pb2.WatchNodeResponse) -> float:
        """How long a router that has just connected leaves the handshakes to clients that have no connection.

        The spread allows for the spares of two nodes' clients. After an outage of every node, all clients need one.
        """
        delay, spread = jitter(min(2 * first.handshake_backlog_ms / 1000, MAX_SPARE_PAUSE)), self.nodes.spread
        if self._outage.wide:
            return max(delay, min(spread * (2 + random.uniform(0, len(self.nodes.endpoints) / 2)), MAX_SPARE_PAUSE))
        return delay

    def _does_better(self, connection: Connection, response: log_pb2.WatchNodeResponse) -> bool:
        """A spare has to be serving. But if no node is, one that answers is still better than one that is silent,
        and one that the active node has named may reach this log though it lacks another."""
        if response.serving or self._state is State.SETTLED:
            return response.serving
        if self._suspicion.why == SILENT:
            return self._state is State.SEARCHING
        return response.in_touch and self.nodes.known(connection.endpoint) in self._suspicion.among

    def _attempt_failed(self, why: object) -> None:
        assert self._candidate is not None
        self.nodes.blame(self._candidate.endpoint, why)
        self._drop_candidate()
        if self._state is State.SETTLED:
            assert self.active is not None
            # The next turn is too far off for a call that is waiting, so one more node is tried.
            if self.active.answers_owed and self._spare is None and not self._second_try:
                self._take_turn(second_try=True)
            else:
                self._settle()
        elif self._state is State.SEARCHING:
            self._search()
        elif self._waiters:
            self._connect()
        else:
            self._enter(State.IDLE)

    def _told(self, spare: Connection, response: log_pb2.WatchNodeResponse) -> None:
        """Acts on a response to the spare's watch."""
        self._learn(response)
        if response.leave:
            self._move(_LOST)
        elif self._state is State.SETTLED:
            self._settle()
        elif self._state is State.LEAVING:
            pass
        elif not self._does_better(spare, response):
            if self._state is State.ASKING:
                self.nodes.blame(spare.endpoint, CUT_OFF)
                self._search()
        elif self._suspicion.why == CUT_OFF:
            self._move(CUT_OFF)
        else:
            # If the spare was slow too, the whole cluster has been paused, and the active node has a backlog.
            # And an overloaded node takes longer to get round to a request, the more clients it has.
            self._drop_candidate()
            self._enter(State.LEAVING, GRACE + min(now() - self._suspicion.first + self.nodes.spread, STALL))

    def _learn(self, response: log_pb2.WatchNodeResponse) -> None:
        self.nodes.note_up(response.endpoints)
        # A node that has just started has no clients yet, though the fleet is as large as ever.
        self.nodes.spread = max(response.spread_ms / 1000, self.nodes.spread * 7 / 8)

    def _watch_failed(self, connection: Connection, why: errors.Error) -> None:
        if connection is self._overdue:
            self._drop_overdue()
        elif connection is self._candidate:
            self._attempt_failed(why)
        elif connection is self._spare:
            self._lose_spare(why)
        elif connection is self.active and isinstance(why, RETRYABLE):
            self._move(str(why))

    def _lose_spare(self, why: object) -> None:
        assert self._spare is not None
        self.nodes.blame(self._spare.endpoint, why)
        self._drop_spare()
        if self._state is State.SETTLED:
            self._spare_pause = 0
            self._settle()
        elif self._state is not State.SEARCHING:
            self._search()

    def _wake(self) -> None:
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)

    def _drop_candidate(self) -> None:
        if self._candidate is not None:
            self._candidate.close()
        self._candidate = None

    def _drop_overdue(self) -> None:
        if self._overdue is not None:
            self._overdue.close()
        self._overdue = None

    def _drop_spare(self) -> None:
        if self._spare is not None:
            self._spare.close()
        self._spare = None
