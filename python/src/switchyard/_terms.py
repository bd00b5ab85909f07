"""Keeps the terms that a client has won from counting in a later log of the same name.

Suppose that a leader's log is deleted and made again. The new log's fence starts at zero, so the leader's next batch
would land there, and might depose that log's own leader. A batch names only a fence and a generation, so the client
remembers which log those came from. Any other log is sent the batch with NO_GENERATION, and fails it in its turn, as it
would any deposed leader's.
"""

NO_GENERATION = (1 << 64) - 1  # No log reaches it.


class Terms:
    def __init__(self) -> None:
        self._highest: dict[tuple[str, int], tuple[int, int]] = {}  # a fence and its log's ID, by name and generation

    def won(self, log: str, log_id: int, generation: int, fence: int) -> None:
        if fence > self._highest.get((log, generation), (0, 0))[0]:
            self._highest[log, generation] = fence, log_id

    def least_fence(self, log: str, log_id: int, generation: int) -> int:
        """The lowest fence that cannot be that of a term in another log. It is zero if there was no such term."""
        fence, won_in = self._highest.get((log, generation), (0, log_id))
        return 0 if won_in == log_id else fence + 1
