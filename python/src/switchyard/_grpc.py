"""A gRPC channel that leaves host names to `_dial`. gRPC's own resolver would begin afresh with each attempt."""

from typing import Any

import grpc

from switchyard import _dial, _direct

_OPTIONS = (
    ("grpc.enable_retries", 0),
    ("grpc.max_receive_message_length", _direct.MAX_MESSAGE),
    # A new channel must dial afresh, not share a failed connection and its backoff.
    ("grpc.use_local_subchannel_pool", 1),
    # A program's https_proxy is for the world outside, and the direct transport does not use it either.
    ("grpc.enable_http_proxy", 0),
)


class Channel:
    """Connects at its first call, to the address that its session has found by then."""

    def __init__(self, session: _dial.Session, tls: grpc.ChannelCredentials | None) -> None:
        self._session, self._tls = session, tls
        self._channel: grpc.aio.Channel | None = None
        self._closed = False

    def _open(self) -> grpc.aio.Channel:
        if self._channel is None:
            if self._closed:
                raise grpc.aio.UsageError("Channel is closed.")
            options = (*_OPTIONS, ("grpc.default_authority", self._session.certified))  # TLS checks that name.
            if self._tls is None:
                self._channel = grpc.aio.insecure_channel(self._session.target, options)
            else:
                self._channel = grpc.aio.secure_channel(self._session.target, self._tls, options)
        return self._channel

    def _method(self, kind: str, method: str, options: dict[str, Any]) -> Any:
        return lambda *request, **call: getattr(self._open(), kind)(method, **options)(*request, **call)

    def unary_unary(self, method: str, **options: Any) -> Any:
        return self._method("unary_unary", method, options)

    def unary_stream(self, method: str, **options: Any) -> Any:
        return self._method("unary_stream", method, options)

    def stream_stream(self, method: str, **options: Any) -> Any:
        return self._method("stream_stream", method, options)

    async def close(self, grace: float | None) -> None:
        self._closed = True
        if self._channel is not None:
            await self._channel.close(grace)
