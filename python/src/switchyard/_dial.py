"""Resolving a host name and connecting to one of its addresses, as the Go client does. It never uses a proxy.

A connection attempt has half a second at first, and a lookup can take much longer. So lookups outlive the attempts that
start them, their answers are remembered, and a name's addresses are tried side by side. See journal/dialling.md.
"""

import asyncio
import concurrent.futures
import contextlib
import functools
import ipaddress
import os
import socket
import threading
import time

FRESH_WAIT = 0.1  # how long a lookup may take before the addresses from the previous one are used
HEAD_START = 0.1  # how long one address is tried alone before the next is tried too
STREAM_LIMIT = 1 << 20

Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class _Name:
    """What is known about one host name. Every thread and event loop of the process shares it."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._lock = threading.Lock()
        self._pending: concurrent.futures.Future[None] | None = None
        self._began = 0.0
        self.addresses: list[str] = []  # in the order in which to try them
        self.failure = f"lookup {host}: no name server has answered yet"  # why there are none

    async def resolve(self) -> list[str]:
        """Looks the name up. If the name servers are slow or failing, returns the addresses that they gave last."""
        with self._lock:
            if self._pending is None or self._pending.done():
                self._pending, self._began = concurrent.futures.Future(), time.monotonic()
                self._pending.set_running_or_notify_cancel()  # No caller can cancel it now.
                # The loop's own executor has few threads, and would hold up the end of the program.
                threading.Thread(target=self._look_up, args=[self._pending], daemon=True).start()
            answer = asyncio.wrap_future(self._pending)
            patience = self._began + FRESH_WAIT - time.monotonic() if self.addresses else None
        try:
            await asyncio.wait([answer], timeout=patience)
        finally:
            answer.cancel()
        if addresses := self.addresses:
            return addresses
        raise OSError(self.failure)

    def _look_up(self, pending: concurrent.futures.Future[None]) -> None:
        try:
            found = [str(info[4][0]) for info in socket.getaddrinfo(self._host, None, type=socket.SOCK_STREAM)]
            self._replace(found)
        except (OSError, ValueError) as error:
            self.failure = f"lookup {self._host}: {error}"
            # "No such host" is an answer: the old address may be another machine's by now.
            if isinstance(error, socket.gaierror) and error.errno == socket.EAI_NONAME:
                self._replace([])
        finally:
            pending.set_result(None)

    def _replace(self, found: list[str]) -> None:
        with self._lock:
            self.addresses = [address for address in dict.fromkeys(self.addresses + found) if address in found]

    def demote(self, address: str) -> None:
        """Makes an address the last to be tried."""
        with self._lock:
            self.addresses = sorted(self.addresses, key=lambda other: other == address)


_name = functools.lru_cache(maxsize=4096)(_Name)
if hasattr(os, "register_at_fork"):  # A child has none of its parent's threads, so their lookups would never end.
    os.register_at_fork(after_in_child=_name.cache_clear)


def _is_address(host: str) -> bool:
    with contextlib.suppress(ValueError):
        return bool(ipaddress.ip_address(host))
    return False


class Session:
    """Makes several connections to one machine, behind a name that may stand for many machines.

    Each new session begins at another of the name's addresses.
    """

    def __init__(self, endpoint: str) -> None:
        host, _, port = endpoint.rpartition(":")
        self.endpoint, self.host, self._port = endpoint, host.strip("[]"), int(port)
        self._address = self.host  # of the last connection

    @property
    def certified(self) -> str:
        """The endpoint without the dot that ends an absolute host name, which certificates leave out."""
        return self.endpoint.replace(".:", ":")

    def lookup_failure(self) -> str | None:
        """Says why no address is known for the host, if none is."""
        return None if _is_address(self.host) or _name(self.host).addresses else _name(self.host).failure

    @property
    def target(self) -> str:
        """The address and port that `open` or `choose` has found, for gRPC to connect to."""
        return f"[{self._address}]:{self._port}" if ":" in self._address else f"{self._address}:{self._port}"

    async def choose(self) -> None:
        """Finds an address that accepts connections."""
        if not _is_address(self.host):
            _, writer = await self.open()
            writer.transport.abort()

    async def open(self) -> Streams:
        """Connects, and prefers the address of the session's last connection. It may raise OSError."""
        if _is_address(self.host):
            return await self._connect(self.host)
        name = _name(self.host)
        addresses = sorted(await name.resolve(), key=lambda address: address != self._address)
        address, streams = await self._race(name, addresses)
        if self._address == self.host:
            name.demote(address)
        self._address = address
        return streams

    async def _connect(self, address: str) -> Streams:
        return await asyncio.open_connection(address, self._port, limit=STREAM_LIMIT)

    async def _race(self, name: _Name, addresses: list[str]) -> tuple[str, Streams]:
        """Starts on the next address whenever one fails or has had its head start. Demotes those tried in vain."""
        attempts: dict[asyncio.Task[Streams], str] = {}
        failures: list[BaseException] = []
        try:
            while addresses or attempts:
                if addresses:
                    address = addresses.pop(0)
                    attempts[asyncio.create_task(self._connect(address))] = address
                ended, _ = await asyncio.wait(attempts, timeout=HEAD_START, return_when=asyncio.FIRST_COMPLETED)
                for attempt in ended:
                    address = attempts.pop(attempt)
                    if (failure := attempt.exception()) is None:
                        return address, attempt.result()
                    failures.append(failure)
                    name.demote(address)
            raise failures[0]
        finally:
            for attempt, address in attempts.items():
                name.demote(address)
                attempt.cancel()
                attempt.add_done_callback(_hang_up)


def _hang_up(attempt: asyncio.Task[Streams]) -> None:
    if not attempt.cancelled() and attempt.exception() is None:
        attempt.result()[1].transport.abort()
