"""What the standard library lacks for files."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import contextmanager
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
