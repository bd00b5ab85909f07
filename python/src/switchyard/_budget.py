"""Rations retries, so that an overload ends when its cause does.

If every refused call were retried until it passed, a node would soon be offered many times the load that overloaded it.
So a retry after a refusal or a stall takes a token, and waits while there is none. Tokens come with time and with
success. A retry that succeeds earns more than it took, so the calls that wait go through ever faster once they can.
"""

import time

MAX_TOKENS = 100
TOKENS_PER_SECOND = 10
TOKENS_PER_CALL = 0.1
TOKENS_PER_RETRY = 2


class RetryBudget:
    def __init__(self) -> None:
        self._tokens = float(MAX_TOKENS)
        self._counted = time.monotonic()

    def earn(self, tokens: float) -> None:
        self._tokens = min(MAX_TOKENS, self._tokens + tokens)

    def spend(self) -> bool:
        now = time.monotonic()
        self.earn(TOKENS_PER_SECOND * (now - self._counted))
        self._counted = now
        if self._tokens < 1:
            return False
        self._tokens -= 1
        return True
