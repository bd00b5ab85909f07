"""The future that a blocking send returns."""

import concurrent.futures
import threading
from typing import Any

_lock = threading.RLock()  # A finalizer may look at one future while another is being built.


class Position(concurrent.futures.Future[int]):
    """A running future, whose insides are built only when somebody first looks at it.

    A future has a condition, a lock and three queues. To make those, and for the garbage collector to scan them, takes
    twice as long as all the rest of a send. Most pipelines look at few of their futures, or only after a flush.
    """

    _built = False
    _position: int | None = None  # the result, if it came before that

    def __init__(self) -> None:
        pass

    def __getattr__(self, name: str) -> Any:
        with _lock:
            if not self._built:
                whole: concurrent.futures.Future[int] = concurrent.futures.Future()
                whole.set_running_or_notify_cancel()
                if self._position is not None:
                    whole.set_result(self._position)
                vars(self).update(vars(whole), _built=True)  # So no other thread sees an earlier state.
        return super().__getattribute__(name)

    def cancelled(self) -> bool:
        return False

    def result(self, timeout: float | None = None) -> int:
        return super().result(timeout) if self._position is None else self._position

    def set_result(self, result: int) -> None:
        with _lock:
            if not self._built:
                self._position = result
                return
        super().set_result(result)
