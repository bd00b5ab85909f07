"""The client for asyncio. Its objects belong to the event loop that first uses them."""

from switchyard._client import Client, Log
from switchyard._writer import Writer

__all__ = ["Client", "Log", "Writer"]
