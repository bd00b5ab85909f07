"""Drives either client for the conformance suite. test/conformance/README.md has the protocol."""

import argparse
import asyncio
import collections
import contextlib
import inspect
import sys
from typing import Any

import switchyard
from switchyard import errors
from switchyard.v1 import log_pb2


async def settled(value: Any) -> Any:
    """The result of a call of either client."""
    return await value if inspect.isawaitable(value) else value


async def step(reader: Any, impatient: bool) -> Any:
    while True:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(0 if impatient else None):
                return await anext(reader, None)
        await asyncio.sleep(0.001)


def numbers(arguments: dict[str, str], **names: str) -> dict[str, int]:
    """Those of the protocol's arguments that were given, under the client's names for them."""
    return {ours: int(arguments[theirs]) for ours, theirs in names.items() if theirs in arguments}


class Driver:
    def __init__(self, *, blocking: bool, only_grpc: bool) -> None:
        self.blocking, self.only_grpc = blocking, only_grpc
        self.log: Any = None
        self.writer: Any = None
        self.former: Any = None
        self.reader: Any = None
        self.chunk = switchyard.Chunk()
        self.sends: collections.deque[Any] = collections.deque()

    async def fetch(self, impatient: bool) -> bool:
        """Takes the read's next entry or chunk, and returns whether there was one."""
        got = next(self.reader, None) if self.blocking else await step(self.reader, impatient)
        if got is not None:
            self.chunk = got if isinstance(got, switchyard.Chunk) else switchyard.Chunk([got])
        return got is not None

    async def obey(self, verb: str, a: dict[str, str]) -> list[object] | None:
        """Returns the values of the answer, or None at the end of a read."""
        entries = [entry.encode() for entry in a.get("entries", "").split(",") if entry]
        tags = [int(tag) for tag in a["tags"].split(",")] if "tags" in a else None
        conditions = numbers(a, expect_tail="expect_tail", fence="fence", generation="generation")
        writer = self.former if "former" in a else self.writer
        match verb:
            case "connect":
                self.log = (switchyard.Client if self.blocking else switchyard.aio.Client)(
                    a["endpoints"],
                    timeout=None,
                    ca=a.get("ca"),
                    access_token_file=a.get("access_token_file"),
                    only_grpc=self.only_grpc,
                ).log(a["log"])
            case "append":
                return [await settled(self.log.append(*entries))]
            case "writer":
                if self.writer:
                    await settled(self.writer.close())
                sequence, epoch = int(a.get("sequence", 0)), int(a["epoch"]) if "epoch" in a else None
                self.writer = self.log.writer(a.get("name"), sequence, epoch=epoch, independent="independent" in a)
            case "send":
                try:
                    self.sends.append(await settled(writer.send(*entries, tags=tags or (), **conditions)))
                except errors.Error as error:
                    self.sends.append(error)
            case "answer":
                if isinstance(answer := self.sends.popleft(), errors.Error):
                    raise answer
                return [answer.result() if self.blocking else await answer]
            case "abandon" if self.blocking:  # Its calls have no timeouts of their own.
                writer.send(*entries, **conditions)
            case "abandon":
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(0):
                        await writer.append(*entries, **conditions)
            case "flush":
                await settled(writer.flush())
            case "resume":
                self.former, self.writer = writer, writer.resume()
            case "read":
                if self.reader:
                    await settled(self.reader.close() if self.blocking else self.reader.aclose())
                bounds = numbers(a, start="from", stop="to", last="last", limit="limit", after_segment="after_segment")
                read = self.log.read_chunks if tags else self.log.read  # Only chunks tell of progress.
                self.reader, self.chunk = read(follow="follow" in a, tags=tags, **bounds), switchyard.Chunk()
                self.chunk.next = -1
            case "next":
                while not self.chunk:
                    if not await self.fetch("impatient" in a):
                        return None
                e = self.chunk.pop(0)
                return [
                    e.position,
                    e.data.decode(),
                    e.fence,
                    e.generation,
                    e.batch.start,
                    e.batch.stop,
                    e.segment_id,
                    e.tag,
                ]
            case "progress":
                while not self.chunk and self.chunk.next < int(a["to"]):
                    if not await self.fetch(impatient=False):
                        return None
                return ["entry"] if self.chunk else [self.chunk.next, self.chunk.segment_id]
            case "lead":
                return list(await settled(self.log.lead(*entries)))
            case "bounds":
                tail = await settled(self.log.bounds())
                return [tail.tail, tail.fence, tail.generation]
            case "trim":
                return [await settled(self.log.trim(int(a["before"])))]
            case _:
                raise ValueError(f"no such command: {verb}")
        return []


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("client", choices=["asyncio", "blocking"])
    parser.add_argument("--only-grpc", action="store_true")
    options = parser.parse_args()
    driver = Driver(blocking=options.client == "blocking", only_grpc=options.only_grpc)
    while line := await asyncio.to_thread(sys.stdin.readline):
        verb, *words = line.split()
        try:
            values = await driver.obey(verb, dict(word.split("=", 1) for word in words))
            print(*(["end"] if values is None else ["ok", *values]), flush=True)
        except errors.Error as error:
            code = log_pb2.Error.Code.Name(log_pb2.Error.Code.ValueType(error.code))
            print("error", code, error.value, repr(str(error)), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
