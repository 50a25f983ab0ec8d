"""Keeping etcd's files open, so that one which it replaces or deletes can still be read."""

import contextlib
import os
from pathlib import Path

_PATTERNS = ("member/snap/db", "member/snap/*.snap", "member/wal/*.wal")


class HeldFiles:
    """It costs no disk until a file is replaced, and lasts only as long as this process."""

    def __init__(self, data: Path) -> None:
        self._data = data
        self._descriptors: dict[Path, int] = {}

    def __bool__(self) -> bool:
        return bool(self._descriptors)

    def open(self) -> None:
        for pattern in _PATTERNS:
            with contextlib.suppress(OSError):
                for path in self._data.glob(pattern):
                    with contextlib.suppress(OSError):
                        self._descriptors[path] = os.open(path, os.O_RDONLY)

    def gone(self) -> dict[str, Path]:
        """By name, where to read each file that is no longer in its place."""
        found = {}
        for path, descriptor in self._descriptors.items():
            with contextlib.suppress(OSError):
                if os.path.samestat(path.stat(), os.fstat(descriptor)):
                    continue
            found[path.name] = Path(f"/proc/self/fd/{descriptor}")
        return found

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])
