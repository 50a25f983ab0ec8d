"""The directory of one engine: locked while in use, and emptied once it cannot be trusted."""

import fcntl
import os
import shutil
from contextlib import suppress
from pathlib import Path

from cairn.runtime.errors import Unavailable
from cairn.storage.errors import EngineCorrupt

_STAMP = "format"
_failed: set[Path] = set()
"""Of this process's engines. A dead disk keeps the stamp that should have been removed."""


def is_condemned(path: Path) -> bool:
    """Whether the open engine in this directory has failed, and needs to be reopened."""
    return path in _failed or not os.path.exists(path / _STAMP)


class EngineDirectory:
    def __init__(self, path: Path, format_name: bytes) -> None:
        path.mkdir(parents=True, exist_ok=True)
        self.data = path / "data"
        self._format_name = format_name
        self._stamp = path / _STAMP
        self._path = path
        self.has_failed = False
        self._lock = os.open(path, os.O_RDONLY)
        try:
            fcntl.flock(self._lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.release()
            raise Unavailable(f"Another process is using the engine in {path}") from None
        if not os.access(path, os.W_OK):
            self.release()
            raise Unavailable(f"{path} cannot be written to, so its engine may have failed")
        _failed.discard(path)
        if not (self.data.is_dir() and self._is_stamped()):
            self.empty()

    def empty(self) -> None:
        self._stamp.unlink(missing_ok=True)
        if self.data.exists():
            shutil.rmtree(self.data)
        self.data.mkdir()
        self._stamp.write_bytes(self._format_name)
        _failed.discard(self._path)
        self.has_failed = False

    def condemn(self, reason: object) -> EngineCorrupt:
        """The error to raise. It removes a file rather than add one, as the disk may be full."""
        self.has_failed = True
        _failed.add(self._path)
        with suppress(OSError):
            self._stamp.unlink()
        return EngineCorrupt(str(reason))

    def check(self) -> None:
        """After one failed write, any read could be stale."""
        if self.has_failed:
            raise EngineCorrupt("The engine has failed")

    def release(self) -> None:
        os.close(self._lock)

    def _is_stamped(self) -> bool:
        return self._stamp.is_file() and self._stamp.read_bytes() == self._format_name
