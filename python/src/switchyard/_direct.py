"""The direct transport: gRPC's calls, each on a connection of its own, without HTTP/2. See docs/direct-transport.md.

It costs a node far less than a gRPC connection does. It has the shape of a gRPC channel, and fails with gRPC's errors,
so the generated stubs and the rest of the client do not know which of the two carries a call.
"""

import asyncio
import contextlib
import ssl
import struct
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from typing import Any

import grpc
from google.protobuf.message import DecodeError
from google.rpc.status_pb2 import Status

from switchyard import _dial

PREFACE = b"switchyard direct 1\r\n\r\n\n"
MAX_MESSAGE = (4 << 20) + (256 << 10)
MAX_CONNECTIONS = 8  # More calls than this at once do better to share one gRPC connection.
# These are half as long as a node keeps a connection that has no call, and one that has never had any.
IDLE_LIMIT, FIRST_CALL_LIMIT = 30.0, 5.0

_SMALL_RECORD = 2 << 10  # For each connection a node keeps a few times the largest TLS record that it was sent.
_CALL, _MESSAGE, _END, _STATUS = 1, 2, 3, 4
_HEADER = struct.Struct("<BI")
_STAMP, _STAMP_TAG = struct.Struct("<2sI"), b"\xfd\x7f"
_APPEND_STREAM = "/switchyard.v1.Log/AppendStream"
_CARRIED = {
    "/switchyard.v1.Log/Append",
    _APPEND_STREAM,
    "/switchyard.v1.Log/Read",
    "/switchyard.v1.Log/Tail",
    "/switchyard.v1.Log/WatchNode",
    "/grpc.health.v1.Health/Check",
}
_CODES = {code.value[0]: code for code in grpc.StatusCode}

Metadata = Sequence[tuple[str, str]]


def _frame(kind: int, payload: bytes = b"") -> bytes:
    return _HEADER.pack(kind, len(payload)) + payload


def _failure(code: grpc.StatusCode, message: str, status: bytes = b"") -> grpc.aio.AioRpcError:
    trailers = [("grpc-status-details-bin", status)] if status else []
    return grpc.aio.AioRpcError(code, grpc.aio.Metadata(), grpc.aio.Metadata(*trailers), message)


class _Link:
    """One connection, which carries one call at a time."""

    def __init__(self, channel: "Channel", reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._channel, self.reader, self.writer = channel, reader, writer
        self.expiry: asyncio.TimerHandle | None = None  # while it is idle
        self._stamps = channel.checksums and channel.tls is None
        self._expects_stamps = False  # An earlier release's node sends none.
        channel.links.add(self)

    async def greet(self) -> bool:
        """Returns whether the other end speaks this transport."""
        self.writer.write(PREFACE)
        for due in PREFACE:  # An HTTP/2 server may send less than a preface, and then wait.
            if (await self.reader.readexactly(1))[0] != due:
                return False
        return True

    def message(self, payload: bytes) -> bytes:
        """Returns a message's frame."""
        if not self._stamps:
            return _frame(_MESSAGE, payload)
        stamp = _STAMP.pack(_STAMP_TAG, zlib.crc32(payload, _MESSAGE))
        return _HEADER.pack(_MESSAGE, _STAMP.size + len(payload)) + stamp + payload

    def check(self, kind: int, payload: bytes) -> bytes:
        """Returns a frame's payload without its stamp."""
        if len(payload) >= _STAMP.size and payload.startswith(_STAMP_TAG):
            self._expects_stamps, rest = True, payload[_STAMP.size :]
            if _STAMP.unpack_from(payload)[1] == zlib.crc32(rest, kind):
                return rest
        elif not self._expects_stamps:
            return payload
        raise ConnectionError("a message has changed on its way: check the network, or use TLS")

    def rest(self, limit: float) -> None:
        self.expiry = asyncio.get_running_loop().call_later(limit, self.hang_up)
        self._channel.idle.append(self)
        self._channel.announce(None)

    def wake(self) -> None:
        if self.expiry is not None:
            self.expiry.cancel()
            self.expiry = None
            self._channel.idle.remove(self)

    def hang_up(self) -> None:
        self._channel.links.discard(self)
        self.wake()
        self.writer.transport.abort()  # TLS would wait to say goodbye to a frozen node.


class Channel:
    """The way to one node. A call goes by the direct transport if it can, and otherwise by the gRPC channel."""

    def __init__(self, session: _dial.Session, tls: ssl.SSLContext | None, shared: grpc.aio.Channel) -> None:
        self._session, self.tls = session, tls
        self.links: set[_Link] = set()
        self.idle: list[_Link] = []
        self.checksums = True  # for connections without TLS
        self.refused = False  # the other end did not answer with the preface
        self._answered = False  # it has, on some connection
        self.before_call: Callable[[], Awaitable[None]] | None = None
        # This runs each attempt to connect, which it may delay or bound.
        self.attempt: Callable[[Callable[[], Awaitable[None]]], Awaitable[None]] = lambda connect: connect()
        self.dial_timeout: float | None = None  # for the machine to accept a connection
        self._shared = shared
        # There is one attempt at a time. It belongs to no call, so one that gives up leaves it running for the next.
        self._dialing: asyncio.Task[None] | None = None
        self._may_dial = True
        # What the calls that need a connection wait for: that one may be idle, or why an attempt has failed.
        self._news: asyncio.Future[str | None] | None = None

    async def take(self) -> _Link | None:
        """Waits for an idle connection. Returns None if the call must go by gRPC."""
        if self.before_call is not None:
            await self.before_call()
        while not self.idle:
            if not self._may_dial:
                raise ConnectionAbortedError("the connection was closed")
            if self.refused or (self._dialing is None and len(self.links) >= MAX_CONNECTIONS):
                return None
            self._dialing = self._dialing or asyncio.create_task(self._dial())
            self._news = self._news or asyncio.get_running_loop().create_future()
            if failure := await asyncio.shield(self._news):
                raise ConnectionError(failure)
        link = self.idle[-1]
        link.wake()
        return link

    def announce(self, failure: str | None) -> None:
        if self._news is not None:
            self._news.set_result(failure)
            self._news = None

    async def _dial(self) -> None:
        try:
            await self.attempt(self._connect)
        except (OSError, EOFError) as error:
            self.announce(str(error) or self._session.lookup_failure() or type(error).__name__)
        else:
            self.announce(None)  # Calls that were woken before the attempt had ended may need another.
        finally:
            self._dialing = None

    async def _connect(self) -> None:
        link = _Link(self, *await self._open())
        try:
            self.refused = not await link.greet()
        except (EOFError, ConnectionError):
            # HAProxy hangs up without a byte on whatever is not HTTP/2. So does a dying node, and then gRPC fails too.
            link.hang_up()
            if self._answered or not self._may_dial:
                raise
            self.refused = True
            return
        except BaseException:
            link.hang_up()
            raise
        if self.refused:
            link.hang_up()
        else:
            self._answered = True
            link.rest(FIRST_CALL_LIMIT)

    async def _open(self) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        async with asyncio.timeout(self.dial_timeout):
            reader, writer = await self._session.open()
        if self.tls is None:
            return reader, writer
        socket = writer.get_extra_info("socket").dup()  # The handshake takes the node, and has the rest of the time.
        writer.transport.abort()
        return await asyncio.open_connection(
            sock=socket, ssl=self.tls, server_hostname=self._session.host.removesuffix("."), limit=_dial.STREAM_LIMIT
        )

    def stop_dialing(self) -> None:
        self._may_dial = False
        if self._dialing is not None:
            self._dialing.cancel()
        self.announce(None)

    async def close(self, grace: float | None) -> None:
        self.stop_dialing()
        for link in list(self.links):
            link.hang_up()
        if self._dialing is not None:
            await asyncio.wait([self._dialing])
        await self._shared.close(grace)

    def unary_unary(self, method: str, **options: Any) -> Any:
        by_grpc: Any = self._shared.unary_unary(method, **options)
        if method not in _CARRIED:
            return by_grpc

        async def one_response(request: Any, metadata: Metadata) -> AsyncIterator[Any]:
            yield await by_grpc(request, metadata=metadata)

        async def invoke(request: Any, *, metadata: Metadata = ()) -> Any:
            call = _Call(self, method, options, request, metadata, one_response)
            try:
                responses = [response async for response in call]
            finally:
                call.cancel()
            if len(responses) != 1:
                raise _failure(grpc.StatusCode.INTERNAL, f"the call ended with {len(responses)} responses")
            return responses[0]

        return invoke

    def unary_stream(self, method: str, **options: Any) -> Any:
        return self._streaming(method, options, self._shared.unary_stream(method, **options))

    def stream_stream(self, method: str, **options: Any) -> Any:
        return self._streaming(method, options, self._shared.stream_stream(method, **options))

    def _streaming(self, method: str, options: dict[str, Any], by_grpc: Any) -> Any:
        if method not in _CARRIED:
            return by_grpc
        return lambda request, *, metadata=(): _Call(self, method, options, request, metadata, by_grpc)


class _Call:
    """A call's responses. The request is one message, or an asynchronous iterator of them."""

    def __init__(
        self,
        channel: Channel,
        method: str,
        options: dict[str, Any],
        request: Any,
        metadata: Metadata,
        by_grpc: Callable[..., Any],
    ) -> None:
        self._channel, self._request, self._metadata, self._by_grpc = channel, request, metadata, by_grpc
        self._opening = _frame(_CALL, "\0".join([method, *(text for pair in metadata for text in pair)]).encode())
        self._encode = options.get("request_serializer") or bytes
        self._decode = options.get("response_deserializer") or bytes
        self._reusable = method != _APPEND_STREAM
        self._begun = False
        self._link: _Link | None = None
        self._sender: asyncio.Task[None] | None = None
        self._grpc_call: Any = None
        self._grpc_responses: AsyncIterator[Any] | None = None

    def __aiter__(self) -> "_Call":
        return self

    async def __anext__(self) -> Any:
        try:
            if not self._begun:
                self._begun = True
                await self._begin()
            if self._grpc_responses is None:
                return await self._receive()
        except (OSError, EOFError, DecodeError) as error:
            self.cancel()
            raise _failure(grpc.StatusCode.UNAVAILABLE, f"connection error: {error}") from None
        except BaseException:  # After a cancellation, half a frame may have been read.
            self.cancel()
            raise
        return await anext(self._grpc_responses)

    def cancel(self) -> None:
        """To cancel is to hang up."""
        self._begun = True
        if self._sender is not None:
            self._sender.cancel()
        if self._link is not None:
            self._link.hang_up()
            self._link = None
        if hasattr(self._grpc_call, "cancel"):
            self._grpc_call.cancel()

    async def _begin(self) -> None:
        self._link = link = await self._channel.take()
        if link is None:
            self._grpc_call = self._by_grpc(self._request, metadata=self._metadata)
            self._grpc_responses = aiter(self._grpc_call)
            return
        if isinstance(self._request, AsyncIterator):
            self._sender = asyncio.create_task(self._send(link))
        else:
            link.writer.write(self._opening + link.message(self._encode(self._request)))

    async def _send(self, link: _Link) -> None:
        """The receiver learns why a write failed, since a status may be on its way."""
        writer, opening = link.writer, self._opening  # The call goes with the first message.
        with contextlib.suppress(OSError):
            async for request in self._request:
                frames = opening + link.message(self._encode(request))
                if self._channel.tls:
                    writer.writelines(frames[at : at + _SMALL_RECORD] for at in range(0, len(frames), _SMALL_RECORD))
                else:
                    writer.write(frames)
                opening = b""
                await writer.drain()
            writer.write(opening + _frame(_END))

    async def _receive(self) -> Any:
        link = self._link
        if link is None:
            raise ConnectionAbortedError("the call is over")
        reader = link.reader
        kind, size = _HEADER.unpack(await reader.readexactly(_HEADER.size))
        if kind not in (_MESSAGE, _STATUS) or size > MAX_MESSAGE:
            raise ConnectionError(f"the node sent a frame of kind {kind} and {size} bytes")
        payload = link.check(kind, await reader.readexactly(size))
        if kind == _MESSAGE:
            return self._decode(payload)
        status = Status.FromString(payload)
        if status.code:
            raise _failure(_CODES.get(status.code, grpc.StatusCode.UNKNOWN), status.message, payload)
        if self._reusable and (self._sender is None or self._sender.done()) and link in self._channel.links:
            self._link = None
            link.rest(IDLE_LIMIT)
        raise StopAsyncIteration
