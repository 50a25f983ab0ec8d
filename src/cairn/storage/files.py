"""What the standard library lacks for files."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

LOST_AND_FOUND = "lost+found"
"""A file system's own folder, at the top of a disk. Only root may read it."""
_MFD_CLOEXEC = 1


def sync_directory(path: Path) -> None:
    """Make the creation or renaming of the directory's entries survive a loss of power."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def allocated_bytes(
    path: Path, failures: list[OSError] | None = None, *, with_shared: bool = True
) -> int:
    """What `du` would say. Given `failures`, it adds what it cannot read to them, and goes on.

    `with_shared`: whether a file that has another name counts.
    """
    blocks, waiting, noting = 0, [str(path)], NotingFailures(failures)
    with noting:
        blocks += path.lstat().st_blocks
    while waiting:
        if os.path.basename(folder := waiting.pop()) == LOST_AND_FOUND:
            continue
        with noting:
            for entry in list(os.scandir(folder)):
                with noting:
                    found = entry.stat(follow_symlinks=False)
                    if is_folder := entry.is_dir(follow_symlinks=False):
                        waiting.append(entry.path)
                    if is_folder or with_shared or found.st_nlink == 1:
                        blocks += found.st_blocks
    return blocks * 512


class NotingFailures:
    """Passes over a file that has gone. Other failures go to the list, or are raised if none."""

    def __init__(self, failures: list[OSError] | None) -> None:
        self._failures = failures

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> bool:
        if isinstance(error, FileNotFoundError | NotADirectoryError):
            return True
        if isinstance(error, OSError) and self._failures is not None:
            self._failures.append(error)
            return True
        return False


@contextmanager
def memory_file(content: bytes) -> Iterator[BinaryIO]:
    """A file that is on no disk, for secrets. Some builds of Python lack `os.memfd_create`."""
    descriptor = ctypes.CDLL(None, use_errno=True).memfd_create(b"cairn", _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    with open(descriptor, "w+b") as file:
        file.write(content)
        file.seek(0)
        yield file
