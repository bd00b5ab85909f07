"""Writes to and reads the database of examples/pebblekv through its log alone, as docs/replica.md describes."""

import json

import switchyard

COMMAND, CORRECTION = b"\xffSR\x01", b"\xffSR\x05"
HEADER = COMMAND + bytes(16)  # A proposer that is not a replica sends zeros.
PUT, DELETE = 1, 2


def propose(log: switchyard.Log, command: bytes) -> int:
    """Returns once the command is durable. Every read that begins at a replica afterwards sees its effect."""
    return log.append(HEADER + command)


def commands(log: switchyard.Log) -> list[bytes]:
    """The database's commands so far, without those that corrections have left out. The log must be untrimmed."""
    found: dict[int, bytes] = {}
    corrections: dict[int, list[range]] = {}
    after_correction = 0
    for entry in log.read(0):
        if entry.data.startswith(COMMAND) and len(entry.data) >= len(HEADER):
            found[entry.position] = entry.data[len(HEADER) :]
        elif entry.data.startswith(CORRECTION):
            corrections[entry.position] = _omits(entry, after_correction)
            after_correction = entry.position + 1
    omitted: list[range] = []
    for position, omits in reversed(corrections.items()):
        if not any(position in positions for positions in omitted):
            omitted += omits
    return [command for position, command in found.items() if not any(position in positions for positions in omitted)]


def _omits(entry: switchyard.Entry, after_correction: int) -> list[range]:
    """What a correction leaves out, which is nothing if it is void."""
    try:
        correction = json.loads(entry.data[len(CORRECTION) :])
        omits = [range(span["From"], span["To"]) for span in correction["Omit"]]
        in_time = correction["MadeAt"] >= after_correction
    except (ValueError, KeyError, TypeError):
        return []
    return omits if in_time and all(r.start < r.stop <= entry.position for r in omits) else []


# The rest is this database's own: an operation, the key's length as a varint, the key and the value.


def put(log: switchyard.Log, key: bytes, value: bytes) -> int:
    length, varint = len(key), bytearray()
    while length >= 0x80:
        varint.append(length & 0x7F | 0x80)
        length >>= 7
    return propose(log, bytes([PUT, *varint, length]) + key + value)


def rows(log: switchyard.Log) -> dict[bytes, bytes]:
    state: dict[bytes, bytes] = {}
    for command in commands(log):
        start = 2 + next(i for i, byte in enumerate(command[1:]) if byte < 0x80)
        length = sum((byte & 0x7F) << 7 * i for i, byte in enumerate(command[1:start]))
        key, value = command[start : start + length], command[start + length :]
        if command[0] == PUT:
            state[key] = value
        else:
            state.pop(key, None)
    return state
