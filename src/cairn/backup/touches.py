"""Hearing from the kernel which files of a backup have been written to, replaced or deleted."""

import ctypes
import os
import struct
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from cairn.backup.files import names_in

_LIBC = ctypes.CDLL(None)
_EVENT = struct.Struct("iIII")
"""Of inotify(7): the watch, what happened, a cookie and the length of the name that follows."""
_MODIFY, _CLOSE_WRITE, _MOVE, _CREATE, _DELETE, _OVERFLOW = 0x2, 0x8, 0xC0, 0x100, 0x200, 0x4000
_WRITES = _MODIFY | _CLOSE_WRITE | _MOVE | _CREATE | _DELETE


class Touches:
    def __init__(self, root: Path) -> None:
        self._root = root
        self._descriptor: int = _LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        self._folders: dict[int, str] = {}
        """By watch."""

    def in_folders(self, folders: Iterable[str]) -> set[str]:
        """Paths under the root that may have changed since the last call. It blocks.

        That is every file of a folder that was not watched all the while.
        """
        earlier, self._folders, unwatched = self._folders, {}, set[str]()
        for folder in folders:
            watch = _LIBC.inotify_add_watch(self._descriptor, bytes(self._root / folder), _WRITES)
            if watch >= 0:
                self._folders[watch] = folder
            if earlier.pop(watch, None) != folder:
                unwatched.add(folder)
        for watch in earlier:
            _LIBC.inotify_rm_watch(self._descriptor, watch)
        paths = set()
        for watch, what, name in self._events():
            if what & _OVERFLOW:
                unwatched.update(self._folders.values())
            elif name and watch in self._folders:
                paths.add(f"{self._folders[watch]}/{name}")
        return paths | {f"{at}/{name}" for at in unwatched for name in names_in(self._root / at)}

    def close(self) -> None:
        descriptor, self._descriptor = self._descriptor, -1
        if descriptor >= 0:
            os.close(descriptor)

    def _events(self) -> Iterator[tuple[int, int, str]]:
        with suppress(BlockingIOError):
            while self._descriptor >= 0:
                events, at = os.read(self._descriptor, 1 << 16), 0
                while at < len(events):
                    watch, what, _, length = _EVENT.unpack_from(events, at)
                    at += _EVENT.size + length
                    yield watch, what, os.fsdecode(events[at - length : at].rstrip(b"\0"))
