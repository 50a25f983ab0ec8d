"""What processes have to say: JSON lines, gathered into one bounded file for each node."""

import contextlib
import faulthandler
import logging
import sys
from collections.abc import Callable
from datetime import UTC, datetime
from logging.handlers import RotatingFileHandler
from pathlib import Path

import msgspec

from cairn.runtime.clock import monotonic_s

MAX_MESSAGE_CHARACTERS = 8000
MAX_ECHOES_PER_S = 60
_ECHOED_LEVELS = ("warning", "error", "critical")


class Entry(msgspec.Struct, omit_defaults=True):
    time: str
    level: str
    process: str
    logger: str
    message: str
    trace: str = ""


class _Handler(logging.Handler):
    def __init__(self, process: str, write: Callable[[Entry], None]) -> None:
        super().__init__()
        self._process = process
        self._write = write

    def emit(self, record: logging.LogRecord) -> None:
        try:
            trace = logging.Formatter().formatException(record.exc_info) if record.exc_info else ""
            entry = Entry(
                _now(),
                record.levelname.lower(),
                self._process,
                record.name,
                _encodable(record.getMessage()[:MAX_MESSAGE_CHARACTERS]),
                _encodable(trace[-MAX_MESSAGE_CHARACTERS:]),
            )
            self._write(entry)
        except Exception:
            self.handleError(record)


def start_logging(process: str, level: str, write: Callable[[Entry], None] | None = None) -> None:
    """Without `write`, entries go to standard error, for the supervisor to keep."""
    handler = _Handler(process, write or _to_supervisor)
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("cairn").setLevel(level.upper())
    logging.captureWarnings(True)
    faulthandler.enable()


class NodeLog:
    """Two files that take turns. Trouble is also shown on standard error."""

    def __init__(self, node: str, directory: Path, allowance_bytes: int) -> None:
        directory.mkdir(exist_ok=True)
        self._node = node
        self._file = RotatingFileHandler(
            directory / "node.jsonl", maxBytes=allowance_bytes // 2, backupCount=1, encoding="utf-8"
        )
        self._second = self._echoes = 0

    def take_line(self, process: str, line: bytes) -> None:
        """A worker's entry, or anything else that a child printed."""
        try:
            entry = msgspec.json.decode(line, type=Entry)
        except (msgspec.DecodeError, UnicodeDecodeError):
            level = "info" if process == "etcd" else "error"
            text = line[:MAX_MESSAGE_CHARACTERS].decode(errors="replace")
            entry = Entry(_now(), level, process, "output", text)
        self.write(entry)

    def write(self, entry: Entry) -> None:
        self._file.handle(logging.makeLogRecord({"msg": msgspec.json.encode(entry).decode()}))
        if entry.level in _ECHOED_LEVELS and self._may_echo():
            message = entry.message if entry.message.isprintable() else repr(entry.message)
            text = f"{entry.time} {self._node} {entry.process} {entry.level}: {message}"
            with contextlib.suppress(OSError):
                print(f"{text}\n{entry.trace}".rstrip(), file=sys.stderr, flush=True)

    def _may_echo(self) -> bool:
        if (second := int(monotonic_s())) != self._second:
            self._second, self._echoes = second, 0
        self._echoes += 1
        return self._echoes <= MAX_ECHOES_PER_S


def _to_supervisor(entry: Entry) -> None:
    sys.stderr.buffer.write(msgspec.json.encode(entry) + b"\n")
    sys.stderr.buffer.flush()


def _now() -> str:
    return datetime.now(UTC).isoformat(timespec="milliseconds")


def _encodable(text: str) -> str:
    return text.encode(errors="backslashreplace").decode()
