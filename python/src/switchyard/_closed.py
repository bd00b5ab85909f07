"""Writers that were closed unanswered.

Suppose that 60,000 callers each close their writer after a timeout, and try again with a new one. On the direct
transport to cancel a call is to hang up, so each try would cost a connection, and the connecting alone would keep every
answer later than the timeout. So a closed writer's call runs on, and the next writer of its name waits until that is
over. It then waits for a random time, which doubles while the log's new writers are closed unanswered.
"""

import asyncio
import random

from switchyard._nodes import Nodes

_MAX_RUN_ON = 10.0
# The second pause in a row is up to this much longer than the cluster's spread, and the later ones up to 4 s.
_PAUSE, _DOUBLINGS = 0.125, 5


class ClosedWriters:
    """Those of one log."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._by_name: dict[str | None, asyncio.Task[None]] = {}
        self.in_a_row = 0  # since a new writer was last answered

    def run_on(self, name: str | None, writing: asyncio.Task[None]) -> asyncio.Task[None]:
        """Takes over a writer's task, and returns one that ends when the next writer may begin."""

        async def make_way() -> None:
            await asyncio.wait([writing], timeout=_MAX_RUN_ON)
            writing.cancel()
            if self._by_name.get(name) is task:
                pause = _PAUSE * (2 ** min(self.in_a_row, _DOUBLINGS) - 1)
                self.in_a_row += 1
                await asyncio.sleep(random.uniform(0, self._nodes.spread + pause))
                del self._by_name[name]

        task = asyncio.create_task(make_way())
        self._by_name.setdefault(name, task)
        return task

    async def await_predecessor(self, name: str | None) -> None:
        if earlier := self._by_name.get(name):
            await asyncio.wait([earlier])
