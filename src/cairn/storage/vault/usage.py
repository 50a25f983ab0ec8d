"""How much disk one node's fragments take, counted as files come and go.

Nothing is saved, so a crash cannot make the count wrong: each start counts every file once. A
folder is counted again when its time of change shows that another program has changed it, and
whenever the scrub reaches it. Between those counts every error is on the high side.

Every method blocks, and is safe to call from any thread.
"""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from cairn.storage.files import allocated_bytes
from cairn.storage.vault.placement import DISK_BLOCK_BYTES


class FolderUsage:
    """Files enter and leave the folder only through this."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._bytes = 0
        self._known_stamp = self._stamp()
        """The directory's, after the last change that was made or noticed."""
        self._other_changes = 0
        self._counted_changes = None if self._known_stamp else 0
        """How many of those the last finished recount covers."""
        self._changed_meanwhile: dict[str, int] | None = None
        """During a recount: the new size of each file that has come or gone."""
        self._changing, self._recounting = threading.Lock(), threading.Lock()

    def make_directory(self) -> None:
        with self._change():
            self._directory.mkdir(exist_ok=True)

    def remove_directory(self) -> None:
        with self._change():
            self._directory.rmdir()

    def move_in(self, source: Path, name: str) -> None:
        size = max(_estimates(source))
        with self._change():
            replaced = min(_estimates(self._directory / name))
            self._bytes += size  # First, or a reading could find the file in neither place.
            try:
                source.rename(self._directory / name)
            except OSError:
                self._bytes -= size
                raise
            self._bytes -= replaced
            self._note(name, size)

    def unlink(self, name: str) -> None:
        with self._change():
            size = min(_estimates(self._directory / name))
            (self._directory / name).unlink(missing_ok=True)
            self._bytes -= size
            self._note(name, 0)

    def other_changes(self) -> int:
        """How often another program was seen to have changed the folder. It does not wait."""
        if self._changing.acquire(blocking=False):
            try:
                self._notice_other_changes()
            finally:
                self._changing.release()
        return self._other_changes

    def read(self) -> int:
        """The files' bytes."""
        if self.other_changes() != self._counted_changes:
            self.recount()
        return self._bytes

    def recount(self) -> None:
        """Look at every file. Others may come and go meanwhile."""
        with self._recounting:
            with self._change():
                changed = self._changed_meanwhile = dict[str, int]()
                other_changes = self._other_changes
            try:
                sizes = _sizes_in(self._directory)
                total = sum(sizes.values())
                with self._change():
                    self._bytes = total + sum(new - sizes.get(n, 0) for n, new in changed.items())
                    self._counted_changes = other_changes
            except OSError:
                pass  # The count stays in doubt. One bad folder must not silence the node.
            finally:
                self._changed_meanwhile = None

    def _note(self, name: str, size: int) -> None:
        if (changed := self._changed_meanwhile) is not None:
            changed[name] = size

    @contextmanager
    def _change(self) -> Iterator[None]:
        with self._changing:
            self._notice_other_changes()
            try:
                yield
            finally:
                self._known_stamp = self._stamp()

    def _notice_other_changes(self) -> None:
        known, self._known_stamp = self._known_stamp, self._stamp()
        self._other_changes += known != self._known_stamp

    def _stamp(self) -> tuple[int, int] | None:
        with suppress(OSError):
            status = self._directory.stat()
            return status.st_ino, status.st_ctime_ns
        return None


class VaultUsage:
    def __init__(self, root: Path, scratch: Path) -> None:
        self._root = root
        self._scratch = scratch
        self._folders: dict[str, FolderUsage] = {}
        self._first_count = threading.Lock()
        self._has_counted = False

    def of(self, folder: str) -> FolderUsage:
        known = self._folders.get(folder)
        return known or self._folders.setdefault(folder, FolderUsage(self._root / folder))

    def wait_for_first_count(self) -> None:
        """Until then the node reports nothing, and so its disk must not grow."""
        with self._first_count:
            if not self._has_counted:
                self._add_up()
                self._has_counted = True

    def read(self) -> int:
        """What `du` would say, at a cost that follows the number of folders."""
        self.wait_for_first_count()
        return self._add_up()

    def _add_up(self) -> int:
        total = allocated_bytes(self._scratch)  # Before the folders, which its files move to.
        with suppress(FileNotFoundError):
            total += self._root.stat().st_blocks * 512
            for entry in list(os.scandir(self._root)):
                if entry.name != self._scratch.name:
                    with suppress(FileNotFoundError):
                        total += entry.stat(follow_symlinks=False).st_blocks * 512
                        total += self.of(entry.name).read() if entry.is_dir() else 0
        return total


def _estimates(path: Path) -> tuple[int, int]:
    """By blocks and by length. Some file systems settle a new file's blocks only later."""
    try:
        status = path.lstat()
    except FileNotFoundError:
        return 0, 0
    return status.st_blocks * 512, -(-status.st_size // DISK_BLOCK_BYTES) * DISK_BLOCK_BYTES


def _sizes_in(directory: Path) -> dict[str, int]:
    sizes = {}
    with suppress(FileNotFoundError):
        # In this order a cold disk reads its table of inodes from start to end.
        for entry in sorted(os.scandir(directory), key=os.DirEntry.inode):
            with suppress(FileNotFoundError):
                if entry.is_dir(follow_symlinks=False):
                    sizes[entry.name] = allocated_bytes(Path(entry))
                else:
                    sizes[entry.name] = entry.stat(follow_symlinks=False).st_blocks * 512
    return sizes
