"""The entries of a response, some of which may be compressed."""

from collections.abc import Sequence

import zstandard
from google.protobuf.message import DecodeError

from switchyard import errors
from switchyard.v1 import log_pb2

_MAX_PLAIN_BYTES = (4 << 20) + (256 << 10)  # as for a message


def entries_of(response: log_pb2.ReadResponse) -> Sequence[bytes]:
    if not response.pieces:
        return response.entries
    if sum(piece.plain_size for piece in response.pieces) > _MAX_PLAIN_BYTES:
        raise errors.Unknown("the node sent compressed entries that are larger than a message may be")
    entries: list[bytes] = []
    decompressor = zstandard.ZstdDecompressor()
    for piece in response.pieces:
        entries += _expand(decompressor, piece).entries if piece.zstd else piece.entries
    return entries


def _expand(decompressor: zstandard.ZstdDecompressor, piece: log_pb2.Piece) -> log_pb2.Piece:
    try:
        # The library takes as much memory as a frame claims to need, whatever the limit that it is given.
        if zstandard.frame_content_size(piece.zstd) in (piece.plain_size, -1):
            plain = decompressor.decompress(piece.zstd, max_output_size=piece.plain_size)
            if len(plain) == piece.plain_size:
                return log_pb2.Piece.FromString(plain)
    except (zstandard.ZstdError, DecodeError) as error:
        raise errors.Unknown(f"compressed entries are damaged: {error}") from error
    raise errors.Unknown(f"compressed entries are damaged: they do not have {piece.plain_size} bytes")
