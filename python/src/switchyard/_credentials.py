"""Whom the client trusts, and who it says it is."""

import codecs
import os
import re
import ssl
from pathlib import Path
from typing import cast

import grpc

from switchyard import _dial, _direct, _grpc, errors

StrPath = str | os.PathLike[str]


def _as_header(text: str) -> str:
    """What no header may hold is no access token either. It is replaced, so that a node says so."""
    return re.sub(r"[^ -~]", "?", text.strip())


def _read(file: Path) -> str:
    return _as_header(file.read_text("utf-8-sig", "replace"))


class Credentials:
    def __init__(
        self, ca: StrPath | None, access_token: str | None, access_token_file: StrPath | None, only_grpc: bool = False
    ) -> None:
        if access_token and access_token_file:
            raise errors.Invalid("give an access token or a file that holds one, not both")
        self._file = Path(access_token_file) if access_token_file else None
        self._text = _read(self._file) if self._file else _as_header(access_token or "")
        if self._file and (not self._text or "?" in self._text):
            raise errors.Invalid(f"{self._file} holds no access token, which is one line of ASCII text")
        self._only_grpc = only_grpc
        self._tls = self._direct_tls = None
        if ca or self._text:  # An access token is never sent in the clear.
            authorities = Path(ca).read_bytes().removeprefix(codecs.BOM_UTF8) if ca else None
            self._tls = grpc.ssl_channel_credentials(authorities)
            try:
                self._direct_tls = ssl.create_default_context(cafile=ca)
            except ssl.SSLError as error:
                raise errors.Invalid(f"{ca} holds no certificate: {error}") from None
            self._direct_tls.set_alpn_protocols(["h2"])

    def dial(self, session: _dial.Session) -> grpc.aio.Channel:
        """Neither transport connects until a call needs it."""
        shared = cast(grpc.aio.Channel, _grpc.Channel(session, self._tls))
        if self._only_grpc:
            return shared
        return cast(grpc.aio.Channel, _direct.Channel(session, self._direct_tls, shared))

    def metadata(self) -> tuple[tuple[str, str], ...]:
        if self._file:
            try:
                fresh = _read(self._file)
            except OSError:
                fresh = ""  # The file is just being replaced.
            self._text = fresh or self._text
        return (("authorization", f"Bearer {self._text}"),) if self._text else ()
