"""What a client knows of the cluster. A router chooses among the nodes."""

import asyncio
import contextlib
import math
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterator, Sequence
from typing import Any, TypeVar

from switchyard import errors
from switchyard._budget import RetryBudget
from switchyard._credentials import Credentials
from switchyard._failures import GaveUp
from switchyard._timeouts import BACKLOG_SHARE, FORGIVE_AFTER, MAX_CONNECT_TIMEOUT, OVERDUE_AFTER, now

T = TypeVar("T")

MAX_STREAMS = 4000  # It leaves some of the node's 4,096 for the other calls.
# This begins the remedy in a node's error, if no node will serve until an operator acts.
_NEEDS_OPERATOR = "an operator is needed: "


class Nodes:
    def __init__(self, endpoints: Sequence[str], credentials: Credentials, timeout: float | None) -> None:
        self.credentials = credentials
        self.timeout = timeout
        self.endpoints = list(endpoints)  # in the client's own order
        self.spread = 0.0  # as the cluster last gave it in a WatchNodeResponse
        self.closed = False
        self.budget = RetryBudget()  # for the calls that are neither appends nor reads
        self.tasks: set[asyncio.Task[None]] = set()  # Each ends when its connection is closed.
        self.gone: set[str] = set()  # those that the cluster last said were down or retired
        self._named = False  # whether the cluster knows its nodes by the client's endpoints
        # The name and the advertised endpoint of the node that has answered at each, or None if several have.
        self._greetings: dict[str, tuple[str, str] | None] = {}
        self._failed = dict.fromkeys(endpoints, -math.inf)  # when each last did
        self._passed = dict.fromkeys(endpoints, 0)  # how often `next` has taken a node that had failed since
        self._failures: list[tuple[str, float, str]] = []  # where, when and why, newest first, for error messages
        self._dialing = asyncio.Lock()
        self._streams = 0
        self._loop: asyncio.AbstractEventLoop | None = None  # the one that first used the client

    def check_loop(self) -> None:
        """The client's tasks and connections end with their event loop, so a call from another could only time out."""
        loop = asyncio.get_running_loop()
        if self._loop is None:
            self._loop = loop
        elif self._loop is not loop:
            raise errors.Invalid("this client belongs to another event loop: make one for each, as in each asyncio.run")

    def known(self, endpoint: str) -> str:
        """The endpoint by which the cluster knows the node at one of the client's, as far as the client can tell."""
        greeting = self._greetings.get(endpoint)
        return greeting[1] if greeting else endpoint

    def introduce(self, endpoint: str, name: str, advertised: str) -> None:
        """Notes who has answered at an endpoint. A client's only endpoint may well be a load balancer.

        A node may move, and another may take its place. Only a change of both shows that the endpoint leads to several.
        """
        earlier, before = self._greetings.get(endpoint, (name, advertised)), self.known(endpoint)
        if len(self.endpoints) > 1 and advertised and earlier:
            self._greetings[endpoint] = (name, advertised) if name == earlier[0] or advertised == earlier[1] else None
            if self.known(endpoint) != before:
                self.gone.discard(endpoint)  # That was said of another.

    def next(self, among: Sequence[str] = ()) -> str:
        """The node to try when the client needs one, among the given endpoints if it has any of those.

        That is the one which failed longest ago. A node that is gone counts as having failed a moment ago.

        Whoever named the endpoints, or said that a node was gone, may have been cut off. So a node
        is passed over only as many times as there are nodes, and then has its turn whatever was said.
        """
        lately = now() - FORGIVE_AFTER
        overdue = [endpoint for endpoint in self.endpoints if self._passed[endpoint] >= len(self.endpoints)]
        candidates = overdue or [e for e in self.endpoints if self.known(e) in among] or self.endpoints
        failed = self._failed
        chosen = min(candidates, key=lambda e: (max(failed[e], lately if e in self.gone else -math.inf), failed[e]))
        self._passed[chosen] = 0
        for endpoint in self.endpoints:
            self._passed[endpoint] += failed[endpoint] < failed[chosen]
        return chosen

    def spare_for(self, active: str, same_zone: Sequence[str]) -> str | None:
        """The node at which to keep a spare. It is in another zone if it can be.

        A client's only endpoint may be a load balancer, which would take a second connection to another node.
        An endpoint in another spelling may lead elsewhere by now, so it comes last if its node is gone or active.
        A lost node that is back within the spread cannot take all the clients that it left without a spare at once.
        """
        balanced = len(self.endpoints) == 1 and not self._named
        usable = (
            endpoint
            for endpoint in self.endpoints
            if (endpoint not in self.gone or self.known(endpoint) != endpoint)
            and now() - self._failed[endpoint] >= FORGIVE_AFTER
            and (endpoint != active or balanced)
        )
        known, own = self.known, self.known(active)

        def rank(endpoint: str) -> tuple[bool, bool, bool]:
            just_back = now() - self._failed[endpoint] < FORGIVE_AFTER + self.spread
            return endpoint in self.gone or known(endpoint) == own, known(endpoint) in same_zone, just_back

        return min(usable, key=rank, default=None)

    def note_up(self, endpoints: Sequence[str]) -> None:
        """Unless the client spells one of them alike, this says nothing of the nodes that it has not greeted."""
        if any(e in endpoints and self.known(e) == e for e in self.endpoints):
            self.gone, self._named = {e for e in self.endpoints if self.known(e) not in endpoints}, True
        elif endpoints:
            respelled = {e for e in self.endpoints if self.known(e) != e}
            self.gone = (self.gone - respelled) | {e for e in respelled if self.known(e) not in endpoints}

    def blame(self, endpoint: str, why: object) -> None:
        """Has the whole client try the other nodes before this one."""
        self._failed[endpoint] = now()
        self.note_failure(endpoint, why)

    def note_failure(self, endpoint: str, why: object) -> None:
        # A node that is up says why it cannot serve, and the failures of two dead ones must not hide that.
        others = [failure for failure in self._failures if failure[0] != endpoint]
        self._failures = [(endpoint, now(), str(why)), *others[:2]]

    def random_spread(self) -> float:
        return random.uniform(self.spread / BACKLOG_SHARE, self.spread)

    async def attempt(
        self, pause: float, limit: float, connect: Callable[[], Awaitable[T]], overdue: Callable[[], bool] | None = None
    ) -> T:
        """Makes one connection attempt, after a pause and once no other is under way. It may raise TimeoutError.

        If it has not ended after OVERDUE_AFTER, `overdue` says whether the next attempt may begin beside it.
        """
        await asyncio.sleep(pause)
        due = now()
        await self._dialing.acquire()
        with contextlib.ExitStack() as turn:
            turn.callback(self._dialing.release)
            if overdue is not None:

                def make_way() -> None:
                    if overdue():
                        turn.close()

                turn.callback(asyncio.get_running_loop().call_later(OVERDUE_AFTER, make_way).cancel)
            # A limit is in proportion to the outage, which has gone on during the wait for the other attempt.
            async with asyncio.timeout(min(limit + now() - due, MAX_CONNECT_TIMEOUT)):
                return await connect()

    @contextlib.contextmanager
    def stream(self) -> Iterator[None]:
        """Counts a read or a writer. One beyond what a node allows a connection would wait without a word."""
        if self._streams >= MAX_STREAMS:
            raise errors.Invalid(
                f"a client has at most {MAX_STREAMS} reads and writers open: close some, or use another"
            )
        self._streams += 1
        try:
            yield
        finally:
            self._streams -= 1

    def spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    @contextlib.asynccontextmanager
    async def deadline(self, began: float | None = None, at_least: float = 0) -> AsyncIterator[None]:
        """Bounds a block by the client's timeout, which may have begun to run earlier."""
        self.check_loop()
        began = now() if began is None else began
        try:
            async with asyncio.timeout(None if self.timeout is None else max(began + self.timeout - now(), at_least)):
                yield
        except TimeoutError:
            recent = [f"{at}: {why}" for at, when, why in self._failures if when >= began]
            hint = f"; the last failure was at {'; before that at '.join(recent)}" if recent else ""
            hint = next((f"; {why[why.index(_NEEDS_OPERATOR) :]}" for why in recent if _NEEDS_OPERATOR in why), hint)
            raise GaveUp(f"no answer in time{hint}") from None
