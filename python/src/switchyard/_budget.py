"""Rations retries, so that an overload ends when its cause does.

If every refused call were retried until it passed, a node would soon be offered many times the load that overloaded it.
So a retry after a refusal or a stall takes a credit, and waits while there is none. Credits come with time and with
success. A retry that succeeds earns more than it took, so the calls that wait go through ever faster once they can.
"""

import time

MAX_CREDITS = 100
CREDITS_PER_SECOND = 10
CREDITS_PER_CALL = 0.1
CREDITS_PER_RETRY = 2


class RetryBudget:
    def __init__(self) -> None:
        self._credits = float(MAX_CREDITS)
        self._counted = time.monotonic()

    def earn(self, credits: float) -> None:
        self._credits = min(MAX_CREDITS, self._credits + credits)

    def spend(self) -> bool:
        now = time.monotonic()
        self.earn(CREDITS_PER_SECOND * (now - self._counted))
        self._counted = now
        if self._credits < 1:
            return False
        self._credits -= 1
        return True
