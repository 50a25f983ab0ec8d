"""The record of a run: gzipped JSON lines, each with its `kind` and the time `at` it was made."""

import gzip
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import orjson

from sim.matrix.signing import Json

FORMAT = 1
COMPACTED = "coop.kettleworth.compacted"
Record = defaultdict[str, list[Json]]
"""Entries by kind, each list in the order of writing."""

_EPOCH = time.time() - time.monotonic()


def now() -> float:
    """Unix time that never jumps, since the judge orders requests by it."""
    return _EPOCH + time.monotonic()


class Recorder:
    """Any thread may write."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._file = gzip.GzipFile(path, "wb", compresslevel=1)
        self._lock = threading.Lock()
        self.note("format", version=FORMAT)

    def note(self, kind: str, **fields: Any) -> None:
        line = orjson.dumps({"kind": kind, "at": now(), **fields}) + b"\n"
        with self._lock:
            if not self._file.closed:
                self._file.write(line)

    def close(self) -> None:
        with self._lock:
            self._file.close()


def read_record(path: Path) -> Record:
    record: Record = defaultdict(list)
    with gzip.open(path) as lines:
        for line in lines:
            entry = orjson.loads(line)
            record[entry["kind"]].append(entry)
    if [entry["version"] for entry in record["format"]] != [FORMAT]:
        raise ValueError(f"{path} is not a record of format {FORMAT}")
    return record
