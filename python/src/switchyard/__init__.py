"""The Python client for Switchyard.

The names here block; `switchyard.aio` has the same ones for asyncio. A client talks to one node at a time, and moves
to another when that one dies, freezes or is cut off. Appends carry tokens, so however often one is retried, it lands
at most once.
"""

from switchyard import aio, errors
from switchyard._blocking import Client, Log, Writer
from switchyard._client import Term
from switchyard._read import Chunk, Entry
from switchyard.v1.admin_pb2 import Layout

__all__ = ["Chunk", "Client", "Entry", "Layout", "Log", "Term", "Writer", "aio", "errors"]
