"""What the standard library lacks for files."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

_MFD_CLOEXEC = 1


def sync_directory(path: Path) -> None:
    """Make the creation or renaming of the directory's entries survive a loss of power."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def allocated_bytes(path: Path) -> int:
    """What `du` would say."""
    blocks, waiting = 0, [str(path)]
    with suppress(FileNotFoundError):
        blocks += path.lstat().st_blocks
    while waiting:
        with suppress(FileNotFoundError, NotADirectoryError):
            for entry in list(os.scandir(waiting.pop())):
                with suppress(FileNotFoundError):
                    blocks += entry.stat(follow_symlinks=False).st_blocks
                    if entry.is_dir(follow_symlinks=False):
                        waiting.append(entry.path)
    return blocks * 512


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
