"""When a call that has failed is made again."""

import asyncio

from switchyard import errors
from switchyard._budget import CREDITS_PER_CALL, CREDITS_PER_RETRY, RetryBudget
from switchyard._connection import Connection
from switchyard._failures import Stalled, timed_out
from switchyard._router import Router
from switchyard._timeouts import Patience, jitter

_LONGEST_BACKOFF = 8


class Retrier:
    """Follows the failures of one call since it last made progress."""

    def __init__(self, router: Router, budget: RetryBudget) -> None:
        self._router, self._nodes, self._budget = router, router.nodes, budget
        self.patience = Patience()
        self._paid = False  # whether the last attempt took a credit
        self.failures = self._refusals = self.timeouts = 0

    def succeeded(self) -> None:
        self._budget.earn(CREDITS_PER_RETRY if self._paid else CREDITS_PER_CALL)
        self._paid = False
        self.failures = self._refusals = self.timeouts = 0

    async def failed(self, connection: Connection, why: errors.Error) -> None:
        """Blames the node as far as it deserves, and then waits, unless there is another node to try.

        After a refusal or a stall it also waits for the budget.
        """
        await asyncio.sleep(self._blame(connection, why))
        self._paid = isinstance(why, errors.Refused | Stalled)
        while self._paid and not self._budget.spend() and not self._nodes.closed:  # noqa: ASYNC110
            await asyncio.sleep(backoff(_LONGEST_BACKOFF))

    def _blame(self, connection: Connection, why: errors.Error) -> float:
        if isinstance(why, errors.Refused):
            # An overloaded node is likely as good as any. If it goes on refusing, it is refusing its other clients too.
            connection.hear()
            self._nodes.note_failure(connection.endpoint, why)
            self._refusals += 1
            return backoff(self._refusals) + (self._nodes.random_spread() if self._refusals > 1 else 0)
        news = self._router.failed(connection, why)
        if timed_out(why):
            self.timeouts += 1
            return 0
        self.failures += 1
        return backoff(self.failures - len(self._nodes.endpoints) + 1) if news else 0  # The router paces the moves.


def backoff(n: int) -> float:
    """The nth of a series of waits that grows to about half a second."""
    return jitter(0.002 * (1 << min(n, _LONGEST_BACKOFF))) if n > 0 else 0
