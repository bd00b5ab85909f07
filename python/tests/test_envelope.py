"""A proposer and a reader in Python, beside a replica in Go."""

import http.client
import os
import runpy
import subprocess
import time
from pathlib import Path

from conftest import Cluster, reserve_ports

import switchyard

ROOT = Path(__file__).parents[2]


def test_python_proposes_to_and_reads_a_database_in_go(cluster: Cluster, log: switchyard.Log, tmp_path: Path) -> None:
    example = runpy.run_path(str(ROOT / "python" / "examples" / "pebblekv.py"))
    put, rows, program = example["put"], example["rows"], tmp_path / "pebblekv"
    build = ["go", "build", "-o", str(program)]
    subprocess.run(build, cwd=ROOT / "examples" / "pebblekv", env=os.environ | {"CGO_ENABLED": "0"}, check=True)
    port, claim = reserve_ports()
    flags = ["-endpoints", ",".join(cluster.endpoints()), "-log", log.name, "-listen", f"127.0.0.1:{port}"]
    flags += ["-dir", str(tmp_path / "kv"), "-snapshots", (tmp_path / "snapshots").as_uri()]

    def call(method: str, key: bytes, value: bytes = b"") -> bytes | None:
        """Waits for a replica that is starting, or is taking a correction in."""
        deadline = time.monotonic() + 120
        while True:
            assert replica.poll() is None
            assert time.monotonic() < deadline
            connection = http.client.HTTPConnection("127.0.0.1", port)
            try:
                connection.request(method, key.decode(), value)
                if (response := connection.getresponse()).status != 503:
                    return response.read() if response.status == 200 else None
            except ConnectionRefusedError:
                pass
            finally:
                connection.close()
            time.sleep(0.02)

    def agree(want: dict[bytes, bytes]) -> None:
        assert rows(log) == want
        assert {key: value for key in (long, b"/go", b"/gone") if (value := call("GET", key)) is not None} == want

    def skip(position: int) -> int:
        before = log.tail()
        # This is the entry that `db skip` appends. That command refuses what a replica has applied.
        body = b'{"Omit":[{"From":%d,"To":%d}],"MadeAt":%d,"Dated":true}' % (position, position + 1, before)
        log.append(example["CORRECTION"] + body)
        return next(entry.position for entry in log.read(before) if entry.data.startswith(example["CORRECTION"]))

    long = b"/" + b"python" * 40
    with claim, subprocess.Popen([program, *flags]) as replica:
        try:
            put(log, long, b"\x00first")
            call("PUT", b"/go", b"from Go")
            put(log, b"/gone", b"soon")
            assert call("DELETE", b"/gone") == b"soon"
            log.append(b"a stray line", example["COMMAND"], example["CORRECTION"] + b"{")
            mistake = put(log, long, b"second")
            agree({long: b"second", b"/go": b"from Go"})

            correction = skip(mistake)
            log.append(example["CORRECTION"] + b'{"Omit": [{"From": 0, "To": %d}], "MadeAt": 0}' % mistake)  # too late
            agree({long: b"\x00first", b"/go": b"from Go"})
            skip(correction)
            agree({long: b"second", b"/go": b"from Go"})
        finally:
            replica.kill()
