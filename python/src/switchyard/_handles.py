"""A client's handles on logs.

A log keeps each writer's name for its deduplication window, in a table of bounded size. If a client took a new name
after each pause, a fleet that appends now and then would fill that table. So a handle that nobody holds is kept, with
the name of its shared writer, at least until the log is free to forget that. No other answer rests on a handle.
"""

import threading
import weakref
from collections.abc import Callable
from typing import Generic, Protocol, TypeVar

_FEW = 256  # So many handles are kept for good, however seldom they are used.


class _Handle(Protocol):
    name: str

    def _may_go(self) -> bool: ...


H = TypeVar("H", bound=_Handle)


class Handles(Generic[H]):
    """Any thread may use it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._all: weakref.WeakValueDictionary[str, H] = weakref.WeakValueDictionary()
        self._kept: dict[str, H] = {}
        self._sweep_at = _FEW

    def get(self, name: str, make: Callable[[], H]) -> H:
        with self._lock:
            if (handle := self._all.get(name)) is None:
                handle = self._all[name] = make()
        self.keep(handle)
        return handle

    def keep(self, handle: H) -> None:
        """Keeps a handle that is about to be used, and drops those that may go each time that the count has doubled."""
        if handle.name in self._kept:
            return
        with self._lock:
            if len(self._kept) >= self._sweep_at:
                self._kept = {name: kept for name, kept in self._kept.items() if not kept._may_go()}
                self._sweep_at = max(2 * len(self._kept), _FEW)
            self._kept[handle.name] = handle
